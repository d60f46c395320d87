package io.crossdock.vector;

import java.math.BigInteger;
import java.util.stream.IntStream;

/**
 * A reusable operand of a NUMERIC division. A value of {@link Decimals#UNCONSTRAINED} loses its
 * padding, which gives it PostgreSQL's scale and usually lets it fit in 64 bits.
 */
public final class QuotientOperand {
  private static final int PADDED_SCALE = Decimals.UNCONSTRAINED.scale();
  private static final BigInteger FIVE = BigInteger.valueOf(5);
  private static final long[] POWERS_OF_FIVE =
      IntStream.rangeClosed(0, PADDED_SCALE).mapToLong(i -> FIVE.pow(i).longValueExact()).toArray();

  /** Modulo 2^64, a multiplication by an inverse is a division, if that is exact. */
  private static final long[] INVERSES =
      IntStream.rangeClosed(0, PADDED_SCALE)
          .mapToLong(i -> FIVE.pow(i).modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue())
          .toArray();

  private final int typeScale;
  private long unscaled;
  private int scale;
  private boolean fitsLong;

  public QuotientOperand(int typeScale) {
    this.typeScale = typeScale;
  }

  /** Replaces the value, and returns this operand. */
  public QuotientOperand load(long high, long low) {
    int maxZeroCount =
        typeScale == PADDED_SCALE ? Math.min(PADDED_SCALE, Long.numberOfTrailingZeros(low)) : 0;
    for (int count = maxZeroCount; count > 0; count--) {
      long quotient = ((high << (Long.SIZE - count)) | (low >>> count)) * INVERSES[count];
      if (Math.multiplyHigh(quotient, POWERS_OF_FIVE[count]) == high >> count) {
        unscaled = quotient;
        scale = typeScale - count;
        fitsLong = true;
        return this;
      }
    }
    unscaled = low;
    scale = typeScale;
    fitsLong = Decimals.fitsLong(high, low);
    return this;
  }

  boolean fitsLong() {
    return fitsLong;
  }

  long getUnscaled() {
    return unscaled;
  }

  int getScale() {
    return scale;
  }
}
