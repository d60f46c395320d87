package io.crossdock.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A summary of the partition sizes of one output. Its own size is bounded for any partition count.
 *
 * @param rangeBytes the bytes of each range of {@link #getRangeWidth} consecutive partitions
 * @param largestPartitions the partitions with the most rows, among those with over twice the mean
 *     of the others
 */
public record PartitionSizes(
    long[] rangeBytes, long rowCount, List<PartitionSize> largestPartitions) {
  public static final PartitionSizes EMPTY = new PartitionSizes(new long[0], 0, List.of());

  private static final int MAX_RANGE_COUNT = 1024;
  private static final int MAX_LARGEST_COUNT = 16;

  /** The exact size of one partition. */
  public record PartitionSize(int partition, long bytes, long rowCount) {}

  /** Returns the number of partitions in a range. The last range can have fewer. */
  public static int getRangeWidth(int partitionCount) {
    return Math.max(1, Math.ceilDiv(partitionCount, MAX_RANGE_COUNT));
  }

  /** Summarizes two arrays that are indexed by partition. */
  public static PartitionSizes summarizeSizes(long[] partitionBytes, long[] partitionRowCounts) {
    int partitionCount = partitionBytes.length;
    int rangeWidth = getRangeWidth(partitionCount);
    long[] rangeBytes = new long[Math.ceilDiv(partitionCount, rangeWidth)];
    long rowCount = Arrays.stream(partitionRowCounts).sum();
    List<PartitionSize> large = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      rangeBytes[partition / rangeWidth] += partitionBytes[partition];
      long partitionRowCount = partitionRowCounts[partition];
      if (partitionRowCount * (partitionCount - 1) > 2 * (rowCount - partitionRowCount)) {
        large.add(new PartitionSize(partition, partitionBytes[partition], partitionRowCount));
      }
    }
    large.sort(Comparator.comparingLong(PartitionSize::rowCount).reversed());
    return new PartitionSizes(
        rangeBytes,
        rowCount,
        List.copyOf(large.subList(0, Math.min(large.size(), MAX_LARGEST_COUNT))));
  }
}
