package io.crossdock.scheduler.stage;

import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.ProducerSlice;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Divides the hot partitions of a stage's probe side by producer task. Each piece reads the whole
 * partition of the other inputs. The drivers of a piece divide its blocks.
 */
final class SkewSplitter {
  /**
   * A hot partition exceeds both a task's target size and the mean of the others by this factor.
   */
  private static final double HOT_FACTOR = 1.5;

  /** Each piece of a table partition is a file of its own. */
  private static final long MIN_WRITTEN_PIECE_BYTES = 32 << 20;

  private SkewSplitter() {}

  /** Reduces {@code driverCount} where the pieces of a partitioned write would be small files. */
  static long limitDriverCount(Stage stage, long driverCount, long inputBytes) {
    return stage.root() instanceof PlanNode.TableWrite write
            && !write.target().partitionFields().isEmpty()
        ? Math.min(driverCount, inputBytes / MIN_WRITTEN_PIECE_BYTES)
        : driverCount;
  }

  /**
   * Returns the input stage whose rows can be divided among tasks in any way. Between its read and
   * the stage's output, no operator may depend on which other rows of it the task has.
   */
  static Optional<Integer> findProbeStageId(Stage stage) {
    // The pieces of an indeterminate stage could compute different build sides.
    return findProbeRead(stage.root())
        .filter(read -> !read.isReplicated() && !stage.isIndeterminate())
        .map(PlanNode.ExchangeRead::stageId)
        .filter(stageId ->
            stage.getExchangeReads().stream()
                    .filter(read -> read.stageId() == stageId && !read.isReplicated())
                    .count()
                == 1);
  }

  private static Optional<PlanNode.ExchangeRead> findProbeRead(PlanNode node) {
    if (node instanceof PlanNode.TableWrite write && write.input() instanceof PlanNode.Sort sort) {
      // This sort orders only the rows of each file.
      return findProbeRead(sort.input());
    }
    if (node instanceof PlanNode.Join join
        && !join.type().tracksBuildMatches()
        && join.left() instanceof PlanNode.Sort sort) {
      // No result depends on the order of a join's input.
      return findProbeRead(sort.input());
    }
    boolean isDivisible =
        switch (node) {
          case PlanNode.Filter _,
              PlanNode.Project _,
              PlanNode.Expand _,
              PlanNode.Unnest _,
              PlanNode.TimeWindow _,
              PlanNode.TableWrite _ ->
              true;
          // In a stage of several tasks, a later stage repeats it on all rows.
          case PlanNode.TopN _ -> true;
          case PlanNode.Aggregate aggregate -> aggregate.step().outputsStates();
          case PlanNode.Join join -> !join.type().tracksBuildMatches();
          case PlanNode.ExchangeRead _,
              PlanNode.TableScan _,
              PlanNode.Values _,
              PlanNode.Materialize _,
              PlanNode.Barrier _,
              PlanNode.Sort _,
              PlanNode.Limit _,
              PlanNode.Window _,
              PlanNode.UnionAll _ ->
              false;
        };
    if (isDivisible) {
      return findProbeRead(node.getInputs().getFirst());
    }
    return node instanceof PlanNode.ExchangeRead read ? Optional.of(read) : Optional.empty();
  }

  /**
   * Returns a layout with the pieces first, or empty if no partition is split.
   *
   * @param partitionBytes the sizes of the partitions, summed over all divided inputs
   * @param driverCount the number of drivers for an input of this size without skew
   */
  static Optional<StageLayout> splitHotPartitions(
      StageRun probeStage,
      long[] partitionBytes,
      long driverCount,
      int driversPerRange,
      int driversPerPiece) {
    OutputSizes probe = probeStage.getOutputSizes();
    long[] probeWeights = probe.estimateWeights();
    long[] probeBytes = probe.estimateBytes();
    long[] weights = new long[partitionBytes.length];
    Arrays.setAll(weights, i -> partitionBytes[i] - probeBytes[i] + probeWeights[i]);
    double totalWeight = Arrays.stream(weights).sum();
    double targetWeight = Math.max(1, totalWeight / Math.max(1, driverCount));
    List<TaskInput> pieces = new ArrayList<>();
    List<TaskInput> ranges = new ArrayList<>();
    int rangeStart = 0;
    for (int partition = 0; partition < weights.length; partition++) {
      double otherMean = (totalWeight - weights[partition]) / Math.max(1, weights.length - 1);
      if (weights[partition] <= HOT_FACTOR * Math.max(targetWeight, otherMean)) {
        continue;
      }
      // Each piece repeats the other inputs, which may at most double the partition's work.
      long repeatedWeight = Math.max(1, weights[partition] - probeWeights[partition]);
      long pieceCount =
          Math.min(
              Math.round(weights[partition] / targetWeight),
              probeWeights[partition] / repeatedWeight);
      long[] rowCounts = probe.estimateTaskRowCounts(partition, probeStage.tasks.size());
      int[] ends = TaskSizer.cutEvenly(rowCounts, pieceCount);
      if (ends.length > 1 || Math.min(pieceCount, driversPerPiece) > 1) {
        double driversPerRow = (double) pieceCount / Math.max(1, Arrays.stream(rowCounts).sum());
        int start = 0;
        for (int end : ends) {
          long pieceDriverCount =
              Math.round(driversPerRow * Arrays.stream(rowCounts, start, end).sum());
          pieces.add(
              new TaskInput(
                  List.of(),
                  partition,
                  partition + 1,
                  null,
                  new ProducerSlice(probeStage.stage.id(), start, end),
                  Math.clamp(pieceDriverCount, 1, driversPerPiece),
                  0));
          start = end;
        }
        ranges.addAll(divideRange(weights, rangeStart, partition, targetWeight, driversPerRange));
        rangeStart = partition + 1;
      }
    }
    if (pieces.isEmpty()) {
      return Optional.empty();
    }
    ranges.addAll(divideRange(weights, rangeStart, weights.length, targetWeight, driversPerRange));
    pieces.addAll(ranges);
    return Optional.of(new StageLayout(pieces));
  }

  /** The tasks have half the target size, because their count is no longer whole waves. */
  private static List<TaskInput> divideRange(
      long[] weights,
      int startPartition,
      int endPartition,
      double targetWeight,
      int driversPerTask) {
    if (startPartition == endPartition) {
      return List.of();
    }
    long[] rangeWeights = Arrays.copyOfRange(weights, startPartition, endPartition);
    long driverCount = Math.round(2 * Arrays.stream(rangeWeights).sum() / targetWeight);
    return TaskSizer.dividePartitions(
        rangeWeights, startPartition, driverCount, driversPerTask, null);
  }
}
