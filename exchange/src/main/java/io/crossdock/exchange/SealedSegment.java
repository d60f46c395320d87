package io.crossdock.exchange;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * The result of {@link SegmentWriter#seal}.
 *
 * @param ref readable at once
 * @param partitionBytes the sizes before compression, on which a reader's work and memory depend
 * @param completion completes when the segment meets its policy: a snapshot is in the blob store,
 *     an AWAITED replica exists or no peer accepted it, and otherwise at once
 */
public record SealedSegment(
    SegmentRef ref,
    long[] partitionBytes,
    long[] partitionRowCounts,
    CompletableFuture<SegmentRef> completion) {
  public long getSizeBytes() {
    return Arrays.stream(partitionBytes).sum();
  }

  public long getRowCount() {
    return Arrays.stream(partitionRowCounts).sum();
  }
}
