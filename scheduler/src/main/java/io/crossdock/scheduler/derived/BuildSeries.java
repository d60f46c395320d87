package io.crossdock.scheduler.derived;

import io.crossdock.plan.BucketedCopy;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.protocol.derived.CopyDemand;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The builds that one demand has started, and the statements that wait for them or shuffle beside
 * them. Thread-safe.
 */
final class BuildSeries {
  /**
   * A statement waits if it and the earlier ones that did not would shuffle at least this share of
   * the remaining builds' bytes. That bounds both its delay and the bytes that move twice.
   */
  private static final double MIN_WAITING_SHARE = 0.1;

  /** The cost of scanning a row, relative to that of scanning, shuffling and storing it. */
  static final double SCAN_SHARE = 0.1;

  final List<BucketedCopy.Build> builds;

  /** Never fails. */
  final CompletableFuture<CopyDemand.Reply> completion = new CompletableFuture<>();

  private double remainingBytes;
  private double shuffledBytes;

  BuildSeries(List<BucketedCopy.Build> builds) {
    this.builds = builds;
    remainingBytes = builds.stream().mapToDouble(BuildSeries::estimateBytes).sum();
  }

  private static double estimateBytes(BucketedCopy.Build build) {
    CopyPart part = build.part();
    return part.rowCount()
        * ProjectionPolicy.estimateRowBytes(part.columns())
        * Math.max(
            SCAN_SHARE, (double) build.buckets().streamShards().count() / part.bucketCount());
  }

  synchronized void recordBuild(BucketedCopy.Build build) {
    remainingBytes -= estimateBytes(build);
  }

  /**
   * Returns whether a statement should wait instead of shuffling {@code byteCount} bytes itself.
   */
  synchronized boolean addStatement(double byteCount) {
    if (byteCount > 0 && shuffledBytes + byteCount >= MIN_WAITING_SHARE * remainingBytes) {
      return true;
    }
    shuffledBytes += byteCount;
    return false;
  }
}
