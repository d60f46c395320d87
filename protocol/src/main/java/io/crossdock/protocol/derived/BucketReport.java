package io.crossdock.protocol.derived;

import java.util.List;
import java.util.Map;

/**
 * The changes of a worker's buckets since its last report on this connection to a master. One-way.
 *
 * @param holdingsByPartId all buckets of each changed part
 * @param limitBytes the size of the worker's store
 */
public record BucketReport(Map<String, Holding> holdingsByPartId, long limitBytes) {
  /** The buckets of one part on one worker, and the sum of their sizes. */
  public record Holding(List<Integer> buckets, long sizeBytes) {
    public static final Holding EMPTY = new Holding(List.of(), 0);
  }
}
