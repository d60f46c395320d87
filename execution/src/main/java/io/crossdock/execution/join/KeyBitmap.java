package io.crossdock.execution.join;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.hash.ValueRange;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** A set of integers in a narrow range. Thread-safe once all values are added. */
final class KeyBitmap {
  static final long MAX_RANGE_SIZE = 1 << 30;

  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
  private static final int LANE_COUNT = SPECIES.length();

  /** A bitmap of this many words is tested in four SIMD registers, without a load per value. */
  private static final int REGISTER_WORD_COUNT = LANE_COUNT >= 8 ? 4 * LANE_COUNT : 0;

  /** Moves the bit of a position that selects among the first two registers to the sign. */
  private static final int REGISTER_SHIFT = Integer.numberOfLeadingZeros(LANE_COUNT * Integer.SIZE);

  private final long min;
  private final int size;

  /**
   * One bit per position, from the sign bit of each word. The minimum has position 1, and all
   * values outside the range have position 0.
   */
  private final int[] words;

  KeyBitmap(ValueRange range) {
    min = range.getMin();
    size = Math.toIntExact(range.getSize());
    words = new int[Math.max(size / Integer.SIZE + 1, REGISTER_WORD_COUNT)];
  }

  void addValues(long[] values, int count) {
    int[] bits = words;
    for (int i = 0; i < count; i++) {
      int position = (int) (values[i] - min) + 1;
      bits[position >>> 5] |= Integer.MIN_VALUE >>> position;
    }
  }

  /** Makes {@code matches[i]} negative exactly if the set has {@code values[i]}. */
  void testLongs(long[] values, int count, int[] matches) {
    IntegerColumns.computeOffsets(values, min, size, count, matches);
    testOffsets(matches, count);
  }

  /** Like {@link #testLongs}. Requires that the set has only values of {@code int}. */
  void testInts(int[] values, int count, int[] matches) {
    IntegerColumns.computeOffsets(values, Math.toIntExact(min), size, count, matches);
    testOffsets(matches, count);
  }

  private void testOffsets(int[] offsets, int count) {
    int[] bits = words;
    int vectorEnd = bits.length == REGISTER_WORD_COUNT ? count & -LANE_COUNT : 0;
    if (vectorEnd > 0) {
      testInRegisters(bits, offsets, vectorEnd);
    }
    for (int i = vectorEnd; i < count; i++) {
      int position = offsets[i] + 1;
      offsets[i] = bits[position >>> 5] << position;
    }
  }

  private static void testInRegisters(int[] bits, int[] offsets, int count) {
    IntVector first = IntVector.fromArray(SPECIES, bits, 0);
    IntVector second = IntVector.fromArray(SPECIES, bits, LANE_COUNT);
    IntVector third = IntVector.fromArray(SPECIES, bits, 2 * LANE_COUNT);
    IntVector fourth = IntVector.fromArray(SPECIES, bits, 3 * LANE_COUNT);
    for (int i = 0; i < count; i += LANE_COUNT) {
      IntVector lanes = IntVector.fromArray(SPECIES, offsets, i).add(1);
      IntVector indexes = lanes.lanewise(LSHR, 5).and(LANE_COUNT - 1);
      var isOdd = lanes.lanewise(LSHL, REGISTER_SHIFT).lt(0);
      indexes
          .selectFrom(first)
          .blend(indexes.selectFrom(second), isOdd)
          .blend(
              indexes.selectFrom(third).blend(indexes.selectFrom(fourth), isOdd),
              lanes.lanewise(LSHL, REGISTER_SHIFT - 1).lt(0))
          .lanewise(LSHL, lanes)
          .intoArray(offsets, i);
    }
  }

  long getRetainedBytes() {
    return (long) words.length * Integer.BYTES;
  }
}
