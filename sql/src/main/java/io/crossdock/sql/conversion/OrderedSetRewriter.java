package io.crossdock.sql.conversion;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An ordered-set aggregate keeps the values of its groups in memory. This rewrite selects the one
 * or two rows that decide its result with window functions, which spill, and aggregates only those.
 */
final class OrderedSetRewriter {
  /**
   * The rank from 1 of a row among the values of its group, and their count. NULL sorts last and is
   * not counted.
   */
  private record Ranking(Column rank, Column count) {}

  private final QueryContext context;
  private final List<Column> keys;
  private final PlanBuilder builder;
  private final Map<SortKey, Ranking> rankings = new HashMap<>();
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
        .forEach(rewriter::addCall);
    return LogicalNodes.appendColumns(
        LogicalNodes.createAggregate(rewriter.builder.getNode(), keys, rewriter.calls),
        rewriter.derivedResults);
  }

  private void addCall(AggregateCall call) {
    if (call.isDistinct() || call.sortKeys().size() != 1) {
      calls.add(call);
    } else if (call.name().equals("mode")) {
      addMode(call);
    } else if (!call.name().startsWith("percentile_")
        || !(call.arguments().getFirst() instanceof Literal fraction)) {
      calls.add(call);
    } else if (isValidFraction(fraction.value())) {
      addPercentile(call, call.output(), fraction.value());
    } else if (fraction.value() instanceof ScalarValue.ListValue(List<ScalarValue> fractions)
        && !fractions.isEmpty()
        && fractions.stream().allMatch(OrderedSetRewriter::isValidFraction)) {
      List<Expression> elements = new ArrayList<>();
      for (ScalarValue element : fractions) {
        Column output = context.createColumn(call.name(), call.output().type().getElementType());
        addPercentile(call, output, element);
        elements.add(output);
      }
      derivedResults.add(
          new Assignment(
              call.output(),
              selectIf(
                  new Expression.Not(new Expression.IsNull(elements.getFirst())),
                  context.coercions.createCall("array", elements))));
    } else {
      calls.add(call);
    }
  }

  private static boolean isValidFraction(ScalarValue fraction) {
    return fraction instanceof ScalarValue.DoubleValue(double value) && value >= 0 && value <= 1;
  }

  private void addPercentile(AggregateCall call, Column output, ScalarValue fractionValue) {
    SortKey order = getFilteredOrder(call);
    Ranking ranking = rankings.computeIfAbsent(order, this::addRanking);
    Expression fraction = new Literal(DataType.DOUBLE, fractionValue);
    Expression one = Literal.ofLong(DataType.BIGINT, 1);
    Expression isSelected;
    if (call.name().equals("percentile_disc")) {
      isSelected =
          createEquality(
              ranking.rank(),
              createCall(
                  "greatest", one, createCall("ceil", createCall("*", fraction, ranking.count()))));
    } else {
      Expression position = createCall("*", fraction, createCall("-", ranking.count(), one));
      Expression index = createCall("-", ranking.rank(), one);
      isSelected =
          new Expression.Or(
              List.of(
                  createEquality(index, createCall("floor", position)),
                  createEquality(index, createCall("ceil", position))));
      // Between the two selected rows, the fraction is the weight of the second.
      fraction = builder.computeColumn(createCall("-", position, createCall("floor", position)));
    }
    addSelectedRows(call, output, List.of(fraction, order.column()), order, isSelected);
  }

  private void addMode(AggregateCall call) {
    SortKey order = getFilteredOrder(call);
    List<Column> valueKeys = new ArrayList<>(keys);
    if (!keys.contains(order.column())) {
      valueKeys.add(order.column());
    }
    Column frequency = addCount(valueKeys, List.of(), order.column());
    builder.getNode();
    Column rank = addRowNumber(List.of(new SortKey(frequency, false, false), order));
    addSelectedRows(
        call,
        call.output(),
        List.of(order.column()),
        order,
        createEquality(rank, Literal.ofLong(DataType.BIGINT, 1)));
  }

  private void addSelectedRows(
      AggregateCall call,
      Column output,
      List<Expression> arguments,
      SortKey order,
      Expression isSelected) {
    calls.add(
        new AggregateCall(
            output,
            call.name(),
            arguments,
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
        filter == null ? key.column() : builder.computeColumn(selectIf(filter, key.column())),
        key.isAscending(),
        false);
  }

  private Ranking addRanking(SortKey order) {
    return new Ranking(
        addRowNumber(List.of(order)), addCount(keys, List.of(order), order.column()));
  }

  private Column addRowNumber(List<SortKey> order) {
    Column rank = context.createColumn("row_number", DataType.BIGINT);
    builder.addWindowCall(
        keys,
        order,
        new WindowCall(rank, "row_number", List.of(), null, false, LogicalNodes.DEFAULT_FRAME));
    return rank;
  }

  private Column addCount(List<Column> partitionKeys, List<SortKey> order, Column value) {
    Column count = context.createColumn("count", DataType.BIGINT);
    builder.addWindowCall(
        partitionKeys,
        order,
        new WindowCall(
            count, "count", List.of(value), null, false, WindowConverter.WHOLE_PARTITION));
    return count;
  }

  private Expression createCall(String name, Expression... arguments) {
    return context.coercions.createCall(name, List.of(arguments));
  }

  private Expression createEquality(Expression left, Expression right) {
    return context.coercions.createComparison(ComparisonOperator.EQUAL, left, right);
  }

  private static Expression selectIf(Expression condition, Expression value) {
    return new Expression.Case(
        List.of(new Expression.When(condition, value)), Literal.ofNull(value.type()));
  }
}
