package io.crossdock.exchange;

import io.crossdock.exchange.SegmentMessage.Acknowledgement;
import io.crossdock.exchange.SegmentMessage.AppendReplica;
import io.crossdock.exchange.SegmentMessage.DeleteReplicas;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Failures;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.RpcException;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies segments that are on the local disk to a peer. A failed transfer moves to another peer.
 */
final class SegmentReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentReplicator.class);

  /** A piece ends with the chunk that passes this size, and so is not a humongous object. */
  private static final int PIECE_BYTES = 256 << 10;

  private static final int MAX_BACKGROUND_TRANSFERS = 4;
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration UNCONGESTED_WRITE = Duration.ofMillis(2);
  private static final int PAUSE_FACTOR = 32;
  private static final Duration MAX_PAUSE = Duration.ofMillis(500);
  private static final Duration PIECE_TIMEOUT = Duration.ofSeconds(10);

  private static final Counter SENT_BYTES = Counter.forName("replica_sent_bytes");

  /** A segment ranks as if it had arrived this much later per byte, so small ones go first. */
  private static final long RANK_NANOS_PER_BYTE = 250;

  private record QueuedSegment(StoredSegment segment, long rankNanos) {}

  private final Transport transport;
  private final IoScheduler ioScheduler;
  private final PeerSelector peers;
  private final BiConsumer<StoredSegment, NodeAddress> replicaListener;
  private final Map<StoredSegment, CompletableFuture<Void>> unfinished = new HashMap<>();
  private final Queue<QueuedSegment> backgroundQueue =
      new PriorityQueue<>(Comparator.comparingLong(QueuedSegment::rankNanos));
  private final ReplicaBudget budget =
      new ReplicaBudget(Runtime.getRuntime().availableProcessors(), System::nanoTime);
  private int backgroundTransferCount;
  private volatile boolean isPaced = true;

  SegmentReplicator(
      Transport transport,
      IoScheduler ioScheduler,
      PeerSelector peers,
      BiConsumer<StoredSegment, NodeAddress> replicaListener) {
    this.transport = transport;
    this.ioScheduler = ioScheduler;
    this.peers = peers;
    this.replicaListener = replicaListener;
  }

  /**
   * Replicates {@code segment} unless that is done or under way. The future never fails; afterwards
   * the segment's replica holder is null if no peer accepted it.
   */
  CompletableFuture<Void> replicate(StoredSegment segment) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    boolean isAwaited = segment.getOptions().replication() == Replication.AWAITED;
    long rankNanos = System.nanoTime() + segment.getSizeBytes() * RANK_NANOS_PER_BYTE;
    synchronized (this) {
      if (segment.isReplicaComplete()) {
        return CompletableFuture.completedFuture(null);
      }
      CompletableFuture<Void> running = unfinished.putIfAbsent(segment, result);
      if (running != null) {
        return running;
      }
      if (!isAwaited) {
        backgroundQueue.add(new QueuedSegment(segment, rankNanos));
      }
    }
    if (isAwaited) {
      startTransfer(segment, segment.getOptions().ioClass(), 1);
    } else {
      startBackgroundTransfers();
    }
    return result;
  }

  private void startBackgroundTransfers() {
    StoredSegment segment;
    synchronized (this) {
      if (backgroundTransferCount == MAX_BACKGROUND_TRANSFERS || backgroundQueue.isEmpty()) {
        return;
      }
      backgroundTransferCount++;
      segment = backgroundQueue.remove().segment();
    }
    // On an I/O thread, so that a long queue of deleted segments does not recurse.
    ioScheduler.run(IoClass.REPLICATION, () -> startTransfer(segment, IoClass.REPLICATION, 1));
  }

  private void startTransfer(StoredSegment segment, IoClass ioClass, int attempt) {
    NodeAddress plannedPeer = segment.getReplicaHolder();
    NodeAddress peer =
        plannedPeer != null && peers.isUsable(plannedPeer) ? plannedPeer : peers.selectPeer();
    if (peer == null || attempt > MAX_ATTEMPTS || !segment.isReadable()) {
      segment.setReplicaHolder(null);
      finishTransfer(segment, ioClass);
      return;
    }
    segment.setReplicaHolder(peer);
    long sizeBytes = segment.getSizeBytes();
    peers.addQueuedBytes(peer, sizeBytes);
    CompletableFuture<Void> transfer = new CompletableFuture<>();
    transfer.whenComplete((_, failure) -> {
      peers.addQueuedBytes(peer, -sizeBytes);
      if (failure == null && segment.isReadable()) {
        segment.markReplicaComplete(peer);
        replicaListener.accept(segment, peer);
        finishTransfer(segment, ioClass);
        return;
      }
      deleteReplicas(peer, List.of(segment.getId()));
      if (failure != null
          && segment.isReadable()
          && Failures.unwrap(failure) instanceof RpcException rpcFailure) {
        LOG.info(
            "Replication of {} to {} failed: {}", segment.getId(), peer, rpcFailure.getMessage());
        peers.recordFailure(peer);
      }
      startTransfer(segment, ioClass, attempt + 1);
    });
    sendPiece(segment, transport.getConnection(peer), ioClass, 0, transfer);
  }

  private void sendPiece(
      StoredSegment segment,
      Connection connection,
      IoClass ioClass,
      long position,
      CompletableFuture<Void> transfer) {
    ioScheduler
        .submit(ioClass, () -> segment.readChunks(position, PIECE_BYTES))
        .thenCompose(chunks -> {
          long end = position + chunks.stream().mapToLong(chunk -> chunk.length).sum();
          SENT_BYTES.add(end - position);
          AppendReplica message =
              new AppendReplica(
                  segment.getId(),
                  transport.getLocalAddress(),
                  position,
                  end == segment.getSizeBytes(),
                  ioClass);
          ByteBuffer[] payload = chunks.stream().map(ByteBuffer::wrap).toArray(ByteBuffer[]::new);
          return connection
              .request(
                  Lanes.getLane(ioClass), message, Acknowledgement.class, PIECE_TIMEOUT, payload)
              .thenCompose(reply ->
                  CompletableFuture.supplyAsync(
                      () -> end,
                      getPacingExecutor(ioClass, end - position, reply.message().writeNanos())));
        })
        .whenComplete((end, failure) -> {
          if (failure != null) {
            transfer.completeExceptionally(failure);
          } else if (end == segment.getSizeBytes()) {
            transfer.complete(null);
          } else {
            sendPiece(segment, connection, ioClass, end, transfer);
          }
        });
  }

  /**
   * Delays a background transfer while the budget is spent or the peer's disk is congested.
   * Priority among I/O threads does not reach the device queue, and replicas would otherwise double
   * the writes of a saturated disk.
   */
  private Executor getPacingExecutor(IoClass ioClass, long sentBytes, long writeNanos) {
    if (ioClass != IoClass.REPLICATION || !isPaced) {
      return Runnable::run;
    }
    long congestionNanos =
        Math.min(MAX_PAUSE.toNanos(), (writeNanos - UNCONGESTED_WRITE.toNanos()) * PAUSE_FACTOR);
    long pauseNanos = Math.max(congestionNanos, budget.chargeBytes(sentBytes));
    return pauseNanos > 0
        ? CompletableFuture.delayedExecutor(pauseNanos, TimeUnit.NANOSECONDS, Runnable::run)
        : Runnable::run;
  }

  /** Makes all later transfers run at full speed, because the worker is about to stop. */
  void disablePacing() {
    isPaced = false;
  }

  private void finishTransfer(StoredSegment segment, IoClass ioClass) {
    CompletableFuture<Void> result;
    synchronized (this) {
      result = Objects.requireNonNull(unfinished.remove(segment));
      if (ioClass == IoClass.REPLICATION) {
        backgroundTransferCount--;
      }
    }
    result.complete(null);
    startBackgroundTransfers();
  }

  void deleteReplicas(NodeAddress peer, List<SegmentId> segments) {
    transport.getConnection(peer).send(Lane.BULK, new DeleteReplicas(segments));
  }
}
