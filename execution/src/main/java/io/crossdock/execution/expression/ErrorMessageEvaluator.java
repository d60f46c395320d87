package io.crossdock.execution.expression;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Returns the message of an operand's data error, or NULL. A batch that fails is bisected. */
final class ErrorMessageEvaluator implements Evaluator {
  private final Supplier<Evaluator> compiler;
  private final BytesVector result = new BytesVector(DataType.TEXT);
  private Evaluator operand;

  ErrorMessageEvaluator(Supplier<Evaluator> compiler) {
    this.compiler = compiler;
    operand = compiler.get();
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    result.clear();
    appendResults(batch, Arrays.copyOf(Selections.getRowsOrIdentity(rows, count), count));
    return result;
  }

  private void appendResults(RowBatch batch, int[] rows) {
    try {
      var _ = operand.evaluate(batch, rows, rows.length);
      for (int i = 0; i < rows.length; i++) {
        result.appendNull();
      }
    } catch (QueryException e) {
      if (!e.getSqlState().isDataError()) {
        throw e;
      }
      // A failure leaves the evaluator in an undefined state.
      operand = compiler.get();
      if (rows.length == 1) {
        result.appendString(e.getMessage());
      } else if (rows.length > 1) {
        appendResults(batch, Arrays.copyOf(rows, rows.length / 2));
        appendResults(batch, Arrays.copyOfRange(rows, rows.length / 2, rows.length));
      }
    }
  }
}
