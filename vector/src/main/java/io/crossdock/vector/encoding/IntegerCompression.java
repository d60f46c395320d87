package io.crossdock.vector.encoding;

import java.nio.ByteBuffer;

/**
 * Compresses integers whose range fits {@link BitPacking#MAX_BIT_WIDTH} bits: {@code isDelta:byte
 * [firstValue:long] base:long divisor:long}, then groups of {@code bitWidth:byte} and packed
 * values.
 *
 * <p>A value is stored as its distance from the minimum or, if the values ascend, from its
 * predecessor and the smallest step. The distances are divided by their greatest common divisor,
 * which is large for timestamps and rounded amounts. An outlier widens only its own group.
 */
final class IntegerCompression {
  private static final int GROUP_SIZE = 32;

  private IntegerCompression() {}

  /** Appends at least 2 {@code values}, and overwrites them. */
  static void compressValues(long[] values, int count, ByteSink sink) {
    boolean isDelta = isAscending(values, count);
    sink.write(isDelta ? 1 : 0);
    if (isDelta) {
      sink.writeLong(values[0]);
      count--;
      for (int i = 0; i < count; i++) {
        values[i] = values[i + 1] - values[i];
      }
    }
    long base = values[0];
    for (int i = 0; i < count; i++) {
      base = Math.min(base, values[i]);
    }
    for (int i = 0; i < count; i++) {
      values[i] -= base;
    }
    long divisor = divideByCommonDivisor(values, count);
    sink.writeLong(base);
    sink.writeLong(divisor);
    if (divisor == 0) {
      return;
    }
    byte[] output = sink.reserve((long) Long.BYTES * count);
    int position = sink.getSize();
    for (int first = 0; first < count; first += GROUP_SIZE) {
      int end = Math.min(count, first + GROUP_SIZE);
      long usedBits = 0;
      for (int i = first; i < end; i++) {
        usedBits |= values[i];
      }
      int bitWidth = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
      output[position] = (byte) bitWidth;
      position = BitPacking.packValues(values, first, end, bitWidth, output, position + 1);
    }
    sink.setSize(position);
  }

  /** Consumes {@code count} values of {@code input}, which wraps all of {@code inputBytes}. */
  static void decompressValues(ByteBuffer input, byte[] inputBytes, long[] values, int count) {
    boolean isDelta = input.get() != 0;
    int start = 0;
    if (isDelta) {
      values[start++] = input.getLong();
    }
    long base = input.getLong();
    long divisor = input.getLong();
    int position = input.position();
    for (int first = start; divisor != 0 && first < count; first += GROUP_SIZE) {
      int end = Math.min(count, first + GROUP_SIZE);
      position =
          BitPacking.unpackValues(
              inputBytes, position + 1, inputBytes[position], values, first, end);
    }
    input.position(position);
    for (int i = start; i < count; i++) {
      values[i] = values[i] * divisor + base;
    }
    for (int i = 1; isDelta && i < count; i++) {
      values[i] += values[i - 1];
    }
  }

  private static boolean isAscending(long[] values, int count) {
    for (int i = 1; i < count; i++) {
      if (values[i] < values[i - 1]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the divisor, which is 0 if all values are 0. */
  private static long divideByCommonDivisor(long[] values, int count) {
    long divisor = 0;
    long inverse = 1;
    long maxQuotient = 0;
    int shift = 0;
    for (int i = 0; i < count; i++) {
      // The product with the inverse modulo 2^64 is the quotient, or too large if there is none.
      if (Long.compareUnsigned(Long.rotateRight(values[i] * inverse, shift), maxQuotient) > 0) {
        divisor = computeCommonDivisor(values[i], divisor);
        if (divisor == 1) {
          return 1;
        }
        shift = Long.numberOfTrailingZeros(divisor);
        inverse = invertOddNumber(divisor >>> shift);
        maxQuotient = Long.divideUnsigned(-1, divisor);
      }
    }
    for (int i = 0; i < count; i++) {
      values[i] = (values[i] >>> shift) * inverse;
    }
    return divisor;
  }

  private static long computeCommonDivisor(long first, long second) {
    return second == 0 ? first : computeCommonDivisor(second, first % second);
  }

  /** Newton's iteration doubles the number of correct low bits, from 3 to 96. */
  private static long invertOddNumber(long number) {
    long inverse = number;
    for (int iteration = 0; iteration < 5; iteration++) {
      inverse *= 2 - number * inverse;
    }
    return inverse;
  }
}
