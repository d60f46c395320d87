package io.crossdock.sql.optimizer.rule;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.rule.PercentileRewriter.Percentile;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Extends the input of an aggregation by window functions that select the one or two rows that
 * decide a percentile, so that the aggregate keeps only those in memory.
 */
final class PercentileWindows {
  private static final Expression ONE =
      new Literal(DataType.DOUBLE, new ScalarValue.DoubleValue(1));

  /** A row stands for the ranks from {@code first} to {@code last} of {@code count} values. */
  private record Ranks(SortKey order, Column first, Column last, Column count) {}

  private final List<Column> groupKeys;
  private final IdAllocator ids;
  private PlanNode node;

  PercentileWindows(PlanNode input, List<Column> groupKeys, IdAllocator ids) {
    node = input;
    this.groupKeys = groupKeys;
    this.ids = ids;
  }

  PlanNode getNode() {
    return node;
  }

  /** Returns the aggregate calls that compute {@code percentiles} from {@link #getNode}. */
  List<AggregateCall> createCalls(PercentileRewriter.Input input, List<Percentile> percentiles) {
    SortKey order = filterValues(input);
    Column value = order.column();
    Column rowNumber = ids.createColumn("row_number", DataType.BIGINT);
    Column count = ids.createColumn("count", DataType.BIGINT);
    node =
        new PlanNode.Window(
            node,
            groupKeys,
            List.of(order),
            List.of(
                new WindowCall(
                    rowNumber, "row_number", List.of(), null, false, LogicalNodes.DEFAULT_FRAME),
                new WindowCall(
                    count, "count", List.of(value), null, false, LogicalNodes.WHOLE_PARTITION)));
    Column rank = addColumn(new Expression.Cast(rowNumber, DataType.DOUBLE));
    return selectRanks(percentiles, new Ranks(order, rank, rank, count));
  }

  /** A row that fails the filter is NULL, which sorts last and is not counted. */
  private SortKey filterValues(PercentileRewriter.Input input) {
    Column filter = input.filter();
    Column value = input.order().column();
    return new SortKey(
        filter == null ? value : addColumn(Expressions.selectIf(filter, value)),
        input.order().isAscending(),
        false);
  }

  /**
   * Like {@link #createCalls}, but first reduces the node to one row per group and value, so no
   * other call can read it.
   */
  List<AggregateCall> createCountedCalls(
      PercentileRewriter.Input input, List<Percentile> percentiles) {
    return selectRanks(percentiles, countValues(input));
  }

  /**
   * Like {@link #createCountedCalls}, for numbers that seldom repeat. A copy of the node counts
   * them in buckets, and only the rows of the buckets that hold a percentile are sorted.
   */
  List<AggregateCall> createBucketedCalls(
      PercentileRewriter.Input input, List<Percentile> percentiles) {
    SortKey order = filterValues(input);
    Column bucket =
        addColumn(createCall("order_bucket", TypeCoercion.coerce(order.column(), DataType.DOUBLE)));
    PlanCopier copier = new PlanCopier(ids);
    PercentileWindows buckets =
        new PercentileWindows(copier.copyPlan(node), copier.getCopies(groupKeys), ids);
    SortKey bucketOrder = new SortKey(copier.getCopy(bucket), order.isAscending(), false);
    Ranks ranks = buckets.countValues(new PercentileRewriter.Input(bucketOrder, null));
    // A group without a value keeps its bucket of NULLs, so that it has a result row.
    List<Expression> conditions = new ArrayList<>();
    conditions.add(new Expression.Comparison(ComparisonOperator.LESS, ranks.count(), ONE));
    buckets
        .selectRanks(percentiles, ranks)
        .forEach(call -> conditions.add(requireNonNull(call.filter())));

    List<Column> keys = Plans.concatenate(groupKeys, List.of(bucket));
    PlanNode rows =
        LogicalNodes.createJoin(
            JoinType.INNER,
            node,
            new PlanNode.Filter(buckets.node, new Expression.Or(conditions)),
            keys.stream()
                .<Expression>map(key ->
                    new Expression.Comparison(
                        ComparisonOperator.NOT_DISTINCT, key, copier.getCopy(key)))
                .toList(),
            null);
    Column rowNumber = ids.createColumn("row_number", DataType.BIGINT);
    node = LogicalNodes.addRowNumber(rows, keys, List.of(order), rowNumber);
    Column rank = addColumn(createCall("+", createCall("-", ranks.first(), ONE), rowNumber));
    return selectRanks(percentiles, new Ranks(order, rank, rank, ranks.count()));
  }

