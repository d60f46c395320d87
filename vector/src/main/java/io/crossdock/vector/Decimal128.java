package io.crossdock.vector;

import java.math.RoundingMode;

/**
 * A mutable decimal number with a 128-bit unscaled value. An operation that returns false may not
 * fit 38 digits and leaves an arbitrary value; the caller then uses {@link BigDecimal}.
 */
public final class Decimal128 {
  /** 2^126 has 38 digits, and a sum needs one bit more than its terms. */
  private static final int MAX_BITS = 125;

  private long high;
  private long low;
  private int scale;

  public void setUnscaled(long newHigh, long newLow, int newScale) {
    high = newHigh;
    low = newLow;
    scale = newScale;
  }

  /** Sets a row of an integer or NUMERIC vector. */
  public boolean tryRead(FlatVector vector, int row) {
    setUnscaled(
        Decimals.getHigh(vector, row),
        Decimals.getLow(vector, row),
        Decimals.getScale(vector, row));
    return Decimals.fitsInt128(vector, row)
        && Decimals.countBits(high, low) <= MAX_BITS
        && scale <= Quotients.MAX_RESULT_SCALE;
  }

  public Decimal128 negate() {
    setUnscaled(Decimals.negateHigh(high, low), -low, scale);
    return this;
  }

  /** May increase the scale of {@code other}. */
  public boolean tryAdd(Decimal128 other) {
    if (scale != other.scale
        && !(scale < other.scale ? tryIncreaseScale(other.scale) : other.tryIncreaseScale(scale))) {
      return false;
    }
    high += other.high + Decimals.computeCarry(low, other.low);
    low += other.low;
    return true;
  }

  public boolean tryMultiply(Decimal128 other) {
    scale += other.scale;
    return tryMultiplyUnscaled(other.high, other.low);
  }

  private boolean tryIncreaseScale(int newScale) {
    while (scale < newScale) {
      int shift = Math.min(newScale - scale, DataType.MAX_LONG_PRECISION);
      scale += shift;
      if (!tryMultiplyUnscaled(0, Decimals.getPowerOfTen(shift))) {
        return false;
      }
    }
    return true;
  }

  private boolean tryMultiplyUnscaled(long otherHigh, long otherLow) {
    int bitCount = Decimals.countBits(high, low) + Decimals.countBits(otherHigh, otherLow);
    high = high * otherLow + low * otherHigh + Math.unsignedMultiplyHigh(low, otherLow);
    low *= otherLow;
    return bitCount <= MAX_BITS;
  }

  /** {@code mode} is HALF_UP, DOWN, FLOOR or CEILING. */
  public boolean tryRound(int newScale, RoundingMode mode) {
    boolean isNegative = high < 0;
    if (isNegative) {
      negate();
    }
    while (scale > newScale) {
      int shift = Math.min(scale - newScale, DataType.MAX_LONG_PRECISION);
      long divisor = Decimals.getPowerOfTen(shift);
      scale -= shift;
      long bias =
          mode == (isNegative ? RoundingMode.FLOOR : RoundingMode.CEILING)
              ? divisor - 1
              : mode == RoundingMode.HALF_UP && scale == newScale ? divisor / 2 : 0;
      high += Decimals.computeCarry(low, bias);
      low += bias;
      if (Decimals.fitsLong(high, low)) {
        low /= divisor;
      } else if (Decimals.canDivide(high, divisor)) {
        low = Decimals.divideToLowWord(high, low, divisor);
        high /= divisor;
      } else {
        return false;
      }
    }
    if (isNegative) {
      negate();
    }
    return tryIncreaseScale(newScale);
  }

  /** Requires an unscaled value of at most 64 bits. */
  public void stripFractionZeros() {
    for (; scale > 0 && low % 10 == 0; scale--) {
      low /= 10;
    }
  }

  /** Appends to a NUMERIC vector that is unconstrained or has this scale. */
  public void appendTo(FlatVector vector) {
    if (vector instanceof BytesVector bytes) {
      ScaledDecimals.appendUnscaled(bytes, high, low, scale);
    } else {
      Decimals.appendUnscaled(vector, high, low);
    }
  }
}
