package io.crossdock.execution.sort;

import io.crossdock.plan.RankBound;
import java.util.Arrays;

/**
 * Tracks the least sort key prefixes of each partition, to drop the rows that exceed a {@link
 * RankBound} before they are sorted.
 */
final class RankFilter {
  /** An insertion moves up to this many prefixes. */
  static final int MAX_RANK = 128;

  /** Later partitions are not filtered. */
  private static final int MAX_PREFIX_COUNT = 1 << 21;

  private final int maxRank;
  private final boolean isDense;
  private final int maxPartitionCount;

  /** For each partition, its {@link #maxRank} least prefixes in ascending order. */
  private long[] leastPrefixes = new long[0];

  RankFilter(RankBound bound) {
    maxRank = Math.toIntExact(bound.maxRank());
    isDense = bound.call().name().equals("dense_rank");
    maxPartitionCount = MAX_PREFIX_COUNT / maxRank;
  }

  void ensurePartitionCount(int partitionCount) {
    int oldLength = leastPrefixes.length;
    int length = Math.min(partitionCount, maxPartitionCount) * maxRank;
    if (length > oldLength) {
      leastPrefixes = Arrays.copyOf(leastPrefixes, Math.min(2 * length, MAX_PREFIX_COUNT));
      Arrays.fill(leastPrefixes, oldLength, leastPrefixes.length, Long.MAX_VALUE);
    }
  }

  void addRow(int partitionId, long prefix) {
    if (partitionId >= maxPartitionCount || prefix >= getThreshold(partitionId)) {
      return;
    }
    int start = partitionId * maxRank;
    int index = Arrays.binarySearch(leastPrefixes, start, start + maxRank - 1, prefix);
    if (index < 0 || !isDense) {
      int position = index < 0 ? ~index : index;
      System.arraycopy(
          leastPrefixes, position, leastPrefixes, position + 1, start + maxRank - 1 - position);
      leastPrefixes[position] = prefix;
    }
  }

  boolean acceptsRow(int partitionId, long prefix) {
    return partitionId >= maxPartitionCount || prefix <= getThreshold(partitionId);
  }

  private long getThreshold(int partitionId) {
    return leastPrefixes[(partitionId + 1) * maxRank - 1];
  }

  long getRetainedBytes() {
    return (long) leastPrefixes.length * Long.BYTES;
  }
}
