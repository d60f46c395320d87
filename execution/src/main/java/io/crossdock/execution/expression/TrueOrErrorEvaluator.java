package io.crossdock.execution.expression;

import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tests whether a condition is true or has a data error. A batch that fails is bisected. */
final class TrueOrErrorEvaluator implements Evaluator {
  private final Supplier<RowFilter> compiler;
  private final BooleanVector result = new BooleanVector(DataType.BOOLEAN);
  private RowFilter condition;

  TrueOrErrorEvaluator(Supplier<RowFilter> compiler) {
    this.compiler = compiler;
    condition = compiler.get();
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    result.clear();
    appendResults(batch, Arrays.copyOf(Selections.getRowsOrIdentity(rows, count), count));
    return result;
  }

  private void appendResults(RowBatch batch, int[] rows) {
    int[] matches = new int[rows.length];
    try {
      int matchCount = condition.selectRows(batch, rows, rows.length, matches);
      int matchIndex = 0;
      for (int row : rows) {
        boolean isMatch = matchIndex < matchCount && matches[matchIndex] == row;
        result.appendBoolean(isMatch);
        matchIndex += isMatch ? 1 : 0;
      }
    } catch (QueryException e) {
      if (!e.getSqlState().isDataError()) {
        throw e;
      }
      // A failure leaves the filter in an undefined state.
      condition = compiler.get();
      if (rows.length == 1) {
        result.appendBoolean(true);
      } else if (rows.length > 1) {
        appendResults(batch, Arrays.copyOf(rows, rows.length / 2));
        appendResults(batch, Arrays.copyOfRange(rows, rows.length / 2, rows.length));
      }
    }
  }
}
