package io.crossdock.execution.aggregate;

import io.crossdock.execution.testing.PlanRunner;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.stream.Stream;

/** Builds aggregation plans for tests. */
final class AggregationPlans {
  private AggregationPlans() {}

  static AggregateCall createCall(PlanRunner runner, String name, Expression... arguments) {
    DataType resultType =
        AggregateRegistry.resolve(name, Stream.of(arguments).map(Expression::type).toList())
            .resultType();
    return AggregateCall.of(runner.createColumn(resultType), name, List.of(arguments));
  }

  static AggregateCall modifyCall(
      AggregateCall call, boolean isDistinct, Column filter, SortKey... sortKeys) {
    return new AggregateCall(
        call.output(),
        call.name(),
        call.arguments(),
        isDistinct,
        filter,
        List.of(sortKeys),
        List.of());
  }

  static PlanNode createSingle(PlanNode input, List<Column> keys, List<AggregateCall> calls) {
    return new PlanNode.Aggregate(input, keys, calls, PlanNode.AggregateStep.SINGLE);
  }

  static PlanNode createPartialAndFinal(
      PlanRunner runner, PlanNode input, List<Column> keys, List<AggregateCall> calls) {
    List<AggregateCall> splitCalls =
        calls.stream()
            .map(call ->
                call.withStateColumns(
                    AggregateRegistry.getStateTypes(call).stream()
                        .map(runner::createColumn)
                        .toList()))
            .toList();
    return new PlanNode.Aggregate(
        new PlanNode.Aggregate(input, keys, splitCalls, PlanNode.AggregateStep.PARTIAL),
        keys,
        splitCalls,
        PlanNode.AggregateStep.FINAL);
  }
}
