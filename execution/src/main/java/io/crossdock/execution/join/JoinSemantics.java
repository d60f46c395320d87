package io.crossdock.execution.join;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the type and condition of a join require of its operators. */
final class JoinSemantics {
  private JoinSemantics() {}

  /** Returns true if each matching pair is an output row. */
  static boolean outputsPairs(JoinType type) {
    return type.outputsLeftColumns() && type.outputsRightColumns();
  }

  /** Returns true if a probe row without a match affects the output. */
  static boolean keepsUnmatchedProbeRows(JoinType type) {
    return type == JoinType.LEFT
        || type == JoinType.FULL
        || type == JoinType.ANTI
        || type == JoinType.MARK;
  }

  /** Returns true if the join must visit the matching build rows, and not only find the key. */
  static boolean visitsPairs(PlanNode.Join join) {
    return join.type().outputsRightColumns() || join.filter() != null;
  }

  /**
   * Returns true if a NULL key can make a mark NULL. Such a row relates to rows of any other key.
   */
  static boolean hasNullableMark(PlanNode.Join join) {
    return join.type() == JoinType.MARK && join.keys().stream().anyMatch(key -> !key.matchesNull());
  }

  /** Returns true if a mark depends on more than the existence of a NULL key. */
  static boolean testsNullKeyPairs(PlanNode.Join join) {
    return hasNullableMark(join) && (join.keys().size() > 1 || join.filter() != null);
  }

  /**
   * Returns the predicate to evaluate on pairs, or null. For a mark that NULL keys do not decide
   * alone, it includes the keys.
   */
  static @Nullable Expression getPairCondition(PlanNode.Join join) {
    if (!testsNullKeyPairs(join)) {
      return join.filter();
    }
    List<Expression> terms = new ArrayList<>();
    for (JoinKey key : join.keys()) {
      terms.add(
          new Expression.Comparison(
              key.matchesNull() ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.EQUAL,
              key.left(),
              key.right()));
    }
    terms.addAll(Expressions.splitConjuncts(join.filter()));
    return Expressions.combineConjuncts(terms);
  }

  /** Returns the columns that the join reads from a pair of rows. */
  static Set<Column> findReadColumns(PlanNode.Join join) {
    Set<Column> columns = Expressions.findColumns(getPairCondition(join));
    columns.addAll(join.outputs());
    return columns;
  }

  /** Returns true if the probe side has a scan, which can apply runtime filters. */
  static boolean probesScan(PlanNode.Join join) {
    return !join.left().findNodes(PlanNode.TableScan.class).isEmpty();
  }

  static int[] getProbeKeyIndexes(PlanNode.Join join) {
    return ColumnLayout.getIndexes(
        join.left().getOutputColumns(), join.keys().stream().map(JoinKey::left).toList());
  }

  static int[] getBuildKeyIndexes(PlanNode.Join join) {
    return ColumnLayout.getIndexes(
        join.right().getOutputColumns(), join.keys().stream().map(JoinKey::right).toList());
  }

  /** Returns true if {@code row} has NULL in a key that does not match NULL. */
  static boolean hasNullKey(PlanNode.Join join, List<? extends ColumnVector> keyColumns, int row) {
    for (int i = 0; i < keyColumns.size(); i++) {
      if (keyColumns.get(i).isNull(row) && !join.keys().get(i).matchesNull()) {
        return true;
      }
    }
    return false;
  }
}
