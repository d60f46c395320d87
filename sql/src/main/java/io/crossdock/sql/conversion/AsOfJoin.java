package io.crossdock.sql.conversion;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.NearestRows;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Plans {@code ASOF JOIN} as a range join. A window function gives each right row the next time of
 * its key, and the row matches the left times between the two.
 */
final class AsOfJoin {
  private final QueryContext context;
  private final PlanNode left;
  private final PlanNode right;
  private final List<Comparison> equalities = new ArrayList<>();
  private final List<Comparison> inequalities = new ArrayList<>();
  private final List<Expression> rightConjuncts = new ArrayList<>();
  private final List<Expression> joinConjuncts = new ArrayList<>();

  AsOfJoin(QueryContext context, PlanNode left, PlanNode right) {
    this.context = context;
    this.left = left;
    this.right = right;
  }

  /** {@code type} is INNER or LEFT. */
  PlanNode createJoin(JoinType type, List<Expression> conjuncts) {
    conjuncts.forEach(this::classifyConjunct);
    if (inequalities.size() != 1) {
      throw createUnsupportedCondition();
    }
    PlanBuilder builder = new PlanBuilder(context, LogicalNodes.addFilter(right, rightConjuncts));
    List<Column> keys = new ArrayList<>();
    for (Comparison equality : equalities) {
      keys.add(builder.computeColumn(equality.right()));
      joinConjuncts.add(new Comparison(equality.operator(), equality.left(), keys.getLast()));
    }
    ComparisonOperator operator = inequalities.getFirst().operator();
    Expression leftTime = inequalities.getFirst().left();
    Column rightTime = builder.computeColumn(inequalities.getFirst().right());
    Column nextTime = context.copyColumn(rightTime);
    boolean isAscending = operator.matchesOrder(1);
    builder.addWindowCall(
        keys.stream().distinct().toList(),
        List.of(new SortKey(rightTime, isAscending, false)),
        new WindowCall(
            nextTime, "lead", List.of(rightTime), null, false, LogicalNodes.DEFAULT_FRAME));
    PlanNode ranges =
        NearestRows.addRange(
            builder.getNode(),
            new Comparison(operator, leftTime, rightTime),
            nextTime,
            joinConjuncts,
            context.ids);
    return context.decorrelator.createJoin(type, left, ranges, joinConjuncts, null);
  }

  private void classifyConjunct(Expression conjunct) {
    if (!FunctionRegistry.isDeterministic(conjunct)) {
      throw createUnsupportedCondition();
    } else if (!readsInput(conjunct, right)) {
      joinConjuncts.add(conjunct);
    } else if (!readsInput(conjunct, left)) {
      rightConjuncts.add(conjunct);
    } else if (conjunct instanceof Comparison written
        && written.operator() != ComparisonOperator.NOT_EQUAL) {
      Comparison comparison =
          readsInput(written.left(), left)
              ? written
              : new Comparison(written.operator().swapOperands(), written.right(), written.left());
      if (readsInput(comparison.left(), right) || readsInput(comparison.right(), left)) {
        throw createUnsupportedCondition();
      }
      boolean isEquality =
          comparison.operator() == ComparisonOperator.EQUAL
              || comparison.operator() == ComparisonOperator.NOT_DISTINCT;
      (isEquality ? equalities : inequalities).add(comparison);
    } else {
      throw createUnsupportedCondition();
    }
  }

  private static boolean readsInput(Expression expression, PlanNode input) {
    return !Collections.disjoint(Expressions.findColumns(expression), input.getOutputColumns());
  }

  static QueryException createUnsupportedCondition() {
    return QueryException.createUnsupported(
        "an ASOF JOIN whose inputs are not compared by equalities and exactly one inequality, or whose condition has a subquery or a volatile function");
  }
}
