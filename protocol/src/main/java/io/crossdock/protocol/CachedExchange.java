package io.crossdock.protocol;

import java.util.List;

/**
 * The output of a stage whose partitions workers keep. The stage's first tasks, the fill tasks,
 * scan the files of {@code key} and output only {@code shuffledPartitions}. Its other tasks scan
 * newer files and output all partitions.
 *
 * @param sortColumnIndexes the columns by which a worker sorts a partition before it stores it
 */
public record CachedExchange(
    PartitionCacheKey key,
    List<Integer> sortColumnIndexes,
    List<Integer> shuffledPartitions,
    int fillTaskCount) {
  /**
   * The segment name in the report of an attempt whose partition is neither on its worker nor
   * shuffled.
   */
  public static final String MISSING_SEGMENT_NAME = "cached-partition";
}
