package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.Estimate;
import java.util.List;

/**
 * Computes aggregates over few large window partitions, as in {@code avg(x) OVER (PARTITION BY
 * country)}, by a second scan and a join. The window would move each partition to one task.
 */
public final class WindowAggregationRewriter {
  private static final double MAX_PARTITION_COUNT = 50_000;
  private static final double MIN_ROWS_PER_PARTITION = 100;

  private final CardinalityEstimator estimator;
  private final IdAllocator ids;

  public WindowAggregationRewriter(CardinalityEstimator estimator, IdAllocator ids) {
    this.estimator = estimator;
    this.ids = ids;
  }

  /** Requires logical joins, and scans that output all their columns. */
  public PlanNode rewritePlan(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, this::rewritePlan);
    if (!(node instanceof PlanNode.Window window)
        || !window.calls().stream().allMatch(call -> aggregatesWholePartition(window, call))
        || !canScanTwice(window.input())
        || !hasFewLargePartitions(window)) {
      return node;
    }
    PlanCopier copier = new PlanCopier(ids);
    PlanNode totals =
        copier.copyPlan(
            LogicalNodes.createAggregate(
                window.input(),
                window.partitionKeys(),
                window.calls().stream()
                    .map(call ->
                        new AggregateCall(
                            call.output(),
                            call.name(),
                            call.arguments(),
                            false,
                            call.filter(),
                            List.of(),
                            List.of()))
                    .toList()));
    List<Expression> equalities =
        window.partitionKeys().stream()
            .<Expression>map(key ->
                new Expression.Comparison(
                    ComparisonOperator.NOT_DISTINCT, key, copier.getCopy(key)))
            .toList();
    PlanNode results =
        Plans.addColumns(
            Plans.createJoin(JoinType.LEFT, window.input(), totals, equalities, null),
            window.calls().stream()
                .map(call -> new PlanNode.Assignment(call.output(), copier.getCopy(call.output())))
                .toList());
    return Plans.selectColumns(results, window.getOutputColumns());
  }

  private static boolean aggregatesWholePartition(PlanNode.Window window, WindowCall call) {
    return (call.frame().equals(LogicalNodes.WHOLE_PARTITION)
            || (window.sortKeys().isEmpty() && call.frame().equals(LogicalNodes.DEFAULT_FRAME)))
        && AggregateRegistry.isAggregate(call.name())
        && call.arguments().stream()
            .allMatch(
                argument -> argument instanceof Column || argument instanceof Expression.Literal)
        && Plans.isMergeable(AggregateCall.of(call.output(), call.name(), call.arguments()));
  }

  private static boolean canScanTwice(PlanNode input) {
    return input.findNodes(PlanNode.class).stream()
            .allMatch(node ->
                node instanceof PlanNode.TableScan
                    || node instanceof PlanNode.Filter
                    || node instanceof PlanNode.Project)
        && Repeatability.isRepeatable(input);
  }

  private boolean hasFewLargePartitions(PlanNode.Window window) {
    Estimate input = estimator.getEstimate(window.input());
    // After a selective filter, the window costs less than another scan.
    return input.rowCount()
            > Math.max(
                CostModel.SINGLE_TASK_ROW_COUNT, estimator.countScannedRows(window.input()) / 20)
        && input.getGroupCount(window.partitionKeys())
            <= Math.min(MAX_PARTITION_COUNT, input.rowCount() / MIN_ROWS_PER_PARTITION);
  }
}
