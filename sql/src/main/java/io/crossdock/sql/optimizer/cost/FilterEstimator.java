package io.crossdock.sql.optimizer.cost;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Call;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.InList;
import io.crossdock.plan.Expression.IsNull;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expression.Not;
import io.crossdock.plan.Expression.Or;
import io.crossdock.plan.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Estimates the rows that pass a predicate, for uniformly distributed values. */
public final class FilterEstimator {
  private static final double UNKNOWN_SELECTIVITY = 0.25;
  private static final double PATTERN_SELECTIVITY = 0.05;

  private FilterEstimator() {}

  static Estimate applyConjuncts(Estimate input, List<Expression> conjuncts) {
    if (conjuncts.isEmpty()) {
      return input;
    }
    // Each conjunct narrows its column, so the two bounds of a range are not treated as
    // independent.
    Map<Column, ColumnEstimate> columns = new HashMap<>(input.columns());
    Estimate narrowed = new Estimate(input.rowCount(), columns);
    double selectivity = 1;
    for (Expression conjunct : conjuncts) {
      selectivity *= applyConjunct(narrowed, conjunct);
    }
    return narrowed.withRowCount(input.rowCount() * selectivity);
  }

  /** Returns the selectivity of {@code predicate} and narrows the columns of {@code estimate}. */
  private static double applyConjunct(Estimate estimate, Expression predicate) {
    return switch (predicate) {
      case Literal literal -> literal.equals(Literal.ofBoolean(true)) ? 1 : 0;
      case Or or ->
          Math.min(
              1, or.terms().stream().mapToDouble(term -> getSelectivity(estimate, term)).sum());
      case Not not -> Math.max(0.01, 1 - getSelectivity(estimate, not.operand()));
      case IsNull isNull -> Math.max(0.01, estimate.getColumn(isNull.operand()).nullFraction());
      case InList inList -> selectValues(estimate, inList.operand(), inList.values().size());
      case Comparison(ComparisonOperator operator, Expression left, Expression right) ->
          switch (operator) {
            case NOT_EQUAL -> 1 - 1 / Math.max(2, estimate.getColumn(left).domainSize());
            case EQUAL, NOT_DISTINCT ->
                right instanceof Literal
                    ? selectValues(estimate, left, 1)
                    : 1
                        / Math.max(
                            estimate.getColumn(left).domainSize(),
                            estimate.getColumn(right).domainSize());
            default ->
                left instanceof Column column && right instanceof Literal literal
                    ? selectRange(
                        estimate,
                        column,
                        operator == ComparisonOperator.LESS
                            || operator == ComparisonOperator.LESS_OR_EQUAL,
                        ColumnEstimate.toNumber(literal.value()))
                    : 0.4;
          };
      case Call call when call.name().equals("like") || call.name().equals("ilike") ->
          PATTERN_SELECTIVITY;
      default -> UNKNOWN_SELECTIVITY;
    };
  }

  public static double getSelectivity(Estimate estimate, Expression predicate) {
    Estimate scratch = new Estimate(estimate.rowCount(), new HashMap<>(estimate.columns()));
    return Expressions.splitConjuncts(predicate).stream()
        .mapToDouble(conjunct -> applyConjunct(scratch, conjunct))
        .reduce(1, (a, b) -> a * b);
  }

  private static double selectValues(Estimate estimate, Expression operand, int valueCount) {
    ColumnEstimate old = estimate.getColumn(operand);
    if (!(operand instanceof Column column)) {
      // A function of a column, such as its year, usually has far fewer values than the column.
      return Math.min(1, valueCount / Math.min(old.domainSize(), 30));
    }
    estimate
        .columns()
        .put(
            column,
            ColumnEstimate.ofDomain(Math.min(old.domainSize(), valueCount), old.sourceRowCount())
                .withOrigin(old.origin()));
    return (1 - old.nullFraction()) * Math.min(1, valueCount / old.domainSize());
  }

  private static double selectRange(
      Estimate estimate, Column column, boolean isUpperBound, double bound) {
    ColumnEstimate old = estimate.getColumn(column);
    double width = old.maximum() - old.minimum();
    if (!Double.isFinite(width + bound) || width <= 0) {
      return 0.4;
    }
    ColumnEstimate narrowed =
        isUpperBound
            ? old.narrowRange(old.minimum(), bound)
            : old.narrowRange(bound, old.maximum());
    estimate.columns().put(column, narrowed);
    return (1 - old.nullFraction()) * narrowed.domainSize() / old.domainSize();
  }
}
