package io.crossdock.exchange;

import io.crossdock.storage.IoClass;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The durability policy and I/O class of a segment, which are all that distinguishes shuffle
 * output, spills and snapshots.
 *
 * @param writeDelay how long the bytes may stay in memory only while memory is plentiful; a segment
 *     that is deleted within it never reaches the disk
 * @param replicationDelay how long a segment on disk waits for a BACKGROUND replica
 * @param blobLocation if not null, the segment is synced to the local disk and then copied here
 * @param inlineLimitBytes a segment up to this size is returned in its reference and is not stored
 */
public record SegmentOptions(
    IoClass ioClass,
    Replication replication,
    Duration writeDelay,
    Duration replicationDelay,
    @Nullable String blobLocation,
    int inlineLimitBytes) {
  private static final Duration SHUFFLE_WRITE_DELAY = Duration.ofMillis(500);

  /**
   * Precedes both the disk write and the replica. Most queries end sooner, and recomputing one
   * worker's share of such a query after a loss costs less than copying the output of every one.
   */
  private static final Duration QUERY_COPY_DELAY = Duration.ofMillis(1500);

  /** Most spills are read back and deleted sooner, and then need no replica. */
  private static final Duration SPILL_REPLICATION_DELAY = Duration.ofSeconds(5);

  public static SegmentOptions forShuffle(
      IoClass ioClass, Replication replication, int inlineLimitBytes) {
    if (ioClass == IoClass.QUERY && replication != Replication.AWAITED) {
      return new SegmentOptions(
          ioClass, replication, QUERY_COPY_DELAY, QUERY_COPY_DELAY, null, inlineLimitBytes);
    }
    Duration writeDelay = replication == Replication.AWAITED ? Duration.ZERO : SHUFFLE_WRITE_DELAY;
    return new SegmentOptions(
        ioClass, replication, writeDelay, Duration.ZERO, null, inlineLimitBytes);
  }

  public static SegmentOptions forSpill(IoClass ioClass) {
    return new SegmentOptions(
        ioClass, Replication.BACKGROUND, Duration.ZERO, SPILL_REPLICATION_DELAY, null, 0);
  }

  public static SegmentOptions forSnapshot(String blobLocation) {
    return new SegmentOptions(
        IoClass.CHECKPOINT, Replication.NONE, Duration.ZERO, Duration.ZERO, blobLocation, 0);
  }

  /** The copy is read soon, so it stays in memory as long as the shuffle's own segments do. */
  static SegmentOptions forRangeCopy(IoClass ioClass) {
    return forShuffle(ioClass, Replication.NONE, 0);
  }

  static SegmentOptions forReplica(IoClass ioClass) {
    return new SegmentOptions(ioClass, Replication.NONE, Duration.ZERO, Duration.ZERO, null, 0);
  }
}
