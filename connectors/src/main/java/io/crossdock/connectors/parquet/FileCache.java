package io.crossdock.connectors.parquet;

import com.google.common.base.Ticker;
import io.crossdock.connectors.cache.Blob;
import io.crossdock.storage.BlobLocations;
import io.crossdock.storage.DeletedFiles;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The worker's cache of immutable file contents: columns, partial aggregates, and metadata such as
 * footers, indexes and deletion vectors. It lives in the free memory of the pool. Thread-safe.
 *
 * <p>Columns are evicted first, the least frequently requested of them first, so one large scan
 * displaces nothing that is reused. Filling the cache costs a full decode of the chunk, so a full
 * cache admits a column only if it is requested more often than the one that it would replace.
 * Aggregates and metadata save far more work per byte; the least recently used are evicted.
 */
public final class FileCache {
  /** The key of a value that is evicted when the file that it was computed from is deleted. */
  public interface FileKey {
    String getLocation();
  }

  /** The key of a part of one file. */
  public interface BlobKey extends FileKey {
    Blob file();

    @Override
    default String getLocation() {
      return file().location();
    }
  }

  /**
   * Values that a reader decodes itself. They are admitted and evicted like a {@link CachedColumn}.
   */
  public record EncodedColumn(byte[] bytes) {}

  /** The rest stays available to the in-memory copies of shuffle segments. */
  private static final double MAX_POOL_SHARE = 0.6;

  /** Metadata or aggregates beyond this share of the cache are evicted before columns. */
  private static final double PROTECTED_SHARE = 0.25;

  /** A column that has fewer hits has not repaid its transcoding. */
  private static final int MIN_USEFUL_HIT_COUNT = 2;

  private static final double WASTE_HALF_LIFE_NANOS = 30e9;
  private static final long AGING_INTERVAL_NANOS = 600_000_000_000L;
  private static final int AGING_REQUESTS_PER_COLUMN = 32;
  private static final int MIN_AGING_REQUEST_COUNT = 1 << 14;

  /** During a repeated scan, equally frequent columns differ by up to this many requests. */
  private static final int REPLACEMENT_MARGIN = 2;

  /** Random requests make the counts of equally popular columns differ by more than a constant. */
  private static final double REPLACEMENT_FACTOR = 1.5;

  /** New columns leave this share of the pool free, or the next operator would evict them. */
  private static final double OPERATOR_POOL_SHARE = 0.15;

  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int COUNTER_COUNT = 1 << 18;
  private static final int MAX_REQUEST_COUNT = 63;

  private static final class Entry {
    final Object key;
    final Object value;
    final long sizeBytes;
    final Tier tier;

    /** 0 unless the value is a column. */
    int requestCount;

    long hitCount;

    Entry(Object key, Object value, long sizeBytes, Tier tier) {
      this.key = key;
      this.value = value;
      this.sizeBytes = sizeBytes;
      this.tier = tier;
    }
  }

  private static final class Tier {
    /** Each queue starts with its least recently used entry. */
    final List<SequencedSet<Entry>> queuesByRequestCount =
        Stream.<SequencedSet<Entry>>generate(LinkedHashSet::new)
            .limit(MAX_REQUEST_COUNT + 1)
            .toList();

    int entryCount;
    long sizeBytes;

    void addEntry(Entry entry, int requestCount) {
      entry.requestCount = requestCount;
      queuesByRequestCount.get(requestCount).add(entry);
      entryCount++;
      sizeBytes += entry.sizeBytes;
    }

    void removeEntry(Entry entry) {
      queuesByRequestCount.get(entry.requestCount).remove(entry);
      entryCount--;
      sizeBytes -= entry.sizeBytes;
    }

    Entry getVictim() {
      int requestCount = 0;
      while (queuesByRequestCount.get(requestCount).isEmpty()) {
        requestCount++;
      }
      return queuesByRequestCount.get(requestCount).getFirst();
    }
  }

  private final MemoryPool pool;
  private final MemoryReservation reservation;
  private final Ticker ticker;
  private final long capacityBytes;
  private final Map<Object, Entry> entries = new HashMap<>();

