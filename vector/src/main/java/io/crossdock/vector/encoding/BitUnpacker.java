package io.crossdock.vector.encoding;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Unpacks values that are stored least significant bit first, and adds {@code base} to each. The
 * input array must have {@link ByteSink#PADDING_BYTES} after the values.
 */
public final class BitUnpacker {
  /** A value of up to this width lies within eight bytes at every bit offset. */
  public static final int MAX_SINGLE_LOAD_BIT_WIDTH = 57;

  static final boolean USES_VECTORS = IntVector.SPECIES_PREFERRED.length() >= 8;
  static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.length() >= 16 ? IntVector.SPECIES_512 : IntVector.SPECIES_256;
  static final VectorSpecies<Byte> BYTES = INTS.withLanes(byte.class);
  static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);
  static final int INT_LANE_COUNT = INTS.length();

  /** Two vectors of indexes, which copy each lane of the low or high half to a 64-bit lane. */
  static final int[] WIDENED_LANES =
      IntStream.range(0, 2 * INT_LANE_COUNT).map(lane -> lane / 2).toArray();

  /** The values of a vector start at a byte boundary only if it has at least eight lanes. */
  private static final boolean USES_LONG_VECTORS = LONGS.length() == Byte.SIZE;

  /**
   * For each bit width, four vectors: the index and the right shift of the word with a value's low
   * bits, and the index and the left shift of the word with its high bits.
   */
  static final int[][] INT_LAYOUTS = new int[Integer.SIZE + 1][4 * INT_LANE_COUNT];

  private static final byte[][] LONG_BYTE_INDEXES =
      new byte[MAX_SINGLE_LOAD_BIT_WIDTH + 1][BYTES.length()];
  private static final long[][] LONG_SHIFTS =
      new long[MAX_SINGLE_LOAD_BIT_WIDTH + 1][LONGS.length()];

  static {
    for (int bitWidth = 0; bitWidth <= Integer.SIZE; bitWidth++) {
      for (int lane = 0; lane < INT_LANE_COUNT; lane++) {
        int bit = lane * bitWidth;
        INT_LAYOUTS[bitWidth][lane] = bit / Integer.SIZE;
        INT_LAYOUTS[bitWidth][INT_LANE_COUNT + lane] = bit % Integer.SIZE;
        INT_LAYOUTS[bitWidth][2 * INT_LANE_COUNT + lane] = Math.ceilDiv(bit, Integer.SIZE);
        INT_LAYOUTS[bitWidth][3 * INT_LANE_COUNT + lane] = Math.floorMod(-bit, Integer.SIZE);
      }
    }
    for (int bitWidth = 0; bitWidth <= MAX_SINGLE_LOAD_BIT_WIDTH; bitWidth++) {
      for (int i = 0; i < BYTES.length(); i++) {
        int bit = i / Long.BYTES * bitWidth;
        LONG_BYTE_INDEXES[bitWidth][i] = (byte) (bit / Byte.SIZE + i % Long.BYTES);
        LONG_SHIFTS[bitWidth][i / Long.BYTES] = bit % Byte.SIZE;
      }
    }
  }

  private BitUnpacker() {}

  /** Unpacks {@code count} values of at most 32 bits. */
  public static void unpackInts(
      byte[] input, int offset, int bitWidth, int base, int[] output, int outputOffset, int count) {
    long mask = (1L << bitWidth) - 1;
    int i = USES_VECTORS ? count & -INT_LANE_COUNT : 0;
    if (i > 0) {
      unpackIntVectors(input, offset, bitWidth, base, output, outputOffset, i);
    }
    for (long bit = (long) i * bitWidth; i < count; i++, bit += bitWidth) {
      output[outputOffset + i] = base + (int) (loadBits(input, offset, bit) & mask);
    }
  }

  private static void unpackIntVectors(
      byte[] input, int offset, int bitWidth, int base, int[] output, int outputOffset, int count) {
    int[] layout = INT_LAYOUTS[bitWidth];
    IntVector lowIndexes = IntVector.fromArray(INTS, layout, 0);
    IntVector lowShifts = IntVector.fromArray(INTS, layout, INT_LANE_COUNT);
    IntVector highIndexes = IntVector.fromArray(INTS, layout, 2 * INT_LANE_COUNT);
    IntVector highShifts = IntVector.fromArray(INTS, layout, 3 * INT_LANE_COUNT);
    int mask = (int) ((1L << bitWidth) - 1);
    int stride = INT_LANE_COUNT / Byte.SIZE * bitWidth;
    for (int i = 0, position = offset; i < count; i += INT_LANE_COUNT, position += stride) {
      IntVector words = ByteVector.fromArray(BYTES, input, position).reinterpretAsInts();
      lowIndexes
          .selectFrom(words)
          .lanewise(LSHR, lowShifts)
          .or(highIndexes.selectFrom(words).lanewise(LSHL, highShifts))
          .and(mask)
          .add(base)
          .intoArray(output, outputOffset + i);
    }
  }

  /** Unpacks {@code count} values of at most 64 bits. */
  public static void unpackLongs(
      byte[] input,
      int offset,
      int bitWidth,
      long base,
      long[] output,
      int outputOffset,
      int count) {
    long mask = bitWidth == Long.SIZE ? -1 : (1L << bitWidth) - 1;
    int i = USES_LONG_VECTORS && bitWidth <= MAX_SINGLE_LOAD_BIT_WIDTH ? count & -Byte.SIZE : 0;
    if (i > 0) {
      unpackLongVectors(input, offset, bitWidth, base, output, outputOffset, i);
    } else if (USES_VECTORS && bitWidth <= Integer.SIZE && count >= INT_LANE_COUNT) {
      i = count & -INT_LANE_COUNT;
      unpackNarrowLongVectors(input, offset, bitWidth, base, output, outputOffset, i);
    }
    for (long bit = (long) i * bitWidth; i < count; i++, bit += bitWidth) {
      long value = loadBits(input, offset, bit);
      if (bitWidth > MAX_SINGLE_LOAD_BIT_WIDTH && (bit & 7) > 0) {
        value |= (long) input[offset + (int) (bit >>> 3) + Long.BYTES] << (Long.SIZE - (bit & 7));
      }
      output[outputOffset + i] = base + (value & mask);
    }
  }

  private static void unpackLongVectors(
      byte[] input,
      int offset,
      int bitWidth,
      long base,
      long[] output,
      int outputOffset,
      int count) {
    ByteVector byteIndexes = ByteVector.fromArray(BYTES, LONG_BYTE_INDEXES[bitWidth], 0);
    LongVector shifts = LongVector.fromArray(LONGS, LONG_SHIFTS[bitWidth], 0);
    long mask = (1L << bitWidth) - 1;
    for (int i = 0, position = offset; i < count; i += Byte.SIZE, position += bitWidth) {
      byteIndexes
          .selectFrom(ByteVector.fromArray(BYTES, input, position))
          .reinterpretAsLongs()
          .lanewise(LSHR, shifts)
          .and(mask)
          .add(base)
          .intoArray(output, outputOffset + i);
    }
  }

  private static void unpackNarrowLongVectors(
      byte[] input,
      int offset,
      int bitWidth,
      long base,
      long[] output,
      int outputOffset,
      int count) {
    int[] layout = INT_LAYOUTS[bitWidth];
    IntVector lowIndexes = IntVector.fromArray(INTS, layout, 0);
    IntVector lowShifts = IntVector.fromArray(INTS, layout, INT_LANE_COUNT);
    IntVector highIndexes = IntVector.fromArray(INTS, layout, 2 * INT_LANE_COUNT);
    IntVector highShifts = IntVector.fromArray(INTS, layout, 3 * INT_LANE_COUNT);
    IntVector lowLanes = IntVector.fromArray(INTS, WIDENED_LANES, 0);
    IntVector highLanes = IntVector.fromArray(INTS, WIDENED_LANES, INT_LANE_COUNT);
    long mask = (1L << bitWidth) - 1;
    int stride = INT_LANE_COUNT / Byte.SIZE * bitWidth;
    for (int i = 0, position = offset; i < count; i += INT_LANE_COUNT, position += stride) {
      IntVector words = ByteVector.fromArray(BYTES, input, position).reinterpretAsInts();
      IntVector values =
          lowIndexes
              .selectFrom(words)
              .lanewise(LSHR, lowShifts)
              .or(highIndexes.selectFrom(words).lanewise(LSHL, highShifts));
      lowLanes
          .selectFrom(values)
          .reinterpretAsLongs()
          .and(mask)
          .add(base)
          .intoArray(output, outputOffset + i);
      highLanes
          .selectFrom(values)
          .reinterpretAsLongs()
          .and(mask)
          .add(base)
          .intoArray(output, outputOffset + i + INT_LANE_COUNT / 2);
    }
  }

  /** Returns at least {@link #MAX_SINGLE_LOAD_BIT_WIDTH} bits from {@code bit} on. */
  public static long loadBits(byte[] input, int offset, long bit) {
    return (long) ByteSink.LONGS.get(input, offset + (int) (bit >>> 3)) >>> (bit & 7);
  }
}
