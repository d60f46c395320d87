package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.ByteSink.LONGS;

import java.nio.ByteBuffer;
import java.util.Arrays;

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
      ByteBuffer input, byte[] inputBytes, int length, int count, ByteSink sink) {
    int start = sink.allocate((long) length * count);
    byte[] output = sink.getBytes();
    for (int offset = 0; offset < length; offset += SLICE_BYTES) {
      long firstValue = input.getLong();
      long mask = input.getLong();
      int inputStart = input.position();
      input.position(inputStart + Math.ceilDiv(Long.bitCount(mask) * count, Byte.SIZE));
      byte[] packed = inputBytes;
      if (input.position() > packed.length - Long.BYTES) {
        packed = Arrays.copyOfRange(packed, inputStart, input.position() + Long.BYTES);
        inputStart = 0;
      }
      // The next slice overwrites the eighth byte, but the last one reaches into the next string.
      if (length - offset <= SLICE_BYTES && offset > 0) {
        mergeSlices(
            packed,
            inputStart,
            firstValue,
            mask,
            ~getSliceMask(length - offset),
            output,
            start + offset,
            length,
            count);
      } else if (mask == 0) {
        repeatSlice(firstValue, output, start + offset, length, count);
      } else {
        expandSlices(packed, inputStart, firstValue, mask, output, start + offset, length, count);
      }
    }
  }

  private static void repeatSlice(long value, byte[] output, int start, int length, int count) {
    for (int i = 0, position = start; i < count; i++, position += length) {
      LONGS.set(output, position, value);
    }
  }

  private static void expandSlices(
      byte[] input,
      int inputStart,
      long firstValue,
      long mask,
      byte[] output,
      int start,
      int length,
      int count) {
    int bitWidth = Long.bitCount(mask);
    for (int i = 0, bit = 0, position = start;
        i < count;
        i++, bit += bitWidth, position += length) {
      long bits = (long) LONGS.get(input, inputStart + (bit >>> 3)) >>> (bit & 7);
      LONGS.set(output, position, firstValue ^ Long.expand(bits, mask));
    }
  }

  /** Like {@link #expandSlices}, but keeps the {@code keptBits} of each output word. */
  private static void mergeSlices(
      byte[] input,
      int inputStart,
      long firstValue,
      long mask,
      long keptBits,
      byte[] output,
      int start,
      int length,
      int count) {
    int bitWidth = Long.bitCount(mask);
    for (int i = 0, bit = 0, position = start;
        i < count;
        i++, bit += bitWidth, position += length) {
      long bits = (long) LONGS.get(input, inputStart + (bit >>> 3)) >>> (bit & 7);
      long kept = (long) LONGS.get(output, position) & keptBits;
      LONGS.set(output, position, kept | (firstValue ^ Long.expand(bits, mask)));
    }
  }

  private static long getSliceMask(int remainingBytes) {
    return (1L << (Byte.SIZE * Math.min(SLICE_BYTES, remainingBytes))) - 1;
  }
}
