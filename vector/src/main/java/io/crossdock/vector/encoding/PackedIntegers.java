package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.ByteSink.INTS;
import static io.crossdock.vector.encoding.ByteSink.LONGS;
import static io.crossdock.vector.encoding.ByteSink.SHORTS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Byte-aligned frame-of-reference encoding: {@code width:byte base:long}, then each value minus
 * {@code base} in {@code width} bytes (0 to 8).
 *
 * <p>A reader loads the 8 bytes that end with a value and shifts out the rest. The header precedes
 * the first value, so this stays within the encoding and needs no padding.
 */
final class PackedIntegers {
  private static final int HEADER_BYTES = 9;

  private PackedIntegers() {}

  static void write(long[] values, int offset, int count, ByteSink sink) {
    long minimum = count == 0 ? 0 : values[offset];
    long maximum = minimum;
    for (int i = offset; i < offset + count; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(maximum - minimum)) >>> 3;
    sink.writeByte(width);
    sink.writeLong(minimum);
    int start = sink.allocate((long) width * count);
    byte[] bytes = sink.getBytes();
    if (width == 1) {
      for (int i = 0; i < count; i++) {
        bytes[start + i] = (byte) (values[offset + i] - minimum);
      }
    } else if (width > 1) {
      for (int i = 0; i < count; i++) {
        LONGS.set(bytes, start + i * width, values[offset + i] - minimum);
      }
    }
  }

  /** Returns the offset that follows the {@code count} values encoded at {@code offset}. */
  static int getEnd(byte[] bytes, int offset, int count) {
    return offset + HEADER_BYTES + bytes[offset] * count;
  }

  static long readValue(byte[] bytes, int offset, int index) {
    int width = bytes[offset];
    long base = (long) LONGS.get(bytes, offset + 1);
    return width == 0
        ? base
        : base
            + ((long) LONGS.get(bytes, offset + 1 + (index + 1) * width)
                >>> (Long.SIZE - 8 * width));
  }

  /**
   * Reads the values at the first {@code count} of {@code rows}, or the first {@code count} values.
   */
  static void readLongs(byte[] bytes, int offset, int @Nullable [] rows, int count, long[] output) {
    int width = bytes[offset];
    long base = (long) LONGS.get(bytes, offset + 1);
    int start = offset + HEADER_BYTES;
    int loadStart = start + width - Long.BYTES;
    int shift = Long.SIZE - 8 * width;
    if (width == 0) {
      Arrays.fill(output, 0, count, base);
    } else if (rows != null) {
      for (int i = 0; i < count; i++) {
        output[i] = base + ((long) LONGS.get(bytes, loadStart + rows[i] * width) >>> shift);
      }
    } else if (width == 1) {
      for (int i = 0; i < count; i++) {
        output[i] = base + (bytes[start + i] & 0xFF);
      }
    } else if (width == 2) {
      for (int i = 0; i < count; i++) {
        output[i] = base + ((short) SHORTS.get(bytes, start + 2 * i) & 0xFFFF);
      }
    } else if (width == 4) {
      for (int i = 0; i < count; i++) {
        output[i] = base + Integer.toUnsignedLong((int) INTS.get(bytes, start + 4 * i));
      }
    } else {
      for (int i = 0; i < count; i++) {
        output[i] = base + ((long) LONGS.get(bytes, loadStart + i * width) >>> shift);
      }
    }
  }

  /** Like {@link #readLongs}, for values that fit 32 bits. */
  static void readInts(byte[] bytes, int offset, int @Nullable [] rows, int count, int[] output) {
    int width = bytes[offset];
    int base = (int) (long) LONGS.get(bytes, offset + 1);
    int start = offset + HEADER_BYTES;
    int loadStart = start + width - Integer.BYTES;
    int shift = Integer.SIZE - 8 * width;
    if (width == 0) {
      Arrays.fill(output, 0, count, base);
    } else if (rows != null) {
      for (int i = 0; i < count; i++) {
        output[i] = base + ((int) INTS.get(bytes, loadStart + rows[i] * width) >>> shift);
      }
    } else if (width == 1) {
      for (int i = 0; i < count; i++) {
        output[i] = base + (bytes[start + i] & 0xFF);
      }
    } else if (width == 2) {
      for (int i = 0; i < count; i++) {
        output[i] = base + ((short) SHORTS.get(bytes, start + 2 * i) & 0xFFFF);
      }
    } else {
      for (int i = 0; i < count; i++) {
        output[i] = base + ((int) INTS.get(bytes, loadStart + i * width) >>> shift);
      }
    }
  }
}
