package io.crossdock.sql.conversion;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import java.util.List;

/** Keeps the values of a view's hidden rows out of the errors of the view's own expressions. */
final class ErrorRedaction {
  private ErrorRedaction() {}

  /** Includes the select list, because a join can compute it before the view's conditions. */
  static PlanNode redactPlan(PlanNode view) {
    return view.mapInputs(ErrorRedaction::redactPlan)
        .mapExpressions(ErrorRedaction::redactExpression);
  }

  /**
   * Leaves conjuncts and join keys visible to the optimizer. A comparison with a constant is
   * wrapped whole, so that it can still become a range of the column.
   */
  private static Expression redactExpression(Expression expression) {
    if (!readsColumn(expression) || !FunctionRegistry.canFail(expression)) {
      return expression;
    }
    return switch (expression) {
      case Expression.Call call when call.name().equals(ExpressionCompiler.REDACT_ERRORS) -> call;
      case Expression.And _,
          Expression.Or _,
          Expression.Not _,
          Expression.IsNull _,
          Expression.Coalesce _,
          Expression.Case _ ->
          expression.mapChildren(ErrorRedaction::redactExpression);
      case Expression.Comparison comparison
          when readsColumn(comparison.left()) && readsColumn(comparison.right()) ->
          expression.mapChildren(ErrorRedaction::redactExpression);
      default ->
          new Expression.Call(
              ExpressionCompiler.REDACT_ERRORS, List.of(expression), expression.type());
    };
  }

  private static boolean readsColumn(Expression expression) {
    return !Expressions.findColumns(expression).isEmpty();
  }
}
