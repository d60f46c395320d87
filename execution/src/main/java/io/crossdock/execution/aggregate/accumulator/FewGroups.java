package io.crossdock.execution.aggregate.accumulator;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Counts and sums with one SIMD pass per group. With few groups this beats a loop over the rows, in
 * which each update waits for the previous store to its group.
 */
public final class FewGroups {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int MIN_ROW_COUNT = 256;

  private FewGroups() {}

  public static boolean isFaster(int groupCount, int rowCount) {
    return groupCount <= LONGS.length() && rowCount >= MIN_ROW_COUNT;
  }

  public static int countRows(int[] groupIds, int rowCount, int groupId) {
    int count = 0;
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      count += IntVector.fromArray(INTS, groupIds, row).eq(groupId).trueCount();
    }
    for (; row < rowCount; row++) {
      count += groupIds[row] == groupId ? 1 : 0;
    }
    return count;
  }

  /** Returns the sum of a group's values, which must not overflow. */
  public static long sumValues(long[] groupIds, long[] values, int rowCount, long groupId) {
    LongVector sums = LongVector.zero(LONGS);
    int row = 0;
    for (; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
      sums =
          sums.add(
              LongVector.fromArray(LONGS, values, row),
              LongVector.fromArray(LONGS, groupIds, row).eq(groupId));
    }
    long sum = sums.reduceLanes(VectorOperators.ADD);
    for (; row < rowCount; row++) {
      sum += groupIds[row] == groupId ? values[row] : 0;
    }
    return sum;
  }
}
