package io.crossdock.execution.function;

import static io.crossdock.execution.function.Kernels.createDivisionByZero;

import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;

/** Exponentials and logarithms of NUMERIC values, to more digits than a result can hold. */
final class DecimalMath {
  static final MathContext CONTEXT = new MathContext(60);

  private static final int MAX_EXPONENT = 100;
  private static final int HALVING_COUNT = 16;
  private static final DataType WIDEST_TYPE = DataType.ofNumeric(DataType.MAX_PRECISION, 0);

  private DecimalMath() {}

  static BigDecimal computeExp(BigDecimal exponent) {
    if (exponent.doubleValue() > MAX_EXPONENT) {
      throw Decimals.createOverflow(WIDEST_TYPE);
    }
    if (exponent.doubleValue() < -MAX_EXPONENT) {
      return BigDecimal.ZERO;
    }
    // The series converges quickly for x / 2^16, and 16 squarings undo the division.
    BigDecimal reduced = exponent.divide(BigDecimal.valueOf(1 << HALVING_COUNT), CONTEXT);
    BigDecimal sum = BigDecimal.ONE;
    for (int n = 16; n > 0; n--) {
      sum = BigDecimal.ONE.add(sum.multiply(reduced).divide(BigDecimal.valueOf(n), CONTEXT));
    }
    for (int i = 0; i < HALVING_COUNT; i++) {
      sum = sum.multiply(sum, CONTEXT);
    }
    return sum;
  }

  static BigDecimal computeLn(BigDecimal value) {
    BigDecimal estimate =
        BigDecimal.valueOf(
            StrictMath.log(MathFunctions.checkLogarithmArgument(value.doubleValue())));
    // One step of Halley's method triples the correct digits of the double estimate.
    BigDecimal power = computeExp(estimate);
    return estimate.add(
        value.subtract(power).multiply(BigDecimal.TWO).divide(value.add(power), CONTEXT));
  }

  static BigDecimal computeLog(BigDecimal base, BigDecimal value) {
    BigDecimal divisor = computeLn(base);
    BigDecimal dividend = computeLn(value);
    if (divisor.signum() == 0) {
      throw createDivisionByZero();
    }
    return dividend.divide(divisor, CONTEXT);
  }

  static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
    boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
    MathFunctions.checkPowerArguments(base.signum(), exponent.signum() * (isInteger ? 1 : 0.5));
    if (isInteger && Math.abs(exponent.doubleValue()) <= 1_000_000) {
      return base.pow(exponent.intValue(), CONTEXT);
    }
    if (base.signum() == 0) {
      return base;
    }
    BigDecimal magnitude = computeExp(computeLn(base.abs()).multiply(exponent, CONTEXT));
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? magnitude.negate() : magnitude;
  }

  static BigDecimal computeFactorial(long n) {
    if (n < 0 || n > 33) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "factorial(%d) requires an argument from 0 to 33".formatted(n));
    }
    return n == 0 ? BigDecimal.ONE : computeFactorial(n - 1).multiply(BigDecimal.valueOf(n));
  }
}
