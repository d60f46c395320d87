package io.crossdock.execution.function.numeric;

import static io.crossdock.vector.Decimals.getScale;

import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimal128;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DoubleDouble;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Quotients;
import java.math.RoundingMode;

/**
 * The fast paths of {@link DecimalKernel}. Each sets {@link #result} and returns true only if its
 * digits and scale are certain. An invalid argument becomes NaN, which declines the row.
 */
public final class FixedPrecisionMath {
  private static final double MAX_EXPONENT = 60;
  private static final double MAX_POWER = 1e6;

  /** An estimate closer than this to an integer does not determine a scale. */
  private static final double INTEGER_MARGIN = 1e-9;

  public final Decimal128 result = new Decimal128();
  private final Decimal128 operand = new Decimal128();
  private final DoubleDouble first = new DoubleDouble();
  private final DoubleDouble second = new DoubleDouble();

  public boolean tryAdd(FlatVector[] arguments, int row) {
    return tryReadOperands(arguments, row) && result.tryAdd(operand);
  }

  public boolean trySubtract(FlatVector[] arguments, int row) {
    return tryReadOperands(arguments, row) && result.tryAdd(operand.negate());
  }

  public boolean tryMultiply(FlatVector[] arguments, int row) {
    return tryReadOperands(arguments, row) && result.tryMultiply(operand);
  }

  private boolean tryReadOperands(FlatVector[] arguments, int row) {
    return result.tryRead(arguments[0], row) && operand.tryRead(arguments[1], row);
  }

  public boolean tryDivide(FlatVector[] arguments, int row) {
    first.setDecimal(arguments[0], row);
    second.setDecimal(arguments[1], row);
    int dividendWeight = Quotients.getWeight(arguments[0], row);
    int divisorWeight = Quotients.getWeight(arguments[1], row);
    long dividendGroup = findFirstGroup(arguments[0], row, first, dividendWeight);
    long divisorGroup = findFirstGroup(arguments[1], row, second, divisorWeight);
    int scale =
        Quotients.selectScale(
            dividendWeight - divisorWeight,
            dividendGroup <= divisorGroup,
            getMaxScale(arguments, row));
    return dividendGroup > 0 && divisorGroup > 0 && first.divide(second).tryRound(scale, 0, result);
  }

  /** Returns the leading digit in base 10,000, or 0 if it is uncertain. */
  private static long findFirstGroup(FlatVector vector, int row, DoubleDouble value, int weight) {
    if (Decimals.fitsLong(vector, row) && getScale(vector, row) <= DataType.MAX_LONG_PRECISION) {
      return Math.abs(
          Quotients.getFirstGroup(Decimals.getLow(vector, row), getScale(vector, row), weight));
    }
    double estimate = Math.abs(value.getHigh());
    for (int i = 0; i < Math.abs(weight); i++) {
      estimate *= weight < 0 ? 1e4 : 1e-4;
    }
    return isNearInteger(estimate) ? 0 : (long) estimate;
  }

  public boolean tryRound(FlatVector vector, int row, int scale, RoundingMode mode) {
    return result.tryRead(vector, row) && result.tryRound(scale, mode);
  }

  /**
   * Rounds to {@code digitCount} significant digits, at most 18, and then to the NUMERIC {@code
   * type}.
   */
  public boolean tryConvertDouble(double value, int digitCount, DataType type) {
    double magnitude = Math.log10(Math.abs(value));
    if (isNearInteger(magnitude)
        || !first
            .setSum(value, 0)
            .tryRound(digitCount - 1 - (int) Math.floor(magnitude), 0, result)) {
      return false;
    }
    if (!type.isUnconstrainedNumeric()) {
      return result.tryRound(type.scale(), RoundingMode.HALF_UP);
    }
    result.stripFractionZeros();
    return true;
  }

  public boolean trySquareRoot(FlatVector[] arguments, int row) {
    int scale =
        DecimalMath.selectScale(
            2 * Quotients.getWeight(arguments[0], row) + 1, getScale(arguments[0], row));
    return first.setDecimal(arguments[0], row).takeSquareRoot().tryRound(scale, 0, result);
  }

  public boolean tryExp(FlatVector[] arguments, int row) {
    first.setDecimal(arguments[0], row);
    return tryRoundExp(selectExpScale(getScale(arguments[0], row)), 0);
  }

