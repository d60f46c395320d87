package io.crossdock.metastore.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The division of a stage's input into tasks. It is fixed before the first task starts. */
public record StageLayout(List<TaskInput> tasks) {
  /** The split at {@code splitIndex} in the job plan's list for {@code scanId}. */
  public record SplitReference(int scanId, int splitIndex) {}

  /** The tasks of an input stage, from {@code firstTask} to before {@code endTask}. */
  public record ProducerSlice(int stageId, int firstTask, int endTask) {}

  /**
   * The splits of one task, or its partitions from {@code startPartition} to before {@code
   * endPartition}.
   *
   * @param preferredWorker the worker that probably has the input cached or on its disk
   * @param producerSlice for a piece of a hot partition, the only outputs of that input stage that
   *     the task reads
   * @param driverCount the most threads that run the task; absent from the layouts of earlier
   *     releases
   * @param inputBytes an estimate of the size of the partitions
   */
  public record TaskInput(
      List<SplitReference> splits,
      int startPartition,
      int endPartition,
      @Nullable String preferredWorker,
      @Nullable ProducerSlice producerSlice,
      int driverCount,
      long inputBytes) {
    public TaskInput {
      driverCount = Math.max(1, driverCount);
    }

    /** Creates the input of a task with one driver. */
    public TaskInput(
        List<SplitReference> splits,
        int startPartition,
        int endPartition,
        @Nullable String preferredWorker,
        @Nullable ProducerSlice producerSlice) {
      this(splits, startPartition, endPartition, preferredWorker, producerSlice, 1, 0);
    }
  }
}
