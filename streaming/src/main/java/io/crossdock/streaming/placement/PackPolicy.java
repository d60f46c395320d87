package io.crossdock.streaming.placement;

import io.crossdock.metadata.MetadataView;
import java.time.Duration;

/**
 * Decides whether a job packs the small files of its checkpoints. Packs delay all deletions, so a
 * job uses them only if the request count limits its freshness; see journal/stream-object-count.md.
 * It outlives an epoch. Thread-safe.
 */
public final class PackPolicy {
  /** About twice the latency of a single write to an idle store. */
  private static final long MIN_SLOW_COMMIT_MILLIS = 250;

  private static final int MIN_SLOW_CHECKPOINT_COUNT = 2;

  /** Only checkpoints without packs show whether the store is still slow. */
  private static final Duration PACKING_PERIOD = Duration.ofHours(1);

  private int slowCheckpointCount;
  private long packingEndMillis = Long.MIN_VALUE;

  /** Returns true if the workers and the master of every job should write packs. */
  public static boolean needsWorkerPacks(MetadataView view) {
    return SmallOutputs.hasManyOutputs(view);
  }

  /**
   * Returns true if the master should pack the table metadata. A worker's pack would follow its
   * large files, and so add a round trip.
   */
  public synchronized boolean needsMetadataPack(long nowMillis) {
    return nowMillis < packingEndMillis;
  }

  /** Records a checkpoint on S3. {@code commitMillis} is the master's part of its duration. */
  public synchronized void recordCheckpoint(
      long durationMillis, long commitMillis, long intervalMillis, long nowMillis) {
    boolean isSlow = durationMillis > intervalMillis / 2 && commitMillis >= MIN_SLOW_COMMIT_MILLIS;
    slowCheckpointCount = isSlow ? slowCheckpointCount + 1 : 0;
    if (slowCheckpointCount >= MIN_SLOW_CHECKPOINT_COUNT) {
      packingEndMillis = nowMillis + PACKING_PERIOD.toMillis();
    }
  }
}
