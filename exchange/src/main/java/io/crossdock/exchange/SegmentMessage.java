package io.crossdock.exchange;

import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.storage.IoClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between segment stores, and from a master that reads a result. */
sealed interface SegmentMessage {
  /**
   * Requests the next frames of a range of partitions from several segments, in order. Answered by
   * a {@link PageHeader} and the frames.
   *
   * @param skipCounts per segment, the frames of the range that the reader already has
   * @param blockNumbers see {@link ReadOptions}
   * @param maxBytes the size of the reply, which only a single frame may exceed
   * @param partitions see {@link ReadOptions}
   */
  record ReadBlocks(
      List<SegmentId> segments,
      int[] skipCounts,
      int firstPartition,
      int endPartition,
      int @Nullable [] blockNumbers,
      int maxBytes,
      IoClass ioClass,
      int @Nullable [] partitions)
      implements SegmentMessage {
    /** Creates a request for every partition of the range. */
    ReadBlocks(
        List<SegmentId> segments,
        int[] skipCounts,
        int firstPartition,
        int endPartition,
        int @Nullable [] blockNumbers,
        int maxBytes,
        IoClass ioClass) {
      this(
          segments,
          skipCounts,
          firstPartition,
          endPartition,
          blockNumbers,
          maxBytes,
          ioClass,
          null);
    }

    /** {@code ids} replace the first segments, and the others are left out. */
    ReadBlocks withSegments(List<SegmentId> ids) {
      return new ReadBlocks(
          ids,
          skipCounts,
          firstPartition,
          endPartition,
          blockNumbers,
          maxBytes,
          ioClass,
          partitions);
    }
  }

  /**
   * Like {@code read}, for segments that other workers hold.
   *
   * @param holders the holder of each segment
   * @param firstPartition with {@code endPartition}, what the receiver fetches for all its readers
   */
  record RelayBlocks(
      ReadBlocks read, List<NodeAddress> holders, int firstPartition, int endPartition, Lane lane)
      implements SegmentMessage {}

  /**
   * Describes a reply to {@link ReadBlocks}.
   *
   * @param frameCounts the frames returned of each requested segment
   * @param finishedCount the number of leading segments that have no further frames in the range
   * @param error why the segment after the finished ones cannot be read
   */
  record PageHeader(int[] frameCounts, int finishedCount, @Nullable String error) {}

  /**
   * Appends the payload to a replica. Answered by {@link Acknowledgement} once the bytes are on
   * disk.
   */
  record AppendReplica(
      SegmentId id, NodeAddress sender, long position, boolean isLast, IoClass ioClass)
      implements SegmentMessage {}

  /**
   * Asks a holder of {@code range} to copy it from {@code writer}. Answered by {@link
   * Acknowledgement} once the copy is on disk.
   */
  record CopyRange(SegmentId id, NodeAddress writer, RangeHolders.Range range, IoClass ioClass)
      implements SegmentMessage {}

  /** A piece is on the peer's disk, which took {@code writeNanos} for it. */
  record Acknowledgement(long writeNanos) {}

  /** Deletes the replicas of segments that their writer has deleted. */
  record DeleteReplicas(List<SegmentId> segments) implements SegmentMessage {}
}
