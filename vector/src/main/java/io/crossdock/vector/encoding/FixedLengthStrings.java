package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.ByteSink.LONGS;

import java.nio.ByteBuffer;

/**
 * Compresses adjacent strings of equal length, such as codes and formatted numbers, to the bits in
 * which they differ. Each slice of 7 bytes is {@code firstValue:long mask:long} and, for each
 * string, the packed bits that the mask selects.
 */
public final class FixedLengthStrings {
  private static final int SLICE_BYTES = BitPacking.MAX_BIT_WIDTH / Byte.SIZE;

  private FixedLengthStrings() {}

  /** Requires 8 readable bytes after the strings, and {@code count} elements in {@code scratch}. */
  public static void compressStrings(
      byte[] input, int start, int length, int count, long[] scratch, ByteSink sink) {
    for (int offset = 0; offset < length; offset += SLICE_BYTES) {
      long firstValue = (long) LONGS.get(input, start + offset);
      long mask = 0;
      for (int i = 0; i < count; i++) {
        scratch[i] = (long) LONGS.get(input, start + offset + i * length) ^ firstValue;
        mask |= scratch[i];
      }
      mask &= getSliceMask(length - offset);
      sink.writeLong(firstValue & getSliceMask(length - offset));
      sink.writeLong(mask);
      if (mask != 0) {
        for (int i = 0; i < count; i++) {
          scratch[i] = Long.compress(scratch[i], mask);
        }
        byte[] output = sink.reserve((long) SLICE_BYTES * count);
        sink.setSize(
            BitPacking.packValues(scratch, 0, count, Long.bitCount(mask), output, sink.getSize()));
      }
    }
  }

  /** Consumes {@code count} strings of {@code input}, which wraps all of {@code inputBytes}. */
  public static void decompressStrings(
      ByteBuffer input, byte[] inputBytes, int length, int count, long[] scratch, ByteSink sink) {
    int start = sink.allocate((long) length * count);
    byte[] output = sink.getBytes();
    for (int offset = 0; offset < length; offset += SLICE_BYTES) {
      long firstValue = input.getLong();
      long mask = input.getLong();
      if (mask != 0) {
        input.position(
            BitPacking.unpackValues(
                inputBytes, input.position(), Long.bitCount(mask), scratch, 0, count));
      }
      long keptBits = ~getSliceMask(length - offset);
      for (int i = 0; i < count; i++) {
        int position = start + offset + i * length;
        long kept = (long) LONGS.get(output, position) & keptBits;
        LONGS.set(output, position, kept | (firstValue ^ Long.expand(scratch[i], mask)));
      }
    }
  }

  private static long getSliceMask(int remainingBytes) {
    return (1L << (Byte.SIZE * Math.min(SLICE_BYTES, remainingBytes))) - 1;
  }
}
