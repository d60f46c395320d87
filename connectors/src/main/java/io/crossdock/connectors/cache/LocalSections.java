package io.crossdock.connectors.cache;

import static io.crossdock.connectors.cache.EvictionOrder.NO_RANK;
import static io.crossdock.connectors.cache.EvictionOrder.RELEASED_RANK;
import static io.crossdock.connectors.cache.SectionSummary.REUSED_COUNT;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crossdock.plan.scan.ShardSet;
import io.crossdock.storage.BlobLocations;
import io.crossdock.storage.Counter;
import io.crossdock.storage.DirectFiles;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.storage.LocalFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sections on a worker's local disk, which survive a restart. Thread-safe. A failure of the
 * disk is a miss and never an error. Only the methods that say so block.
 */
final class LocalSections {
  private static final Logger LOG = LoggerFactory.getLogger(LocalSections.class);

  /** The share of the largest capacity that stays free for the writes between two adaptations. */
  private static final double FREE_SPACE_SHARE = 0.15;

  /** A larger read would evict its own pages. */
  private static final double MAX_ADMITTED_SHARE = 0.1;

  private static final int WRITES_PER_CORE = 8;
  private static final Duration WRITE_RETRY_DELAY = Duration.ofSeconds(30);

  /** After this time without a scan, a section counts as never scanned. */
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(25);

  private static final Counter WRITTEN_BYTES = Counter.forName("disk_cache_written_bytes");
  private static final Counter EVICTED_BYTES = Counter.forName("disk_cache_evicted_bytes");
  private static final Counter FAILURE_COUNT = Counter.forName("disk_cache_failure_count");

  private final ShardStore.Config config;
  private final IoScheduler ioScheduler;
  private final DirectFiles files;
  private final NavigableMap<String, List<StoredSection>> sectionsByLocation = new TreeMap<>();
  private final EvictionOrder order = new EvictionOrder();

  /** The sections whose use has changed since their summaries were written and offered. */
  private final Set<StoredSection> changedSections = new LinkedHashSet<>();

