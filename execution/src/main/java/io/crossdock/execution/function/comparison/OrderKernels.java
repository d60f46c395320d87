package io.crossdock.execution.function.comparison;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** SIMD comparisons of two columns. The JIT compiles a scalar loop to an unpredictable branch. */
final class OrderKernels {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

  private OrderKernels() {}

  static void testLess(int[] first, int[] second, boolean isNegated, int count, boolean[] output) {
    int i = 0;
    for (int bound = INTS.length() >= 4 ? INTS.loopBound(count) : 0;
        i < bound;
        i += INTS.length()) {
      IntVector.fromArray(INTS, first, i)
          .lt(IntVector.fromArray(INTS, second, i))
          .xor(INTS.maskAll(isNegated))
          .intoArray(output, i);
    }
    for (; i < count; i++) {
      output[i] = (first[i] < second[i]) ^ isNegated;
    }
  }

  static void testLess(
      long[] first, long[] second, boolean isNegated, int count, boolean[] output) {
    int i = 0;
    for (int bound = LONGS.length() >= 4 ? LONGS.loopBound(count) : 0;
        i < bound;
        i += LONGS.length()) {
      LongVector.fromArray(LONGS, first, i)
          .lt(LongVector.fromArray(LONGS, second, i))
          .xor(LONGS.maskAll(isNegated))
          .intoArray(output, i);
    }
    for (; i < count; i++) {
      output[i] = (first[i] < second[i]) ^ isNegated;
    }
  }
}
