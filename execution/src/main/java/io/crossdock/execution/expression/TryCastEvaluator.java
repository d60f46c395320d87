package io.crossdock.execution.expression;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates a cast, with NULL for each value that it refuses. A batch that fails is bisected. */
final class TryCastEvaluator implements Evaluator {
  private final Supplier<Evaluator> castCompiler;
  private final Evaluator operand;
  private final FlatVector result;
  private Evaluator cast;

  TryCastEvaluator(Supplier<Evaluator> castCompiler, Evaluator operand, DataType type) {
    this.castCompiler = castCompiler;
    this.operand = operand;
    result = FlatVector.create(type);
    cast = castCompiler.get();
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    result.clear();
    if (!appendResults(batch, Arrays.copyOf(Selections.getRowsOrIdentity(rows, count), count))) {
      // An error of the operand itself is raised.
      var _ = operand.evaluate(batch, rows, count);
    }
    return result;
  }

  /** Returns false if the cast has failed for a row. */
  private boolean appendResults(RowBatch batch, int[] rows) {
    try {
      result.appendRange(cast.evaluate(batch, rows, rows.length), 0, rows.length);
      return true;
    } catch (QueryException e) {
      if (!e.getSqlState().isRefusalOfValue()) {
        throw e;
      }
    }
    // A failure leaves the evaluator in an undefined state.
    cast = castCompiler.get();
    if (rows.length == 1) {
      result.appendNull();
    } else if (rows.length > 1) {
      appendResults(batch, Arrays.copyOf(rows, rows.length / 2));
      appendResults(batch, Arrays.copyOfRange(rows, rows.length / 2, rows.length));
    }
    return false;
  }
}
