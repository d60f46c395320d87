package io.crossdock.connectors.cache;

import static io.crossdock.connectors.cache.ExtentFile.EXTENT_BYTES;
import static io.crossdock.connectors.cache.ExtentFile.PAGE_COUNT;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.crossdock.connectors.cache.ExtentFile.ExtentKey;
import io.crossdock.storage.BlobLocations;
import io.crossdock.storage.Counter;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.storage.LocalFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pages of immutable objects on a worker's local disk, which survive a restart. Thread-safe. A
 * failure of the disk is a cache miss and never an error.
 *
 * <p>Eviction is a segmented LRU over extents. An extent is probationary until {@link
 * #protectPages} is called, so data that is written or read once never evicts data that is reused.
 * The capacity follows the free space of the file system; see {@link #adaptCapacity}.
 */
final class DiskCache {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);

  private static final double MAX_PROTECTED_SHARE = 0.9;

  /** Bounds the number of files, and the heap memory of their index. */
  private static final int MIN_EXTENT_WEIGHT_BYTES = 256 << 10;

  /** Bounds the dirty data, which delays the fsync of a checkpoint. Beyond it, writers sync. */
  private static final long MAX_UNSYNCED_BYTES = 128 << 20;

  /** The kernel writes back smaller amounts, which saves a journal commit for each small file. */
  private static final long MIN_SYNC_BYTES = 512 << 10;

  /** The share of the largest capacity that stays free for the writes between two adaptations. */
  private static final double FREE_SPACE_SHARE = 0.15;

  private static final int READ_BUFFER_BYTES = 8 * Pages.PAGE_BYTES;
  private static final Duration WRITE_RETRY_DELAY = Duration.ofSeconds(30);
  private static final Duration ACTIVE_PERIOD = Duration.ofMinutes(10);

  private static final Counter READ_BYTES = Counter.forName("disk_cache_read_bytes");
  private static final Counter WRITTEN_BYTES = Counter.forName("disk_cache_written_bytes");
  private static final Counter FAILURE_COUNT = Counter.forName("disk_cache_failure_count");

  /** The fields are guarded by the cache. */
  private static final class Extent {
    final String location;

    /** Unique, and starts with the location and a slash. */
    final String sortKey;

    final ExtentFile file;
    final RoaringBitmap pages;

    /** The pages that their owners have copied from this worker. */
    final RoaringBitmap copiedPages = new RoaringBitmap();

    long unsyncedBytes;

    /** The time of the last write or reuse. */
    long lastUseNanos = System.nanoTime() - ACTIVE_PERIOD.toNanos();

    Extent(String location, ExtentFile file, RoaringBitmap pages) {
      this.location = location;
      sortKey = location + "/" + file.path().getFileName();
      this.file = file;
      this.pages = pages;
    }

    long getWeightBytes() {
      return Math.max(MIN_EXTENT_WEIGHT_BYTES, Pages.countBytes(pages));
    }
  }

  /**
   * Extents in the order of their last insertion. An extent's weight is constant while it is in.
   */
  private static final class Segment {
    final SequencedMap<ExtentKey, Extent> extents = new LinkedHashMap<>();
    final NavigableMap<String, Extent> extentsBySortKey = new TreeMap<>();
    long sizeBytes;

    void addExtent(Extent extent) {
      extents.put(extent.file.key(), extent);
      extentsBySortKey.put(extent.sortKey, extent);
      sizeBytes += extent.getWeightBytes();
    }

    boolean removeExtent(Extent extent) {
      boolean isRemoved = extents.remove(extent.file.key(), extent);
      extentsBySortKey.remove(extent.sortKey);
      sizeBytes -= isRemoved ? extent.getWeightBytes() : 0;
      return isRemoved;
    }

    boolean isOldestActive() {
      return !extents.isEmpty()
          && System.nanoTime() - extents.firstEntry().getValue().lastUseNanos
              < ACTIVE_PERIOD.toNanos();
    }

    Extent removeOldest() {
      Extent extent = extents.firstEntry().getValue();
      removeExtent(extent);
      return extent;
    }
  }

  private final Path directory;
  private final long minCapacityBytes;
  private final long maxCapacityBytes;
  private volatile long capacityBytes;
  private final IoScheduler ioScheduler;
  private final Segment probationary = new Segment();
  private final Segment protectedSegment = new Segment();

  /** A fetch or a copy that started before a deletion must not store its pages after it. */
  private final Cache<String, Boolean> deletedLocations =
      CacheBuilder.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofMinutes(5)).build();

  private final Queue<ByteBuffer> freeBuffers = new ConcurrentLinkedQueue<>();
  private final AtomicLong syncingBytes = new AtomicLong();

  /** The size of the evicted extents whose files still exist. */
  private final AtomicLong evictingBytes = new AtomicLong();

  private volatile long writeRetryNanos = System.nanoTime();
  private volatile boolean hasLoggedFailure;

  /** Loads the extents in {@code directory}, and deletes its other files. Blocks. */
  DiskCache(Path directory, long minCapacityBytes, long maxCapacityBytes, IoScheduler ioScheduler) {
    this.directory = directory;
    this.minCapacityBytes = minCapacityBytes;
    this.maxCapacityBytes = maxCapacityBytes;
    capacityBytes = maxCapacityBytes;
    this.ioScheduler = ioScheduler;
    try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
      paths.toList().parallelStream().forEach(this::loadExtent);
    } catch (IOException | UncheckedIOException failure) {
      recordFailure(failure);
    }
  }

  /** Returns the bytes of the pages in {@code directory}, whose files are sparse. Blocks. */
  static long measureDirectory(Path directory) {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList().parallelStream().mapToLong(DiskCache::measureExtent).sum();
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }

  private static long measureExtent(Path path) {
    ExtentFile file = ExtentFile.parsePath(path);
    try {
      return file == null ? 0 : Pages.countBytes(file.readHeader().pages());
    } catch (IOException _) {
      return 0;
    }
  }

  private void loadExtent(Path path) {
    ExtentFile file = ExtentFile.parsePath(path);
    try {
      if (file != null && addLoadedExtent(file, file.readHeader())) {
        return;
      }
    } catch (IOException failure) {
      recordFailure(failure);
    }
    deleteFile(path);
  }

  private synchronized boolean addLoadedExtent(ExtentFile file, ExtentFile.Header header) {
    if (header.location().isEmpty() || findExtent(file.key()) != null) {
      return false;
    }
    (header.isProtected() ? protectedSegment : probationary)
        .addExtent(new Extent(header.location(), file, header.pages()));
    evictExtents();
    return true;
  }

  /** Returns whether {@code byteCount} new bytes would stay long enough to be read. */
  boolean canAdmit(long byteCount) {
    return Math.max(byteCount, MIN_EXTENT_WEIGHT_BYTES) <= capacityBytes * (1 - MAX_PROTECTED_SHARE)
        && System.nanoTime() - writeRetryNanos >= 0;
  }

  /** Grows the cache into the {@code freeBytes} of its file system, or yields space to others. */
  synchronized void adaptCapacity(long freeBytes) {
    long spareBytes =
        freeBytes + evictingBytes.get() - (long) (maxCapacityBytes * FREE_SPACE_SHARE);
    capacityBytes = Math.clamp(getSizeBytes() + spareBytes, minCapacityBytes, maxCapacityBytes);
    evictExtents();
  }

  synchronized long getSizeBytes() {
    return probationary.sizeBytes + protectedSegment.sizeBytes;
  }

  /** Returns the bytes that {@link #adaptCapacity} would free on a full file system. */
  long getReclaimableBytes() {
    return Math.max(0, getSizeBytes() - minCapacityBytes);
  }

  /** Returns whether a further protected extent would displace one that was used recently. */
  synchronized boolean isFullOfActiveData() {
    return protectedSegment.sizeBytes + EXTENT_BYTES > capacityBytes * MAX_PROTECTED_SHARE
        ? protectedSegment.isOldestActive()
        : getSizeBytes() + EXTENT_BYTES > capacityBytes && probationary.isOldestActive();
  }

  /**
   * Records that the owner of {@code pages} has copied them. A probationary extent that has only
   * such pages becomes the first to be evicted. Never blocks.
   */
  void recordCopy(Blob blob, RoaringBitmap pages) {
    listKeys(blob, pages).forEach(key -> recordCopy(key, pages));
  }

  private synchronized void recordCopy(ExtentKey key, RoaringBitmap pages) {
    Extent extent = probationary.extents.get(key);
    if (extent != null) {
      extent.copiedPages.or(pages);
      extent.copiedPages.runOptimize();
      if (extent.copiedPages.contains(extent.pages)) {
        extent.lastUseNanos = System.nanoTime() - ACTIVE_PERIOD.toNanos();
        probationary.extents.putFirst(key, extent);
      }
    }
  }

  /** Returns a new set with those of {@code pages} that are not cached. Never blocks. */
  RoaringBitmap findMissingPages(Blob blob, RoaringBitmap pages) {
    List<ExtentKey> keys = listKeys(blob, pages);
    RoaringBitmap missingPages = pages.clone();
    synchronized (this) {
      for (ExtentKey key : keys) {
        Extent extent = findExtent(key);
        if (extent != null) {
          missingPages.andNot(extent.pages);
        }
      }
    }
    return missingPages;
  }

  RoaringBitmap findCachedPages(Blob blob, RoaringBitmap pages) {
    return RoaringBitmap.andNot(pages, findMissingPages(blob, pages));
  }

  /** Makes the extents of {@code pages} the last to be evicted. Never blocks. */
  void protectPages(Blob blob, RoaringBitmap pages) {
    listKeys(blob, pages).forEach(this::protectExtent);
  }

  private synchronized void protectExtent(ExtentKey key) {
    Extent extent = findExtent(key);
    if (extent != null) {
      if (removeExtent(extent) == probationary) {
        ioScheduler.run(IoClass.REPLICATION, extent.file::writeProtectionFlag);
      }
      extent.lastUseNanos = System.nanoTime();
      protectedSegment.addExtent(extent);
      evictExtents();
    }
  }

  /** Returns false if a page of the range is missing or corrupt. Blocks. */
  boolean tryRead(Blob blob, long position, byte[] destination, int offset, int length) {
    return tryRead(blob, position, destination, offset, length, true);
  }

  /** Without {@code mayBlock}, also returns false if the kernel's page cache lacks a byte. */
  boolean tryRead(
      Blob blob, long position, byte[] destination, int offset, int length, boolean mayBlock) {
    if (position < 0
        || position + length > blob.sizeBytes()
        || !findMissingPages(blob, Pages.coverRange(blob, position, position + length)).isEmpty()) {
      return false;
    }
    HashCode blobHash = hashBlob(blob);
    for (int done = 0; done < length; ) {
      int index = (int) ((position + done) / EXTENT_BYTES);
      int start = (int) ((position + done) % EXTENT_BYTES);
      int count = Math.min(length - done, EXTENT_BYTES - start);
      int extentBytes =
          (int) Math.min(EXTENT_BYTES, blob.sizeBytes() - (long) index * EXTENT_BYTES);
      Extent extent = findExtent(new ExtentKey(blobHash, index));
      if (extent == null
          || !tryReadExtent(
              extent,
              start,
              ByteBuffer.wrap(destination, offset + done, count),
              extentBytes,
              mayBlock)) {
        return false;
      }
      done += count;
    }
    READ_BYTES.add(length);
    return true;
  }

  private boolean tryReadExtent(
      Extent extent, int position, ByteBuffer destination, int extentBytes, boolean mayBlock) {
    ByteBuffer buffer =
        Objects.requireNonNullElseGet(
            freeBuffers.poll(), () -> ByteBuffer.allocateDirect(READ_BUFFER_BYTES));
    try {
      if (!mayBlock) {
        return extent.file.tryReadRange(position, destination, extentBytes, buffer);
      }
      extent.file.readRange(position, destination, extentBytes, buffer);
      return true;
    } catch (IOException failure) {
      if (removeExtent(extent) != null) {
        deleteFile(extent.file.path());
        recordFailure(failure);
      }
      return false;
    } finally {
      freeBuffers.add(buffer);
    }
  }

  /**
   * Stores whole pages from the aligned {@code position} on; the last page of the object can be
   * short. Blocks.
   */
  void writePages(Blob blob, long position, byte[] source, int offset, int length) {
    HashCode blobHash = hashBlob(blob);
    for (int done = 0; done < length && canAdmit(0); ) {
      int start = (int) ((position + done) % EXTENT_BYTES);
      int count = Math.min(length - done, EXTENT_BYTES - start);
      Extent extent =
          openExtent(
              blob.location(), new ExtentKey(blobHash, (int) ((position + done) / EXTENT_BYTES)));
      try {
        extent.file.writePages(blob.location(), start, source, offset + done, count);
        syncExtent(extent.file, addPages(extent, position + done, count));
      } catch (IOException failure) {
        writeRetryNanos = System.nanoTime() + WRITE_RETRY_DELAY.toNanos();
        recordFailure(failure);
      }
      WRITTEN_BYTES.add(count);
      done += count;
    }
  }

  private synchronized Extent openExtent(String location, ExtentKey key) {
    Extent extent = findExtent(key);
    if (extent == null) {
      extent = new Extent(location, ExtentFile.create(directory, key), new RoaringBitmap());
      if (!isRecentlyDeleted(location)) {
        probationary.addExtent(extent);
      }
    }
    return extent;
  }

  /** Publishes written pages, and returns the number of bytes that the caller must sync. */
  private synchronized long addPages(Extent extent, long position, int length) {
    Segment segment = removeExtent(extent);
    if (segment == null) {
      // The extent was evicted during the write, which may have created its file again.
      deleteFile(extent.file.path());
      return 0;
    }
    extent.pages.add(
        position / Pages.PAGE_BYTES, Math.ceilDiv(position + length, Pages.PAGE_BYTES));
    extent.pages.runOptimize();
    extent.lastUseNanos = System.nanoTime();
    segment.addExtent(extent);
    evictExtents();
    extent.unsyncedBytes += length;
    long syncBytes = extent.unsyncedBytes < MIN_SYNC_BYTES ? 0 : extent.unsyncedBytes;
    extent.unsyncedBytes -= syncBytes;
    return syncBytes;
  }

  private void syncExtent(ExtentFile file, long byteCount) {
    if (byteCount == 0) {
      return;
    }
    Runnable sync =
        () -> {
          try {
            file.syncData();
          } catch (IOException failure) {
            LOG.debug("Cannot sync {}, which may have been evicted", file.path(), failure);
          } finally {
            syncingBytes.addAndGet(-byteCount);
          }
        };
    if (syncingBytes.addAndGet(byteCount) > MAX_UNSYNCED_BYTES) {
      sync.run();
    } else {
      ioScheduler.run(IoClass.REPLICATION, sync::run);
    }
  }

  private synchronized void evictExtents() {
    while (protectedSegment.sizeBytes > capacityBytes * MAX_PROTECTED_SHARE) {
      probationary.addExtent(protectedSegment.removeOldest());
    }
    while (getSizeBytes() > capacityBytes) {
      Extent extent = probationary.removeOldest();
      long byteCount = Pages.countBytes(extent.pages);
      evictingBytes.addAndGet(byteCount);
      deleteFile(extent.file.path()).whenComplete((_, _) -> evictingBytes.addAndGet(-byteCount));
    }
  }

  /** Evicts the deleted object at {@code location}, or all objects below it. Never blocks. */
  synchronized void evictLocation(String location) {
    deletedLocations.put(location, true);
    for (Segment segment : List.of(probationary, protectedSegment)) {
      for (Extent extent :
          List.copyOf(
              segment
                  .extentsBySortKey
                  .subMap(location + "/", location + (char) ('/' + 1))
                  .values())) {
        segment.removeExtent(extent);
        deleteFile(extent.file.path());
      }
    }
  }

  private boolean isRecentlyDeleted(String location) {
    return BlobLocations.streamPrefixes(location)
        .anyMatch(prefix -> deletedLocations.getIfPresent(prefix) != null);
  }

  synchronized Set<String> listLocations() {
    return Stream.of(probationary, protectedSegment)
        .flatMap(segment -> segment.extents.values().stream())
        .map(extent -> extent.location)
        .collect(Collectors.toSet());
  }

  private synchronized @Nullable Extent findExtent(ExtentKey key) {
    Extent extent = protectedSegment.extents.get(key);
    return extent != null ? extent : probationary.extents.get(key);
  }

  /** Returns the segment that had {@code extent}, or null if the extent has been evicted. */
  private synchronized @Nullable Segment removeExtent(Extent extent) {
    if (protectedSegment.removeExtent(extent)) {
      return protectedSegment;
    }
    return probationary.removeExtent(extent) ? probationary : null;
  }

  private CompletableFuture<?> deleteFile(Path path) {
    return ioScheduler.run(IoClass.BATCH, () -> LocalFiles.deleteRecursively(path));
  }

  private static List<ExtentKey> listKeys(Blob blob, RoaringBitmap pages) {
    HashCode blobHash = hashBlob(blob);
    List<ExtentKey> keys = new ArrayList<>();
    for (long page = pages.nextValue(0); page >= 0; ) {
      int index = (int) (page / PAGE_COUNT);
      keys.add(new ExtentKey(blobHash, index));
      page = pages.nextValue((index + 1) * PAGE_COUNT);
    }
    return keys;
  }

  /** A unique location needs no size, so its pages can be stored while it is being written. */
  private static HashCode hashBlob(Blob blob) {
    return Hashing.sha256()
        .newHasher()
        .putLong(blob.contentVersion())
        .putLong(blob.contentVersion() == 0 ? 0 : blob.sizeBytes())
        .putString(blob.location(), StandardCharsets.UTF_8)
        .hash();
  }

  private void recordFailure(Exception failure) {
    FAILURE_COUNT.add(1);
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LOG.warn("The disk cache in {} failed; its pages are fetched again", directory, failure);
    }
  }
}
