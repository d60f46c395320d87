package io.crossdock.sql.decorrelation;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import java.util.List;
import java.util.Set;

/**
 * Finds the expressions that are undefined for ordinary values, such as a division or a cast of
 * text. A numeric overflow counts where a parameter {@code includesOverflow} is true.
 */
public final class PartialFunctions {
  private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*");

  private PartialFunctions() {}

  static boolean occurInPlan(PlanNode plan) {
    return occurInPlan(plan, false);
  }

  static boolean occurInPlan(PlanNode plan, boolean includesOverflow) {
    return occurInNode(plan, includesOverflow)
        || plan.getInputs().stream().anyMatch(input -> occurInPlan(input, includesOverflow));
  }

  private static boolean occurInNode(PlanNode node, boolean includesOverflow) {
    return OuterColumns.getExpressions(node).stream()
        .anyMatch(expression -> occurInExpression(expression, includesOverflow));
  }

  private static boolean occurInExpression(Expression expression, boolean includesOverflow) {
    return Expressions.containsMatch(
        expression, term -> isPartial(term) || (includesOverflow && canOverflow(term)));
  }

  /** Returns true if one is computed for rows that {@code outerColumns} have selected. */
  static boolean occurAboveCorrelation(
      PlanNode plan, Set<Column> outerColumns, boolean includesOverflow) {
    return plan.findNodes(PlanNode.class).stream()
        .anyMatch(node ->
            (node instanceof PlanNode.Project
                    || node instanceof PlanNode.Unnest
                    || node instanceof PlanNode.Filter(PlanNode.Barrier _, _))
                && occurInNode(node, includesOverflow)
                && OuterColumns.readsAny(node, outerColumns));
  }

  /**
   * Removes and returns the conjuncts that can fail, from the first partial function on. A possible
   * join key that can fail stays, and so do the conjuncts before it, which can be its guards.
   */
  public static List<Expression> removeDeferrable(List<Expression> conjuncts) {
    return removeDeferrable(conjuncts, false);
  }

  private static List<Expression> removeDeferrable(
      List<Expression> conjuncts, boolean includesOverflow) {
    int firstIndex = conjuncts.size();
    for (int i = conjuncts.size() - 1; i >= 0 && !isFallibleJoinKey(conjuncts.get(i)); i--) {
      if (occurInExpression(conjuncts.get(i), includesOverflow)) {
        firstIndex = i;
      }
    }
    List<Expression> tail = conjuncts.subList(firstIndex, conjuncts.size());
    List<Expression> deferred = tail.stream().filter(FunctionRegistry::canFail).toList();
    tail.removeIf(FunctionRegistry::canFail);
    return deferred;
  }

  /** Returns a filter that the optimizer applies only to the rows that {@code input} returns. */
  public static PlanNode addDeferredFilter(PlanNode input, List<Expression> conjuncts) {
    return conjuncts.isEmpty()
        ? input
        : LogicalNodes.addFilter(new PlanNode.Barrier(input), conjuncts);
  }

  /** Makes each conjunct that reads {@code outerColumns} guard the partial functions after it. */
  static PlanNode deferAfterCorrelation(
      PlanNode plan, Set<Column> outerColumns, boolean includesOverflow) {
    if (!OuterColumns.readsAny(plan, outerColumns)) {
      return plan;
    }
    PlanNode node =
        plan.mapInputs(input -> deferAfterCorrelation(input, outerColumns, includesOverflow));
    if (!(node instanceof PlanNode.Filter filter)) {
      return node;
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(filter.predicate());
    int leadingCount =
        (int)
            conjuncts.stream()
                .takeWhile(conjunct -> !OuterColumns.readsAny(conjunct, outerColumns))
                .count();
    List<Expression> deferred =
        removeDeferrable(
            conjuncts.subList(Math.min(leadingCount + 1, conjuncts.size()), conjuncts.size()),
            includesOverflow);
    return addDeferredFilter(LogicalNodes.addFilter(filter.input(), conjuncts), deferred);
  }

  /** Makes the leaves below a partial function return no row unless {@code condition} is true. */
  static PlanNode guardLeaves(PlanNode node, Column condition, boolean isBelowPartial) {
    if (node.getInputs().isEmpty() || node instanceof PlanNode.Materialize) {
      return isBelowPartial ? new PlanNode.Barrier(new PlanNode.Filter(node, condition)) : node;
    }
    return node.mapInputs(
        input -> guardLeaves(input, condition, isBelowPartial || occurInNode(node, true)));
  }

  /** Returns true if a projection of {@code plan} computes one of {@code columns} with one. */
  public static boolean computesAny(PlanNode plan, Set<Column> columns) {
    return plan.findNodes(PlanNode.Project.class).stream()
        .flatMap(project -> project.assignments().stream())
        .anyMatch(assignment ->
            columns.contains(assignment.column())
                && occurInExpression(assignment.expression(), false));
  }

  private static boolean isFallibleJoinKey(Expression conjunct) {
    return FunctionRegistry.canFail(conjunct)
        && Expressions.containsMatch(
            conjunct,
            term ->
                term
                        instanceof
                        Expression.Comparison(
                            ComparisonOperator operator,
                            Expression left,
                            Expression right)
                    && (operator == ComparisonOperator.EQUAL
                        || operator == ComparisonOperator.NOT_DISTINCT)
                    && !Expressions.findColumns(left).isEmpty()
                    && !Expressions.findColumns(right).isEmpty());
  }

  /** Tests only the top operation of {@code expression}. */
  public static boolean isPartial(Expression expression) {
    boolean isCandidate =
        switch (expression) {
          case Expression.Call call -> !ARITHMETIC_OPERATORS.contains(call.name());
          case Expression.Cast cast -> !cast.type().isNumber() || !cast.operand().type().isNumber();
          default -> false;
        };
    return isCandidate && canFailItself(expression);
  }

  /** The range of dates and times is too wide for an overflow of ordinary values. */
  private static boolean canOverflow(Expression expression) {
    return (expression instanceof Expression.Call || expression instanceof Expression.Cast)
        && expression.type().isNumber()
        && canFailItself(expression);
  }

  private static boolean canFailItself(Expression expression) {
    return !Expressions.findColumns(expression).isEmpty()
        && FunctionRegistry.canFailItself(expression);
  }
}
