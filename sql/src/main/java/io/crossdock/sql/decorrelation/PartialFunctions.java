package io.crossdock.sql.decorrelation;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import java.util.Set;

/**
 * Finds the expressions that are undefined for ordinary values, such as a division or a cast of
 * text. Numeric overflow does not count, because almost every subquery would then need a domain.
 */
final class PartialFunctions {
  private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*");

  private PartialFunctions() {}

  static boolean occurInPlan(PlanNode plan) {
    return occurInNode(plan) || plan.getInputs().stream().anyMatch(PartialFunctions::occurInPlan);
  }

  private static boolean occurInNode(PlanNode node) {
    return OuterColumns.getExpressions(node).stream()
        .anyMatch(expression -> Expressions.containsMatch(expression, PartialFunctions::isPartial));
  }

  /** Returns true if one is computed for rows that {@code outerColumns} have selected. */
  static boolean occurAboveCorrelation(PlanNode plan, Set<Column> outerColumns) {
    return plan.findNodes(PlanNode.class).stream()
        .anyMatch(node ->
            (node instanceof PlanNode.Project || node instanceof PlanNode.Unnest)
                && occurInNode(node)
                && OuterColumns.readsAny(node, outerColumns));
  }

  private static boolean isPartial(Expression expression) {
    boolean isCandidate =
        switch (expression) {
          case Expression.Call call -> !ARITHMETIC_OPERATORS.contains(call.name());
          case Expression.Cast cast -> !cast.type().isNumber() || !cast.operand().type().isNumber();
          default -> false;
        };
    return isCandidate
        && !Expressions.findColumns(expression).isEmpty()
        && FunctionRegistry.canFail(
            expression.mapChildren(operand ->
                operand instanceof Expression.Literal
                    ? operand
                    : new Column(0, "operand", operand.type())));
  }
}
