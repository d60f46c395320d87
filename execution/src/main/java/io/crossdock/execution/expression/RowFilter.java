package io.crossdock.execution.expression;

import io.crossdock.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/** A compiled predicate. It reuses its vectors, so it is not thread-safe. */
@FunctionalInterface
public interface RowFilter {
  /**
   * Tests the first {@code count} of {@code rows}, or of the batch's rows if {@code rows} is null.
   * Writes those for which the predicate is true to {@code output}, in order, and returns their
   * count. {@code output} has at least {@code count} entries and may be {@code rows}.
   */
  int selectRows(RowBatch batch, int @Nullable [] rows, int count, int[] output);

  default int selectRows(RowBatch batch, int[] output) {
    return selectRows(batch, null, batch.rowCount(), output);
  }
}
