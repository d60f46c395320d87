package io.crossdock.sql.conversion;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which a row reaches an operand of CASE, COALESCE, AND or OR.
 *
 * @param previous the conditions that are evaluated before {@code condition}
 * @param condition is never NULL
 */
record Guard(@Nullable Guard previous, Expression condition) {
  /**
   * Returns the leading conditions that can be evaluated again over the plan of {@code builder}.
   */
  @Nullable Expression createPredicate(PlanBuilder builder) {
    Deque<Expression> conditions = new ArrayDeque<>();
    for (Guard guard = this; guard != null; guard = guard.previous()) {
      conditions.addFirst(guard.condition());
    }
    return Expressions.combineConjuncts(
        conditions.stream()
            .takeWhile(term ->
                FunctionRegistry.isDeterministic(term)
                    && Expressions.findColumns(term).stream().allMatch(builder::isOutputColumn))
            .toList());
  }
}
