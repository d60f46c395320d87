package io.crossdock.execution.expression;

import io.crossdock.execution.function.array.LambdaFunctions;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Transforms or filters the elements of arrays. The lambda sees batches of the elements of many
 * rows.
 */
final class ElementEvaluator implements Evaluator {
  private final FlatOperand arrayOperand;
  private final LambdaInputs inputs;
  private final ArrayVector result;
  private final int[] elementIndexes = new int[RowBatch.MAX_ROW_COUNT];
  private final int[] parentRows = new int[RowBatch.MAX_ROW_COUNT];
  private final boolean keepsLengths;
  private final Consumer<RowBatch> appender;

  ElementEvaluator(Expression.Call call, ExpressionCompiler compiler, EvaluationContext context) {
    Expression array = call.arguments().getFirst();
    arrayOperand = new FlatOperand(array, compiler.createEvaluator(array));
    inputs = new LambdaInputs(call, 1, List.of(array.type().getElementType()), compiler);
    result = new ArrayVector(call.type());
    if (call.name().equals(LambdaFunctions.FILTER)) {
      RowFilter filter = inputs.compileFilter(context);
      int[] matches = new int[RowBatch.MAX_ROW_COUNT];
      appender =
          batch ->
              appendMatches(
                  batch, matches, filter.selectRows(batch, null, batch.rowCount(), matches));
    } else {
      Evaluator body = inputs.compileValue(context);
      appender =
          batch -> result.getElements().appendRange(body.evaluate(batch), 0, batch.rowCount());
    }
    keepsLengths = !call.name().equals(LambdaFunctions.FILTER);
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    ArrayVector arrays = (ArrayVector) arrayOperand.evaluate(batch, rows, count);
    inputs.evaluateCaptures(batch, rows, count);
    result.reset(count);
    int[] lengths = result.getLengths();
    int pendingCount = 0;
    for (int row = 0; row < count; row++) {
      int length = arrays.isNull(row) ? 0 : arrays.getLengths()[row];
      lengths[row] = keepsLengths ? length : 0;
      for (int index = arrays.getStarts()[row], end = index + length; index < end; index++) {
        elementIndexes[pendingCount] = index;
        parentRows[pendingCount] = row;
        if (++pendingCount == elementIndexes.length) {
          applyLambda(arrays, pendingCount);
          pendingCount = 0;
        }
      }
    }
    if (pendingCount > 0) {
      applyLambda(arrays, pendingCount);
    }
    int[] starts = result.getStarts();
    for (int row = 0, start = 0; row < count; start += lengths[row++]) {
      starts[row] = start;
      if (arrays.isNull(row)) {
        result.setNull(row);
      }
    }
    return result;
  }

  private void applyLambda(ArrayVector arrays, int count) {
    appender.accept(
        inputs.createBatch(
            parentRows,
            count,
            inputs.selectParameter(0, arrays.getElements(), elementIndexes, count)));
  }

  private void appendMatches(RowBatch batch, int[] matches, int matchCount) {
    result.getElements().appendRows(batch.getColumn(0), matches, 0, matchCount);
    int[] lengths = result.getLengths();
    for (int i = 0; i < matchCount; i++) {
      lengths[parentRows[matches[i]]]++;
    }
  }
}
