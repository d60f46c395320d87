package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.vector.DataType;
import io.crossdock.vector.PhysicalType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives each argument list of the {@code DISTINCT} calls, and the other calls, a scan and an
 * aggregation of their own, and combines the results by group. Each table then has narrow keys
 * without NULL padding, which costs far less than expanding every row into one table.
 */
public final class DistinctAggregateSplitter {
  private static final int MAX_SCAN_COUNT = 8;

  /** After a more selective filter, the expansion costs less than another scan. */
  private static final double MIN_SELECTED_FRACTION = 0.2;

  private final CardinalityEstimator estimator;
  private final IdAllocator ids;

  public DistinctAggregateSplitter(CardinalityEstimator estimator, IdAllocator ids) {
    this.estimator = estimator;
    this.ids = ids;
  }

  /** Requires scans that output all their columns. */
  public PlanNode rewritePlan(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, this::rewritePlan);
    if (!(node instanceof PlanNode.Aggregate aggregate)
        || aggregate.calls().stream().noneMatch(AggregateCall::isDistinct)) {
      return node;
    }
    Map<List<Expression>, List<AggregateCall>> callsByArguments =
        aggregate.calls().stream()
            .collect(
                Collectors.groupingBy(
                    call -> call.isDistinct() ? call.arguments() : List.of(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    boolean isBeneficial =
        callsByArguments.size() > 1
            && callsByArguments.size() <= MAX_SCAN_COUNT
            && isCheapScan(aggregate.input())
            && aggregate.calls().stream().allMatch(DistinctAggregateSplitter::hasCombinableResult)
            && estimator.getRowCount(aggregate.input())
                > Math.max(
                    CostModel.SINGLE_TASK_ROW_COUNT,
                    MIN_SELECTED_FRACTION * estimator.countScannedRows(aggregate.input()));
    return isBeneficial ? splitCalls(aggregate, callsByArguments.values()) : node;
  }

  private static boolean hasCombinableResult(AggregateCall call) {
    DataType type = call.output().type();
    return AggregateRegistry.resolve(call).isMergeable()
        && AggregateRegistry.resolve("any_value", List.of(type)).resultType().equals(type);
  }

  private static boolean isCheapScan(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan ->
          scan.source() instanceof ScanSource.IcebergTable
              && Expressions.splitConjuncts(scan.filter()).stream()
                  .allMatch(DistinctAggregateSplitter::isCheap);
      case PlanNode.Project(PlanNode input, List<PlanNode.Assignment> assignments) ->
          isCheapScan(input)
              && assignments.stream().allMatch(assignment -> isCheap(assignment.expression()));
      default -> false;
    };
  }

  /** A function of a string can cost more than the aggregation. */
  private static boolean isCheap(Expression expression) {
    return FunctionRegistry.isDeterministic(expression)
        && !Expressions.containsMatch(
            expression,
            node ->
                node instanceof Expression.Call
                    && Expressions.findColumns(node).stream()
                        .anyMatch(column -> column.type().getPhysicalType() == PhysicalType.BYTES));
  }

  /** Each branch returns its own results, and NULL for those of the others. */
  private PlanNode splitCalls(
      PlanNode.Aggregate aggregate, Collection<List<AggregateCall>> callLists) {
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
