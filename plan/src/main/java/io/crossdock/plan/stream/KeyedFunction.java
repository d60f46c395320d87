package io.crossdock.plan.stream;

/** What a keyed stage computes from its inputs and its state. */
public sealed interface KeyedFunction {
  record Aggregation(AggregationPlan plan) implements KeyedFunction {}
}
