package io.crossdock.execution.aggregate.sum;

import io.crossdock.execution.hash.IdSelection;

/**
 * Reduces a batch to one total per run of equal group ids, as ordered input has them. Adding each
 * row to its state would wait for the store of the previous row. Not thread-safe.
 */
final class RunTotals {
  private static final int MIN_ROW_COUNT = 512;
  private static final int SAMPLED_ROW_COUNT = 64;

  private int[] groupIds = new int[0];
  private long[] totals = new long[0];

  /** Returns true if most of the first rows repeat their predecessor's group. */
  static boolean hasRuns(int[] ids, int rowCount) {
    int changeCount = 0;
    for (int row = 0; rowCount >= MIN_ROW_COUNT && row < SAMPLED_ROW_COUNT; row++) {
      changeCount += -(ids[row] ^ ids[row + 1]) >>> 31;
    }
    return rowCount >= MIN_ROW_COUNT && changeCount < SAMPLED_ROW_COUNT / 3;
  }

  /** Returns the number of runs. The total of a run must not overflow. */
  int computeTotals(int[] ids, long[] values, int rowCount) {
    if (groupIds.length < rowCount) {
      groupIds = new int[rowCount];
      totals = new long[rowCount];
    }
    int[] lastRows = groupIds;
    int runCount = findLastRows(ids, rowCount, lastRows);
    long[] sums = totals;
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += values[row];
      sums[row] = sum;
    }
    long previousSum = 0;
    for (int run = 0; run < runCount; run++) {
      long nextSum = sums[lastRows[run]];
      sums[run] = nextSum - previousSum;
      lastRows[run] = ids[lastRows[run]];
      previousSum = nextSum;
    }
    return runCount;
  }

  private static int findLastRows(int[] ids, int rowCount, int[] rows) {
    System.arraycopy(ids, 1, rows, 0, rowCount - 1);
    for (int row = 0; row < rowCount - 1; row++) {
      rows[row] = -(rows[row] ^ ids[row]);
    }
    rows[rowCount - 1] = -1;
    return IdSelection.selectNegativeRows(rows, rowCount, rows);
  }

  int[] getGroupIds() {
    return groupIds;
  }

  long[] getTotals() {
    return totals;
  }
}
