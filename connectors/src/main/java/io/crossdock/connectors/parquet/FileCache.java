package io.crossdock.connectors.parquet;

import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The worker's cache of immutable file contents: decoded columns, footers, Bloom filters, page
 * indexes and deletion vectors. It lives in the free memory of the pool. Thread-safe.
 *
 * <p>Eviction is least recently used, and takes columns first: missing metadata adds a whole round
 * trip before a scan's reads. Filling the cache costs a full decode of the chunk, so a full cache
 * admits a column only if it is requested more often than the entry that it would replace.
 */
final class FileCache {
  /** The rest stays available to the in-memory copies of shuffle segments. */
  private static final double MAX_POOL_SHARE = 0.6;

  /** Metadata beyond this share of the cache is evicted before columns. */
  private static final double PROTECTED_METADATA_SHARE = 0.25;

  /** The time in which the limit for admissions grows from nothing to the capacity. */
  private static final double RECOVERY_NANOS = 120e9;

  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int COUNTER_COUNT = 1 << 18;
  private static final int MAX_REQUEST_COUNT = 15;

  private record Entry(Object value, long sizeBytes) {}

  private final MemoryPool pool;
  private final MemoryReservation reservation;
  private final long capacityBytes;
  private final SequencedMap<Object, Entry> columns = new LinkedHashMap<>(1024, 0.75f, true);
  private final SequencedMap<Object, Entry> metadata = new LinkedHashMap<>(1024, 0.75f, true);

  /** Recent requests by key hash. All counters are halved periodically. */
  private final byte[] requestCounts = new byte[COUNTER_COUNT];

  private int requestsSinceAging;
  private long sizeBytes;
  private long metadataBytes;

  /** The size to which tasks last shrank the cache, and when. */
  private long admissionLimitBytes;

  private long yieldTimeNanos = System.nanoTime();

  FileCache(MemoryPool pool) {
    this.pool = pool;
    this.reservation = pool.createReservation(MemoryClass.CACHE);
    this.capacityBytes = (long) (pool.getCapacityBytes() * MAX_POOL_SHARE);
    pool.addEvictor(this::yieldBytes);
    this.admissionLimitBytes = capacityBytes;
  }

  /** Counts a request for {@code key} and returns its value. */
  synchronized <T> @Nullable T findValue(Object key, Class<T> type) {
    int counter = getCounterIndex(key);
    requestCounts[counter] = (byte) Math.min(MAX_REQUEST_COUNT, requestCounts[counter] + 1);
    if (++requestsSinceAging == COUNTER_COUNT / 4) {
      requestsSinceAging = 0;
      for (int i = 0; i < COUNTER_COUNT; i++) {
        requestCounts[i] = (byte) (requestCounts[i] / 2);
      }
    }
    Entry entry = (type == CachedColumn.class ? columns : metadata).get(key);
    return entry == null ? null : type.cast(entry.value());
  }

  /** Returns true if a missing value is worth building, given its count of recent requests. */
  synchronized boolean shouldAdmit(Object key, long estimatedBytes, int minRequestCount) {
    int requestCount = requestCounts[getCounterIndex(key)];
    if (requestCount < minRequestCount || estimatedBytes > capacityBytes / 16) {
      return false;
    }
    long limitBytes =
        admissionLimitBytes
            + (long) ((System.nanoTime() - yieldTimeNanos) / RECOVERY_NANOS * capacityBytes);
    if (estimatedBytes <= Math.min(getFreeBytes(), limitBytes - sizeBytes)) {
      return true;
    }
    Map.Entry<Object, Entry> victim = getVictims().firstEntry();
    return victim != null
        && estimatedBytes < sizeBytes / 4
        && requestCount > requestCounts[getCounterIndex(victim.getKey())] + 2;
  }

  /** Stores a value if older entries can make room for it. */
  synchronized void putValue(Object key, Object value, long valueBytes) {
    long entryBytes = valueBytes + ENTRY_OVERHEAD_BYTES;
    SequencedMap<Object, Entry> entries = value instanceof CachedColumn ? columns : metadata;
    if (entries.containsKey(key) || entryBytes > sizeBytes + getFreeBytes()) {
      return;
    }
    evictBytes(entryBytes - getFreeBytes());
    if (reservation.tryResize(sizeBytes + entryBytes)) {
      entries.put(key, new Entry(value, entryBytes));
      sizeBytes += entryBytes;
      metadataBytes += entries == metadata ? entryBytes : 0;
    }
  }

  private long getFreeBytes() {
    return Math.min(capacityBytes - sizeBytes, pool.getCapacityBytes() - pool.getUsedBytes());
  }

  /**
   * Gives memory to tasks. They will soon need it again, so refilling it as soon as it is free
   * would transcode columns that are evicted before their next use.
   */
  private synchronized void yieldBytes(long byteCount) {
    evictBytes(byteCount);
    admissionLimitBytes = sizeBytes;
    yieldTimeNanos = System.nanoTime();
  }

  private synchronized void evictBytes(long byteCount) {
    long targetBytes = sizeBytes - byteCount;
    while (sizeBytes > Math.max(0, targetBytes)) {
      SequencedMap<Object, Entry> victims = getVictims();
      long entryBytes = victims.pollFirstEntry().getValue().sizeBytes();
      sizeBytes -= entryBytes;
      metadataBytes -= victims == metadata ? entryBytes : 0;
    }
    reservation.forceResize(sizeBytes);
  }

  private SequencedMap<Object, Entry> getVictims() {
    return columns.isEmpty() || metadataBytes > capacityBytes * PROTECTED_METADATA_SHARE
        ? metadata
        : columns;
  }

  private static int getCounterIndex(Object key) {
    return (key.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(COUNTER_COUNT - 1);
  }
}