  private Ranks countValues(PercentileRewriter.Input input) {
    ValueCounts counts = ValueCounts.countValues(node, groupKeys, input, ids);
    WindowCall runningCount = createSum(counts.count(), LogicalNodes.DEFAULT_FRAME);
    WindowCall totalCount = createSum(counts.count(), LogicalNodes.WHOLE_PARTITION);
    node =
        new PlanNode.Window(
            counts.node(), groupKeys, counts.order(), List.of(runningCount, totalCount));
    Column lastRank = addColumn(new Expression.Cast(runningCount.output(), DataType.DOUBLE));
    Column firstRank = addColumn(createCall("+", createCall("-", lastRank, counts.count()), ONE));
    Column count = addColumn(new Expression.Cast(totalCount.output(), DataType.DOUBLE));
    return new Ranks(counts.order().getFirst(), firstRank, lastRank, count);
  }

  private WindowCall createSum(Column count, WindowCall.Frame frame) {
    DataType type = AggregateRegistry.resolve("sum", List.of(count.type())).resultType();
    return new WindowCall(ids.createColumn("sum", type), "sum", List.of(count), null, false, frame);
  }

  private List<AggregateCall> selectRanks(List<Percentile> percentiles, Ranks ranks) {
    SortKey order = ranks.order();
    Column firstRank = ranks.first();
    Column lastRank = ranks.last();
    Column count = ranks.count();
    UnaryOperator<Expression> hasRank =
        rank ->
            new Expression.And(
                List.of(
                    new Expression.Comparison(ComparisonOperator.LESS_OR_EQUAL, firstRank, rank),
                    new Expression.Comparison(ComparisonOperator.LESS_OR_EQUAL, rank, lastRank)));
    List<AggregateCall> calls = new ArrayList<>();
    for (Percentile percentile : percentiles) {
      Expression fraction = percentile.fraction();
      Column value = order.column();
      Expression isSelected;
      if (percentile.isContinuous()) {
        Column position = addColumn(createCall("*", fraction, createCall("-", count, ONE)));
        Column lowerRank = addColumn(createCall("+", createCall("floor", position), ONE));
        Column upperRank = addColumn(createCall("+", createCall("ceil", position), ONE));
        Expression hasLower = hasRank.apply(lowerRank);
        Expression hasUpper = hasRank.apply(upperRank);
        isSelected = new Expression.Or(List.of(hasLower, hasUpper));
        // Between the two selected rows, the fraction is the weight of the second.
        fraction = addColumn(createCall("-", position, createCall("floor", position)));
        if (!firstRank.equals(lastRank)) {
          Expression isInterpolated =
              new Expression.Comparison(ComparisonOperator.LESS, lowerRank, upperRank);
          value =
              interpolateEqualValues(
                  value, new Expression.And(List.of(isInterpolated, hasLower, hasUpper)));
        }
      } else {
        isSelected =
            hasRank.apply(
                addColumn(
                    createCall(
                        "greatest", ONE, createCall("ceil", createCall("*", fraction, count)))));
      }
      calls.add(
          new AggregateCall(
              percentile.output(),
              percentile.name(),
              List.of(fraction, value),
              false,
              addColumn(isSelected),
              List.of(new SortKey(value, order.isAscending(), false)),
              List.of()));
    }
    return calls;
  }

  /** Interpolation gives NaN between two equal infinities, and 0 between two negative zeros. */
  private Column interpolateEqualValues(Column value, Expression condition) {
    Expression result = createCall("+", value, createCall("-", value, value));
    return addColumn(new Expression.Case(List.of(new Expression.When(condition, result)), value));
  }

  private Column addColumn(Expression expression) {
    Column column = ids.createColumn("expression", expression.type());
    node = LogicalNodes.appendColumn(node, column, expression);
    return column;
  }

  private static Expression createCall(String name, Expression... arguments) {
    return FunctionRegistry.createCall(name, List.of(arguments));
  }
}
