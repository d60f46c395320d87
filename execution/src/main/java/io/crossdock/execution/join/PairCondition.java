package io.crossdock.execution.join;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.Projection;
import io.crossdock.execution.expression.RowFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates a join's condition on candidate pairs. */
final class PairCondition {
  private final PairGatherer gatherer;
  private final @Nullable RowFilter filter;

  /** Replaces the filter in a MARK join, which distinguishes NULL from false. */
  private final @Nullable Projection projection;

  private final int[] selectedPairs = new int[RowBatch.MAX_ROW_COUNT];

  PairCondition(
      PlanNode.Join join, JoinTable table, Expression predicate, EvaluationContext context) {
    List<Column> columns = List.copyOf(Expressions.findColumns(predicate));
    gatherer = new PairGatherer(join, table, columns);
    ExpressionCompiler compiler = new ExpressionCompiler(columns, context);
    filter = join.type() == JoinType.MARK ? null : compiler.compileFilter(predicate);
    projection = join.type() == JoinType.MARK ? new Projection(compiler, List.of(predicate)) : null;
  }

  /**
   * Keeps the cursor's pairs for which the condition is true and returns their count. A MARK join
   * also records NULL in {@code outcomes}.
   */
  int filterPairs(RowBatch probeBatch, PairCursor cursor, int count, byte[] outcomes) {
    RowBatch pairs =
        gatherer.gatherPairs(probeBatch, cursor.probeRows, cursor.buildRows, count, null);
    int selectedCount = 0;
    if (filter != null) {
      selectedCount = filter.selectRows(pairs, selectedPairs);
    } else {
      for (int pair = 0; pair < count; ) {
        RowBatch part = Objects.requireNonNull(projection).evaluatePrefix(pairs, null, pair, count);
        ColumnVector results = part.getColumn(0);
        for (int i = 0; i < part.rowCount(); i++, pair++) {
          if (results.isNull(i)) {
            outcomes[cursor.probeRows[pair]] =
                (byte) Math.max(outcomes[cursor.probeRows[pair]], PairCursor.UNKNOWN);
          } else if (results.getBoolean(i)) {
            selectedPairs[selectedCount++] = pair;
          }
        }
      }
    }
    for (int i = 0; i < selectedCount; i++) {
      cursor.probeRows[i] = cursor.probeRows[selectedPairs[i]];
      cursor.buildRows[i] = cursor.buildRows[selectedPairs[i]];
    }
    return selectedCount;
  }
}
