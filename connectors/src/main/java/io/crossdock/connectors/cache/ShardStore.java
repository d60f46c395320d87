package io.crossdock.connectors.cache;

import io.crossdock.connectors.cache.CacheMessage.CopyShards;
import io.crossdock.connectors.cache.CacheMessage.FinishWrite;
import io.crossdock.connectors.cache.CacheMessage.ListSections;
import io.crossdock.connectors.cache.CacheMessage.ReadPages;
import io.crossdock.connectors.cache.CacheMessage.SectionList;
import io.crossdock.connectors.cache.CacheMessage.WritePages;
import io.crossdock.connectors.cache.CacheMessage.WriteReply;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The data of the shards that this worker holds: pages of S3 files, and derived objects. It never
 * changes a result, whatever the state of the disk or the age of the map. Thread-safe; only the
 * methods that say so block. See journal/shard-store.md.
 */
public final class ShardStore implements BlobCache, AutoCloseable {
  /**
   * The resources of the worker.
   *
   * @param minCapacityBytes what {@code directory} may hold even if its file system is nearly full
   * @param maxCapacityBytes its limit while there is free space; 0 admits nothing
   */
  public record Config(
      String workerName,
      Path directory,
      long minCapacityBytes,
      long maxCapacityBytes,
      int coreCount) {}

  private final Config config;
  private final IoScheduler ioScheduler;
  private final LocalSections disk;
  private final ScanHistory history = new ScanHistory();
  private final PeerReader peerReader;
  private final PageFetcher fetcher;
  private final PageServer server;
  private final DeletedFileEvictor evictor;
  private final WriteForwarder forwarder;
  private final ShardReconciler reconciler;
  private final ShardHandoff handoff;
  private volatile boolean hasScanned;
  private volatile boolean isDraining;

  /** Loads the store of an earlier process, and starts to answer other workers. Blocks. */
  public ShardStore(
      Config config, BlobStore blobStore, IoScheduler ioScheduler, Transport transport) {
    this.config = config;
    this.ioScheduler = ioScheduler;
    disk =
        new LocalSections(
            config,
            new CacheMembers(config.workerName(), Map.of(), PlacementMap.EMPTY),
            ioScheduler);
    CopyBudget budget =
        new CopyBudget(
            config.coreCount(),
            () -> history.hasActiveQueries() && !disk.getMembers().isMostlyFilling);
    peerReader = new PeerReader(ioScheduler, transport);
    fetcher = new PageFetcher(disk, peerReader, blobStore, ioScheduler);
    server = new PageServer(disk, fetcher, budget, ioScheduler);
    evictor = new DeletedFileEvictor(disk, blobStore);
    forwarder = new WriteForwarder(disk, evictor, ioScheduler, transport, config.coreCount());
    reconciler = new ShardReconciler(disk, peerReader, evictor, budget, transport);
    handoff = new ShardHandoff(transport);
    transport.registerHandler(CacheMessage.class, this::handleMessage);
  }

  /** Returns the bytes that an earlier process has stored in {@code directory}. Blocks. */
  public static long measureDirectory(Path directory) {
    return LocalSections.measureDirectory(directory);
  }

  /** {@code peerAddressesByName} has the other live workers, and is not modified afterwards. */
  public void setPlacement(PlacementMap map, Map<String, NodeAddress> peerAddressesByName) {
    disk.setMembers(new CacheMembers(config.workerName(), peerAddressesByName, map));
    reconciler.handleMembersChange();
  }

  /** Returns those shards of which this worker is the filling replica, and that it has copied. */
  public ShardSet getFilledShards() {
    return reconciler.getFilledShards();
  }

  /** Refuses the shards of other draining workers from now on. */
  public void startDrain() {
    isDraining = true;
  }

  /**
   * Asks those of the live peers {@code stayingNames} that share shards with this worker to copy
   * what scans have read here. Returns whether all have done so; each call repeats failed requests.
   */
  public boolean tryHandOffShards(Set<String> stayingNames) {
    return handoff.tryHandOffShards(disk.getMembers(), stayingNames);
  }

  /** Returns whether this process has scanned or stored anything. */
  public boolean hasData() {
    return hasScanned || disk.getSizeBytes() > 0;
  }

  /** Returns the stored bytes of each of {@code shardCount} shards. */
  public long[] measureShards(int shardCount) {
    return disk.measureShards(shardCount);
  }

  /** Removes the objects at or below {@code locations}, and refuses their pages for 5 minutes. */
  public void evictFiles(List<String> locations) {
    locations.forEach(disk::evictLocation);
  }

  /** Starts to evict the files of an earlier process that the blob store lacks. */
  public void checkLoadedFiles() {
    evictor.checkLoadedFiles();
  }

  /** Like {@link #checkLoadedFiles}, for every stored file. */
  public void checkAllFiles() {
    evictor.checkAllFiles();
  }

