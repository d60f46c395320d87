package io.crossdock.connectors.cache;

import com.google.common.collect.Lists;
import io.crossdock.connectors.cache.CacheMembers.Member;
import io.crossdock.connectors.cache.CacheMessage.OfferPages;
import io.crossdock.connectors.cache.CacheMessage.OfferReason;
import io.crossdock.connectors.cache.CacheMessage.ReadPages;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * One worker's part of the cache that the workers' disks form together. It decides what is admitted
 * and what is copied to the owners. See journal/cluster-cache.md.
 */
public final class ClusterCache implements BlobCache, AutoCloseable {
  /**
   * The resources of the worker.
   *
   * @param minCapacityBytes what {@code directory} may hold even if its file system is nearly full
   * @param maxCapacityBytes its limit while there is free space; 0 admits nothing
   */
  public record Config(
      Path directory, long minCapacityBytes, long maxCapacityBytes, int coreCount) {}

  /** A file up to this size is fetched whole with its footer, in one request. */
  private static final int SMALL_FILE_BYTES = 512 << 10;

  /** The rate of background copies while queries are active, and while they are not. */
  private static final long BUSY_COPY_BYTES_PER_CORE_SECOND = 2 << 20;

  private static final long IDLE_COPY_BYTES_PER_CORE_SECOND = 16 << 20;

  private static final int CAPACITY_BYTES_PER_REMEMBERED_SECTION = 256 << 10;

  private final DiskCache disk;
  private final Transport transport;
  private final ScanHistory history;
  private final PageFetcher fetcher;
  private final PageServer server;
  private final DeletedFileEvictor evictor;

  /** The next query reads these files, so they do not wait behind {@link #backgroundCopies}. */
  private final CopyQueue queriedFileCopies;

  private final CopyQueue backgroundCopies;
  private volatile CacheMembers members;
  private volatile boolean hasScanned;

  /** Loads the cache of an earlier process, and starts to answer other workers. Blocks. */
  public ClusterCache(
      Config config,
      Member localMember,
      BlobStore blobStore,
      IoScheduler ioScheduler,
      Transport transport) {
    this.transport = transport;
    members = new CacheMembers(localMember, List.of(), PlacementMap.EMPTY);
    disk =
        new DiskCache(
            config.directory(), config.minCapacityBytes(), config.maxCapacityBytes(), ioScheduler);
    history = new ScanHistory(config.maxCapacityBytes() / CAPACITY_BYTES_PER_REMEMBERED_SECTION);
    fetcher = new PageFetcher(disk, blobStore, ioScheduler, transport, () -> members);
    server = new PageServer(disk, fetcher, ioScheduler);
    LongSupplier copyRate =
        () ->
            config.coreCount()
                * (history.hasActiveQueries()
                    ? BUSY_COPY_BYTES_PER_CORE_SECOND
                    : IDLE_COPY_BYTES_PER_CORE_SECOND);
    queriedFileCopies = new CopyQueue(disk, fetcher, copyRate);
    backgroundCopies = new CopyQueue(disk, fetcher, copyRate);
    evictor = new DeletedFileEvictor(disk, blobStore);
    transport.registerHandler(CacheMessage.class, this::handleMessage);
  }

  /** Removes the files at or below {@code locations} from the local disk. Never blocks. */
  public void evictFiles(List<String> locations) {
    locations.forEach(disk::evictLocation);
  }

  /** Starts to evict the files of an earlier process that the blob store lacks. Never blocks. */
  public void checkLoadedFiles() {
    evictor.checkLoadedFiles();
  }

  /** Like {@link #checkLoadedFiles}, for every cached file. */
  public void checkAllFiles() {
    evictor.checkAllFiles();
  }

  /** Returns the bytes that an earlier process has cached in {@code directory}. Blocks. */
  public static long measureDirectory(Path directory) {
    return DiskCache.measureDirectory(directory);
  }

  /** Sizes the local cache for a file system with {@code freeBytes}. Never blocks. */
  public void adaptCapacity(long freeBytes) {
    disk.adaptCapacity(freeBytes);
  }

