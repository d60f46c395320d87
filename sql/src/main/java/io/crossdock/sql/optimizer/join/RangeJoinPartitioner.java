package io.crossdock.sql.optimizer.join;

import static io.crossdock.vector.text.Dates.MICROS_PER_SECOND;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a join on {@code point BETWEEN low AND high} a key, so that it can be partitioned. The
 * values of the point are divided into buckets. A point is in one, and an interval is repeated for
 * each bucket that it overlaps, so each pair meets once.
 */
public record RangeJoinPartitioner(
    CardinalityEstimator estimator, CostModel costModel, IdAllocator idAllocator) {
  /** Several buckets in each partition even out the hash. */
  private static final int BUCKETS_PER_PARTITION = 8;

  private static final double MICROS_PER_SECOND = 1e6;

  /** The buckets of the values from {@code minimum}; the first and the last one are unbounded. */
  private record Buckets(double minimum, double width, int count) {
    /** The index never decreases with the value. NaN is in the last bucket. */
    Expression createIndex(Expression value) {
      Expression position =
          FunctionRegistry.createCall(
              "least",
              List.of(
                  FunctionRegistry.createCall(
                      "greatest", List.of(convertToDouble(value), createDouble(minimum))),
                  createDouble(minimum + width * (count - 1))));
      return new Expression.Cast(
          FunctionRegistry.createCall(
              "/",
              List.of(
                  FunctionRegistry.createCall("-", List.of(position, createDouble(minimum))),
                  createDouble(width))),
          DataType.BIGINT);
    }
  }

  /** Requires planned joins. */
  public PlanNode rewritePlan(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, this::rewritePlan);
    if (!(node instanceof Join join)
        || !join.keys().isEmpty()
        || join.filter() == null
        || !costModel.requiresPartitioning(estimator.getSize(join.right()))) {
      return node;
    }
    // The repeated side must not be preserved. Its copies are then no more than the output.
    Join result = null;
    if (join.type() == JoinType.INNER || join.type() == JoinType.LEFT) {
      result = tryAddKey(join, join.left(), join.right());
    }
    if (result == null && (join.type() == JoinType.INNER || join.type() == JoinType.RIGHT)) {
      result = tryAddKey(join, join.right(), join.left());
    }
    return result == null ? node : result;
  }

  private @Nullable Join tryAddKey(Join join, PlanNode points, PlanNode intervals) {
    for (Column point : points.getOutputColumns()) {
      Expression low = findBound(join, point, intervals, 1);
      Expression high = findBound(join, point, intervals, -1);
      Buckets buckets = low == null || high == null ? null : divideValues(join, points, point);
      if (low == null || high == null || buckets == null) {
        continue;
      }
      Column pointKey = idAllocator.createColumn("range_bucket", DataType.BIGINT);
      Column intervalKey = idAllocator.createColumn("range_bucket", DataType.BIGINT);
      PlanNode keyedPoints =
          Plans.addColumns(
              points, List.of(new PlanNode.Assignment(pointKey, buckets.createIndex(point))));
      PlanNode keyedIntervals =
          new PlanNode.Unnest(
              intervals,
              List.of(
                  FunctionRegistry.createCall(
                      "generate_series_array",
                      List.of(buckets.createIndex(low), buckets.createIndex(high)))),
              List.of(intervalKey),
              null,
              false);
      boolean isPointLeft = points == join.left();
      Join keyed =
          new Join(
              join.type(),
              isPointLeft ? keyedPoints : keyedIntervals,
              isPointLeft ? keyedIntervals : keyedPoints,
              List.of(
                  isPointLeft
                      ? new JoinKey(pointKey, intervalKey, false)
                      : new JoinKey(intervalKey, pointKey, false)),
              join.filter(),
              null,
              join.outputs(),
              false);
      estimator.putEstimate(keyedIntervals, estimator.getEstimate(intervals));
      estimator.putEstimate(keyed, estimator.getEstimate(join));
      return keyed;
    }
    return null;
  }

  /**
   * Returns an expression of {@code intervals} to which {@code point} must have the {@code order}.
   */
  private static @Nullable Expression findBound(
      Join join, Column point, PlanNode intervals, int order) {
    for (Expression conjunct : Expressions.splitConjuncts(join.filter())) {
      if (conjunct
              instanceof
              Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
          && (left.equals(point) || right.equals(point))) {
        Expression bound = left.equals(point) ? right : left;
        int required = left.equals(point) ? order : -order;
        if (operator.matchesOrder(required)
            && !operator.matchesOrder(-required)
            && bound.type().kind() == point.type().kind()
            && FunctionRegistry.isDeterministic(bound)
            && !Expressions.findColumns(bound).isEmpty()
            && Plans.readsOnly(bound, intervals.getOutputColumns())) {
          return bound;
        }
      }
    }
    return null;
  }

  private @Nullable Buckets divideValues(Join join, PlanNode points, Column point) {
    double unit =
        switch (point.type().kind()) {
          case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE -> 1;
          case TIMESTAMP, TIMESTAMPTZ -> MICROS_PER_SECOND;
          case NUMERIC ->
              point.type().isUnconstrainedNumeric()
                  ? Double.NaN
                  : Math.pow(10, point.type().scale());
          default -> Double.NaN;
        };
    ColumnEstimate values = estimator.getEstimate(points).getColumn(point);
    int count =
        BUCKETS_PER_PARTITION
            * costModel.choosePartitionCount(
                estimator.getByteCount(join.left()) + estimator.getByteCount(join.right()));
    double width = (values.maximum() - values.minimum()) / unit / count;
    return Double.isFinite(width) && width > Float.MIN_NORMAL && width < Float.MAX_VALUE
        ? new Buckets(values.minimum() / unit, width, count)
        : null;
  }

  /** Returns days for a date, and seconds for a timestamp. */
  private static Expression convertToDouble(Expression value) {
    Expression number =
        switch (value.type().kind()) {
          case DATE ->
              FunctionRegistry.createCall(
                  "-", List.of(value, Expression.Literal.ofLong(DataType.DATE, 0)));
          case TIMESTAMP, TIMESTAMPTZ ->
              FunctionRegistry.createCall(
                  "date_part", List.of(Expression.Literal.ofText("epoch"), value));
          default -> value;
        };
    return number.type().equals(DataType.DOUBLE)
        ? number
        : new Expression.Cast(number, DataType.DOUBLE);
  }

  private static Expression createDouble(double value) {
    return new Expression.Literal(DataType.DOUBLE, new ScalarValue.DoubleValue(value));
  }
}
