package io.crossdock.execution.operator;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.RowFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions for the rows that pass an optional predicate. Columns that only the
 * predicate reads are not copied.
 */
public final class FilterProjectOperator extends TransformOperator {
  private final @Nullable RowFilter filter;
  private final List<Evaluator> evaluators;
  private int[] rows = new int[0];

  public FilterProjectOperator(
      List<Column> inputColumns,
      @Nullable Expression predicate,
      List<? extends Expression> outputs,
      EvaluationContext context) {
    ExpressionCompiler compiler = new ExpressionCompiler(inputColumns, context);
    filter = predicate == null ? null : compiler.compileFilter(predicate);
    evaluators = outputs.stream().map(compiler::compile).toList();
  }

  @Override
  protected @Nullable RowBatch transformBatch(RowBatch batch) {
    releaseInput();
    int count = batch.rowCount();
    if (filter != null) {
      if (rows.length < count) {
        rows = new int[count];
      }
      count = filter.selectRows(batch, rows);
    }
    if (count == 0) {
      return null;
    }
    ColumnVector[] columns = new ColumnVector[evaluators.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] =
          evaluators.get(i).evaluate(batch, count == batch.rowCount() ? null : rows, count);
    }
    return RowBatch.of(count, columns);
  }
}
