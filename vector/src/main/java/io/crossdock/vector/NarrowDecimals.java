package io.crossdock.vector;

import java.util.Arrays;

/**
 * A batch of numbers whose unscaled values fit 64 bits, each with its own scale. Arithmetic on
 * unconstrained NUMERIC runs on these arrays without a branch per row. A method that returns false
 * leaves arbitrary values, and the caller computes the batch row by row.
 */
public final class NarrowDecimals {
  private long[] values = new long[0];
  private int[] scales = new int[0];
  private int count;

  /** Reads an integer or NUMERIC vector. A NULL row gets an arbitrary value. */
  public boolean tryRead(FlatVector vector, int rowCount) {
    count = rowCount;
    if (values.length < count) {
      values = new long[count];
      scales = new int[count];
    }
    if (vector instanceof BytesVector numbers) {
      return ScaledDecimals.tryReadLongs(numbers, count, values, scales);
    }
    Arrays.fill(scales, 0, count, vector.getType().scale());
    if (vector instanceof LongVector longs) {
      System.arraycopy(longs.getValues(), 0, values, 0, count);
      return true;
    }
    long excessBits = 0;
    for (int i = 0; i < count; i++) {
      values[i] = Decimals.getLow(vector, i);
      excessBits |= Decimals.getHigh(vector, i) ^ (values[i] >> 63);
    }
    return excessBits == 0;
  }

  /** Adds {@code other} times {@code sign}, which is 1 or -1. */
  public boolean tryAdd(NarrowDecimals other, int sign) {
    long excessBits = 0;
    for (int i = 0; i < count; i++) {
      int difference = other.scales[i] - scales[i];
      int leftShift = difference & ~(difference >> 31);
      int rightShift = leftShift - difference;
      if (leftShift + rightShift > DataType.MAX_LONG_PRECISION) {
        return false;
      }
      long leftFactor = Decimals.getPowerOfTen(leftShift);
      long rightFactor = sign * Decimals.getPowerOfTen(rightShift);
      long left = values[i] * leftFactor;
      long right = other.values[i] * rightFactor;
      long sum = left + right;
      excessBits |=
          findExcessBits(values[i], leftFactor)
              | findExcessBits(other.values[i], rightFactor)
              | (((left ^ sum) & (right ^ sum)) >> 63);
      values[i] = sum;
      scales[i] += leftShift;
    }
    return excessBits == 0;
  }

  public boolean tryMultiply(NarrowDecimals other) {
    long excessBits = 0;
    for (int i = 0; i < count; i++) {
      scales[i] += other.scales[i];
      excessBits |=
          findExcessBits(values[i], other.values[i])
              | ((Quotients.MAX_RESULT_SCALE - scales[i]) >> 31);
      values[i] *= other.values[i];
    }
    return excessBits == 0;
  }

  /** Returns 0 if the product fits 64 bits. */
  private static long findExcessBits(long left, long right) {
    return Math.multiplyHigh(left, right) ^ ((left * right) >> 63);
  }

  /** Replaces the rows of an unconstrained NUMERIC vector. */
  public void writeTo(BytesVector vector) {
    ScaledDecimals.setLongs(vector, count, values, scales);
  }
}
