package io.crossdock.execution.expression;

import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.BatchBudget;
import java.util.function.IntConsumer;

/**
 * Finds the number of rows for which expressions can be evaluated together in bounded memory. The
 * limit falls when an evaluation exceeds its {@link BatchBudget}, and rises again while none does.
 */
final class AdaptiveRowLimit {
  /** Covers the intermediate results as well as the output. */
  private static final long BUDGET_BYTES = 2L * RowBatch.MAX_BYTES;

  private static final int DECREASE_DIVISOR = 4;

  /** Bounds the share of the work that is discarded when all rows are equally wide. */
  private static final int SUCCESSES_PER_INCREASE = 8;

  private final Runnable abortHandler;
  private long maxRowCount = Integer.MAX_VALUE;
  private int successCount;

  /** {@code abortHandler} replaces the evaluators, which an abort leaves in an undefined state. */
  AdaptiveRowLimit(Runnable abortHandler) {
    this.abortHandler = abortHandler;
  }

  /**
   * Calls {@code evaluation} with row counts of at most {@code rowCount} until a call completes,
   * and returns that count. The evaluation of a single row is never aborted.
   */
  int evaluatePrefix(int rowCount, IntConsumer evaluation) {
    while (true) {
      int count = (int) Math.min(rowCount, maxRowCount);
      if (BatchBudget.tryRun(
          count <= 1 ? Long.MAX_VALUE : BUDGET_BYTES, () -> evaluation.accept(count))) {
        if (count == maxRowCount && ++successCount == SUCCESSES_PER_INCREASE) {
          successCount = 0;
          maxRowCount *= 2;
        }
        return count;
      }
      successCount = 0;
      maxRowCount = Math.ceilDiv(count, DECREASE_DIVISOR);
      abortHandler.run();
    }
  }
}