  /** Streams delete files after every checkpoint, and a scan of all entries would stop readers. */
  private final NavigableMap<String, Set<Entry>> entriesByLocation = new TreeMap<>();

  private final Tier columns = new Tier();
  private final Tier aggregates = new Tier();
  private final Tier metadata = new Tier();

  /** Recent requests for columns, by key hash. All counters are halved periodically. */
  private final byte[] requestCounts = new byte[COUNTER_COUNT];

  private int requestsSinceAging;
  private long agingTimeNanos;
  private long sizeBytes;

  /**
   * The columns that tasks evicted before they were useful, as of {@link #wasteTimeNanos}. The
   * limit for columns is lower by this amount, so the cache refills at once after one operator's
   * peak, but does not transcode in vain between frequent peaks.
   */
  private long wastedBytes;

  private long wasteTimeNanos;

  FileCache(MemoryPool pool, Ticker ticker) {
    this.pool = pool;
    this.ticker = ticker;
    this.reservation = pool.createReservation(MemoryClass.CACHE);
    this.capacityBytes = (long) (pool.getCapacityBytes() * MAX_POOL_SHARE);
    this.agingTimeNanos = ticker.read();
    this.wasteTimeNanos = agingTimeNanos;
    pool.addEvictor(byteCount -> yieldBytes(byteCount, false));
    pool.addFinalEvictor(byteCount -> yieldBytes(byteCount, true));
  }

  /** Counts a request for {@code key} and returns its value. */
  public synchronized <T> @Nullable T findValue(Object key, Class<T> type) {
    int requestCount =
        type == CachedColumn.class || type == EncodedColumn.class ? countRequest(key) : 0;
    Entry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entry.hitCount++;
    entry.tier.removeEntry(entry);
    entry.tier.addEntry(entry, requestCount);
    return type.cast(entry.value);
  }

  private int countRequest(Object key) {
    int agingRequestCount =
        Math.clamp(
            (long) AGING_REQUESTS_PER_COLUMN * columns.entryCount,
            MIN_AGING_REQUEST_COUNT,
            COUNTER_COUNT);
    if (++requestsSinceAging >= agingRequestCount
        || ticker.read() - agingTimeNanos > AGING_INTERVAL_NANOS) {
      halveRequestCounts();
    }
    int counter = getCounterIndex(key);
    requestCounts[counter] = (byte) Math.min(MAX_REQUEST_COUNT, requestCounts[counter] + 1);
    return requestCounts[counter];
  }

  private void halveRequestCounts() {
    requestsSinceAging = 0;
    agingTimeNanos = ticker.read();
    for (int i = 0; i < COUNTER_COUNT; i++) {
      requestCounts[i] = (byte) (requestCounts[i] / 2);
    }
    for (Entry entry : columns.queuesByRequestCount.stream().flatMap(Set::stream).toList()) {
      columns.removeEntry(entry);
      columns.addEntry(entry, entry.requestCount / 2);
    }
  }

  /** Returns true if a missing column is worth building, given its count of recent requests. */
  public synchronized boolean shouldAdmit(Object key, long estimatedBytes, int minRequestCount) {
    int requestCount = requestCounts[getCounterIndex(key)];
    if (requestCount < minRequestCount || estimatedBytes > capacityBytes / 16) {
      return false;
    }
    return estimatedBytes <= getFreeBytes(columns)
        || (estimatedBytes < columns.sizeBytes / 4
            && requestCount
                > columns.getVictim().requestCount * REPLACEMENT_FACTOR + REPLACEMENT_MARGIN);
  }

