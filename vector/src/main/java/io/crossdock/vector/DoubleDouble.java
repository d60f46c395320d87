package io.crossdock.vector;

import java.math.BigDecimal;
import java.util.stream.IntStream;

/**
 * A mutable number of about 31 digits, the unevaluated sum of two doubles. It replaces {@link
 * BigDecimal} where an error bound shows that both round to the same result. Each operation changes
 * and returns this number, and allocates nothing.
 */
public final class DoubleDouble {
  /** Bounds the relative error of a few operations without cancellation. */
  public static final double MAX_ERROR = 1e-29;

  /** The greatest exponent whose power of ten is exact. */
  public static final int MAX_SCALE = 44;

  private static final DoubleDouble[] POWERS_OF_TEN =
      IntStream.rangeClosed(0, MAX_SCALE)
          .mapToObj(exponent -> of(BigDecimal.TEN.pow(exponent)))
          .toArray(DoubleDouble[]::new);
  private static final DoubleDouble[] INVERSE_POWERS_OF_TEN =
      IntStream.rangeClosed(0, MAX_SCALE)
          .mapToObj(exponent -> of(BigDecimal.valueOf(1, exponent)))
          .toArray(DoubleDouble[]::new);

  private static final int PART_BITS = 43;
  private static final long PART_MASK = (1L << PART_BITS) - 1;

  private double high;
  private double low;

  public static DoubleDouble of(BigDecimal value) {
    double high = value.doubleValue();
    return new DoubleDouble().setSum(high, value.subtract(new BigDecimal(high)).doubleValue());
  }

  /** Returns the nearest double. */
  public double getHigh() {
    return high;
  }

  public double getLow() {
    return low;
  }

  public DoubleDouble setValue(DoubleDouble value) {
    high = value.high;
    low = value.low;
    return this;
  }

  /** Sets the exact sum. */
  public DoubleDouble setSum(double left, double right) {
    high = left + right;
    double rightPart = high - left;
    low = (left - (high - rightPart)) + (right - rightPart);
    return this;
  }

  /**
   * Sets a row of an integer or NUMERIC vector, or NaN if it exceeds 128 bits or the scale limit.
   */
  public DoubleDouble setDecimal(FlatVector vector, int row) {
    return Decimals.fitsInt128(vector, row)
        ? setDecimal(
            Decimals.getHigh(vector, row),
            Decimals.getLow(vector, row),
            Decimals.getScale(vector, row))
        : setSum(Double.NaN, 0);
  }

  DoubleDouble setDecimal(long highWord, long lowWord, int scale) {
    if (scale > MAX_SCALE) {
      return setSum(Double.NaN, 0);
    }
    long middle = ((highWord << (Long.SIZE - PART_BITS)) | (lowWord >>> PART_BITS)) & PART_MASK;
    return setSum(
            (double) (highWord >> (2 * PART_BITS - Long.SIZE)) * 0x1p86, (double) middle * 0x1p43)
        .add((double) (lowWord & PART_MASK), 0)
        .multiply(INVERSE_POWERS_OF_TEN[scale]);
  }

  /** The error is relative to the greater magnitude of the operands. */
  public DoubleDouble add(double otherHigh, double otherLow) {
    double lowSum = low + otherLow;
    setSum(high, otherHigh);
    return setSum(high, low + lowSum);
  }

  public DoubleDouble subtract(DoubleDouble other) {
    return add(-other.high, -other.low);
  }

  public DoubleDouble multiply(DoubleDouble other) {
    return multiply(other.high, other.low);
  }

  public DoubleDouble multiply(double otherHigh, double otherLow) {
    double product = high * otherHigh;
    return normalize(
        product, Math.fma(high, otherHigh, -product) + (high * otherLow + low * otherHigh));
  }

  public DoubleDouble divide(DoubleDouble other) {
    return divide(other.high, other.low);
  }

  public DoubleDouble divide(double otherHigh, double otherLow) {
    double quotient = high / otherHigh;
    return normalize(
        quotient, (Math.fma(-quotient, otherHigh, high) + (low - quotient * otherLow)) / otherHigh);
  }

  /** The root of zero or a negative number is NaN. */
  public DoubleDouble takeSquareRoot() {
    double root = Math.sqrt(high);
    return normalize(root, (Math.fma(-root, root, high) + low) / (2 * root));
  }

  private DoubleDouble normalize(double estimate, double correction) {
    high = estimate + correction;
    low = correction - (high - estimate);
    return this;
  }

  /**
   * Returns the double that is nearest to all numbers within {@code relativeError}, or else NaN.
   */
  public double roundToDouble(double relativeError) {
    double error = high * relativeError;
    return high + (low + error) == high + (low - error) ? high : Double.NaN;
  }

  /**
   * Rounds to {@code scale} fraction digits, and overwrites this number. Returns false unless all
   * numbers within {@code relativeError} give the same result.
   */
  public boolean tryRound(int scale, double relativeError, Decimal128 result) {
    if (scale < 0 || scale > MAX_SCALE) {
      return false;
    }
    multiply(POWERS_OF_TEN[scale]);
    double integer = Math.rint(high);
    double remainder = (high - integer) + low;
    double correction = Math.rint(remainder);
    double error = Math.abs(high) * (relativeError + MAX_ERROR) + 0x1p-50;
    if (!(Math.abs(remainder - correction) + error < 0.5)) {
      return false;
    }
    // The error bound limits the magnitude to 96 bits.
    double top = Math.rint(integer * 0x1p-43);
    long bottom = (long) (integer - top * 0x1p43) + (long) correction;
    long shiftedTop = (long) top << PART_BITS;
    result.setUnscaled(
        ((long) top >> (Long.SIZE - PART_BITS))
            + (bottom >> 63)
            + Decimals.computeCarry(shiftedTop, bottom),
        shiftedTop + bottom,
        scale);
    return true;
  }
}
