package io.crossdock.execution.expression;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Folds arrays. Step {@code n} evaluates the lambda for the nth elements of all rows that have one.
 */
final class ReduceEvaluator implements Evaluator {
  private final FlatOperand arrayOperand;
  private final Evaluator initialState;
  private final LambdaInputs inputs;
  private final Evaluator body;
  private final ArrayVector result;

  /** A step reads one of these and writes the other. */
  private final FlatVector[] stateBuffers;

  private int[] activeRows = new int[0];
  private int[] stateIndexes = new int[0];
  private int[] elementIndexes = new int[0];

  ReduceEvaluator(Expression.Call call, ExpressionCompiler compiler, EvaluationContext context) {
    Expression array = call.arguments().getFirst();
    DataType stateType = call.type().getElementType();
    arrayOperand = new FlatOperand(array, compiler.createEvaluator(array));
    initialState = compiler.createEvaluator(call.arguments().get(1));
    inputs = new LambdaInputs(call, 2, List.of(stateType, array.type().getElementType()), compiler);
    body = inputs.compileValue(context);
    result = new ArrayVector(call.type());
    stateBuffers = new FlatVector[] {FlatVector.create(stateType), FlatVector.create(stateType)};
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    ArrayVector arrays = (ArrayVector) arrayOperand.evaluate(batch, rows, count);
    inputs.evaluateCaptures(batch, rows, count);
    result.reset(count);
    activeRows = Selections.ensureLength(activeRows, count);
    stateIndexes = Selections.ensureLength(stateIndexes, count);
    elementIndexes = Selections.ensureLength(elementIndexes, count);
    Arrays.setAll(activeRows, row -> row);
    ColumnVector states = initialState.evaluate(batch, rows, count);
    int activeCount = finishRows(arrays, states, count, 0);
    for (int step = 1; activeCount > 0; step++) {
      RowBatch input =
          inputs.createBatch(
              activeRows,
              activeCount,
              inputs.selectParameter(0, states, stateIndexes, activeCount),
              inputs.selectParameter(1, arrays.getElements(), elementIndexes, activeCount));
      FlatVector nextStates = stateBuffers[step % 2];
      nextStates.clear();
      nextStates.appendRange(body.evaluate(input), 0, activeCount);
      states = nextStates;
      activeCount = finishRows(arrays, states, activeCount, step);
    }
    return result;
  }

  /**
   * Stores the states of the rows that have only {@code step} elements, and returns the count of
   * the others.
   */
  private int finishRows(ArrayVector arrays, ColumnVector states, int activeCount, int step) {
    int remainingCount = 0;
    for (int i = 0; i < activeCount; i++) {
      int row = activeRows[i];
      if (arrays.isNull(row)) {
        result.setNull(row);
      } else if (arrays.getLengths()[row] == step) {
        result.getStarts()[row] = result.getElements().getSize();
        result.getLengths()[row] = 1;
        result.getElements().appendRow(states, i);
      } else {
        activeRows[remainingCount] = row;
        stateIndexes[remainingCount] = i;
        elementIndexes[remainingCount++] = arrays.getStarts()[row] + step;
      }
    }
    return remainingCount;
  }
}