  /** A fetch or a copy that started before a deletion must not store its pages after it. */
  private final Cache<String, Boolean> deletedLocations =
      CacheBuilder.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofMinutes(5)).build();

  /** The size of the evicted sections whose files still exist. */
  private final AtomicLong evictingBytes = new AtomicLong();

  /** Each write holds a direct buffer, and downloads have no limit on their threads. */
  private final Semaphore writePermits;

  private volatile CacheMembers members;
  private volatile long capacityBytes;
  private volatile long writeRetryNanos = System.nanoTime();
  private volatile boolean hasLoggedFailure;
  private long objectVersion;

  /** Loads the sections in the directory, and deletes its other files. Blocks. */
  LocalSections(ShardStore.Config config, CacheMembers members, IoScheduler ioScheduler) {
    this.config = config;
    this.members = members;
    this.ioScheduler = ioScheduler;
    capacityBytes = config.maxCapacityBytes();
    writePermits = new Semaphore(WRITES_PER_CORE * config.coreCount());
    files = DirectFiles.probeDirectory(config.directory());
    try (Stream<Path> paths = Files.list(config.directory())) {
      paths.toList().parallelStream().forEach(this::loadSection);
    } catch (IOException | UncheckedIOException failure) {
      recordFailure(failure);
    }
  }

  /** Returns the bytes of the pages in {@code directory}, whose files are sparse. Blocks. */
  static long measureDirectory(Path directory) {
    DirectFiles files = DirectFiles.probeDirectory(directory);
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList().parallelStream()
          .map(path -> tryOpenSection(files, path))
          .mapToLong(stored -> stored == null ? 0 : Pages.countBytes(stored.pages))
          .sum();
    } catch (IOException | UncheckedIOException _) {
      return 0;
    }
  }

  private static @Nullable StoredSection tryOpenSection(DirectFiles files, Path path) {
    try {
      SectionFile file = SectionFile.parsePath(files, path);
      return new StoredSection(file, file.readSummary());
    } catch (IOException | RuntimeException failure) {
      LOG.debug("{} is damaged, or of another release", path, failure);
      return null;
    }
  }

  private void loadSection(Path path) {
    StoredSection stored = tryOpenSection(files, path);
    if (stored == null) {
      deleteFile(path);
    } else {
      synchronized (this) {
        addSection(stored);
        evictSections();
      }
    }
  }

  CacheMembers getMembers() {
    return members;
  }

  synchronized void setMembers(CacheMembers newMembers) {
    boolean isNewMap = !newMembers.map.equals(members.map);
    members = newMembers;
    if (isNewMap) {
      order.listSections().stream()
          .filter(stored -> stored.rank != computeRank(stored))
          .forEach(this::updateRank);
    }
  }

  /** A worker that is not yet in the map keeps what an earlier process has stored. */
  private int computeRank(StoredSection stored) {
    return EvictionOrder.computeRank(
        members.isInMap() ? members.findRole(stored.section) : CacheMembers.Role.FIRST,
        stored.useCount);
  }

  private void updateRank(StoredSection stored) {
    if (stored.rank != RELEASED_RANK) {
      stored.releaseNanos = System.nanoTime();
    }
    order.putSection(stored, computeRank(stored));
  }

  /** Returns whether {@code byteCount} new bytes would stay long enough to be read. */
  boolean canStore(long byteCount) {
    return byteCount < capacityBytes * MAX_ADMITTED_SHARE
        && System.nanoTime() - writeRetryNanos >= 0;
  }

  /** Returns whether bytes that no scan awaits would evict only sections of a lower rank. */
  synchronized boolean hasRoom(Section section, int useCount, long byteCount) {
    CacheMembers.Role role = members.findRole(section);
    if (role == CacheMembers.Role.NONE || !canStore(0) || isDeleted(section.blob())) {
      return false;
    }
    StoredSection victim =
        order.getSizeBytes() + byteCount <= capacityBytes ? null : order.findVictim(capacityBytes);
    return victim == null
        ? byteCount <= capacityBytes
        : victim.rank < EvictionOrder.computeRank(role, useCount);
  }

  /** Grows the store into the {@code freeBytes} of its file system, or yields space to others. */
  synchronized void adaptCapacity(long freeBytes) {
    long spareBytes =
        freeBytes + evictingBytes.get() - (long) (config.maxCapacityBytes() * FREE_SPACE_SHARE);
    capacityBytes =
        Math.clamp(
            getSizeBytes() + spareBytes, config.minCapacityBytes(), config.maxCapacityBytes());
    evictSections();
  }

  synchronized long getSizeBytes() {
    return order.getSizeBytes();
  }

  private List<StoredSection> findSections(Blob blob) {
    List<StoredSection> found = new ArrayList<>();
    for (StoredSection stored : sectionsByLocation.getOrDefault(blob.location(), List.of())) {
      if (stored.section.blob().hasSameContents(blob)) {
        found.add(stored);
      }
    }
    return found;
  }

  /** Returns a new set with those of {@code pages} that no section of {@code blob} has. */
  synchronized RoaringBitmap findMissingPages(Blob blob, RoaringBitmap pages) {
    RoaringBitmap missingPages = pages.clone();
    findSections(blob).forEach(stored -> missingPages.andNot(stored.pages));
    return missingPages;
  }

  /** Counts a scan, also for the metadata of its file. Returns whether the section is stored. */
  synchronized boolean recordScan(Section section) {
    boolean isStored = false;
    for (StoredSection stored : findSections(section.blob())) {
      boolean isScanned = stored.section.placementHash() == section.placementHash();
      if (isScanned || stored.section.isShared()) {
        isStored |= isScanned && stored.section.isShared() == section.isShared();
        recordUse(stored, stored.useCount + 1);
      }
    }
    return isStored;
  }

  /** Records that a scan has needed {@code pages}, which makes them worth a second replica. */
  synchronized void recordRead(Blob blob, RoaringBitmap pages) {
    for (StoredSection stored : findSections(blob)) {
      RoaringBitmap readPages = RoaringBitmap.and(pages, stored.pages);
      if (!readPages.isEmpty()) {
        addReadPages(stored, readPages);
        recordUse(stored, blob.isDerived() ? REUSED_COUNT : 1);
      }
    }
  }

  private void recordUse(StoredSection stored, int minUseCount) {
    if (stored.useCount < Math.min(minUseCount, REUSED_COUNT)) {
      stored.useCount = Math.min(minUseCount, REUSED_COUNT);
      changedSections.add(stored);
    }
    stored.lastUseNanos = System.nanoTime();
    updateRank(stored);
  }

  /** Adopts the read pages of the source of a copy, and at least {@code minUseCount}. */
  synchronized void mergeUse(SectionSummary source, int minUseCount) {
    StoredSection stored = findSection(source.section());
    if (stored != null) {
      addReadPages(stored, RoaringBitmap.and(Pages.coverRuns(source.readPages()), stored.pages));
      if (stored.useCount < minUseCount) {
        recordUse(stored, minUseCount);
      }
    }
  }

  private void addReadPages(StoredSection stored, RoaringBitmap pages) {
    if (!stored.section.blob().isDerived() && !stored.readPages.contains(pages)) {
      stored.readPages.or(pages);
      stored.readPages.runOptimize();
      changedSections.add(stored);
    }
  }

  /** Makes the sections of a file whose write has ended known to their other replicas. */
  synchronized void recordWrite(Blob blob) {
    changedSections.addAll(findSections(blob));
  }

  /** Passes the stored {@code pages} to {@code sink}, and returns the others. Blocks. */
  RoaringBitmap readPages(Blob blob, RoaringBitmap pages, PageSink sink) {
    RoaringBitmap missingPages = pages.clone();
    selectSources(blob, pages)
        .forEach((stored, storedPages) -> {
          try {
            stored.file.readPages(storedPages, sink);
            missingPages.andNot(storedPages);
          } catch (IOException failure) {
            if (removeSection(stored)) {
              recordFailure(failure);
            }
          }
        });
    return missingPages;
  }

  /** Adjacent sections both have the page at their boundary, so one file usually has all pages. */
  private synchronized Map<StoredSection, RoaringBitmap> selectSources(
      Blob blob, RoaringBitmap pages) {
    Map<StoredSection, RoaringBitmap> sources = new LinkedHashMap<>();
    RoaringBitmap remainingPages = pages.clone();
    for (StoredSection stored : findSections(blob)) {
      if (stored.pages.contains(pages)) {
        return Map.of(stored, pages);
      }
      if (RoaringBitmap.intersects(stored.pages, remainingPages)) {
        sources.put(stored, RoaringBitmap.and(stored.pages, remainingPages));
        remainingPages.andNot(stored.pages);
      }
    }
    return sources;
  }

  /** Returns a sink that stores pages of {@code section}, which starts with {@code useCount}. */
  PageSink createWriter(Section section, int useCount) {
    return (run, source, strideBytes) -> writePages(section, useCount, run, source, strideBytes);
  }

  /** Returns whether the pages were stored. Blocks. */
  boolean writePages(
      Section section, int useCount, Pages.Run run, ByteBuffer source, int strideBytes) {
    StoredSection stored = canStore(0) ? openSection(section, useCount) : null;
    if (stored == null) {
      return false;
    }
    writePermits.acquireUninterruptibly();
    try {
      stored.file.writePages(run, source, strideBytes);
      WRITTEN_BYTES.add((long) run.getPageCount() * Pages.PAGE_BYTES);
      if (addPages(stored, run)) {
        writeSummary(stored);
        return true;
      }
    } catch (IOException failure) {
      if (removeSection(stored)) {
        writeRetryNanos = System.nanoTime() + WRITE_RETRY_DELAY.toNanos();
        recordFailure(failure);
      }
    } finally {
      writePermits.release();
    }
    // The section was evicted during the write, which may have created its file again.
    deleteFile(stored.file.path());
    return false;
  }

  /** The lock of the file keeps an older summary from replacing a newer one. */
  private void writeSummary(StoredSection stored) throws IOException {
    synchronized (stored.file) {
      stored.file.writeSummary(createSummary(stored));
    }
  }

  private synchronized SectionSummary createSummary(StoredSection stored) {
    return stored.createSummary();
  }

  private synchronized @Nullable StoredSection openSection(Section section, int useCount) {
    StoredSection stored = findSection(section);
    if (stored == null && !isDeleted(section.blob())) {
      stored =
          new StoredSection(
              SectionFile.create(files, config.directory()),
              new SectionSummary(section, List.of(), List.of(), useCount));
      addSection(stored);
    }
    return stored;
  }

  private @Nullable StoredSection findSection(Section section) {
    return findSections(section.blob()).stream()
        .filter(stored ->
            stored.section.placementHash() == section.placementHash()
                && stored.section.isShared() == section.isShared())
        .findFirst()
        .orElse(null);
  }

  private void addSection(StoredSection stored) {
    sectionsByLocation
        .computeIfAbsent(stored.section.blob().location(), _ -> new ArrayList<>(1))
        .add(stored);
    updateRank(stored);
  }

  /** Publishes written pages. Returns false if the section has been evicted. */
  private synchronized boolean addPages(StoredSection stored, Pages.Run run) {
    if (stored.rank != NO_RANK) {
      stored.pages.add((long) run.firstPage(), run.endPage());
      stored.pages.runOptimize();
      objectVersion += stored.isCompleteObject() ? 1 : 0;
      updateRank(stored);
      evictSections();
    }
    return stored.rank != NO_RANK;
  }

  private void evictSections() {
    while (order.getSizeBytes() > capacityBytes) {
      StoredSection victim = order.findVictim(capacityBytes);
      if (victim != null) {
        EVICTED_BYTES.add(victim.weightBytes);
        removeSection(victim);
      }
    }
  }

  /** Returns false if the section has been removed already. */
  private synchronized boolean removeSection(StoredSection stored) {
    if (stored.rank == NO_RANK) {
      return false;
    }
    order.removeSection(stored);
    changedSections.remove(stored);
    sectionsByLocation.computeIfPresent(
        stored.section.blob().location(),
        (_, sections) -> sections.remove(stored) && sections.isEmpty() ? null : sections);
    objectVersion += stored.isCompleteObject() ? 1 : 0;
    long byteCount = Pages.countBytes(stored.pages);
    evictingBytes.addAndGet(byteCount);
    deleteFile(stored.file.path()).whenComplete((_, _) -> evictingBytes.addAndGet(-byteCount));
    return true;
  }

  /** Evicts the deleted object at {@code location}, or all objects below it. */
  synchronized void evictLocation(String location) {
    deletedLocations.put(location, true);
    BlobLocations.streamCoveredValues(sectionsByLocation, location)
        .toList()
        .forEach(this::removeSection);
  }

  private boolean isDeleted(Blob blob) {
    return BlobLocations.streamPrefixes(blob.location())
        .anyMatch(prefix -> deletedLocations.getIfPresent(prefix) != null);
  }

  /** Removes the shards that this worker has not held for {@code delay}, and demotes idle data. */
  synchronized void expireSections(Duration delay) {
    long nowNanos = System.nanoTime();
    for (StoredSection stored : order.listSections()) {
      if (stored.rank == RELEASED_RANK && nowNanos - stored.releaseNanos >= delay.toNanos()) {
        removeSection(stored);
      } else if (stored.useCount > 0 && nowNanos - stored.lastUseNanos > IDLE_TIMEOUT.toNanos()) {
        stored.useCount = 0;
        changedSections.add(stored);
        updateRank(stored);
      }
    }
  }

  /** Writes and returns the summaries that have changed since the previous call. Blocks. */
  List<SectionSummary> flushSummaries() {
    List<StoredSection> changed;
    synchronized (this) {
      changed = List.copyOf(changedSections);
      changedSections.clear();
    }
    for (StoredSection stored : changed) {
      try {
        writeSummary(stored);
      } catch (IOException failure) {
        LOG.debug("Cannot update {}, which may have been evicted", stored.file.path(), failure);
      }
    }
    return changed.stream().map(this::createSummary).toList();
  }

  /** Returns the sections of {@code shards}, and the metadata of their files. */
  synchronized List<SectionSummary> listSummaries(ShardSet shards) {
    List<SectionSummary> summaries = new ArrayList<>();
    for (List<StoredSection> sections : sectionsByLocation.values()) {
      if (sections.stream().anyMatch(stored -> isInShards(stored, shards))) {
        sections.stream()
            .filter(stored ->
                isInShards(stored, shards)
                    || stored.section.equals(Section.ofMetadata(stored.section.blob())))
            .forEach(stored -> summaries.add(stored.createSummary()));
      }
    }
    return summaries;
  }

  private static boolean isInShards(StoredSection stored, ShardSet shards) {
    return !stored.section.isShared() && shards.containsHash(stored.section.placementHash());
  }

  /** Returns the bytes of each of {@code shardCount} shards, without the shared sections. */
  synchronized long[] measureShards(int shardCount) {
    long[] byteCounts = new long[shardCount];
    for (StoredSection stored : order.listSections()) {
      byteCounts[ShardSet.findShard(stored.section.placementHash(), shardCount)] +=
          stored.section.isShared() ? 0 : Pages.countBytes(stored.pages);
    }
    return byteCounts;
  }

  synchronized List<Section> listObjects() {
    return BlobLocations.streamPrefixedValues(sectionsByLocation, Blob.DERIVED_PREFIX)
        .filter(StoredSection::isCompleteObject)
        .map(stored -> stored.section)
        .toList();
  }

  synchronized long getObjectVersion() {
    return objectVersion;
  }

  synchronized Set<String> listLocations() {
    return new HashSet<>(sectionsByLocation.keySet());
  }

  synchronized boolean hasLocation(String location) {
    return sectionsByLocation.containsKey(location);
  }

  private CompletableFuture<?> deleteFile(Path path) {
    return ioScheduler.run(IoClass.BATCH, () -> LocalFiles.deleteRecursively(path));
  }

  private void recordFailure(Exception failure) {
    FAILURE_COUNT.add(1);
    if (!hasLoggedFailure) {
      hasLoggedFailure = true;
      LOG.warn(
          "The shard store in {} failed; its pages are fetched again", config.directory(), failure);
    }
  }
}
