package io.crossdock.execution.expression;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A list of expressions in which each repeated function call is computed once.
 *
 * @param shared new columns, each of which reads only input columns and earlier new ones
 * @param outputs the expressions, which read the new columns
 */
record CommonSubexpressions(List<PlanNode.Assignment> shared, List<Expression> outputs) {
  /** Shares only calls that every row evaluates anyway, so that it adds neither work nor errors. */
  static CommonSubexpressions extractCalls(List<? extends Expression> expressions) {
    Multiset<Expression> counts = HashMultiset.create();
    expressions.forEach(expression -> countCalls(expression, counts));
    if (counts.size() == counts.elementSet().size()) {
      return new CommonSubexpressions(List.of(), List.copyOf(expressions));
    }
    Map<Expression, Column> columns = new HashMap<>();
    List<PlanNode.Assignment> shared = new ArrayList<>();
    expressions.forEach(expression -> addSharedCalls(expression, counts, columns, shared));
    return new CommonSubexpressions(
        shared, expressions.stream().map(expression -> replaceCalls(expression, columns)).toList());
  }

  /** Does not count the parts of a repeated call again. */
  private static void countCalls(Expression expression, Multiset<Expression> counts) {
    if (!isShareable(expression) || counts.add(expression, 1) == 0) {
      expression.getChildren().forEach(child -> countCalls(child, counts));
    }
  }

  /** JSON values stay in their chains, which {@link JsonExtractions} shares at a lower cost. */
  private static boolean isShareable(Expression expression) {
    return !expression.type().isJson()
        && (expression instanceof Expression.Call
            || (expression instanceof Expression.Cast(Expression operand, _)
                && operand.type().kind() == TypeKind.TEXT));
  }

  private static void addSharedCalls(
      Expression expression,
      Multiset<Expression> counts,
      Map<Expression, Column> columns,
      List<PlanNode.Assignment> shared) {
    listUnconditionalChildren(expression)
        .forEach(child -> addSharedCalls(child, counts, columns, shared));
    if (isShareable(expression)
        && counts.count(expression) > 1
        && !columns.containsKey(expression)
        && FunctionRegistry.isDeterministic(expression)
        && !Expressions.findColumns(expression).isEmpty()) {
      Column column = new Column(Integer.MIN_VALUE + shared.size(), "shared", expression.type());
      shared.add(new PlanNode.Assignment(column, replaceCalls(expression, columns)));
      columns.put(expression, column);
    }
  }

  private static List<Expression> listUnconditionalChildren(Expression expression) {
    return switch (expression) {
      case Expression.And _, Expression.Or _, Expression.Case _, Expression.Coalesce _ ->
          expression.getChildren().stream().limit(1).toList();
      case Expression.Call call when FunctionRegistry.handlesErrors(call.name()) -> List.of();
      default -> expression.getChildren();
    };
  }

  private static Expression replaceCalls(Expression expression, Map<Expression, Column> columns) {
    Column column = isShareable(expression) ? columns.get(expression) : null;
    return column != null ? column : expression.mapChildren(child -> replaceCalls(child, columns));
  }
}
