package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.AggregateStep;
import io.crossdock.plan.PlanNode.Expand;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes several aggregations of one input in a single pass. Each has its own branch of an {@link
 * Expand}, in which the keys of the others are NULL and their calls receive no row.
 */
final class AggregateFusion {
  private final IdAllocator idAllocator;
  private final List<Column> outputs = new ArrayList<>();
  private final List<List<Expression>> projections = new ArrayList<>();
  private final List<Column> keys = new ArrayList<>();
  private final List<AggregateCall> calls = new ArrayList<>();

  /** Branch {@code i} aggregates the rows for which {@code conditions.get(i)} is true. */
  AggregateFusion(List<Expression> conditions, IdAllocator idAllocator) {
    this.idAllocator = idAllocator;
    outputs.add(idAllocator.createColumn("is_selected", DataType.BOOLEAN));
    conditions.forEach(condition -> projections.add(new ArrayList<>(List.of(condition))));
  }

  /** Returns the output columns of the keys and then of the calls, which must be unordered. */
  List<Column> defineBranch(int branch, List<Column> branchKeys, List<AggregateCall> branchCalls) {
    List<Column> columns = new ArrayList<>();
    branchKeys.forEach(key -> columns.add(addOutput(branch, key.name(), key)));
    keys.addAll(columns);
    for (AggregateCall call : branchCalls) {
      List<Expression> arguments =
          call.arguments().stream()
              .map(value ->
                  value instanceof Column column ? addOutput(branch, column.name(), column) : value)
              .toList();
      Column filter =
          addOutput(
              branch, "is_input", call.filter() == null ? Literal.ofBoolean(true) : call.filter());
      calls.add(
          new AggregateCall(
              call.output(),
              call.name(),
              arguments,
              call.isDistinct(),
              filter,
              List.of(),
              List.of()));
      columns.add(call.output());
    }
    return columns;
  }

  private Column addOutput(int branch, String name, Expression value) {
    for (int i = 0; i < projections.size(); i++) {
      projections.get(i).add(i == branch ? value : new Literal(value.type(), ScalarValue.ofNull()));
    }
    outputs.add(idAllocator.createColumn(name, value.type()));
    return outputs.getLast();
  }

  Aggregate createAggregate(PlanNode input) {
    Expand expand =
        new Expand(input, List.copyOf(outputs), projections.stream().map(List::copyOf).toList());
    return new Aggregate(
        Plans.selectColumns(
            new Filter(expand, outputs.getFirst()),
            List.copyOf(outputs.subList(1, outputs.size()))),
        List.copyOf(keys),
        List.copyOf(calls),
        AggregateStep.SINGLE);
  }
}
