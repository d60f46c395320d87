package io.crossdock.execution.window;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import java.util.function.IntConsumer;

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

  /** Returns true if a result needs the rows between its boundaries in memory. */
  default boolean needsWholeFrame() {
    return false;
  }

  /**
   * Passes the rows at which a range that the result of {@code row} depends on starts or ends.
   * {@link BoundaryBlocks} keeps the rows on both sides of each, which shows that it is exact.
   */
  void visitBoundaries(int row, IntConsumer visitor);

  /** Sees each block once, in order, before it can be in a {@link Partitions.Gap}. */
  default void summarizeBlock(RowBatch block, long firstRow, BlockLayout layout) {}

  /** Returns the memory of the summaries. */
  default long getSummaryBytes() {
    return 0;
  }

  /** Sees each row of a spilled partition once, in order, before any is evaluated. */
  default void summarizeRows(RowBatch batch, long firstRow, BlockLayout layout) {}
}