  /** Stores a value if other entries can make room for it. */
  public synchronized void putValue(Object key, Object value, long valueBytes) {
    Tier tier =
        switch (value) {
          case CachedColumn _, EncodedColumn _ -> columns;
          case AggregateCache.States _ -> aggregates;
          default -> metadata;
        };
    Entry entry = new Entry(key, value, valueBytes + ENTRY_OVERHEAD_BYTES, tier);
    long missingBytes = entry.sizeBytes - getFreeBytes(tier);
    if (entries.containsKey(key) || missingBytes > sizeBytes) {
      return;
    }
    evictBytes(missingBytes, tier != columns);
    if (reservation.tryResize(sizeBytes + entry.sizeBytes)) {
      entries.put(key, entry);
      if (key instanceof FileKey fileKey) {
        entriesByLocation.computeIfAbsent(fileKey.getLocation(), _ -> new HashSet<>()).add(entry);
      }
      tier.addEntry(entry, tier == columns ? requestCounts[getCounterIndex(key)] : 0);
      sizeBytes += entry.sizeBytes;
    }
  }

  public synchronized void removeValue(Object key) {
    Entry entry = entries.get(key);
    if (entry != null) {
      removeEntry(entry);
      reservation.forceResize(sizeBytes);
    }
  }

  /** Removes the contents of deleted files, and what was computed from them. */
  synchronized void evictFiles(DeletedFiles files) {
    if (files.isIncomplete()) {
      removeKeys(FileKey.class::isInstance);
    }
    for (String location : files.locations()) {
      BlobLocations.streamCoveredValues(entriesByLocation, location)
          .toList()
          .forEach(this::removeEntry);
    }
    reservation.forceResize(sizeBytes);
  }

  /** Visits every entry. */
  synchronized void removeKeys(Predicate<Object> isRemoved) {
    entries.values().stream()
        .filter(entry -> isRemoved.test(entry.key))
        .toList()
        .forEach(this::removeEntry);
    reservation.forceResize(sizeBytes);
  }

  private long getFreeBytes(Tier tier) {
    long limitBytes = capacityBytes - (tier == columns ? getWastedBytes() : 0);
    long poolLimitBytes =
        (long) (pool.getCapacityBytes() * (tier == columns ? 1 - OPERATOR_POOL_SHARE : 1));
    return Math.max(0, Math.min(limitBytes - sizeBytes, poolLimitBytes - pool.getUsedBytes()));
  }

  private long getWastedBytes() {
    return (long)
        (wastedBytes * Math.pow(0.5, (ticker.read() - wasteTimeNanos) / WASTE_HALF_LIFE_NANOS));
  }

  private synchronized void yieldBytes(long byteCount, boolean evictsProtectedEntries) {
    long unusedBytes = evictBytes(byteCount, evictsProtectedEntries);
    wastedBytes = Math.min(capacityBytes, getWastedBytes() + unusedBytes);
    wasteTimeNanos = ticker.read();
  }

  /** Returns the size of the evicted columns that were not useful. */
  private long evictBytes(long byteCount, boolean evictsProtectedEntries) {
    long targetBytes = Math.max(0, sizeBytes - byteCount);
    long unusedBytes = 0;
    while (sizeBytes > targetBytes) {
      Tier tier = findVictimTier(evictsProtectedEntries);
      if (tier == null) {
        break;
      }
      Entry victim = tier.getVictim();
      removeEntry(victim);
      unusedBytes +=
          tier == columns && victim.hitCount < MIN_USEFUL_HIT_COUNT ? victim.sizeBytes : 0;
    }
    reservation.forceResize(sizeBytes);
    return unusedBytes;
  }

  private @Nullable Tier findVictimTier(boolean evictsProtectedEntries) {
    Tier larger = aggregates.sizeBytes > metadata.sizeBytes ? aggregates : metadata;
    if (larger.sizeBytes > capacityBytes * PROTECTED_SHARE) {
      return larger;
    }
    return columns.entryCount > 0 ? columns : evictsProtectedEntries ? larger : null;
  }

  private void removeEntry(Entry entry) {
    entries.remove(entry.key);
    if (entry.key instanceof FileKey key) {
      entriesByLocation.computeIfPresent(
          key.getLocation(),
          (_, siblings) -> siblings.remove(entry) && siblings.isEmpty() ? null : siblings);
    }
    entry.tier.removeEntry(entry);
    sizeBytes -= entry.sizeBytes;
  }

  private static int getCounterIndex(Object key) {
    return (key.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(COUNTER_COUNT - 1);
  }
}
