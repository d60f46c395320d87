package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.ByteSink.INTS;
import static io.crossdock.vector.encoding.ByteSink.LONGS;

import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;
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
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
  private static final byte[][] INT_BYTE_INDEXES = createByteIndexes(Integer.BYTES);
  private static final byte[][] LONG_BYTE_INDEXES = createByteIndexes(Long.BYTES);
  private static final VectorSpecies<Long> LONG_SPECIES = SPECIES.withLanes(long.class);
  private static final byte[][] NARROWED_BYTE_INDEXES = createNarrowedByteIndexes();

  private PackedIntegers() {}

  static void write(long[] values, int offset, int count, ByteSink sink) {
    long minimum = count == 0 ? 0 : values[offset];
    long maximum = minimum;
    for (int i = offset; i < offset + count; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(maximum - minimum)) >>> 3;
    sink.write(width);
    sink.writeLong(minimum);
    int start = sink.allocate((long) width * count);
    byte[] bytes = sink.getBytes();
    if (width > 0) {
      for (int i = narrowLongs(values, offset, count, minimum, width, bytes, start);
          i < count;
          i++) {
        LONGS.set(bytes, start + i * width, values[offset + i] - minimum);
      }
    }
  }

  /** Encodes the leading values that whole vector stores can cover, and returns their count. */
  private static int narrowLongs(
      long[] values, int offset, int count, long base, int width, byte[] bytes, int start) {
    int laneCount = LONG_SPECIES.length();
    int vectorCount = getVectorCount(bytes, start, laneCount * width, count / laneCount);
    ByteVector indexes = ByteVector.fromArray(SPECIES, NARROWED_BYTE_INDEXES[width], 0);
    for (int i = 0; i < vectorCount; i++) {
      LongVector lanes = LongVector.fromArray(LONG_SPECIES, values, offset + i * laneCount);
      indexes
          .selectFrom(lanes.sub(base).reinterpretAsBytes())
          .intoArray(bytes, start + i * laneCount * width);
    }
    return vectorCount * laneCount;
  }

  /** Returns the bytes per value of the run at {@code offset}. */
  static int getWidth(byte[] bytes, int offset) {
    return bytes[offset];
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
    } else {
      for (int i = widenToLongs(bytes, start, width, base, count, output); i < count; i++) {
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
    } else {
      for (int i = widenToInts(bytes, start, width, base, count, output); i < count; i++) {
        output[i] = base + ((int) INTS.get(bytes, loadStart + i * width) >>> shift);
      }
    }
  }

  /** Decodes the leading values that whole vector loads can cover, and returns their count. */
  private static int widenToLongs(
      byte[] bytes, int start, int width, long base, int count, long[] output) {
    int laneCount = SPECIES.length() / Long.BYTES;
    int vectorCount = getVectorCount(bytes, start, laneCount * width, count / laneCount);
    ByteVector indexes = ByteVector.fromArray(SPECIES, LONG_BYTE_INDEXES[width], 0);
    long mask = -1L >>> (Long.SIZE - 8 * width);
    for (int i = 0; i < vectorCount; i++) {
      indexes
          .selectFrom(ByteVector.fromArray(SPECIES, bytes, start + i * laneCount * width))
          .reinterpretAsLongs()
          .and(mask)
          .add(base)
          .intoArray(output, i * laneCount);
    }
    return vectorCount * laneCount;
  }

  /** Like {@link #widenToLongs}, for a width of at most 4. */
  private static int widenToInts(
      byte[] bytes, int start, int width, int base, int count, int[] output) {
    int laneCount = SPECIES.length() / Integer.BYTES;
    int vectorCount = getVectorCount(bytes, start, laneCount * width, count / laneCount);
    ByteVector indexes = ByteVector.fromArray(SPECIES, INT_BYTE_INDEXES[width], 0);
    int mask = -1 >>> (Integer.SIZE - 8 * width);
    for (int i = 0; i < vectorCount; i++) {
      indexes
          .selectFrom(ByteVector.fromArray(SPECIES, bytes, start + i * laneCount * width))
          .reinterpretAsInts()
          .and(mask)
          .add(base)
          .intoArray(output, i * laneCount);
    }
    return vectorCount * laneCount;
  }

  /** Returns how many loads, {@code stride} bytes apart, end within the array. */
  private static int getVectorCount(byte[] bytes, int start, int stride, int maxCount) {
    return Math.clamp(
        Math.floorDiv(bytes.length - SPECIES.length() - start, stride) + 1, 0, maxCount);
  }

  /** Returns, for each width, the input byte that each byte of a vector of such lanes takes. */
  private static byte[][] createByteIndexes(int laneBytes) {
    byte[][] indexes = new byte[laneBytes + 1][SPECIES.length()];
    for (int width = 1; width <= laneBytes; width++) {
      for (int i = 0; i < SPECIES.length(); i++) {
        indexes[width][i] = (byte) (i / laneBytes * width + i % laneBytes);
      }
    }
    return indexes;
  }

  /** Returns, for each width, the byte of a vector of longs that each output byte takes. */
  private static byte[][] createNarrowedByteIndexes() {
    byte[][] indexes = new byte[Long.BYTES + 1][SPECIES.length()];
    for (int width = 1; width <= Long.BYTES; width++) {
      for (int i = 0; i < SPECIES.length() / Long.BYTES * width; i++) {
        indexes[width][i] = (byte) (i / width * Long.BYTES + i % width);
      }
    }
    return indexes;
  }
}
