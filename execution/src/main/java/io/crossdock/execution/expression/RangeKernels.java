package io.crossdock.execution.expression;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * SIMD range tests. Each writes {@code rows[i]} to {@code output} if {@code values[i]} is from
 * {@code low} to {@code high}, and returns the count. {@code output} may be {@code rows}: a store
 * never passes the lanes that were already loaded.
 */
final class RangeKernels {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> HALF_INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(Math.max(64, LONGS.vectorBitSize() / 2)));

  // Below 256 bits the JIT has no compress instruction, and the emulation is slower than a loop.
  private static final boolean USES_SIMD = LONGS.vectorBitSize() >= 256;

  private RangeKernels() {}

  /** The range wraps around if {@code high} is less than {@code low}. */
  static int selectInts(int[] values, int low, int high, int[] rows, int count, int[] output) {
    // With the sign bit flipped, one signed comparison tests value - low <= high - low, unsigned.
    int bias = Integer.MIN_VALUE - low;
    int limit = high + bias;
    int outputCount = 0;
    int i = 0;
    for (int bound = USES_SIMD ? INTS.loopBound(count) : 0; i < bound; i += INTS.length()) {
      VectorMask<Integer> mask =
          IntVector.fromArray(INTS, values, i).add(bias).compare(VectorOperators.LE, limit);
      IntVector.fromArray(INTS, rows, i).compress(mask).intoArray(output, outputCount);
      outputCount += mask.trueCount();
    }
    for (; i < count; i++) {
      output[outputCount] = rows[i];
      outputCount += values[i] + bias <= limit ? 1 : 0;
    }
    return outputCount;
  }

  /** The range wraps around if {@code high} is less than {@code low}. */
  static int selectLongs(long[] values, long low, long high, int[] rows, int count, int[] output) {
    long bias = Long.MIN_VALUE - low;
    long limit = high + bias;
    int outputCount = 0;
    int i = 0;
    for (int bound = USES_SIMD ? LONGS.loopBound(count) : 0; i < bound; i += LONGS.length()) {
      VectorMask<Integer> mask =
          LongVector.fromArray(LONGS, values, i)
              .add(bias)
              .compare(VectorOperators.LE, limit)
              .cast(HALF_INTS);
      IntVector.fromArray(HALF_INTS, rows, i).compress(mask).intoArray(output, outputCount);
      outputCount += mask.trueCount();
    }
    for (; i < count; i++) {
      output[outputCount] = rows[i];
      outputCount += values[i] + bias <= limit ? 1 : 0;
    }
    return outputCount;
  }

  /** Selects the values that are true and not NULL. */
  static int selectTrue(
      boolean[] values, boolean @Nullable [] nulls, int[] rows, int count, int[] output) {
    int outputCount = 0;
    int i = 0;
    for (int bound = USES_SIMD && nulls == null ? INTS.loopBound(count) : 0;
        i < bound;
        i += INTS.length()) {
      VectorMask<Integer> mask = VectorMask.fromArray(INTS, values, i);
      IntVector.fromArray(INTS, rows, i).compress(mask).intoArray(output, outputCount);
      outputCount += mask.trueCount();
    }
    for (; i < count; i++) {
      output[outputCount] = rows[i];
      outputCount += (values[i] ? 1 : 0) & (nulls != null && nulls[i] ? 0 : 1);
    }
    return outputCount;
  }

  /** Selects values that are at most {@code limit}, or if negated all others, NaN included. */
  static int selectDoubles(
      double[] values, double limit, boolean isNegated, int[] rows, int count, int[] output) {
    VectorMask<Integer> negation = HALF_INTS.maskAll(isNegated);
    int outputCount = 0;
    int i = 0;
    for (int bound = USES_SIMD ? DOUBLES.loopBound(count) : 0; i < bound; i += DOUBLES.length()) {
      VectorMask<Integer> mask =
          DoubleVector.fromArray(DOUBLES, values, i)
              .compare(VectorOperators.LE, limit)
              .cast(HALF_INTS)
              .xor(negation);
      IntVector.fromArray(HALF_INTS, rows, i).compress(mask).intoArray(output, outputCount);
      outputCount += mask.trueCount();
    }
    for (; i < count; i++) {
      output[outputCount] = rows[i];
      outputCount += (values[i] <= limit) ^ isNegated ? 1 : 0;
    }
    return outputCount;
  }
}
