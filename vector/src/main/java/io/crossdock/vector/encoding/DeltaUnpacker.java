package io.crossdock.vector.encoding;

import static io.crossdock.vector.encoding.BitUnpacker.BYTES;
import static io.crossdock.vector.encoding.BitUnpacker.INTS;
import static io.crossdock.vector.encoding.BitUnpacker.INT_LANE_COUNT;
import static io.crossdock.vector.encoding.BitUnpacker.LONGS;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Unpacks values like {@link BitUnpacker}, and writes their running sums, which wrap around. Both
 * happen in registers. The kernels repeat their steps, because the JIT boxes a vector that crosses
 * a call.
 */
public final class DeltaUnpacker {
  /** The sum of one vector of such values fits an unsigned 32-bit lane. */
  private static final int MAX_NARROW_BIT_WIDTH = Integer.SIZE - 4;

  /**
   * Three vectors, for blocks of 4, 8 and 16 lanes. A lane in the upper half of its block has the
   * index of the lower half's last lane, and the other lanes have -1.
   */
  private static final int[] SOURCE_LANES = new int[3 * INT_LANE_COUNT];

  private static final int[] INT_STEPS = IntStream.rangeClosed(1, INT_LANE_COUNT).toArray();
  private static final long[] LONG_STEPS = Arrays.stream(INT_STEPS).asLongStream().toArray();

  /** Selects the two halves of the last 64-bit lane. */
  private static final int[] LAST_LONG_LANES =
      IntStream.range(0, INT_LANE_COUNT).map(lane -> INT_LANE_COUNT - 2 + lane % 2).toArray();

  static {
    for (int i = 0; i < SOURCE_LANES.length; i++) {
      int lane = i % INT_LANE_COUNT;
      int halfSize = 2 << (i / INT_LANE_COUNT);
      SOURCE_LANES[i] = (lane & halfSize) == 0 ? -1 : (lane & -halfSize) - 1;
    }
  }

  private DeltaUnpacker() {}

  /**
   * Unpacks {@code count} deltas of at most 32 bits, adds {@code base} to each, and sums them from
   * {@code initialSum}. Returns the last sum.
   */
  public static int sumInts(
      byte[] input,
      int offset,
      int bitWidth,
      int base,
      int initialSum,
      int[] output,
      int outputOffset,
      int count) {
    int vectorCount = BitUnpacker.USES_VECTORS ? count & -INT_LANE_COUNT : 0;
    int sum = initialSum;
    if (vectorCount > 0) {
      sumIntVectors(input, offset, bitWidth, base, sum, output, outputOffset, vectorCount);
      sum = output[outputOffset + vectorCount - 1];
    }
    long mask = (1L << bitWidth) - 1;
    for (int i = vectorCount; i < count; i++) {
      sum += base + (int) (BitUnpacker.loadBits(input, offset, (long) i * bitWidth) & mask);
      output[outputOffset + i] = sum;
    }
    return sum;
  }

  /** Like {@link #sumInts}, for deltas of at most 64 bits. */
  public static long sumLongs(
      byte[] input,
      int offset,
      int bitWidth,
      long base,
      long initialSum,
      long[] output,
      int outputOffset,
      int count) {
    int vectorCount =
        BitUnpacker.USES_VECTORS && bitWidth <= MAX_NARROW_BIT_WIDTH ? count & -INT_LANE_COUNT : 0;
    long sum = initialSum;
    if (vectorCount > 0) {
      sumLongVectors(input, offset, bitWidth, base, sum, output, outputOffset, vectorCount);
      sum = output[outputOffset + vectorCount - 1];
    }
    BitUnpacker.unpackLongs(
        input,
        offset + vectorCount / Byte.SIZE * bitWidth,
        bitWidth,
        base,
        output,
        outputOffset + vectorCount,
        count - vectorCount);
    for (int i = outputOffset + vectorCount; i < outputOffset + count; i++) {
      sum += output[i];
      output[i] = sum;
    }
    return sum;
  }

