package io.crossdock.execution.expression;

import io.crossdock.plan.Expression;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates a list of expressions for as many rows at a time as their results permit. */
public final class Projection {
  private final AdaptiveRowLimit rowLimit;
  private List<Evaluator> evaluators;

  public Projection(ExpressionCompiler compiler, List<? extends Expression> expressions) {
    Supplier<List<Evaluator>> factory = () -> expressions.stream().map(compiler::compile).toList();
    evaluators = factory.get();
    rowLimit = new AdaptiveRowLimit(() -> evaluators = factory.get());
  }

  /**
   * Returns the values for one or more of the rows {@code rows[start]} to {@code rows[end - 1]},
   * from the first on. If {@code rows} is null, the indexes are rows of the batch. The result is
   * valid until the next call or until the batch changes.
   */
  public RowBatch evaluatePrefix(RowBatch batch, int @Nullable [] rows, int start, int end) {
    ColumnVector[] columns = new ColumnVector[evaluators.size()];
    int rowCount =
        rowLimit.evaluatePrefix(
            end - start,
            count -> {
              int[] selection =
                  start == 0
                      ? rows
                      : IntStream.range(start, start + count)
                          .map(index -> rows == null ? index : rows[index])
                          .toArray();
              for (int i = 0; i < columns.length; i++) {
                columns[i] = evaluators.get(i).evaluate(batch, selection, count);
              }
            });
    return RowBatch.of(rowCount, columns);
  }
}
