package io.crossdock.execution.expression;

import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates a list of expressions for as many rows at a time as their results permit. */
public final class Projection {
  private final AdaptiveRowLimit rowLimit;
  private final int sharedCount;
  private @Nullable RowSelector selector;

  /** Those of the common subexpressions, and then those of the outputs. */
  private List<Evaluator> evaluators;

  public Projection(ExpressionCompiler compiler, List<? extends Expression> expressions) {
    CommonSubexpressions parts =
        CommonSubexpressions.extractCalls(
            expressions.stream().map(compiler::foldConstants).toList());
    sharedCount = parts.shared().size();
    ExpressionCompiler extended =
        compiler.prependColumns(parts.shared().stream().map(PlanNode.Assignment::column).toList());
    Supplier<List<Evaluator>> factory =
        () ->
            Stream.concat(
                    parts.shared().stream().map(PlanNode.Assignment::expression),
                    parts.outputs().stream())
                .map(extended::createEvaluator)
                .toList();
    evaluators = factory.get();
    rowLimit = new AdaptiveRowLimit(() -> evaluators = factory.get());
  }

  /**
   * Returns the values for one or more of the rows {@code rows[start]} to {@code rows[end - 1]},
   * from the first on. If {@code rows} is null, the indexes are rows of the batch. The result is
   * valid until the next call or until the batch changes.
   */
  public RowBatch evaluatePrefix(RowBatch batch, int @Nullable [] rows, int start, int end) {
    ColumnVector[] columns = new ColumnVector[evaluators.size() - sharedCount];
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
              RowBatch input = sharedCount == 0 ? batch : prependShared(batch, selection, count);
              for (int i = 0; i < columns.length; i++) {
                columns[i] =
                    evaluators
                        .get(sharedCount + i)
                        .evaluate(input, sharedCount == 0 ? selection : null, count);
              }
            });
    return RowBatch.of(rowCount, columns);
  }

  /** Returns the selected rows: the common subexpressions, and then the columns of the batch. */
  private RowBatch prependShared(RowBatch batch, int @Nullable [] selection, int count) {
    RowBatch selected = batch;
    if (selection != null || count < batch.rowCount()) {
      if (selector == null) {
        selector = new RowSelector(batch.columns().stream().map(ColumnVector::getType).toList());
      }
      selected = selector.selectRows(batch, Selections.getRowsOrIdentity(selection, count), count);
    }
    List<ColumnVector> columns =
        new ArrayList<>(Collections.nCopies(sharedCount, selected.getColumn(0)));
    columns.addAll(selected.columns());
    RowBatch extended = new RowBatch(columns, count);
    for (int i = 0; i < sharedCount; i++) {
      columns.set(i, evaluators.get(i).evaluate(extended));
    }
    return extended;
  }
}