  private static void sumIntVectors(
      byte[] input,
      int offset,
      int bitWidth,
      int base,
      int initialSum,
      int[] output,
      int outputOffset,
      int count) {
    int[] layout = BitUnpacker.INT_LAYOUTS[bitWidth];
    IntVector lowIndexes = IntVector.fromArray(INTS, layout, 0);
    IntVector lowShifts = IntVector.fromArray(INTS, layout, INT_LANE_COUNT);
    IntVector highIndexes = IntVector.fromArray(INTS, layout, 2 * INT_LANE_COUNT);
    IntVector highShifts = IntVector.fromArray(INTS, layout, 3 * INT_LANE_COUNT);
    IntVector sources4 = IntVector.fromArray(INTS, SOURCE_LANES, 0);
    IntVector sources8 = IntVector.fromArray(INTS, SOURCE_LANES, INT_LANE_COUNT);
    IntVector sources16 = IntVector.fromArray(INTS, SOURCE_LANES, 2 * INT_LANE_COUNT);
    VectorMask<Integer> targets4 = sources4.compare(VectorOperators.GE, 0);
    VectorMask<Integer> targets8 = sources8.compare(VectorOperators.GE, 0);
    VectorMask<Integer> targets16 = sources16.compare(VectorOperators.GE, 0);
    IntVector bases = IntVector.fromArray(INTS, INT_STEPS, 0).mul(base);
    IntVector lastLane = IntVector.broadcast(INTS, INT_LANE_COUNT - 1);
    IntVector carry = IntVector.broadcast(INTS, initialSum);
    int mask = (int) ((1L << bitWidth) - 1);
    int stride = INT_LANE_COUNT / Byte.SIZE * bitWidth;
    for (int i = 0, position = offset; i < count; i += INT_LANE_COUNT, position += stride) {
      IntVector words = ByteVector.fromArray(BYTES, input, position).reinterpretAsInts();
      IntVector sums =
          lowIndexes
              .selectFrom(words)
              .lanewise(LSHR, lowShifts)
              .or(highIndexes.selectFrom(words).lanewise(LSHL, highShifts))
              .and(mask);
      sums = sums.add(sums.reinterpretAsLongs().lanewise(LSHL, Integer.SIZE).reinterpretAsInts());
      sums = sums.add(sources4.selectFrom(sums), targets4);
      sums = sums.add(sources8.selectFrom(sums), targets8);
      if (INT_LANE_COUNT > 8) {
        sums = sums.add(sources16.selectFrom(sums), targets16);
      }
      sums = sums.add(bases);
      sums.add(carry).intoArray(output, outputOffset + i);
      carry = carry.add(lastLane.selectFrom(sums));
    }
  }

  private static void sumLongVectors(
      byte[] input,
      int offset,
      int bitWidth,
      long base,
      long initialSum,
      long[] output,
      int outputOffset,
      int count) {
    int[] layout = BitUnpacker.INT_LAYOUTS[bitWidth];
    IntVector lowIndexes = IntVector.fromArray(INTS, layout, 0);
    IntVector lowShifts = IntVector.fromArray(INTS, layout, INT_LANE_COUNT);
    IntVector highIndexes = IntVector.fromArray(INTS, layout, 2 * INT_LANE_COUNT);
    IntVector highShifts = IntVector.fromArray(INTS, layout, 3 * INT_LANE_COUNT);
    IntVector sources4 = IntVector.fromArray(INTS, SOURCE_LANES, 0);
    IntVector sources8 = IntVector.fromArray(INTS, SOURCE_LANES, INT_LANE_COUNT);
    IntVector sources16 = IntVector.fromArray(INTS, SOURCE_LANES, 2 * INT_LANE_COUNT);
    VectorMask<Integer> targets4 = sources4.compare(VectorOperators.GE, 0);
    VectorMask<Integer> targets8 = sources8.compare(VectorOperators.GE, 0);
    VectorMask<Integer> targets16 = sources16.compare(VectorOperators.GE, 0);
    IntVector lowLanes = IntVector.fromArray(INTS, BitUnpacker.WIDENED_LANES, 0);
    IntVector highLanes = IntVector.fromArray(INTS, BitUnpacker.WIDENED_LANES, INT_LANE_COUNT);
    IntVector lastLanes = IntVector.fromArray(INTS, LAST_LONG_LANES, 0);
    LongVector lowBases = LongVector.fromArray(LONGS, LONG_STEPS, 0).mul(base);
    LongVector highBases = LongVector.fromArray(LONGS, LONG_STEPS, INT_LANE_COUNT / 2).mul(base);
    LongVector carry = LongVector.broadcast(LONGS, initialSum);
    int mask = (int) ((1L << bitWidth) - 1);
    int stride = INT_LANE_COUNT / Byte.SIZE * bitWidth;
    for (int i = 0, position = offset; i < count; i += INT_LANE_COUNT, position += stride) {
      IntVector words = ByteVector.fromArray(BYTES, input, position).reinterpretAsInts();
      IntVector sums =
          lowIndexes
              .selectFrom(words)
              .lanewise(LSHR, lowShifts)
              .or(highIndexes.selectFrom(words).lanewise(LSHL, highShifts))
              .and(mask);
      sums = sums.add(sums.reinterpretAsLongs().lanewise(LSHL, Integer.SIZE).reinterpretAsInts());
      sums = sums.add(sources4.selectFrom(sums), targets4);
      sums = sums.add(sources8.selectFrom(sums), targets8);
      if (INT_LANE_COUNT > 8) {
        sums = sums.add(sources16.selectFrom(sums), targets16);
      }
      LongVector low =
          lowLanes.selectFrom(sums).reinterpretAsLongs().lanewise(LSHR, Integer.SIZE).add(lowBases);
      LongVector high =
          highLanes
              .selectFrom(sums)
              .reinterpretAsLongs()
              .lanewise(LSHR, Integer.SIZE)
              .add(highBases);
      low.add(carry).intoArray(output, outputOffset + i);
      high.add(carry).intoArray(output, outputOffset + i + INT_LANE_COUNT / 2);
      carry = carry.add(lastLanes.selectFrom(high.reinterpretAsInts()).reinterpretAsLongs());
    }
  }
}
