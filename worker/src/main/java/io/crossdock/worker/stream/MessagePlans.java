package io.crossdock.worker.stream;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.protocol.stream.MessageBatch;
import io.crossdock.vector.DataType;
import java.util.List;

/**
 * The plans that read the keys and values of a batch of messages. Kafka's progress records count
 * their rows, so their order must never change.
 */
final class MessagePlans {
  private MessagePlans() {}

  static PlanNode createPlan(TopicTarget topic, MessageBatch batch) {
    IdAllocator ids = new IdAllocator();
    PlanNode scan =
        PlanNode.TableScan.of(
            ids.createScanId(),
            new ScanSource.IcebergTable("messages", topic.transactionalId()),
            topic.listColumns().stream()
                .map(column ->
                    new PlanNode.ScanColumn(ids.createColumn(column.name(), column.type()), column))
                .toList());
    if (!topic.isWeighted()) {
      return scan;
    }
    PlanNode changes = consolidateChanges(scan, ids);
    return batch.startsWithTombstones()
        ? sortTombstonesFirst(changes, ids)
        : new PlanNode.Sort(
            changes, List.of(SortKey.ofAscending(changes.getOutputColumns().getFirst())));
  }

  /** A tombstone must not follow the row of an equal key with another text, such as 7.0 for 7. */
  private static PlanNode sortTombstonesFirst(PlanNode changes, IdAllocator ids) {
    Column key = changes.getOutputColumns().getFirst();
    Column value = changes.getOutputColumns().getLast();
    Column hasRow = ids.createColumn("has_row", DataType.BOOLEAN);
    return new PlanNode.Sort(
        new PlanNode.Project(
            changes,
            List.of(
                new PlanNode.Assignment(key, key),
                new PlanNode.Assignment(value, value),
                new PlanNode.Assignment(hasRow, new Expression.Not(new Expression.IsNull(value))))),
        List.of(SortKey.ofAscending(hasRow), SortKey.ofAscending(key)));
  }

  /** Returns one row for each key with a net change: its new value, or NULL if it has none. */
  private static PlanNode consolidateChanges(PlanNode changes, IdAllocator ids) {
    Column key = changes.getOutputColumns().get(0);
    Column value = changes.getOutputColumns().get(1);
    Column weight = changes.getOutputColumns().get(2);
    Column total =
        ids.createColumn(
            "total", AggregateRegistry.resolve("sum", List.of(weight.type())).resultType());
    PlanNode totals =
        new PlanNode.Aggregate(
            changes,
            List.of(key, value),
            List.of(AggregateCall.of(total, "sum", List.of(weight))),
            PlanNode.AggregateStep.SINGLE);
    Expression netWeight = new Expression.Cast(total, DataType.BIGINT);
    Expression zero = Expression.Literal.ofLong(DataType.BIGINT, 0);
    Expression isAdded = new Expression.Comparison(ComparisonOperator.GREATER, netWeight, zero);
    Column addedValue = ids.createColumn("added_value", DataType.TEXT);
    PlanNode netChanges =
        new PlanNode.Project(
            new PlanNode.Filter(
                totals, new Expression.Comparison(ComparisonOperator.NOT_EQUAL, netWeight, zero)),
            List.of(
                new PlanNode.Assignment(key, key),
                new PlanNode.Assignment(
                    addedValue,
                    new Expression.Case(
                        List.of(new Expression.When(isAdded, value)),
                        Expression.Literal.ofNull(DataType.TEXT)))));
    AggregateCall newValue =
        AggregateCall.of(ids.createColumn("new_value", DataType.TEXT), "max", List.of(addedValue));
    return new PlanNode.Aggregate(
        netChanges, List.of(key), List.of(newValue), PlanNode.AggregateStep.SINGLE);
  }
}
