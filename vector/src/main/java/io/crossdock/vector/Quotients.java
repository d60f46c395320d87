package io.crossdock.vector;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * NUMERIC division. PostgreSQL rounds each quotient to a scale that depends on the magnitudes of
 * the operands in base 10,000, and that keeps at least 16 significant digits.
 */
public final class Quotients {
  public static final int MIN_SIGNIFICANT_DIGITS = 16;

  public static final int MAX_RESULT_SCALE = 1_000;
  static final int GROUP_DIGITS = 4;
  private static final int MAX_SHIFT = DataType.MAX_LONG_PRECISION;

  private Quotients() {}

  /** Returns the power of 10,000 of the first nonzero group of four digits; 0 for zero. */
  public static int getWeight(BigDecimal value) {
    return getWeight(value.signum() == 0 ? 0 : value.precision(), value.scale());
  }

  /** Like {@link #getWeight(BigDecimal)}. The result is arbitrary if the row exceeds 128 bits. */
  public static int getWeight(FlatVector vector, int row) {
    return getWeight(
        Decimals.countDigits(Decimals.getHigh(vector, row), Decimals.getLow(vector, row)),
        Decimals.getScale(vector, row));
  }

  static int getWeight(int digitCount, int scale) {
    return digitCount == 0 ? 0 : Math.floorDiv(digitCount - scale - 1, GROUP_DIGITS);
  }

  private static int selectScale(BigDecimal dividend, BigDecimal divisor) {
    return selectScale(
        getWeight(dividend) - getWeight(divisor),
        getFirstGroup(dividend) <= getFirstGroup(divisor),
        Math.max(dividend.scale(), divisor.scale()));
  }

  /** Returns PostgreSQL's quotient. {@code divisor} is not zero. */
  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    return dividend.divide(divisor, selectScale(dividend, divisor), RoundingMode.HALF_UP);
  }

  /**
   * Appends the quotient of two unscaled values to a NUMERIC vector. {@code divisor} is not zero.
   */
  public static void appendQuotient(
      FlatVector vector, long dividend, int dividendScale, long divisor, int divisorScale) {
    if (!(vector instanceof BytesVector bytes)
        || !tryAppendQuotient(bytes, dividend, dividendScale, divisor, divisorScale)) {
      Decimals.appendBigDecimal(
          vector,
          divide(
              BigDecimal.valueOf(dividend, dividendScale),
              BigDecimal.valueOf(divisor, divisorScale)));
    }
  }

  /** Returns false if the division needs more than 110 bits. */
  private static boolean tryAppendQuotient(
      BytesVector vector, long dividend, int dividendScale, long divisor, int divisorScale) {
    long numerator = Math.abs(dividend);
    long denominator = Math.abs(divisor);
    int operandScale = Math.max(dividendScale, divisorScale);
    if ((numerator | denominator) < 0 || operandScale > MAX_SHIFT) {
      return false;
    }
    int numeratorDigits = Decimals.countDigits(0, numerator);
    int dividendWeight = getWeight(numeratorDigits, dividendScale);
    int divisorWeight = getWeight(Decimals.countDigits(0, denominator), divisorScale);
    int scale =
        selectScale(
            dividendWeight - divisorWeight,
            getFirstGroup(numerator, dividendScale, dividendWeight)
                <= getFirstGroup(denominator, divisorScale, divisorWeight),
            operandScale);
    int shift = scale - dividendScale + divisorScale;
    int firstShift = Math.max(0, shift - MAX_SHIFT);
    if (numeratorDigits + firstShift > MAX_SHIFT) {
      return false;
    }
    numerator *= Decimals.getPowerOfTen(firstShift);
    long factor = Decimals.getPowerOfTen(shift - firstShift);
    long high = Math.multiplyHigh(numerator, factor);
    long low = numerator * factor;
    // Adding half of the divisor turns truncation into rounding.
    high += Decimals.computeCarry(low, denominator / 2);
    if (!Decimals.canDivide(high, denominator)) {
      return false;
    }
    low = Decimals.divideToLowWord(high, low + denominator / 2, denominator);
    high /= denominator;
    if ((dividend ^ divisor) < 0) {
      ScaledDecimals.appendUnscaled(vector, Decimals.negateHigh(high, low), -low, scale);
    } else {
      ScaledDecimals.appendUnscaled(vector, high, low, scale);
    }
    return true;
  }

  public static int selectScale(int weightDifference, boolean isFirstGroupSmaller, int minScale) {
    int weight = weightDifference - (isFirstGroupSmaller ? 1 : 0);
    return Math.clamp(
        Math.max(MIN_SIGNIFICANT_DIGITS - weight * GROUP_DIGITS, minScale), 0, MAX_RESULT_SCALE);
  }

  private static int getFirstGroup(BigDecimal value) {
    return value.abs().movePointLeft(getWeight(value) * GROUP_DIGITS).intValue();
  }

  /** Returns the first group of four digits of an unscaled value whose scale is at most 18. */
  public static long getFirstGroup(long value, int scale, int weight) {
    int digitCount = scale + weight * GROUP_DIGITS;
    return digitCount < 0
        ? value * Decimals.getPowerOfTen(-digitCount)
        : value / Decimals.getPowerOfTen(digitCount);
  }
}
