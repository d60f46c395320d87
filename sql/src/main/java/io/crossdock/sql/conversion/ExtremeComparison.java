package io.crossdock.sql.conversion;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code x < ANY (subquery)} as {@code x < max(y)}, and the other inequalities likewise.
 *
 * @param aggregate one row with the extremes and counts of the subquery
 * @param filter true if the comparison is true for some row, and otherwise false or NULL
 * @param result like {@code filter}, but NULL only if the comparison is NULL for some row
 */
record ExtremeComparison(PlanNode aggregate, Expression filter, Expression result) {
  /** Returns null unless {@code conjuncts} is one inequality with a value of {@code subquery}. */
  static @Nullable ExtremeComparison findRewrite(
      QueryContext context, PlanNode subquery, List<Expression> conjuncts) {
    Expression condition = Expressions.combineConjuncts(conjuncts);
    boolean isNegated = condition instanceof Expression.Not;
    Expression operand = condition instanceof Expression.Not not ? not.operand() : condition;
    if (!(operand
            instanceof
            Expression.Comparison(ComparisonOperator operator, Expression left, Expression right))
        || left.type().isNested()
        || !Collections.disjoint(subquery.getOutputColumns(), Expressions.findColumns(left))
        || !subquery.getOutputColumns().containsAll(Expressions.findColumns(right))) {
      return null;
    }
    boolean needsMaximum = operator.matchesOrder(-1) != isNegated;
    boolean needsMinimum = operator.matchesOrder(1) != isNegated;
    if (operator == ComparisonOperator.NOT_DISTINCT || (!needsMaximum && !needsMinimum)) {
      return null;
    }
    // A cast between numbers preserves their order. It stays in the comparison, which tolerates its
    // overflow.
    boolean keepsCast =
        right instanceof Expression.Cast cast
            && cast.type().isNumber()
            && cast.operand().type().isNumber();
    Expression argument = keepsCast ? right.getChildren().getFirst() : right;
    Column value = context.createColumn("value", argument.type());
    Column rowCount = context.createColumn("count", DataType.BIGINT);
    Column valueCount = context.createColumn("count", DataType.BIGINT);
    List<AggregateCall> calls = new ArrayList<>();
    calls.add(AggregateCall.of(rowCount, "count", List.of()));
    calls.add(AggregateCall.of(valueCount, "count", List.of(value)));
    List<Expression> terms = new ArrayList<>();
    for (String name :
        needsMinimum == needsMaximum
            ? List.of("min", "max")
            : List.of(needsMinimum ? "min" : "max")) {
      Column extreme = context.createColumn(name, value.type());
      calls.add(AggregateCall.of(extreme, name, List.of(value)));
      Expression term =
          new Expression.Comparison(
              operator, left, keepsCast ? new Expression.Cast(extreme, right.type()) : extreme);
      terms.add(isNegated ? new Expression.Not(term) : term);
    }
    Expression filter = terms.size() == 1 ? terms.getFirst() : new Expression.Or(terms);
    Expression nullIfAnyNull =
        new Expression.And(
            List.of(
                new Expression.Comparison(ComparisonOperator.LESS, valueCount, rowCount),
                Expression.Literal.ofNull(DataType.BOOLEAN)));
    Expression hasRows =
        new Expression.Comparison(
            ComparisonOperator.GREATER, rowCount, Expression.Literal.ofLong(DataType.BIGINT, 0));
    return new ExtremeComparison(
        LogicalNodes.createAggregate(
            LogicalNodes.appendColumn(subquery, value, argument), List.of(), calls),
        filter,
        new Expression.And(List.of(hasRows, new Expression.Or(List.of(filter, nullIfAnyNull)))));
  }
}
