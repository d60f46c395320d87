package io.crossdock.master.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The division of a stage's input into tasks. It is fixed before the first task starts. */
public record StageLayout(List<TaskInput> tasks) {
  /** The split at {@code splitIndex} in the job plan's list for {@code scanId}. */
  public record SplitReference(int scanId, int splitIndex) {}

  /**
   * The splits of one task, or its partitions from {@code startPartition} to before {@code
   * endPartition}.
   *
   * @param preferredWorker the worker that probably has the input cached or on its disk
   */
  public record TaskInput(
      List<SplitReference> splits,
      int startPartition,
      int endPartition,
      @Nullable String preferredWorker) {}
}
