package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Computes the calls of one aggregation from several copies of its repeatable input. */
final class AggregateBranches {
  private AggregateBranches() {}

  static boolean hasCombinableResult(AggregateCall call) {
    DataType type = call.output().type();
    return AggregateRegistry.resolve("any_value", List.of(type)).resultType().equals(type);
  }

  /** Each branch returns its own results, and NULL for those of the others. */
  static PlanNode splitCalls(
      PlanNode.Aggregate aggregate, Collection<List<AggregateCall>> callLists, IdAllocator ids) {
    List<Column> outputs = aggregate.getOutputColumns();
    List<PlanNode> branches = new ArrayList<>();
    for (List<AggregateCall> calls : callLists) {
      PlanCopier copier = new PlanCopier(ids);
      PlanNode original =
          LogicalNodes.createAggregate(aggregate.input(), aggregate.groupKeys(), calls);
      PlanNode copy = copier.copyPlan(original);
      Set<Column> computed = Plans.getOutputSet(original);
      branches.add(
          new PlanNode.Project(
              copy,
              outputs.stream()
                  .map(column ->
                      new PlanNode.Assignment(
                          ids.createColumn(column.name(), column.type()),
                          computed.contains(column)
                              ? copier.getCopy(column)
                              : Expression.Literal.ofNull(column.type())))
                  .toList()));
    }
    List<Column> unionColumns = new ArrayList<>(aggregate.groupKeys());
    List<AggregateCall> combiningCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      unionColumns.add(ids.createColumn(call.output().name(), call.output().type()));
      combiningCalls.add(
          AggregateCall.of(call.output(), "any_value", List.of(unionColumns.getLast())));
    }
    return LogicalNodes.createAggregate(
        new PlanNode.UnionAll(branches, unionColumns), aggregate.groupKeys(), combiningCalls);
  }
}
