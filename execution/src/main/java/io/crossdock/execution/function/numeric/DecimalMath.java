package io.crossdock.execution.function.numeric;

import static io.crossdock.execution.function.kernel.Kernels.createDivisionByZero;

import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.Quotients;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;

/**
 * Roots, exponentials and logarithms of NUMERIC values. Each is rounded to the scale that
 * PostgreSQL 15 selects from an estimate of the result's magnitude.
 */
public final class DecimalMath {
  private static final int BASE_PRECISION = 60;
  private static final int GUARD_DIGITS = 20;
  private static final int DOUBLE_DIGITS = 15;

  static final double LOG10_E = 0.434294481903252;
  private static final int MAX_EXPONENT = 100;
  private static final int HALVING_COUNT = 16;
  private static final DataType WIDEST_TYPE = DataType.ofNumeric(DataType.MAX_PRECISION, 0);

  private DecimalMath() {}

  /** An operation whose result has a scale that depends on the values of its operands. */
  public interface Operation {
    BigDecimal computeValue(List<BigDecimal> operands);
  }

  /** Returns a precision that covers the scale of any result of {@code operands}. */
  private static MathContext selectContext(BigDecimal... operands) {
    return new MathContext(BASE_PRECISION + getMaxScale(operands));
  }

  private static int getMaxScale(BigDecimal... operands) {
    int scale = 0;
    for (BigDecimal operand : operands) {
      scale = Math.max(scale, operand.scale());
    }
    return Math.min(scale, Quotients.MAX_RESULT_SCALE);
  }

  /** {@code magnitude} estimates the power of ten of the first digit of the result. */
  static int selectScale(int magnitude, int operandScale) {
    return Math.min(
        Math.max(Quotients.MIN_SIGNIFICANT_DIGITS - magnitude, operandScale),
        Quotients.MAX_RESULT_SCALE);
  }

  public static BigDecimal computeRoundedRoot(BigDecimal value) {
    return roundResult(value.sqrt(selectContext(value)), 2 * Quotients.getWeight(value) + 1, value);
  }

  public static BigDecimal computeRoundedExp(BigDecimal exponent) {
    return roundResult(
        computeExp(exponent, selectContext(exponent)),
        (int) (exponent.doubleValue() * LOG10_E),
        exponent);
  }

  public static BigDecimal computeRoundedLn(BigDecimal value) {
    return roundResult(computeLn(value, selectContext(value)), estimateLnMagnitude(value), value);
  }

  private static BigDecimal roundResult(BigDecimal result, int magnitude, BigDecimal... operands) {
    int scale = selectScale(magnitude, getMaxScale(operands));
    // Rescaling a value like 1e-999999 is expensive.
    return result.precision() - result.scale() < -scale
        ? BigDecimal.ZERO.setScale(scale)
        : result.setScale(scale, RoundingMode.HALF_UP);
  }

  private static int estimateLnMagnitude(BigDecimal value) {
    BigDecimal offset = value.subtract(BigDecimal.ONE);
    if (offset.abs().compareTo(BigDecimal.valueOf(1, 1)) > 0) {
      return (int) StrictMath.log10(Math.abs(StrictMath.log(value.doubleValue())));
    }
    return offset.signum() == 0 ? 0 : offset.precision() - offset.scale() - 1;
  }

  private static BigDecimal computeExp(BigDecimal exponent, MathContext context) {
    if (exponent.doubleValue() > MAX_EXPONENT) {
      throw Decimals.createOverflow(WIDEST_TYPE);
    }
    if (exponent.doubleValue() < -MAX_EXPONENT) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric field underflow: e to the power %s needs more than 38 digits; use double precision"
              .formatted(exponent.doubleValue()));
    }
    // The series converges quickly for x / 2^16, and 16 squarings undo the division.
    BigDecimal reduced = exponent.divide(BigDecimal.valueOf(1 << HALVING_COUNT), context);
    BigDecimal sum = BigDecimal.ONE;
    for (int n = context.getPrecision() * 2 / 7; n > 0; n--) {
      sum = BigDecimal.ONE.add(sum.multiply(reduced).divide(BigDecimal.valueOf(n), context));
    }
    for (int i = 0; i < HALVING_COUNT; i++) {
      sum = sum.multiply(sum, context);
    }
    return sum;
  }

  private static BigDecimal computeLn(BigDecimal value, MathContext context) {
    BigDecimal estimate =
        BigDecimal.valueOf(
            StrictMath.log(NumericErrors.checkLogarithmArgument(value.doubleValue())));
    // One step of Halley's method triples the correct digits of the double estimate.
    for (int digits = DOUBLE_DIGITS; digits < context.getPrecision() - GUARD_DIGITS; digits *= 3) {
      BigDecimal power = computeExp(estimate, context);
      estimate =
          estimate.add(
              value.subtract(power).multiply(BigDecimal.TWO).divide(value.add(power), context));
    }
    return estimate;
  }

  public static BigDecimal computeRoundedLog(BigDecimal base, BigDecimal value) {
    MathContext context = selectContext(base, value);
    BigDecimal divisor = computeLn(base, context);
    BigDecimal dividend = computeLn(value, context);
    if (divisor.signum() == 0) {
      throw createDivisionByZero();
    }
    return roundResult(
        dividend.divide(divisor, context),
        estimateLnMagnitude(value) - estimateLnMagnitude(base),
        base,
        value);
  }

  public static BigDecimal computeRoundedPower(BigDecimal base, BigDecimal exponent) {
    MathContext context = selectContext(base, exponent);
    boolean isInteger = exponent.stripTrailingZeros().scale() <= 0;
    NumericErrors.checkPowerArguments(base.signum(), exponent.signum() * (isInteger ? 1 : 0.5));
    if (isInteger && Math.abs(exponent.doubleValue()) <= 1_000_000) {
      BigDecimal power = base.pow(exponent.intValue(), context);
      if (power.precision() - power.scale() > DataType.MAX_PRECISION) {
        throw Decimals.createOverflow(WIDEST_TYPE);
      }
      // As from PostgreSQL 16, a small result keeps its significant digits.
      double digitsPerFactor =
          base.signum() == 0 ? 0 : StrictMath.log10(Math.abs(base.doubleValue()));
      return roundResult(
          power, Math.min(0, (int) (exponent.intValue() * digitsPerFactor)), base, exponent);
    }
    if (base.signum() == 0) {
      return roundResult(base, 0);
    }
    BigDecimal logarithm = computeLn(base.abs(), context).multiply(exponent, context);
    BigDecimal magnitude =
        roundResult(
            computeExp(logarithm, context),
            (int) (logarithm.doubleValue() * LOG10_E),
            base,
            exponent);
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? magnitude.negate() : magnitude;
  }

  public static BigDecimal computeFactorial(long n) {
    if (n < 0 || n > 33) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "factorial(%d) requires an argument from 0 to 33".formatted(n));
    }
    return n == 0 ? BigDecimal.ONE : computeFactorial(n - 1).multiply(BigDecimal.valueOf(n));
  }
}
