package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.rule.PercentileRewriter.Percentile;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Extends the input of an aggregation by window functions that select the one or two rows that
 * decide a percentile, so that the aggregate keeps only those in memory.
 */
final class PercentileWindows {
  private static final Expression ONE =
      new Literal(DataType.DOUBLE, new ScalarValue.DoubleValue(1));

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
    Column filter = input.filter();
    // A row that fails the filter is NULL, which sorts last and is not counted.
    Column value =
        filter == null
            ? input.order().column()
            : addColumn(Expressions.selectIf(filter, input.order().column()));
    List<SortKey> order = List.of(new SortKey(value, input.order().isAscending(), false));
    Column rowNumber = ids.createColumn("row_number", DataType.BIGINT);
    Column count = ids.createColumn("count", DataType.BIGINT);
    node =
        new PlanNode.Window(
            node,
            groupKeys,
            order,
            List.of(
                new WindowCall(
                    rowNumber, "row_number", List.of(), null, false, LogicalNodes.DEFAULT_FRAME),
                new WindowCall(
                    count, "count", List.of(value), null, false, LogicalNodes.WHOLE_PARTITION)));
    Expression rank = new Expression.Cast(rowNumber, DataType.DOUBLE);
    List<AggregateCall> calls = new ArrayList<>();
    for (Percentile percentile : percentiles) {
      Expression fraction = percentile.fraction();
      Expression isSelected;
      if (percentile.isContinuous()) {
        Column position = addColumn(createCall("*", fraction, createCall("-", count, ONE)));
        Expression index = createCall("-", rank, ONE);
        isSelected =
            new Expression.Or(
                List.of(
                    createEquality(index, createCall("floor", position)),
                    createEquality(index, createCall("ceil", position))));
        // Between the two selected rows, the fraction is the weight of the second.
        fraction = addColumn(createCall("-", position, createCall("floor", position)));
      } else {
        isSelected =
            createEquality(
                rank,
                createCall("greatest", ONE, createCall("ceil", createCall("*", fraction, count))));
      }
      calls.add(
          new AggregateCall(
              percentile.output(),
              percentile.name(),
              List.of(fraction, value),
              false,
              addColumn(isSelected),
              order,
              List.of()));
    }
    return calls;
  }

  private Column addColumn(Expression expression) {
    Column column = ids.createColumn("expression", expression.type());
    node = LogicalNodes.appendColumn(node, column, expression);
    return column;
  }

  private static Expression createCall(String name, Expression... arguments) {
    return FunctionRegistry.createCall(name, List.of(arguments));
  }

  private static Expression createEquality(Expression left, Expression right) {
    return new Expression.Comparison(ComparisonOperator.EQUAL, left, right);
  }
}
