package io.crossdock.parquet.pruning;

import static io.crossdock.plan.ComparisonOperator.EQUAL;
import static io.crossdock.plan.ComparisonOperator.GREATER;
import static io.crossdock.plan.ComparisonOperator.LESS_OR_EQUAL;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter.Match;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatisticsFilterTest {
  private static final Column COLUMN = new Column(0, "a", DataType.INTEGER);

  private static Match evaluatePredicate(
      Expression predicate, long min, long max, boolean mayHaveNulls) {
    return StatisticsFilter.evaluatePredicate(
        predicate,
        _ -> new ColumnBounds(new LongValue(min), new LongValue(max), mayHaveNulls, true));
  }

  private static Expression createComparison(
      Expression operand, ComparisonOperator operator, long value) {
    return new Expression.Comparison(
        operator, operand, Expression.Literal.ofLong(operand.type(), value));
  }

  @Test
  void decidesComparisonsAtTheBounds() {
    assertThat(evaluatePredicate(createComparison(COLUMN, GREATER, 20), 10, 20, true))
        .isEqualTo(Match.NONE);
    assertThat(evaluatePredicate(createComparison(COLUMN, GREATER, 10), 10, 20, false))
        .isEqualTo(Match.SOME);
    assertThat(evaluatePredicate(createComparison(COLUMN, LESS_OR_EQUAL, 20), 10, 20, false))
        .isEqualTo(Match.ALL);
    assertThat(evaluatePredicate(createComparison(COLUMN, LESS_OR_EQUAL, 20), 10, 20, true))
        .isEqualTo(Match.SOME);
  }

  @Test
  void followsThreeValuedLogic() {
    Expression notIn =
        new Expression.Not(
            new Expression.InList(COLUMN, List.of(new LongValue(5), ScalarValue.ofNull())));
    assertThat(evaluatePredicate(notIn, 10, 20, false)).isEqualTo(Match.NONE);
    assertThat(
            evaluatePredicate(new Expression.Not(createComparison(COLUMN, EQUAL, 5)), 10, 20, true))
        .isEqualTo(Match.SOME);
    Expression orNull =
        new Expression.Or(
            List.of(createComparison(COLUMN, EQUAL, 5), new Expression.IsNull(COLUMN)));
    assertThat(evaluatePredicate(orNull, 10, 20, false)).isEqualTo(Match.NONE);
    assertThat(StatisticsFilter.evaluatePredicate(orNull, _ -> ColumnBounds.ONLY_NULLS))
        .isEqualTo(Match.ALL);
  }

  @Test
  void looksThroughOrderPreservingCastsOnly() {
    assertThat(
            evaluatePredicate(
                createComparison(new Expression.Cast(COLUMN, DataType.BIGINT), GREATER, 20),
                10,
                20,
                false))
        .isEqualTo(Match.NONE);
    assertThat(
            evaluatePredicate(
                createComparison(new Expression.Cast(COLUMN, DataType.SMALLINT), GREATER, 20),
                10,
                20,
                false))
        .isEqualTo(Match.SOME);
    Expression date = new Expression.Cast(new Column(1, "t", DataType.TIMESTAMP), DataType.DATE);
    assertThat(
            evaluatePredicate(
                createComparison(date, EQUAL, -1), -Intervals.MICROS_PER_DAY, -1, false))
        .isEqualTo(Match.ALL);
  }

  @Test
  void doesNotCompareJsonByItsText() {
    Expression equality =
        new Expression.Comparison(
            EQUAL,
            new Column(1, "j", DataType.JSON),
            new Expression.Literal(DataType.JSON, ScalarValue.ofText("[1]")));
    ScalarValue stored = ScalarValue.ofText("[ 1 ]");
    assertThat(
            StatisticsFilter.evaluatePredicate(
                equality, _ -> new ColumnBounds(stored, stored, false, true)))
        .isEqualTo(Match.SOME);
    assertThat(StatisticsFilter.findEqualityConstraint(equality)).isNull();
  }

  @Test
  void boundsIntegerArithmeticUnlessItCanOverflow() {
    Expression product =
        new Expression.Call(
            "*",
            List.of(COLUMN, Expression.Literal.ofLong(DataType.INTEGER, -2)),
            DataType.INTEGER);
    assertThat(evaluatePredicate(createComparison(product, GREATER, -20), 10, 20, false))
        .isEqualTo(Match.NONE);
    assertThat(evaluatePredicate(createComparison(product, GREATER, -41), 10, 20, false))
        .isEqualTo(Match.ALL);
    assertThat(
            evaluatePredicate(
                createComparison(product, GREATER, -20), 10, Integer.MAX_VALUE, false))
        .isEqualTo(Match.SOME);
  }
}
