package io.crossdock.sql.decorrelation;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the columns that a plan reads and does not define. */
public final class OuterColumns {
  private OuterColumns() {}

  public static Set<Column> findOuterColumns(PlanNode node) {
    Set<Column> columns = findOwnOuterColumns(node);
    node.getInputs().forEach(input -> columns.addAll(findOuterColumns(input)));
    return columns;
  }

  /** Returns the outer columns of {@code node} without those of its inputs. */
  static Set<Column> findOwnOuterColumns(PlanNode node) {
    Set<Column> columns = new LinkedHashSet<>();
    getExpressions(node).forEach(expression -> Expressions.collectColumns(expression, columns));
    if (!columns.isEmpty()) {
      node.getInputs().forEach(input -> input.getOutputColumns().forEach(columns::remove));
    }
    return columns;
  }

  /** Returns the expressions of a logical node that can be more than a column or a literal. */
  public static List<Expression> getExpressions(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter filter -> List.of(filter.predicate());
      case PlanNode.Project project ->
          project.assignments().stream().map(PlanNode.Assignment::expression).toList();
      case PlanNode.Join join -> Expressions.splitConjuncts(join.filter());
      case PlanNode.Unnest unnest -> unnest.arrays();
      default -> List.of();
    };
  }

  static boolean readsAny(PlanNode node, Set<Column> columns) {
    return !Collections.disjoint(findOuterColumns(node), columns);
  }

  static boolean readsAny(Expression expression, Set<Column> columns) {
    return Expressions.containsMatch(
        expression, operand -> operand instanceof Column column && columns.contains(column));
  }
}
