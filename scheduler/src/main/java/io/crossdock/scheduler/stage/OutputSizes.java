package io.crossdock.scheduler.stage;

import io.crossdock.protocol.PartitionSizes;
import io.crossdock.protocol.PartitionSizes.PartitionSize;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sizes of a stage's output. It keeps sums per range of partitions, and of each task only its
 * total and its largest partitions, so that neither time nor memory grows with tasks times
 * partitions.
 */
final class OutputSizes {
  /** {@code otherRowCount} counts the rows outside {@code largestPartitions}. */
  private record TaskSize(long otherRowCount, List<PartitionSize> largestPartitions) {
    long getExactRowCount(int partition) {
      return largestPartitions.stream()
          .filter(size -> size.partition() == partition)
          .mapToLong(PartitionSize::rowCount)
          .sum();
    }
  }

  private final int partitionCount;
  private final int rangeWidth;

  /** By range, the bytes outside the tasks' largest partitions. */
  private final long[] otherBytes;

  private final Map<Integer, TaskSize> taskSizes = new HashMap<>();
  private long otherRowCount;
  private long totalBytes;
  private long totalRowCount;

  OutputSizes(int partitionCount) {
    this.partitionCount = partitionCount;
    rangeWidth = PartitionSizes.getRangeWidth(partitionCount);
    otherBytes = new long[Math.ceilDiv(partitionCount, rangeWidth)];
  }

  /** Adds a task's output. A rerun of the task is ignored. */
  void addTask(int taskIndex, PartitionSizes sizes) {
    if (taskSizes.containsKey(taskIndex)) {
      return;
    }
    for (int range = 0; range < sizes.rangeBytes().length; range++) {
      otherBytes[range] += sizes.rangeBytes()[range];
      totalBytes += sizes.rangeBytes()[range];
    }
    long remainingRowCount = sizes.rowCount();
    for (PartitionSize size : sizes.largestPartitions()) {
      otherBytes[size.partition() / rangeWidth] -= size.bytes();
      remainingRowCount -= size.rowCount();
    }
    totalRowCount += sizes.rowCount();
    otherRowCount += remainingRowCount;
    taskSizes.put(taskIndex, new TaskSize(remainingRowCount, sizes.largestPartitions()));
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns 0 until a task has been added. */
  long getMeanTaskBytes() {
    return totalBytes / Math.max(1, taskSizes.size());
  }

  /** Returns each partition's bytes, which are exact if a range is one partition. */
  long[] estimateBytes() {
    long[] bytes = new long[partitionCount];
    Arrays.setAll(bytes, this::estimateOtherBytes);
    for (TaskSize task : taskSizes.values()) {
      task.largestPartitions().forEach(size -> bytes[size.partition()] += size.bytes());
    }
    return bytes;
  }

  /** Returns each partition's rows times the mean row size, because a hot key compresses well. */
  long[] estimateWeights() {
    double rowBytes = (double) totalBytes / Math.max(1, totalRowCount);
    double otherScale = getOtherRowsPerByte() * rowBytes;
    long[] weights = new long[partitionCount];
    Arrays.setAll(weights, partition -> Math.round(estimateOtherBytes(partition) * otherScale));
    for (TaskSize task : taskSizes.values()) {
      task.largestPartitions()
          .forEach(size -> weights[size.partition()] += Math.round(size.rowCount() * rowBytes));
    }
    return weights;
  }

  /**
   * Returns the rows in {@code partition} of each of {@code taskCount} tasks: exact if it is among
   * the task's largest, and the mean of the others for a task that has not been added.
   */
  long[] estimateTaskRowCounts(int partition, int taskCount) {
    long inexactRowCount =
        taskSizes.values().stream()
            .filter(size -> size.getExactRowCount(partition) == 0)
            .mapToLong(TaskSize::otherRowCount)
            .sum();
    double fraction =
        estimateOtherBytes(partition) * getOtherRowsPerByte() / Math.max(1, inexactRowCount);
    long[] rowCounts = new long[taskCount];
    taskSizes.forEach((taskIndex, size) -> {
      long exactCount = size.getExactRowCount(partition);
      rowCounts[taskIndex] = exactCount > 0 ? exactCount : (long) (fraction * size.otherRowCount());
    });
    long meanCount = Arrays.stream(rowCounts).sum() / Math.max(1, taskSizes.size());
    Arrays.setAll(rowCounts, i -> taskSizes.containsKey(i) ? rowCounts[i] : meanCount);
    return rowCounts;
  }

  private long estimateOtherBytes(int partition) {
    int range = partition / rangeWidth;
    return Math.ceilDiv(
        otherBytes[range], Math.min(rangeWidth, partitionCount - range * rangeWidth));
  }

  private double getOtherRowsPerByte() {
    return (double) otherRowCount / Math.max(1, Arrays.stream(otherBytes).sum());
  }
}
