package io.crossdock.scheduler.stage;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The sizes of a stage's output. It keeps sums per partition, and of each task only its total and
 * its largest partition, so that memory does not grow with tasks times partitions.
 */
final class OutputSizes {
  private record TaskSize(long rowCount, int largestPartition, long largestRowCount) {}

  private final long[] partitionBytes;
  private final long[] partitionRowCounts;
  private final Map<Integer, TaskSize> taskSizes = new HashMap<>();

  OutputSizes(int partitionCount) {
    partitionBytes = new long[partitionCount];
    partitionRowCounts = new long[partitionCount];
  }

  /** Adds a task's output. A rerun of the task is ignored. */
  void addTask(int taskIndex, long[] bytes, long[] rowCounts) {
    if (taskSizes.containsKey(taskIndex)) {
      return;
    }
    int largest = 0;
    for (int i = 0; i < bytes.length; i++) {
      partitionBytes[i] += bytes[i];
      partitionRowCounts[i] += rowCounts[i];
      largest = rowCounts[i] > rowCounts[largest] ? i : largest;
    }
    taskSizes.put(
        taskIndex,
        new TaskSize(
            Arrays.stream(rowCounts).sum(), largest, bytes.length == 0 ? 0 : rowCounts[largest]));
  }

  /** Returns 0 until a task has been added. */
  long getMeanTaskBytes() {
    return Arrays.stream(partitionBytes).sum() / Math.max(1, taskSizes.size());
  }

  long getBytes(int partition) {
    return partitionBytes[partition];
  }

  /** Returns each partition's rows times the mean row size, because a hot key compresses well. */
  long[] estimateWeights() {
    double rowBytes =
        (double) Arrays.stream(partitionBytes).sum()
            / Math.max(1, Arrays.stream(partitionRowCounts).sum());
    return Arrays.stream(partitionRowCounts)
        .map(rowCount -> (long) (rowCount * rowBytes))
        .toArray();
  }

  /**
   * Returns each task's rows in {@code partition}: exact if it is the task's largest. Requires all
   * tasks.
   */
  long[] estimateTaskRowCounts(int partition) {
    long unassignedCount = partitionRowCounts[partition];
    long otherCount = 0;
    for (TaskSize size : taskSizes.values()) {
      if (size.largestPartition() == partition) {
        unassignedCount -= size.largestRowCount();
      } else {
        otherCount += size.rowCount() - size.largestRowCount();
      }
    }
    double fraction = (double) unassignedCount / Math.max(1, otherCount);
    long[] rowCounts = new long[taskSizes.size()];
    taskSizes.forEach((taskIndex, size) ->
        rowCounts[taskIndex] =
            size.largestPartition() == partition
                ? size.largestRowCount()
                : (long) (fraction * (size.rowCount() - size.largestRowCount())));
    return rowCounts;
  }
}
