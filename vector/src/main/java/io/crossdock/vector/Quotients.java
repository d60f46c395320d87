package io.crossdock.vector;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * NUMERIC division. PostgreSQL rounds each quotient to a scale that depends on the magnitudes of
 * the operands in base 10,000, and that keeps at least 16 significant digits. A vector has one
 * scale, so the rounded quotient is padded with zeros.
 */
public final class Quotients {
  public static final int MIN_SIGNIFICANT_DIGITS = 16;

  private static final int GROUP_DIGITS = 4;
  private static final int MAX_SHIFT = DataType.MAX_LONG_PRECISION;

  private Quotients() {}

  /** Returns the power of 10,000 of the first nonzero group of four digits; 0 for zero. */
  public static int getWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, GROUP_DIGITS);
  }

  /**
   * Returns the scale that PostgreSQL has for {@code value}. A value of {@link
   * Decimals#UNCONSTRAINED} is padded to the scale of that type.
   */
  public static int getOperandScale(BigDecimal value) {
    return value.scale() == Decimals.UNCONSTRAINED.scale()
        ? Math.max(0, value.stripTrailingZeros().scale())
        : Math.max(0, value.scale());
  }

  public static int selectScale(BigDecimal dividend, BigDecimal divisor) {
    int scale =
        selectScale(
            getWeight(dividend) - getWeight(divisor),
            getFirstGroup(dividend) <= getFirstGroup(divisor),
            0);
    // Finding an operand's scale takes a division for each trailing zero.
    return scale >= Math.max(dividend.scale(), divisor.scale())
        ? scale
        : Math.max(scale, Math.max(getOperandScale(dividend), getOperandScale(divisor)));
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
    if (dividend == 0) {
      Decimals.appendUnscaled(vector, 0, 0);
    } else if (!tryAppendQuotient(vector, dividend, dividendScale, divisor, divisorScale)) {
      Decimals.appendComputed(
          vector,
          divide(
              BigDecimal.valueOf(dividend, dividendScale),
              BigDecimal.valueOf(divisor, divisorScale)));
    }
  }

  /** Returns false if an operand does not fit in 64 bits, or the divisor is zero. */
  public static boolean tryAppendQuotient(
      FlatVector vector, QuotientOperand dividend, QuotientOperand divisor) {
    if (!dividend.fitsLong() || !divisor.fitsLong() || divisor.getUnscaled() == 0) {
      return false;
    }
    appendQuotient(
        vector,
        dividend.getUnscaled(),
        dividend.getScale(),
        divisor.getUnscaled(),
        divisor.getScale());
    return true;
  }

  /** Returns false if the division needs more than 128 bits, or the vector's scale is too small. */
  private static boolean tryAppendQuotient(
      FlatVector vector, long dividend, int dividendScale, long divisor, int divisorScale) {
    long numerator = Math.abs(dividend);
    long denominator = Math.abs(divisor);
    int operandScale = Math.max(dividendScale, divisorScale);
    if ((numerator | denominator) < 0 || operandScale > MAX_SHIFT) {
      return false;
    }
    int numeratorDigits = countDigits(numerator);
    int dividendWeight = Math.floorDiv(numeratorDigits - dividendScale - 1, GROUP_DIGITS);
    int divisorWeight = Math.floorDiv(countDigits(denominator) - divisorScale - 1, GROUP_DIGITS);
    int scale =
        selectScale(
            dividendWeight - divisorWeight,
            shiftRight(numerator, dividendScale + dividendWeight * GROUP_DIGITS)
                <= shiftRight(denominator, divisorScale + divisorWeight * GROUP_DIGITS),
            operandScale);
    int shift = scale - dividendScale + divisorScale;
    int firstShift = Math.max(0, shift - MAX_SHIFT);
    int padding = vector.getType().scale() - scale;
    if (padding < 0 || padding > MAX_SHIFT || numeratorDigits + firstShift > MAX_SHIFT) {
      return false;
    }
    numerator *= Decimals.getPowerOfTen(firstShift);
    long factor = Decimals.getPowerOfTen(shift - firstShift);
    long high = Math.multiplyHigh(numerator, factor);
    long low = numerator * factor;
    // Adding half of the divisor turns truncation into rounding.
    high += Decimals.computeCarry(low, denominator / 2);
    low = divideUnsigned(high % denominator, low + denominator / 2, denominator);
    high /= denominator;
    long paddingFactor = Decimals.getPowerOfTen(padding);
    if (Math.multiplyHigh(high + 1, 2 * paddingFactor) != 0) {
      return false;
    }
    high = high * paddingFactor + Math.unsignedMultiplyHigh(low, paddingFactor);
    low *= paddingFactor;
    if ((dividend ^ divisor) < 0) {
      Decimals.appendUnscaled(vector, Decimals.negateHigh(high, low), -low);
    } else {
      Decimals.appendUnscaled(vector, high, low);
    }
    return true;
  }

  private static int selectScale(int weightDifference, boolean isFirstGroupSmaller, int minScale) {
    int weight = weightDifference - (isFirstGroupSmaller ? 1 : 0);
    return Math.max(MIN_SIGNIFICANT_DIGITS - weight * GROUP_DIGITS, minScale);
  }

  private static int getFirstGroup(BigDecimal value) {
    return value.abs().movePointLeft(getWeight(value) * GROUP_DIGITS).intValue();
  }

  private static int countDigits(long positiveValue) {
    // 1233 / 4096 approximates log10(2).
    int estimate = (Long.SIZE - Long.numberOfLeadingZeros(positiveValue)) * 1233 / 4096;
    return positiveValue >= Decimals.getPowerOfTen(estimate) ? estimate + 1 : estimate;
  }

  private static long shiftRight(long value, int digitCount) {
    return digitCount < 0
        ? value * Decimals.getPowerOfTen(-digitCount)
        : value / Decimals.getPowerOfTen(digitCount);
  }

  /** Divides an unsigned 128-bit integer whose high word is less than {@code divisor}. */
  private static long divideUnsigned(long high, long low, long divisor) {
    if (high == 0) {
      return Long.divideUnsigned(low, divisor);
    }
    // Schoolbook division in base 2^32 with a normalized divisor.
    int shift = Long.numberOfLeadingZeros(divisor);
    long normalized = divisor << shift;
    long top = (high << shift) | (low >>> (Long.SIZE - shift));
    long bottom = low << shift;
    long firstDigit = computeQuotientDigit(top, bottom >>> 32, normalized);
    long remainder = ((top << 32) | (bottom >>> 32)) - firstDigit * normalized;
    return (firstDigit << 32) | computeQuotientDigit(remainder, bottom & 0xFFFFFFFFL, normalized);
  }

  private static long computeQuotientDigit(long top, long nextDigit, long divisor) {
    long divisorHigh = divisor >>> 32;
    long digit = Long.divideUnsigned(top, divisorHigh);
    long remainder = top - digit * divisorHigh;
    while (remainder >>> 32 == 0
        && (digit >>> 32 != 0
            || Long.compareUnsigned(digit * (divisor & 0xFFFFFFFFL), (remainder << 32) | nextDigit)
                > 0)) {
      digit--;
      remainder += divisorHigh;
    }
    return digit;
  }
}
