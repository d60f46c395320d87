package io.crossdock.execution.window;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;

/** Computes one window call for the rows of {@link Partitions}. */
interface WindowEvaluator {
  /**
   * Returns the results of the first {@code count} of the consecutive {@code rows}, valid until the
   * next call.
   */
  ColumnVector evaluateRows(int[] rows, int count);

  /** Returns for how many of the first {@code count} of {@code rows} the results fit in a batch. */
  default int limitRowCount(int[] rows, int count) {
    return count;
  }

  /**
   * Returns the first row that the result of {@code row} depends on. It never decreases with {@code
   * row}. A {@link SpilledPartition} keeps the row before it too, which shows that it is exact.
   */
  int findInputStart(int row);

  /** Returns the exclusive end of the rows that the result of {@code row} depends on. */
  int findInputEnd(int row);

  /** Sees each row of a spilled partition once, in order, before any is evaluated. */
  default void summarizeRows(RowBatch batch, long firstRow, BlockLayout layout) {}
}
