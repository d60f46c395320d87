package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RankBound;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.ColumnEstimate;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.cost.Estimate;
import io.crossdock.sql.optimizer.cost.HotKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the hot partitions of a window from a second scan, so that a {@link RangeWindowPlanner}
 * can divide them. See journal/hot-keys.md.
 */
public final class HotWindowSplitter {
  private final CardinalityEstimator estimator;
  private final CostModel costModel;
  private final IdAllocator idAllocator;

  public HotWindowSplitter(
      CardinalityEstimator estimator, CostModel costModel, IdAllocator idAllocator) {
    this.estimator = estimator;
    this.costModel = costModel;
    this.idAllocator = idAllocator;
  }

  /** Attaches estimates to its nodes, so no later pass may rebuild them. */
  public PlanNode rewritePlan(PlanNode node) {
    // Each task drops the rows beyond such a bound before the shuffle.
    if (node instanceof PlanNode.Filter filter && RankBound.findBound(filter) != null) {
      return node;
    }
    HotKeys hot =
        node instanceof PlanNode.Window window
                && RangeWindowPlanner.isSupported(window)
                && TopNAggregationRewriter.isRepeatableScan(window.input())
                && !RangeWindowPlanner.hasOnlyLargePartitions(window, estimator, costModel)
            ? HotKeys.findKeys(window.input(), window.partitionKeys(), estimator, costModel)
            : null;
    return hot == null
        ? Plans.mapChangedInputs(node, this::rewritePlan)
        : splitWindow((PlanNode.Window) node, hot);
  }

  private PlanNode splitWindow(PlanNode.Window window, HotKeys hot) {
    Estimate input = estimator.getEstimate(window.input());
    PlanNode otherRows = new PlanNode.Filter(window.input(), new Expression.Not(hot.condition()));
    estimator.putEstimate(otherRows, input.withRowCount((1 - hot.rowShare()) * input.rowCount()));

    PlanCopier copier = new PlanCopier(idAllocator);
    PlanNode hotWindow =
        copier.copyPlan(window.mapInputs(rows -> new PlanNode.Filter(rows, hot.condition())));
    PlanNode hotRows = hotWindow.getInputs().getFirst();
    Map<Column, ColumnEstimate> columns = new HashMap<>(estimator.getEstimate(hotRows).columns());
    double hotRowCount = hot.rowShare() * input.rowCount();
    List<Column> keys = copier.getCopies(window.partitionKeys());
    keys.forEach(key -> columns.put(key, ColumnEstimate.ofDomain(1, hotRowCount)));
    columns.put(keys.getFirst(), ColumnEstimate.ofDomain(hot.keyCount(), hotRowCount));
    estimator.putEstimate(hotRows, new Estimate(hotRowCount, columns));

    PlanNode union =
        new PlanNode.UnionAll(
            List.of(window.mapInputs(_ -> otherRows), hotWindow), window.getOutputColumns());
    estimator.putEstimate(union, estimator.getEstimate(window));
    return union;
  }
}