  public boolean tryLn(FlatVector[] arguments, int row) {
    double magnitude = applyLn(first.setDecimal(arguments[0], row));
    return !Double.isNaN(magnitude)
        && first.tryRound(
            DecimalMath.selectScale((int) magnitude, getScale(arguments[0], row)),
            getLnError(first),
            result);
  }

  /** The arguments are the base, which is 10 if omitted, and the value. */
  public boolean tryLog(FlatVector[] arguments, int row) {
    double magnitude =
        applyLn(first.setDecimal(arguments[arguments.length - 1], row))
            - applyLn(
                arguments.length == 1
                    ? second.setSum(10, 0)
                    : second.setDecimal(arguments[0], row));
    double error = getLnError(first) + getLnError(second);
    return !Double.isNaN(magnitude)
        && first
            .divide(second)
            .tryRound(
                DecimalMath.selectScale((int) magnitude, getMaxScale(arguments, row)),
                error,
                result);
  }

  public boolean tryPower(FlatVector[] arguments, int row) {
    first.setDecimal(arguments[0], row);
    double exponent = second.setDecimal(arguments[1], row).getHigh();
    boolean isInteger = isNearInteger(exponent);
    // With 8 fraction digits or fewer, only an integer is within the margin.
    if (!(Math.abs(exponent) < MAX_POWER) || (isInteger && getScale(arguments[1], row) > 8)) {
      return false;
    }
    boolean hasNegativeBase = isInteger && first.getHigh() < 0;
    Exponentials.applyLn(hasNegativeBase ? first.multiply(-1, 0) : first).multiply(second);
    int scale =
        isInteger && first.getHigh() >= 0
            ? DecimalMath.selectScale(0, getMaxScale(arguments, row))
            : selectExpScale(getMaxScale(arguments, row));
    boolean isCertain = tryRoundExp(scale, Math.abs(exponent) * Exponentials.MAX_ERROR);
    if (hasNegativeBase && Math.round(exponent) % 2 != 0) {
      result.negate();
    }
    return isCertain;
  }

  /** Returns the scale of e to the power {@link #first}, or -1 if it is uncertain. */
  private int selectExpScale(int operandScale) {
    double magnitude = first.getHigh() * DecimalMath.LOG10_E;
    return Math.abs(magnitude) > 0.5 && isNearInteger(magnitude)
        ? -1
        : DecimalMath.selectScale((int) magnitude, operandScale);
  }

  /** {@code exponentError} bounds the absolute error of {@link #first}. */
  private boolean tryRoundExp(int scale, double exponentError) {
    return Math.abs(first.getHigh()) < MAX_EXPONENT
        && Exponentials.applyExp(first)
            .tryRound(scale, Exponentials.MAX_ERROR + exponentError, result);
  }

  /**
   * Replaces {@code value} by its logarithm. Returns {@link DecimalMath#estimateLnMagnitude} of the
   * old value, or NaN if that is uncertain.
   */
  private static double applyLn(DoubleDouble value) {
    double offset = Math.abs(value.getHigh() - 1 + value.getLow());
    double logarithm = Math.abs(Exponentials.applyLn(value).getHigh());
    if (offset < 0.1 + INTEGER_MARGIN / 100) {
      double magnitude = Math.log10(offset);
      return isNearInteger(magnitude) ? Double.NaN : Math.floor(magnitude);
    }
    if (Math.abs(logarithm - 0.1) < INTEGER_MARGIN
        || Math.abs(logarithm - 10) < INTEGER_MARGIN
        || !(logarithm < MAX_EXPONENT)) {
      return Double.NaN;
    }
    return logarithm < 0.1 ? -1 : logarithm < 10 ? 0 : 1;
  }

  private static double getLnError(DoubleDouble logarithm) {
    return Exponentials.MAX_ERROR / Math.abs(logarithm.getHigh());
  }

  /** Also true for NaN and infinity. */
  private static boolean isNearInteger(double estimate) {
    return !(Math.abs(estimate - Math.rint(estimate)) > INTEGER_MARGIN);
  }

  private static int getMaxScale(FlatVector[] arguments, int row) {
    return Math.max(getScale(arguments[0], row), getScale(arguments[arguments.length - 1], row));
  }
}
