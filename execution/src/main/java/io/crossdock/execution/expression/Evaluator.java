package io.crossdock.execution.expression;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/** A compiled expression. It reuses its vectors, so it is not thread-safe. */
@FunctionalInterface
public interface Evaluator {
  /**
   * Returns one value for each of the first {@code count} of {@code rows}, or of the batch's rows
   * if {@code rows} is null. Other rows are not evaluated and cannot cause an error. The result has
   * any encoding, and is valid until the next call or until the batch changes.
   */
  ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count);

  default ColumnVector evaluate(RowBatch batch) {
    return evaluate(batch, null, batch.rowCount());
  }
}
