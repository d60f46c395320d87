package io.crossdock.exchange;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import io.crossdock.exchange.RangeHolders.Range;
import io.crossdock.exchange.SegmentMessage.Acknowledgement;
import io.crossdock.exchange.SegmentMessage.CopyRange;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.IoClass;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** The writer's record of the copies of one segment's ranges. Thread-safe. */
final class RangeReplica {
  /** A holder can have a long queue. The loss of a holder fails its requests at once. */
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(10);

  private record Copy(NodeAddress holder, CompletableFuture<?> completion) {}

  private final StoredSegment segment;
  private final RangeHolders holders;
  private final Transport transport;
  private final PeerSelector peers;
  private final Map<Range, Copy> latestCopies = new HashMap<>();
  private final Multimap<NodeAddress, SegmentId> requestedIds = ArrayListMultimap.create();
  private final AtomicBoolean isReported = new AtomicBoolean();

  RangeReplica(
      StoredSegment segment, RangeHolders holders, Transport transport, PeerSelector peers) {
    this.segment = segment;
    this.holders = holders;
    this.transport = transport;
    this.peers = peers;
  }

  /**
   * Requests the copies that no peer has or is making. The future completes when all are on disk,
   * and fails if both holders of a range have failed.
   */
  CompletableFuture<Void> copyMissingRanges() {
    CompletableFuture<?>[] copies = new CompletableFuture<?>[holders.workers().size()];
    for (int index = 0; index < copies.length; index++) {
      Range range = holders.getRange(index);
      copies[index] = copyRange(range).exceptionallyCompose(_ -> copyRange(range));
    }
    return CompletableFuture.allOf(copies);
  }

  private synchronized CompletableFuture<Void> copyRange(Range range) {
    Copy copy = latestCopies.get(range);
    if (copy != null
        && !copy.completion().isCompletedExceptionally()
        && peers.isCandidate(copy.holder())) {
      return CompletableFuture.allOf(copy.completion());
    }
    SegmentId copyId = range.getCopyId(segment.getId());
    List<NodeAddress> candidates = segment.isReadable() ? range.listHolders() : List.of();
    for (NodeAddress holder : candidates) {
      if (peers.isCandidate(holder) && !requestedIds.containsEntry(holder, copyId)) {
        // The first holder's tasks need these bytes anyway, so they have the job's priority.
        IoClass ioClass =
            holder.equals(range.firstHolder())
                ? segment.getOptions().ioClass()
                : IoClass.REPLICATION;
        CompletableFuture<?> completion =
            transport
                .getConnection(holder)
                .request(
                    Lanes.getLane(ioClass),
                    new CopyRange(segment.getId(), transport.getLocalAddress(), range, ioClass),
                    Acknowledgement.class,
                    COPY_TIMEOUT);
        requestedIds.put(holder, copyId);
        latestCopies.put(range, new Copy(holder, completion));
        return CompletableFuture.allOf(completion);
      }
    }
    return CompletableFuture.failedFuture(new IOException("no peer can hold " + copyId));
  }

  /** Returns true only on the first call. */
  boolean tryMarkReported() {
    return !isReported.getAndSet(true);
  }

  synchronized void forEachCopy(BiConsumer<NodeAddress, SegmentId> action) {
    requestedIds.forEach(action);
  }
}
