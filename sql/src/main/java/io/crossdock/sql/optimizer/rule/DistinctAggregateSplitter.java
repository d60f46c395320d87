package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.vector.PhysicalType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
            && aggregate.calls().stream()
                .allMatch(call -> AggregateRegistry.resolve(call).isMergeable())
            && aggregate.calls().stream().allMatch(AggregateBranches::hasCombinableResult)
            && estimator.getRowCount(aggregate.input())
                > Math.max(
                    CostModel.SINGLE_TASK_ROW_COUNT,
                    MIN_SELECTED_FRACTION * estimator.countScannedRows(aggregate.input()));
    return isBeneficial
        ? AggregateBranches.splitCalls(aggregate, callsByArguments.values(), ids)
        : node;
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
}
