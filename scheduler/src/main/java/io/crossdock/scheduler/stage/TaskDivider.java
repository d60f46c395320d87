package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.metastore.job.StageLayout.SplitReference;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Divides the lost or late tasks of a query, so that other workers repeat them together. A task
 * keeps its input once a consumer may have read its output, and so does every task of a durable
 * job, whose layout is saved. See journal/runtime-overhead.md.
 */
final class TaskDivider {
  /** Each piece is a further segment that every consumer reads. */
  private static final int MAX_PIECE_COUNT = 8;

  private TaskDivider() {}

  /** {@code lostTasks} are pending tasks of {@code stage}; {@code workerCount} workers remain. */
  static void divideTasks(JobSpec job, StageRun stage, List<Task> lostTasks, int workerCount) {
    if (lostTasks.isEmpty() || !allowsNewTasks(job, stage)) {
      return;
    }
    boolean isAwaited = stage.consumers.stream().anyMatch(consumer -> consumer.isNeeded);
    for (Task task : lostTasks) {
      if (!isDivisible(stage, task)) {
        continue;
      }
      if (task.shards == null) {
        List<TaskInput> pieces =
            divideInput(job.plan(), stage, task.input, Math.min(workerCount, MAX_PIECE_COUNT));
        if (pieces.size() > 1) {
          stage.replaceTask(task, pieces);
        }
      } else if (isAwaited) {
        stage.returnShards(task);
      }
    }
  }

  static boolean isDivisible(StageRun stage, Task task) {
    return !(task.hasBeenCommitted
            && stage.consumers.stream().anyMatch(consumer -> consumer.deployment.isDeployed()))
        && !task.hasPenalties()
        && task.input.producerSlice() == null;
  }

  /**
   * Adds tasks that together have the input of the running {@code task}, unless it is too small.
   */
  static List<Task> addPieces(JobSpec job, StageRun stage, Task task, int workerCount) {
    if (task.shards != null) {
      return requireNonNull(stage.claims).addPieces(task, task.attempts.getFirst().worker());
    }
    List<TaskInput> inputs =
        divideInput(job.plan(), stage, task.input, Math.min(workerCount, MAX_PIECE_COUNT));
    List<Task> pieces = new ArrayList<>();
    for (TaskInput input : inputs.size() > 1 ? inputs : List.<TaskInput>of()) {
      pieces.add(stage.addParkedTask());
      pieces.getLast().input = input;
    }
    return pieces;
  }

  static boolean allowsNewTasks(JobSpec job, StageRun stage) {
    return job.durability() == null
        && !stage.isRoot()
        && stage.stage.ranges() == null
        && stage.rowLimit == null
        && stage.projectionOutput == null
        && (stage.projectionInputs == null || stage.claims != null)
        && stage.consumers.stream()
            .flatMap(consumer -> consumer.tasks.stream())
            .allMatch(task ->
                (!task.hasBeenCommitted || task.isVoid) && task.input.producerSlice() == null);
  }

  private static List<TaskInput> divideInput(
      JobPlan plan, StageRun stage, TaskInput input, int maxCount) {
    if (input.splits().isEmpty()) {
      long[] partitionBytes = new long[input.endPartition() - input.startPartition()];
      long count =
          Math.min(
              maxCount,
              input.inputBytes()
                  * plan.sizeFactor()
                  / input.driverCount()
                  / TaskSizer.MIN_DRIVER_BYTES);
      if (count < 2 || partitionBytes.length < 2) {
        return List.of();
      }
      Arrays.fill(partitionBytes, Math.ceilDiv(input.inputBytes(), partitionBytes.length));
      return TaskSizer.dividePartitions(
          partitionBytes,
          input.startPartition(),
          count * input.driverCount(),
          input.driverCount(),
          null);
    }
    List<SplitReference> splits = input.splits();
    long[] rowCounts =
        splits.stream().mapToLong(split -> stage.getSplit(split).estimateRowCount()).toArray();
    double driverRowCount = Arrays.stream(rowCounts).asDoubleStream().sum() / input.driverCount();
    long count =
        (long) Math.min(maxCount, driverRowCount * plan.sizeFactor() / TaskSizer.MIN_DRIVER_ROWS);
    List<TaskInput> pieces = new ArrayList<>();
    int start = 0;
    for (int end : TaskSizer.cutEvenly(rowCounts, count)) {
      pieces.add(
          new TaskInput(
              splits.subList(start, end),
              input.startPartition(),
              input.endPartition(),
              null,
              null,
              input.driverCount(),
              0));
      start = end;
    }
    return pieces;
  }
}
