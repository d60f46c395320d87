package io.crossdock.sql.decorrelation;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a correlated subquery from failing for the outer rows that do not reach it, without a
 * domain. For such a row, the correlation selects no row, and what could fail is NULL.
 *
 * @param isReached an outer column, which is true for the rows that reach the subquery
 */
public record SubqueryGuard(Column isReached, Set<Column> outerColumns) {
  static final String COLUMN_NAME = "is_reached";

  /** Returns true if {@code expression} is a value that a guard computes only for some rows. */
  public static boolean isGuardedValue(Expression expression) {
    return expression instanceof Expression.Case(List<Expression.When> cases, _)
        && cases.getFirst().condition() instanceof Column condition
        && condition.name().equals(COLUMN_NAME);
  }

  PlanNode guardPlan(PlanNode plan) {
    return switch (plan.mapInputs(this::guardPlan)) {
      case PlanNode.Filter filter when OuterColumns.readsAny(filter.predicate(), outerColumns) ->
          LogicalNodes.addFilter(
              filter.input(),
              LogicalNodes.concatenate(List.of(isReached), guardConjuncts(filter.predicate())));
      case PlanNode.Join join ->
          LogicalNodes.createJoin(
              join.type(),
              join.left(),
              join.right(),
              guardConjuncts(join.filter()),
              join.markColumn());
      case PlanNode.Project project ->
          new PlanNode.Project(
              project.input(),
              project.assignments().stream()
                  .map(assignment ->
                      new PlanNode.Assignment(
                          assignment.column(), guardValue(assignment.expression())))
                  .toList());
      case PlanNode.Unnest unnest ->
          new PlanNode.Unnest(
              unnest.input(),
              unnest.arrays().stream().map(this::guardValue).toList(),
              unnest.elementColumns(),
              unnest.ordinalityColumn(),
              unnest.isOuter());
      case PlanNode node -> node;
    };
  }

  /** A comparison can become a join key, whose operands are computed for all rows. */
  private List<Expression> guardConjuncts(@Nullable Expression predicate) {
    return Expressions.splitConjuncts(predicate).stream()
        .map(conjunct ->
            conjunct instanceof Expression.Comparison
                ? conjunct.mapChildren(this::guardValue)
                : guardValue(conjunct))
        .toList();
  }

  private Expression guardValue(Expression value) {
    return OuterColumns.readsAny(value, outerColumns) && FunctionRegistry.canFail(value)
        ? Expressions.selectIf(isReached, value)
        : value;
  }
}
