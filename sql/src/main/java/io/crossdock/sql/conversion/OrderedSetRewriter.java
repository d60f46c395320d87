package io.crossdock.sql.conversion;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;

/**
 * The aggregate {@code mode} keeps the values of its groups in memory. This rewrite selects the row
 * that decides its result with window functions, which spill, and aggregates only that.
 */
final class OrderedSetRewriter {
  private final QueryContext context;
  private final List<Column> keys;
  private final PlanBuilder builder;

  private final List<AggregateCall> calls = new ArrayList<>();
  private final List<Assignment> derivedResults = new ArrayList<>();

  private OrderedSetRewriter(QueryContext context, PlanNode input, List<Column> keys) {
    this.context = context;
    this.keys = keys.stream().distinct().toList();
    builder = new PlanBuilder(context, input);
  }

  /** Returns a plan that outputs at least the keys and the results of the calls. */
  static PlanNode createAggregate(
      QueryContext context, PlanNode input, List<Column> keys, List<AggregateCall> calls) {
    OrderedSetRewriter rewriter = new OrderedSetRewriter(context, input, keys);
    AggregateAligner.alignAnyValues(
            context,
            rewriter.builder,
            AggregateAligner.completeSortKeys(calls),
            rewriter.derivedResults)
        .forEach(call -> rewriter.addCall(call, calls.size() == 1));
    return LogicalNodes.appendColumns(
        LogicalNodes.createAggregate(rewriter.builder.getNode(), keys, rewriter.calls),
        rewriter.derivedResults);
  }

  private void addCall(AggregateCall call, boolean isOnlyCall) {
    if (call.name().equals("mode") && !call.isDistinct() && call.sortKeys().size() == 1) {
      addMode(call, isOnlyCall);
    } else {
      calls.add(call);
    }
  }

  private void addMode(AggregateCall call, boolean isOnlyCall) {
    SortKey order = getFilteredOrder(call);
    List<Column> valueKeys = new ArrayList<>(keys);
    if (!keys.contains(order.column())) {
      valueKeys.add(order.column());
    }
    boolean needsOneRowPerValue =
        isOnlyCall
            && !context.resolver.isStreaming()
            && valueKeys.stream().allMatch(Column::hasExactEquality);
    Column frequency =
        needsOneRowPerValue
            ? groupValues(valueKeys, order.column())
            : addCount(valueKeys, order.column());
    builder.getNode();
    Column rank = addRowNumber(List.of(new SortKey(frequency, false, false), order));
    Expression isSelected =
        context.coercions.createComparison(
            ComparisonOperator.EQUAL, rank, Literal.ofLong(DataType.BIGINT, 1));
    calls.add(
        new AggregateCall(
            call.output(),
            call.name(),
            List.of(order.column()),
            false,
            builder.computeColumn(isSelected),
            List.of(order),
            List.of()));
  }

  /** Returns the order of the call's values, in which a row that fails its filter is NULL. */
  private SortKey getFilteredOrder(AggregateCall call) {
    SortKey key = call.sortKeys().getFirst();
    Column filter = call.filter();
    return new SortKey(
        filter == null
            ? key.column()
            : builder.computeColumn(Expressions.selectIf(filter, key.column())),
        key.isAscending(),
        false);
  }

  private Column addRowNumber(List<SortKey> order) {
    Column rank = context.createColumn("row_number", DataType.BIGINT);
    builder.addWindowCall(
        keys,
        order,
        new WindowCall(rank, "row_number", List.of(), null, false, LogicalNodes.DEFAULT_FRAME));
    return rank;
  }

  /** Like {@link #addCount}, but leaves only one row for each of the {@code valueKeys}. */
  private Column groupValues(List<Column> valueKeys, Column value) {
    Column count = context.createColumn("count", DataType.BIGINT);
    builder.setNode(
        LogicalNodes.createAggregate(
            builder.getNode(),
            valueKeys,
            List.of(AggregateCall.of(count, "count", List.of(value)))));
    return count;
  }

  private Column addCount(List<Column> partitionKeys, Column value) {
    Column count = context.createColumn("count", DataType.BIGINT);
    builder.addWindowCall(
        partitionKeys,
        List.of(),
        new WindowCall(count, "count", List.of(value), null, false, LogicalNodes.WHOLE_PARTITION));
    return count;
  }
}
