package io.crossdock.execution.window;

import io.crossdock.vector.ColumnVector;

/** Computes one window call for the rows of {@link Partitions}. */
@FunctionalInterface
interface WindowEvaluator {
  /**
   * Returns the results of the first {@code count} of the consecutive {@code rows}, valid until the
   * next call. If the first row is 0, the partitions have been replaced.
   */
  ColumnVector evaluateRows(int[] rows, int count);
}
