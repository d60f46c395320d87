package io.crossdock.execution.operator;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.Projection;
import io.crossdock.execution.expression.RowFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions for the rows that pass an optional predicate. Columns that only the
 * predicate reads are not copied. Wide computed values are returned in several batches; if all
 * outputs are input columns, one poll returns all rows.
 */
public final class FilterProjectOperator extends TransformOperator {
  private final @Nullable RowFilter filter;
  private final Projection projection;
  private int[] rows = new int[0];

  // Of the selected rows of the current input, the first returnedCount have been returned.
  private int selectedCount;
  private int returnedCount;

  public FilterProjectOperator(
      List<Column> inputColumns,
      @Nullable Expression predicate,
      List<? extends Expression> outputs,
      EvaluationContext context) {
    ExpressionCompiler compiler = new ExpressionCompiler(inputColumns, context);
    filter = predicate == null ? null : compiler.compileFilter(predicate);
    projection = new Projection(compiler, outputs);
  }

  @Override
  protected @Nullable RowBatch transformBatch(RowBatch batch) {
    if (returnedCount == 0) {
      selectedCount = selectRows(batch);
    }
    RowBatch output = null;
    if (selectedCount > 0) {
      output =
          projection.evaluatePrefix(
              batch, selectedCount == batch.rowCount() ? null : rows, returnedCount, selectedCount);
      returnedCount += output.rowCount();
    }
    if (returnedCount == selectedCount) {
      returnedCount = 0;
      releaseInput();
    }
    return output;
  }

  private int selectRows(RowBatch batch) {
    if (filter == null) {
      return batch.rowCount();
    }
    if (rows.length < batch.rowCount()) {
      rows = new int[batch.rowCount()];
    }
    return filter.selectRows(batch, rows);
  }
}