  /** Returns the bytes that the local cache yields if other files need them. */
  public long getReclaimableBytes() {
    return disk.getReclaimableBytes();
  }

  /** Makes queries skip the cache of {@code peer} for a few seconds. */
  public void suspectPeer(NodeAddress peer) {
    fetcher.suspectPeer(peer);
  }

  /** Returns whether this process has scanned or stored a file. */
  public boolean hasData() {
    return hasScanned || disk.getSizeBytes() > 0;
  }

  public void setMembers(CacheMembers members) {
    this.members = members;
  }

  @Override
  public boolean recordScan(Section section, IoClass ioClass) {
    hasScanned = true;
    if (!section.blob().isRemote()) {
      return true;
    }
    ScanHistory.SectionUse use = history.recordScan(section, ioClass != IoClass.BATCH);
    RoaringBitmap pages = disk.findCachedPages(section.blob(), Pages.coverSection(section));
    boolean isOwned = members.isOwnedLocally(section);
    if (!use.isReused()) {
      // Cached data shows that an earlier process or the other owner used it, or that it is new.
      return isOwned && (Pages.containsData(section, pages) || !disk.canAdmit(0));
    }
    disk.protectPages(section.blob(), pages);
    List<Member> owners = members.listRemoteOwners(section);
    if (FeatureFlag.CACHE_REPLICATION.isEnabled()
        && isOwned
        && use.recordOffer(Objects.hash(owners, pages.getCardinality()))) {
      owners.forEach(owner -> sendOffer(owner, section, pages, OfferReason.REUSED));
    }
    return isOwned;
  }

  @Override
  public CompletableFuture<Boolean> loadRanges(
      Section section, List<ByteRange> ranges, IoClass ioClass, String jobId) {
    Blob blob = section.blob();
    boolean isSmall = blob.sizeBytes() <= SMALL_FILE_BYTES;
    RoaringBitmap pages =
        disk.findMissingPages(
            blob,
            isSmall
                ? Pages.coverRange(blob, 0, blob.sizeBytes())
                : Pages.coverRanges(blob, ranges));
    if (pages.isEmpty() || !disk.canAdmit(Pages.countBytes(pages))) {
      return CompletableFuture.completedFuture(pages.isEmpty());
    }
    // Most batch input is read once, but every worker that scans a part of a file reads its footer.
    boolean isAdmitted =
        ioClass != IoClass.BATCH
            || section.equals(Section.ofMetadata(blob))
            || history.isReused(section);
    return fetcher
        .fetchPages(
            section,
            pages,
            isAdmitted ? PageFetcher.Mode.THROUGH_OWNERS : PageFetcher.Mode.CACHED_ONLY,
            ioClass,
            jobId)
        .thenApply(_ -> disk.findMissingPages(blob, pages).isEmpty());
  }

  @Override
  public CompletableFuture<Void> copyFromOwners(Blob blob, IoClass ioClass) {
    return fetcher.fetchPages(
        Section.ofMetadata(blob),
        Pages.coverRange(blob, 0, blob.sizeBytes()),
        PageFetcher.Mode.CACHED_ONLY,
        ioClass,
        "");
  }

  @Override
  public boolean tryRead(Blob blob, long position, byte[] destination, int offset, int length) {
    return disk.tryRead(blob, position, destination, offset, length);
  }

  @Override
  public boolean hasRanges(Blob blob, List<ByteRange> ranges) {
    return disk.findMissingPages(blob, Pages.coverRanges(blob, ranges)).isEmpty();
  }

  @Override
  public boolean tryReadInline(
      Blob blob, long position, byte[] destination, int offset, int length) {
    return disk.tryRead(blob, position, destination, offset, length, false);
  }

