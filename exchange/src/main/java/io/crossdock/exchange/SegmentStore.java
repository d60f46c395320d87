package io.crossdock.exchange;

import io.crossdock.exchange.SegmentMessage.Acknowledgement;
import io.crossdock.exchange.SegmentMessage.AppendReplica;
import io.crossdock.exchange.SegmentMessage.DeleteReplicas;
import io.crossdock.exchange.SegmentMessage.ReadBlocks;
import io.crossdock.rpc.Failures;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobWriter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.vector.DataType;
import io.crossdock.vector.encoding.BlockCompression;
import io.crossdock.vector.memory.MemoryPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's part of the exchange store: the shuffle output, spills and snapshots that it wrote,
 * and the replicas that its peers sent. Thread-safe; no method blocks.
 *
 * <p>A segment goes from memory to the local disk, and then to a peer or the blob store. It exists
 * until a caller deletes it, never until a timeout.
 */
public final class SegmentStore implements AutoCloseable {
  private static final int UPLOAD_PIECE_BYTES = 4 << 20;

  private final Transport transport;
  private final BlobStore blobStore;
  private final StoredSegment.Resources resources;
  private final PeerSelector peers;
  private final SegmentReplicator replicator;
  private final SegmentClient client;
  private final SegmentRelay relay;
  private final RangeCopies rangeCopies;

  /** By job id, then by name. Guarded by this. */
  private final Map<String, Map<String, StoredSegment>> segments = new HashMap<>();

  private volatile boolean hasRemotePeers;
  private volatile BiConsumer<SegmentId, NodeAddress> replicaListener = (_, _) -> {};
  private volatile BiConsumer<SegmentId, NodeAddress> orphanListener = (_, _) -> {};

