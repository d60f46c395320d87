package io.crossdock.execution.join;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The inequalities of a join's filter that a {@link RangeIndex} can search. The join still
 * evaluates its whole filter on the rows that the index returns.
 *
 * <p>The index sorts by the build operand of {@code end}, in the direction in which {@code end}
 * selects a prefix.
 *
 * @param start an inequality that selects a suffix of the same order, as in a band join
 * @param secondary an inequality on another build operand, such as the end of an interval
 */
record RangeCondition(Bound end, @Nullable Bound start, @Nullable Bound secondary) {
  /** {@code buildOperand} is below {@code probeOperand} if {@code isUpper}, and otherwise above. */
  record Bound(
      Expression buildOperand, Expression probeOperand, boolean isUpper, boolean isStrict) {}

  /** Returns null if no conjunct of the filter is an inequality between the two inputs. */
  static @Nullable RangeCondition findCondition(PlanNode.Join join) {
    List<Bound> bounds =
        listRequiredConjuncts(join).stream()
            .map(conjunct -> parseBound(join, conjunct))
            .filter(Objects::nonNull)
            .toList();
    for (Bound end : bounds) {
      for (Bound start : bounds) {
        if (end.isUpper() && !start.isUpper() && start.buildOperand().equals(end.buildOperand())) {
          return new RangeCondition(end, start, findSecondary(bounds, end));
        }
      }
    }
    return bounds.isEmpty()
        ? null
        : new RangeCondition(bounds.getFirst(), null, findSecondary(bounds, bounds.getFirst()));
  }

  /** Prefers the opposite direction, which the two ends of an interval have. */
  private static @Nullable Bound findSecondary(List<Bound> bounds, Bound end) {
    return bounds.stream()
        .filter(bound -> !bound.buildOperand().equals(end.buildOperand()))
        .min(Comparator.comparing(bound -> bound.isUpper() == end.isUpper()))
        .orElse(null);
  }

  /**
   * Returns the conjuncts that must be true for a pair to affect the output. A NULL conjunct can
   * make a mark NULL, so a MARK join has only those of the form {@code p IS TRUE}.
   */
  private static List<Expression> listRequiredConjuncts(PlanNode.Join join) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.filter())) {
      Expression predicate = Expressions.removeTruthTest(conjunct);
      if (join.type() != JoinType.MARK || !predicate.equals(conjunct)) {
        conjuncts.addAll(Expressions.splitConjuncts(predicate));
      }
    }
    return conjuncts;
  }

  private static @Nullable Bound parseBound(PlanNode.Join join, Expression conjunct) {
    if (!(conjunct
            instanceof
            Expression.Comparison(ComparisonOperator operator, Expression left, Expression right))
        || operator.matchesOrder(-1) == operator.matchesOrder(1)
        || left.type().isNested()
        || !FunctionRegistry.isDeterministic(conjunct)) {
      return null;
    }
    boolean isStrict = !operator.matchesOrder(0);
    if (readsOnly(left, join.right()) && readsOnly(right, join.left())) {
      return new Bound(left, right, operator.matchesOrder(-1), isStrict);
    }
    return readsOnly(right, join.right()) && readsOnly(left, join.left())
        ? new Bound(right, left, operator.matchesOrder(1), isStrict)
        : null;
  }

  private static boolean readsOnly(Expression operand, PlanNode input) {
    Set<Column> columns = Expressions.findColumns(operand);
    return !columns.isEmpty() && input.getOutputColumns().containsAll(columns);
  }
}