  /** Sizes the store for a file system with {@code freeBytes}. */
  public void adaptCapacity(long freeBytes) {
    disk.adaptCapacity(freeBytes);
  }

  /** Returns the bytes that the store yields if other files need them. */
  public long getReclaimableBytes() {
    return Math.max(0, disk.getSizeBytes() - config.minCapacityBytes());
  }

  /** Makes queries skip the store of {@code peer} for a few seconds. */
  public void suspectPeer(NodeAddress peer) {
    peerReader.suspectPeer(peer);
  }

  /**
   * Stores the derived object of {@link Section#ofObject} on its replicas, and fails if none takes
   * it. {@code bytes} is not empty.
   */
  public CompletableFuture<Void> storeObject(Section section, byte[] bytes, IoClass ioClass) {
    return forwarder.storeObject(section, bytes, ioClass);
  }

  /** Returns the derived objects of which the local disk has all pages. */
  public List<Section> listObjects() {
    return disk.listObjects();
  }

  /** Returns a number that changes with {@link #listObjects}. */
  public long getObjectVersion() {
    return disk.getObjectVersion();
  }

  @Override
  public boolean recordScan(Section section, IoClass ioClass) {
    hasScanned = true;
    if (!section.blob().isRemote()) {
      recordQuery(ioClass);
      return true;
    }
    if (ioClass != IoClass.BATCH) {
      history.recordQuery(section.blob().location());
    }
    // Stored data shows that the section was scanned before, or that it is new.
    return (disk.recordScan(section) || !disk.canStore(0))
        && disk.getMembers().findRole(section) != CacheMembers.Role.NONE;
  }

  private void recordQuery(IoClass ioClass) {
    if (ioClass == IoClass.QUERY) {
      history.recordActivity();
    }
  }

  @Override
  public CompletableFuture<Void> readRanges(
      Section section, List<RangeRead> reads, IoClass ioClass, String jobId) {
    recordQuery(ioClass);
    RoaringBitmap pages = new RoaringBitmap();
    long byteCount = 0;
    for (RangeRead read : reads) {
      if (read.offset() < 0 || read.getEnd() > section.blob().sizeBytes()) {
        return CompletableFuture.failedFuture(
            new EOFException(
                "%d bytes at position %d are outside the %d bytes of the file"
                    .formatted(read.length(), read.offset(), section.blob().sizeBytes())));
      }
      pages.or(Pages.coverRange(read.offset(), read.getEnd()));
      byteCount += read.length();
    }
    return fetcher.readPages(section, pages, byteCount, PageSink.ofReads(reads), ioClass, jobId);
  }

  /**
   * Stores the files of streams and of tables that queries read. Other batch output is stored only
   * while no query is active, because it would take network and disk bandwidth from the queries.
   */
  @Override
  public @Nullable FileCopy startWriteThrough(Blob blob, int rowGroupsPerSplit, IoClass ioClass) {
    if (!blob.isRemote() || !disk.canStore(0) || !FeatureFlag.WRITE_THROUGH.isEnabled()) {
      return null;
    }
    if (ioClass == IoClass.CHECKPOINT) {
      history.recordStreamWrite(blob.location());
    }
    // In a large cluster, queries can read a stream's table without scanning it on this worker.
    if (history.isInQueriedTable(blob.location()) || history.isInStreamTable(blob.location())) {
      return forwarder.startFile(blob, rowGroupsPerSplit, 1, ioClass);
    }
    return ioClass == IoClass.BATCH && !history.hasActiveQueries()
        ? forwarder.startFile(blob, rowGroupsPerSplit, 0, ioClass)
        : null;
  }

  private void handleMessage(CacheMessage message, MessageContext origin) {
    switch (message) {
      case ReadPages request -> server.handleRequest(request, origin);
      case WritePages write ->
          forwarder
              .storePages(write, ByteBuffer.wrap(origin.getPayload()))
              .thenAccept(isStored -> origin.reply(new WriteReply(isStored)));
      case FinishWrite(Blob blob) -> forwarder.finishWrite(blob);
      case CopyShards _ when isDraining -> origin.reply(new WriteReply(false));
      case CopyShards(ShardSet shards) ->
          reconciler
              .takeOverShards(shards, origin.getConnection().getRemoteAddress())
              .thenAccept(isCopied -> origin.reply(new WriteReply(isCopied && !isDraining)));
      case ListSections(ShardSet shards) ->
          ioScheduler.run(
              IoClass.BATCH,
              () ->
                  origin.reply(
                      new SectionList(disk.listSummaries(shards), history.hasActiveQueries())));
      case SectionList changes ->
          reconciler.handleChanges(changes, origin.getConnection().getRemoteAddress());
    }
  }

  @Override
  public void close() {
    reconciler.close();
    evictor.close();
  }
}