  /** Empties {@code directory} and registers the store's handlers with {@code transport}. */
  public SegmentStore(
      Path directory,
      long diskLimitBytes,
      MemoryPool memoryPool,
      IoScheduler ioScheduler,
      BlobStore blobStore,
      Transport transport)
      throws IOException {
    this.transport = transport;
    this.blobStore = blobStore;
    SegmentDisk disk = new SegmentDisk(directory, diskLimitBytes);
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("segment-timer").factory());
    timer.setRemoveOnCancelPolicy(true);
    timer.scheduleWithFixedDelay(disk::measureFreeSpace, 500, 500, TimeUnit.MILLISECONDS);
    resources =
        new StoredSegment.Resources(
            new SegmentMemory(memoryPool), disk, ioScheduler, timer, this::evictReplicas);
    peers = new PeerSelector(transport.getLocalAddress());
    replicator =
        new SegmentReplicator(
            transport,
            ioScheduler,
            peers,
            (segment, holder) ->
                (segment.isReplica() ? orphanListener : replicaListener)
                    .accept(segment.getId(), holder));
    relay = new SegmentRelay(holder -> getClient().getSource(holder), ioScheduler, memoryPool);
    rangeCopies = new RangeCopies(this, ioScheduler);
    client =
        new SegmentClient(
            transport, blobStore, ioScheduler, this::getReadableSegment, relay, rangeCopies);
    timer.scheduleWithFixedDelay(relay::expireSlices, 500, 500, TimeUnit.MILLISECONDS);
    transport.registerHandler(SegmentMessage.class, this::handleMessage);
  }

  /** Returns a client that reads this worker's segments without the network. */
  public SegmentClient getClient() {
    return client;
  }

  public long getDiskUsedBytes() {
    return resources.disk().getUsedBytes();
  }

  public Map<IoClass, Long> getDiskUsedBytesByClass() {
    return Arrays.stream(IoClass.values())
        .collect(Collectors.toMap(ioClass -> ioClass, resources.disk()::getUsedBytes));
  }

  /** Returns the bytes that each I/O class has written to segment files since the start. */
  public Map<IoClass, Long> getWrittenBytes() {
    return Arrays.stream(IoClass.values())
        .collect(Collectors.toMap(ioClass -> ioClass, resources.disk()::getWrittenBytes));
  }

  /** Returns the bytes of a segment that were written to disk plus those read for a copy. */
  public long getTransferredBytes(SegmentId id) {
    StoredSegment segment = findSegment(id);
    return segment == null ? 0 : segment.getTransferredBytes();
  }

  /** Sets the callback for each completed replica, rebuilt ones included. It must not block. */
  public void setReplicaListener(BiConsumer<SegmentId, NodeAddress> listener) {
    replicaListener = listener;
  }

  /**
   * Sets the callback for each copy that {@link #replicateOrphans} completes. It must not block.
   */
  public void setOrphanListener(BiConsumer<SegmentId, NodeAddress> listener) {
    orphanListener = listener;
  }

  /**
   * Copies the selected replicas that {@code lostWorker} has sent to another peer, if they still
   * exist after {@code delay}.
   */
  public synchronized void replicateOrphans(
      NodeAddress lostWorker, Predicate<SegmentId> isSelected, Duration delay) {
    List<StoredSegment> orphans =
        streamSegments()
            .filter(
                segment -> segment.isReplicaFrom(lostWorker) && isSelected.test(segment.getId()))
            .toList();
    orphans.forEach(StoredSegment::markSenderLost);
    Runnable copy =
        () ->
            orphans.stream()
                .filter(StoredSegment::isReadable)
                .forEach(orphan -> {
                  orphan.markOrphaned();
                  replicator.replicate(orphan);
                });
    if (!orphans.isEmpty()) {
      resources.timer().schedule(copy, delay.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Compresses later shuffle output and spills if one of {@code readers} is on another host. Within
   * a host, a byte in memory costs less to send than to compress.
   */
  public void chooseCompression(Collection<NodeAddress> readers) {
    hasRemotePeers = readers.stream().anyMatch(transport.getLocalAddress()::isRemoteFrom);
  }

  /** Sets the workers that may hold replicas, and rebuilds the replicas that are on any other. */
  public void setPeers(Collection<NodeAddress> addresses) {
    peers.setCandidates(addresses);
    chooseCompression(addresses);
    for (StoredSegment segment : listReplicatedSegments()) {
      NodeAddress holder = segment.getReplicaHolder();
      if ((holder == null || !addresses.contains(holder)) && segment.getWrittenFuture().isDone()) {
        segment.setReplicaHolder(null);
        replicateSegment(segment);
      }
    }
  }

  /**
   * Writes and replicates all sealed segments now. Completes when that has ended, successfully or
   * not.
   */
  public CompletableFuture<Void> flushReplicas() {
    replicator.disablePacing();
    adoptOrphans();
    List<CompletableFuture<?>> copies = new ArrayList<>();
    for (StoredSegment segment : listReplicatedSegments()) {
      segment.startWriting();
      copies.add(
          segment
              .getWrittenFuture()
              .thenCompose(_ -> replicateSegment(segment))
              .exceptionally(_ -> null));
    }
    return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new));
  }

  /** A segment gets a replica on one peer if a range of it has no holder that accepts a copy. */
  private CompletableFuture<Void> replicateSegment(StoredSegment segment) {
    RangeReplica ranges = segment.getRangeReplica();
    if (ranges == null || segment.getReplicaHolder() != null) {
      return replicator.replicate(segment);
    }
    return ranges
        .copyMissingRanges()
        .thenRun(() -> {
          if (segment.isReadable() && ranges.tryMarkReported()) {
            replicaListener.accept(segment.getId(), RangeHolders.ADDRESS);
          }
        })
        .exceptionallyCompose(_ -> replicator.replicate(segment));
  }

  /** Ends the delay of {@link #replicateOrphans}, because this worker may have the last copy. */
  private synchronized void adoptOrphans() {
    streamSegments().filter(StoredSegment::isSenderLost).forEach(StoredSegment::markOrphaned);
  }

  private synchronized List<StoredSegment> listReplicatedSegments() {
    return streamSegments()
        .filter(segment -> segment.needsReplica() && segment.isReadable())
        .toList();
  }

  public SegmentWriter createWriter(
      SegmentId id, List<DataType> types, int partitionCount, SegmentOptions options) {
    boolean allowsCompression = options.blobLocation() == null;
    return new SegmentWriter(
        this,
        addSegment(id, options, null),
        types,
        partitionCount,
        () -> allowsCompression ? selectCompression(partitionCount) : BlockCompression.NONE);
  }

  /** A string that passes through the disk costs more than compressing it. */
  private BlockCompression selectCompression(int partitionCount) {
    if (hasRemotePeers) {
      return BlockCompression.ALL;
    }
    if (partitionCount == 1) {
      // One thread, often a master's, would decompress the output of all tasks.
      return BlockCompression.NONE;
    }
    SegmentDisk disk = resources.disk();
    return disk.getUsedBytes(IoClass.QUERY) + disk.getUsedBytes(IoClass.BATCH)
            > resources.memory().getCacheLimitBytes() / 2
        ? BlockCompression.STRINGS
        : BlockCompression.NONE;
  }

  private StoredSegment addSegment(
      SegmentId id, SegmentOptions options, @Nullable NodeAddress sender) {
    return addSegment(new StoredSegment(id, options, options.ioClass(), sender, resources));
  }

  /** The copy has the I/O priority of its readers, but yields its space like any replica. */
  StoredSegment addRangeCopy(SegmentId id, IoClass ioClass, NodeAddress writer) {
    return addSegment(
        new StoredSegment(
            id, SegmentOptions.forRangeCopy(ioClass), IoClass.REPLICATION, writer, resources));
  }

  private synchronized StoredSegment addSegment(StoredSegment segment) {
    SegmentId id = segment.getId();
    if (segments.computeIfAbsent(id.jobId(), _ -> new HashMap<>()).putIfAbsent(id.name(), segment)
        != null) {
      throw new IllegalStateException("segment %s already exists".formatted(id));
    }
    return segment;
  }

  synchronized @Nullable StoredSegment findSegment(SegmentId id) {
    return segments.getOrDefault(id.jobId(), Map.of()).get(id.name());
  }

  StoredSegment getReadableSegment(SegmentId id) throws IOException {
    StoredSegment segment = findSegment(id);
    if (segment == null || !segment.isReadable()) {
      throw new IOException(
          "worker %s does not have the segment".formatted(transport.getLocalAddress()));
    }
    return segment;
  }

  /** Arranges the copies that the policy of a newly sealed segment requires. */
  SealedSegment startCopies(
      StoredSegment segment,
      @Nullable RangeHolders rangeHolders,
      long[] partitionBytes,
      long[] partitionRowCounts) {
    SegmentOptions options = segment.getOptions();
    if (rangeHolders != null
        && options.replication() == Replication.BACKGROUND
        && segment.getSizeBytes() / rangeHolders.workers().size() >= RangeHolders.MIN_RANGE_BYTES) {
      segment.setRangeReplica(new RangeReplica(segment, rangeHolders, transport, peers));
    } else if (options.replication() != Replication.NONE) {
      segment.setReplicaHolder(peers.selectPeer());
    }
    SegmentRef ref = createRef(segment);
    CompletableFuture<Void> written = segment.getWrittenFuture();
    CompletableFuture<SegmentRef> completion = CompletableFuture.completedFuture(ref);
    String blobLocation = options.blobLocation();
    if (blobLocation != null) {
      completion =
          written
              .thenCompose(_ ->
                  resources
                      .ioScheduler()
                      .runForLocation(
                          blobLocation,
                          options.ioClass(),
                          segment.getId().jobId(),
                          () -> uploadSegment(segment, blobLocation)))
              .thenApply(_ -> ref);
    } else if (options.replication() == Replication.AWAITED) {
      completion =
          written
              .thenCompose(_ -> replicator.replicate(segment))
              .thenApply(_ -> createRef(segment));
    } else if (options.replication() == Replication.BACKGROUND) {
      written.thenRun(() ->
          resources
              .timer()
              .schedule(
                  () -> replicateSegment(segment),
                  options.replicationDelay().toMillis(),
                  TimeUnit.MILLISECONDS));
    }
    return new SealedSegment(ref, partitionBytes, partitionRowCounts, completion);
  }

  private SegmentRef createRef(StoredSegment segment) {
    NodeAddress peer =
        segment.getRangeReplica() == null ? segment.getReplicaHolder() : RangeHolders.ADDRESS;
    List<NodeAddress> holders =
        peer == null
            ? List.of(transport.getLocalAddress())
            : List.of(transport.getLocalAddress(), peer);
    return new SegmentRef(segment.getId(), holders, segment.getOptions().blobLocation(), null);
  }

  private void uploadSegment(StoredSegment segment, String blobLocation) throws IOException {
    try (BlobWriter writer = blobStore.createWriter(blobLocation)) {
      while (writer.getPosition() < segment.getSizeBytes()) {
        for (byte[] chunk : segment.readChunks(writer.getPosition(), UPLOAD_PIECE_BYTES)) {
          writer.write(chunk);
        }
      }
      writer.commit();
    }
  }

  /** Returns true if this worker has a complete copy of the segment. */
  public boolean hasSegment(SegmentId id) {
    StoredSegment segment = findSegment(id);
    return segment != null && segment.isReadable();
  }

  /**
   * Copies a snapshot from the blob store to the local disk, unless that has been started already.
   * The future also completes if the copy is deleted meanwhile.
   */
  public CompletableFuture<Void> downloadSegment(SegmentId id, String blobLocation) {
    StoredSegment segment;
    synchronized (this) {
      StoredSegment existing = findSegment(id);
      if (existing != null) {
        return existing.getWrittenFuture().exceptionally(_ -> null);
      }
      segment = addSegment(id, SegmentOptions.forSnapshot(blobLocation), null);
    }
    return new SegmentDownload(segment, blobStore, blobLocation, resources.ioScheduler())
        .copyRemainingBytes()
        .exceptionallyCompose(failure -> {
          deleteAll(List.of(segment));
          return Failures.unwrap(failure) instanceof SegmentDeletedException
              ? CompletableFuture.completedFuture(null)
              : CompletableFuture.failedFuture(failure);
        });
  }

  /** Returns the jobs of which this worker has a segment. */
  public synchronized Set<String> listJobs() {
    return Set.copyOf(segments.keySet());
  }

  /** Returns a job's complete segments and replicas on this worker. */
  public synchronized List<SegmentId> listSegments(String jobId) {
    return segments.getOrDefault(jobId, Map.of()).values().stream()
        .filter(StoredSegment::isReadable)
        .map(StoredSegment::getId)
        .toList();
  }

  /**
   * Deletes the local copy and the replica that this worker made, but no copy in the blob store.
   */
  public void deleteSegment(SegmentId id) {
    StoredSegment segment = findSegment(id);
    if (segment != null) {
      deleteAll(List.of(segment));
    }
  }

  /**
   * Applies {@link #deleteSegment} to a job's segments whose name starts with {@code namePrefix}.
   */
  public void deleteSegments(String jobId, String namePrefix) {
    deleteAll(selectSegments(jobId, namePrefix));
  }

  /** Deletes the local copies of the snapshots whose blob location {@code isDeleted} accepts. */
  public void deleteSnapshots(Predicate<String> isDeleted) {
    List<StoredSegment> candidates;
    synchronized (this) {
      candidates = streamSegments().toList();
    }
    for (StoredSegment segment : candidates) {
      String location = segment.getOptions().blobLocation();
      if (location != null && isDeleted.test(location)) {
        deleteLocalCopy(segment);
      }
    }
  }

  /** Deletes a job's segments on this worker, and leaves their replicas to their holders. */
  public void deleteLocalCopies(String jobId) {
    selectSegments(jobId, "").forEach(this::deleteLocalCopy);
  }

  private synchronized List<StoredSegment> selectSegments(String jobId, String namePrefix) {
    return segments.getOrDefault(jobId, Map.of()).values().stream()
        .filter(segment -> segment.getId().name().startsWith(namePrefix))
        .toList();
  }

  /** Deletes about {@code byteCount} bytes of background replicas whose writer has a copy. */
  private void evictReplicas(long byteCount) {
    long remainingBytes = byteCount;
    for (StoredSegment replica : listRedundantReplicas()) {
      if (remainingBytes > 0) {
        remainingBytes -= replica.getSizeBytes();
        deleteLocalCopy(replica);
      }
    }
  }

  private synchronized List<StoredSegment> listRedundantReplicas() {
    return streamSegments()
        .filter(segment ->
            segment.isReplica()
                && !segment.isSenderLost()
                && segment.getSpaceClass() == IoClass.REPLICATION)
        .toList();
  }

  /** The caller holds this store's lock. */
  private Stream<StoredSegment> streamSegments() {
    return segments.values().stream().flatMap(job -> job.values().stream());
  }

  void deleteLocalCopy(StoredSegment segment) {
    SegmentId id = segment.getId();
    synchronized (this) {
      segments.computeIfPresent(
          id.jobId(), (_, job) -> job.remove(id.name(), segment) && job.isEmpty() ? null : job);
    }
    segment.discard(new SegmentDeletedException(id));
  }

  private void deleteAll(List<StoredSegment> selected) {
    Map<NodeAddress, List<SegmentId>> replicasByPeer = new HashMap<>();
    for (StoredSegment segment : selected) {
      deleteLocalCopy(segment);
      NodeAddress holder = segment.getReplicaHolder();
      if (holder != null && segment.getWrittenFuture().state() == Future.State.SUCCESS) {
        replicasByPeer.computeIfAbsent(holder, _ -> new ArrayList<>()).add(segment.getId());
      }
      RangeReplica ranges = segment.getRangeReplica();
      if (ranges != null) {
        ranges.forEachCopy((peer, copyId) ->
            replicasByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(copyId));
      }
    }
    replicasByPeer.forEach(replicator::deleteReplicas);
  }

  private void handleMessage(SegmentMessage message, MessageContext context) {
    switch (message) {
      case ReadBlocks request ->
          replyPage(
              context, BlockPage.read(request, this::getReadableSegment, resources.ioScheduler()));
      case SegmentMessage.RelayBlocks request -> replyPage(context, relay.readPage(request));
      case AppendReplica append ->
          appendReplica(append, context.getPayload())
              .thenAccept(context::reply)
              .exceptionally(failure -> replyFailure(context, failure));
      case SegmentMessage.CopyRange request ->
          copyRange(request)
              .thenRun(() -> context.reply(new Acknowledgement(0)))
              .exceptionally(failure -> replyFailure(context, failure));
      case DeleteReplicas(List<SegmentId> ids) -> ids.forEach(this::deleteReplica);
    }
  }

  private CompletableFuture<Void> copyRange(SegmentMessage.CopyRange request) {
    StoredSegment copy =
        rangeCopies.startCopy(request.id(), request.writer(), request.range(), request.ioClass());
    return copy == null
        ? CompletableFuture.failedFuture(new IOException("the copy has failed or was evicted"))
        : copy.getWrittenFuture();
  }

  private static void replyPage(MessageContext context, CompletableFuture<BlockPage> reading) {
    reading
        .thenAccept(page -> context.reply(page.header(), page.frames().toArray(ByteBuffer[]::new)))
        .exceptionally(failure -> replyFailure(context, failure));
  }

  private static @Nullable Void replyFailure(MessageContext context, Throwable failure) {
    context.replyFailure(failure);
    return null;
  }

  private void deleteReplica(SegmentId id) {
    StoredSegment segment = findSegment(id);
    if (segment != null && segment.isReplica()) {
      deleteAll(List.of(segment));
    }
  }

  private CompletableFuture<Acknowledgement> appendReplica(AppendReplica append, byte[] bytes) {
    if (append.position() == 0) {
      deleteReplica(append.id());
      addSegment(append.id(), SegmentOptions.forReplica(append.ioClass()), append.sender());
    }
    StoredSegment replica = findSegment(append.id());
    if (replica == null || !replica.isReplica() || replica.getSizeBytes() != append.position()) {
      throw new IllegalStateException(
          "replica %s does not end at position %d".formatted(append.id(), append.position()));
    }
    replica.appendChunk(bytes);
    return replica
        .awaitNextWrite()
        .thenApply(_ -> {
          if (append.isLast()) {
            replica.seal(null);
          }
          return new Acknowledgement(replica.getLastWriteNanos());
        });
  }

  /**
   * Frees the memory. The files stay until the next start, and the replicas until their job is
   * released.
   */
  @Override
  public void close() {
    resources.timer().shutdownNow();
    resources.memory().close();
    relay.close();
  }

  /**
   * The cause with which the futures of a deleted segment fail. It has no stack trace, which is
   * costly.
   */
  private static final class SegmentDeletedException extends RuntimeException {
    SegmentDeletedException(SegmentId id) {
      super("segment " + id + " was deleted", null, false, false);
    }
  }
}
