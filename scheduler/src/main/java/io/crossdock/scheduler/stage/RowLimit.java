package io.crossdock.scheduler.stage;

import io.crossdock.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends a stage once it has enough rows for the LIMIT of its only consumer. A plain scan also starts
 * its tasks in growing waves. See journal/worker-tasks.md.
 */
final class RowLimit {
  /**
   * The tasks of one split each that precede the others: one in the first wave, two in the second.
   */
  static final int SAMPLE_TASK_COUNT = 3;

  /** Beyond this limit, the first waves would seldom be enough. */
  private static final long MAX_ROW_COUNT_FOR_WAVES = 100_000;

  private final long requiredRowCount;
  private final boolean startsInWaves;
  private final boolean hasFilter;
  private long committedRowCount;
  private int endTaskIndex;

  private RowLimit(PlanNode.Limit limit) {
    requiredRowCount = limit.count();
    List<PlanNode> nodes = limit.input().findNodes(PlanNode.class);
    // Each wave of a join would wait for the builds of its workers.
    startsInWaves =
        requiredRowCount <= MAX_ROW_COUNT_FOR_WAVES
            && nodes.stream()
                .allMatch(node ->
                    node instanceof PlanNode.TableScan
                        || node instanceof PlanNode.Filter
                        || node instanceof PlanNode.Project
                        || node instanceof PlanNode.UnionAll);
    hasFilter =
        nodes.stream()
            .anyMatch(node ->
                node instanceof PlanNode.Filter
                    || (node instanceof PlanNode.TableScan scan && scan.filter() != null));
    endTaskIndex = startsInWaves ? 1 : Integer.MAX_VALUE;
  }

  /**
   * Returns null unless any {@code count} rows of the stage give a valid answer. Such a stage is
   * indeterminate, so its consumer is rolled back before a rerun can change the rows.
   */
  static @Nullable RowLimit findLimit(StageRun run) {
    if (!(run.stage.root() instanceof PlanNode.Limit partial)
        || partial.input() instanceof PlanNode.Sort
        || partial.input() instanceof PlanNode.TopN
        || !run.stage.isIndeterminate()
        || run.consumers.size() != 1) {
      return null;
    }
    StageRun consumer = run.consumers.getFirst();
    List<PlanNode.ExchangeRead> reads =
        consumer.reads.stream().filter(read -> read.stageId() == run.stage.id()).toList();
    boolean isLimited =
        reads.size() == 1
            && reads.getFirst().isReplicated()
            && consumer.stage.root().findNodes(PlanNode.Limit.class).stream()
                .anyMatch(limit ->
                    limit.input().equals(reads.getFirst())
                        && limit.count() <= partial.count() - limit.offset());
    return isLimited ? new RowLimit(partial) : null;
  }

  boolean startsInWaves() {
    return startsInWaves;
  }

  /** Without a filter, the first rows of a split are enough, and further drivers only add work. */
  boolean hasFilter() {
    return hasFilter;
  }

  /** {@code rowCount} is negative for an output that is discarded. */
  void addRows(long rowCount) {
    committedRowCount += rowCount;
  }

  boolean isReached() {
    return committedRowCount >= requiredRowCount;
  }

  /** Returns the index of the first task that may not start yet. */
  int getEndTaskIndex() {
    return endTaskIndex;
  }

  /** If a wave has ended, allows twice the tasks that its rows suggest, or all if it had none. */
  void updateWave(int committedTaskCount) {
    if (committedTaskCount >= endTaskIndex) {
      endTaskIndex =
          endTaskIndex < SAMPLE_TASK_COUNT
              ? SAMPLE_TASK_COUNT
              : (int) Math.ceil(2.0 * committedTaskCount * requiredRowCount / committedRowCount);
    }
  }
}
