package io.crossdock.parquet.read;

import static jdk.incubator.vector.VectorOperators.ASHR;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** Replaces values by their running sums, which wrap around. */
final class PrefixSums {
  static final boolean USES_VECTORS = IntVector.SPECIES_PREFERRED.length() >= 8;
  static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.length() >= 16 ? IntVector.SPECIES_512 : IntVector.SPECIES_256;

  /** The sum of a vector of deltas fits 32 bits if none exceeds this magnitude. */
  static final int MAX_NARROW_DELTA = Integer.MAX_VALUE / 16;

  private static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);
  private static final int LANE_COUNT = INTS.length();

  // Step n adds lane i - n to each lane i that is at least n.
  private static final IntVector INDEXES_1 = createVector(lane -> lane - 1);
  private static final IntVector INDEXES_2 = createVector(lane -> lane - 2);
  private static final IntVector INDEXES_4 = createVector(lane -> lane - 4);
  private static final IntVector INDEXES_8 = createVector(lane -> lane - 8);
  private static final IntVector MASK_1 = createVector(lane -> lane >= 1 ? -1 : 0);
  private static final IntVector MASK_2 = createVector(lane -> lane >= 2 ? -1 : 0);
  private static final IntVector MASK_4 = createVector(lane -> lane >= 4 ? -1 : 0);
  private static final IntVector MASK_8 = createVector(lane -> lane >= 8 ? -1 : 0);
  private static final IntVector LAST_INDEX = createVector(_ -> LANE_COUNT - 1);
  private static final IntVector LOW_HALF = createVector(lane -> lane / 2);
  private static final IntVector HIGH_HALF = createVector(lane -> (LANE_COUNT + lane) / 2);

  private PrefixSums() {}

  private static IntVector createVector(IntUnaryOperator laneValues) {
    return IntVector.fromArray(INTS, IntStream.range(0, LANE_COUNT).map(laneValues).toArray(), 0);
  }

  /** Starts from {@code initialSum}, and returns the last sum. */
  static int accumulateInts(int[] values, int offset, int count, int initialSum) {
    int vectorEnd = offset + (USES_VECTORS ? count & -LANE_COUNT : 0);
    int sum = initialSum;
    if (vectorEnd > offset) {
      accumulateVectors(values, offset, vectorEnd, initialSum);
      sum = values[vectorEnd - 1];
    }
    for (int i = vectorEnd; i < offset + count; i++) {
      sum += values[i];
      values[i] = sum;
    }
    return sum;
  }

  private static void accumulateVectors(int[] values, int start, int end, int initialSum) {
    IntVector carry = IntVector.broadcast(INTS, initialSum);
    for (int i = start; i < end; i += LANE_COUNT) {
      IntVector sums = IntVector.fromArray(INTS, values, i);
      sums = sums.add(INDEXES_1.selectFrom(sums).and(MASK_1));
      sums = sums.add(INDEXES_2.selectFrom(sums).and(MASK_2));
      sums = sums.add(INDEXES_4.selectFrom(sums).and(MASK_4));
      if (LANE_COUNT > 8) {
        sums = sums.add(INDEXES_8.selectFrom(sums).and(MASK_8));
      }
      sums.add(carry).intoArray(values, i);
      carry = LAST_INDEX.selectFrom(sums).add(carry);
    }
  }

  /** Starts from {@code initialSum}, and returns the last sum. */
  static long accumulateLongs(long[] values, int offset, int count, long initialSum) {
    long sum = initialSum;
    for (int i = offset; i < offset + count; i++) {
      sum += values[i];
      values[i] = sum;
    }
    return sum;
  }

  /** Writes the running sums of {@code count} narrow deltas, and returns the last one. */
  static long accumulateNarrowDeltas(
      int[] deltas, int count, long initialSum, long[] output, int offset) {
    int vectorEnd = USES_VECTORS ? count & -LANE_COUNT : 0;
    long sum = initialSum;
    if (vectorEnd > 0) {
      accumulateNarrowVectors(deltas, vectorEnd, initialSum, output, offset);
      sum = output[offset + vectorEnd - 1];
    }
    for (int i = vectorEnd; i < count; i++) {
      sum += deltas[i];
      output[offset + i] = sum;
    }
    return sum;
  }

  /** The steps are repeated here because the JIT boxes a vector that crosses a call. */
  private static void accumulateNarrowVectors(
      int[] deltas, int count, long initialSum, long[] output, int offset) {
    LongVector carry = LongVector.broadcast(LONGS, initialSum);
    for (int i = 0; i < count; i += LANE_COUNT) {
      IntVector sums = IntVector.fromArray(INTS, deltas, i);
      sums = sums.add(INDEXES_1.selectFrom(sums).and(MASK_1));
      sums = sums.add(INDEXES_2.selectFrom(sums).and(MASK_2));
      sums = sums.add(INDEXES_4.selectFrom(sums).and(MASK_4));
      if (LANE_COUNT > 8) {
        sums = sums.add(INDEXES_8.selectFrom(sums).and(MASK_8));
      }
      LongVector low = LOW_HALF.selectFrom(sums).reinterpretAsLongs().lanewise(ASHR, Integer.SIZE);
      LongVector high =
          HIGH_HALF.selectFrom(sums).reinterpretAsLongs().lanewise(ASHR, Integer.SIZE);
      low.add(carry).intoArray(output, offset + i);
      high.add(carry).intoArray(output, offset + i + LANE_COUNT / 2);
      carry =
          LAST_INDEX.selectFrom(sums).reinterpretAsLongs().lanewise(ASHR, Integer.SIZE).add(carry);
    }
  }
}