  /**
   * Caches the files of streams and of tables that queries read. Other batch output is cached only
   * while no query is active, because its copies would take network and disk bandwidth from the
   * queries.
   */
  @Override
  public @Nullable FileCopy startWriteThrough(
      String location, int rowGroupsPerSplit, IoClass ioClass) {
    if (!BlobStores.isRemote(location)
        || !disk.canAdmit(0)
        || !FeatureFlag.WRITE_THROUGH.isEnabled()) {
      return null;
    }
    if (ioClass == IoClass.CHECKPOINT) {
      history.recordStreamWrite(location);
    }
    if (history.isInQueriedTable(location)) {
      return new WrittenFileCopy(location, rowGroupsPerSplit, OfferReason.WRITTEN_TO_QUERIED_TABLE);
    }
    if (history.isInStreamTable(location)) {
      // In a large cluster, queries can read a table without ever scanning it on this worker.
      return new WrittenFileCopy(location, rowGroupsPerSplit, OfferReason.WRITTEN_BY_STREAM);
    }
    return ioClass == IoClass.BATCH && !history.hasActiveQueries()
        ? new WrittenFileCopy(location, rowGroupsPerSplit, OfferReason.WRITTEN)
        : null;
  }

  /** Stores a file on the local disk, from which its owners then copy it at their own rate. */
  private final class WrittenFileCopy implements FileCopy {
    private final String location;
    private final int rowGroupsPerSplit;
    private final OfferReason reason;
    private final PageWriter writer;

    WrittenFileCopy(String location, int rowGroupsPerSplit, OfferReason reason) {
      this.location = location;
      this.rowGroupsPerSplit = rowGroupsPerSplit;
      this.reason = reason;
      writer = new PageWriter(disk, new Blob(location, Long.MAX_VALUE, 0), 0);
    }

    @Override
    public void appendBytes(byte[] bytes, int offset, int length) {
      writer.write(bytes, offset, length);
    }

    /** Only the first owner gets an offer. It makes one to the second when a section is reused. */
    @Override
    public void finishFile(List<Long> rowGroupOffsets) {
      List<Long> splitOffsets =
          Lists.partition(rowGroupOffsets, rowGroupsPerSplit).stream().map(List::getFirst).toList();
      writer.storeBuffer();
      Blob blob = new Blob(location, writer.getPosition(), 0);
      for (int i = 0; i < splitOffsets.size(); i++) {
        Section section =
            Section.ofRowGroups(
                blob,
                i == 0 ? 0 : splitOffsets.get(i),
                i + 1 < splitOffsets.size() ? splitOffsets.get(i + 1) : blob.sizeBytes(),
                i * rowGroupsPerSplit);
        members.listOwners(section).stream()
            .limit(1)
            .forEach(owner -> sendOffer(owner, section, Pages.coverSection(section), reason));
      }
    }
  }

  private void sendOffer(Member owner, Section section, RoaringBitmap pages, OfferReason reason) {
    if (!members.isLocal(owner) && !pages.isEmpty()) {
      transport
          .getConnection(owner.address())
          .send(Lane.QUERY, new OfferPages(section, pages.toArray(), reason));
    }
  }

  private void handleMessage(CacheMessage message, MessageContext origin) {
    switch (message) {
      case ReadPages request -> server.handleRequest(request, origin);
      case OfferPages offer -> handleOffer(offer, origin.getConnection().getRemoteAddress());
    }
  }

  private void handleOffer(OfferPages offer, NodeAddress sender) {
    Blob blob = offer.section().blob();
    RoaringBitmap pages = RoaringBitmap.bitmapOf(offer.pages());
    boolean isReused = offer.reason() == OfferReason.REUSED;
    if (isReused && disk.isFullOfActiveData()) {
      // A second copy would evict the only copy of another section.
      return;
    }
    if (isReused) {
      disk.protectPages(blob, pages);
    } else {
      fetcher.recordWriter(blob, sender);
    }
    if (offer.reason() == OfferReason.WRITTEN_BY_STREAM) {
      return;
    }
    RoaringBitmap missingPages = disk.findMissingPages(blob, pages);
    missingPages.runOptimize();
    if (!missingPages.isEmpty() && disk.canAdmit(Pages.countBytes(missingPages))) {
      (offer.reason() == OfferReason.WRITTEN_TO_QUERIED_TABLE
              ? queriedFileCopies
              : backgroundCopies)
          .addCopy(new CopyQueue.Copy(sender, offer.section(), missingPages, isReused));
    }
  }

  @Override
  public void close() {
    queriedFileCopies.close();
    backgroundCopies.close();
    evictor.close();
  }
}
