package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.sql.optimizer.cost.CostModel;
import io.crossdock.sql.optimizer.settings.OptimizerSettings;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.sql.optimizer.stage.Fragment.Distribution;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Adds a level between many producers of small results and the task that combines them. Each task
 * of that level merges whole outputs of about the square root of the producers. A hash shuffle
 * would instead send a tiny request from every consumer to every producer. See
 * journal/worker-tasks.md.
 */
record MergeTreePlanner(
    OptimizerSettings settings, CardinalityEstimator estimator, StageList stages) {
  /** With fewer producers, a hash shuffle or a single task needs few enough requests. */
  private static final int MIN_PRODUCER_COUNT = 32;

  /** Returns true if one task would be slow to merge {@code rowCount} rows of each producer. */
  boolean needsTree(Fragment producers, double rowCount) {
    double producerCount = estimateProducerCount(producers);
    return settings.isEnabled(Rewrite.MERGE_TREE)
        && producerCount >= MIN_PRODUCER_COUNT
        && producerCount * rowCount > CostModel.SINGLE_TASK_ROW_COUNT;
  }

  /** Returns true if the last task of a tree would also be fast, so that no shuffle is needed. */
  boolean prefersTree(Fragment producers, double groupCount) {
    return needsTree(producers, groupCount)
        && Math.sqrt(estimateProducerCount(producers)) * groupCount
            <= CostModel.SINGLE_TASK_ROW_COUNT;
  }

  private double estimateProducerCount(Fragment producers) {
    return switch (producers.distribution()) {
      case SINGLE -> 1;
      case SPLITS ->
          Math.min(
              settings.workerCount(),
              estimator.countScannedRows(producers.root()) / CostModel.SINGLE_TASK_ROW_COUNT);
      default -> settings.workerCount();
    };
  }

  /** Returns a single task that reads the results of {@code merger} on subsets of the producers. */
  Fragment gatherInTree(Fragment producers, UnaryOperator<PlanNode> merger) {
    int stageId = stages.addStage(producers, List.of(), 0);
    PlanNode merged =
        merger.apply(new ExchangeRead(stageId, producers.root().getOutputColumns(), false));
    return stages.addExchange(
        new Fragment(merged, Distribution.PARTITIONS, List.of()), List.of(), 0);
  }
}
