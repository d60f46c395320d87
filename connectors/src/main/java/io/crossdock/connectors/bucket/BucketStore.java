package io.crossdock.connectors.bucket;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.RangeRead;
import io.crossdock.storage.IoClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The buckets of projections in the cluster, as one worker reaches them. Thread-safe. No method
 * blocks.
 */
public interface BucketStore {
  /** Names one bucket of a {@link ProjectionPart}. */
  record BucketId(String partId, int bucket, int bucketCount) {
    public static String formatPartLocation(String partId) {
      return Blob.DERIVED_PREFIX + partId;
    }

    public String getLocation() {
      return formatPartLocation(partId) + "/" + bucket;
    }
  }

  /** Stores the bucket on the replicas of its shard. */
  CompletableFuture<?> storeBucket(BucketId id, byte[] bytes, IoClass ioClass);

  /** Reads from this worker or a replica. The future fails if none has the ranges. */
  CompletableFuture<?> readRanges(
      BucketId id, List<RangeRead> reads, IoClass ioClass, String jobId);

  /** Deletes this worker's replica of a damaged bucket. */
  void discardBucket(BucketId id);
}
