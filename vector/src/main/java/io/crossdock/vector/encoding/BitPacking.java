package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.ByteSink.LONGS;

/** Unsigned values of equal bit width, least significant bit first, padded to a whole byte. */
final class BitPacking {
  /** A value and the unfinished byte before it fit in one word. */
  static final int MAX_BIT_WIDTH = 56;

  private BitPacking() {}

  /** Returns the position after the values. Overwrites up to 8 bytes beyond it. */
  static int packValues(
      long[] values, int first, int end, int bitWidth, byte[] output, int position) {
    long pendingBits = 0;
    int pendingCount = 0;
    boolean packsPairs = 2 * bitWidth <= MAX_BIT_WIDTH && (end - first) % 2 == 0;
    int step = packsPairs ? 2 : 1;
    for (int i = first; i < end; i += step) {
      pendingBits |=
          (packsPairs ? values[i] | (values[i + 1] << bitWidth) : values[i]) << pendingCount;
      pendingCount += step * bitWidth;
      LONGS.set(output, position, pendingBits);
      position += pendingCount >>> 3;
      pendingBits >>>= pendingCount & ~7;
      pendingCount &= 7;
    }
    return pendingCount == 0 ? position : position + 1;
  }

  /**
   * Returns the position after the values. An input without padding is read in the 8 bytes that end
   * with each value, so {@code position} must be at least 8.
   */
  static int unpackValues(
      byte[] input, int position, int bitWidth, long[] values, int first, int end) {
    int endPosition = position + Math.ceilDiv((end - first) * bitWidth, Byte.SIZE);
    if (endPosition <= input.length - ByteSink.PADDING_BYTES) {
      BitUnpacker.unpackLongs(input, position, bitWidth, 0, values, first, end - first);
      return endPosition;
    }
    long mask = (1L << bitWidth) - 1;
    int endBit = 0;
    for (int i = first; i < end; i++) {
      endBit += bitWidth;
      long word = (long) LONGS.get(input, position + ((endBit + 7) >>> 3) - Long.BYTES);
      values[i] = (word >>> (Long.SIZE - bitWidth - (-endBit & 7))) & mask;
    }
    return endPosition;
  }
}
