package io.crossdock.execution.operator;

import com.google.common.base.Ticker;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A worker's cache of table data in the forms that joins and aggregations read. It lives in the
 * free memory of the pool, and evicts the least recently used entries that have no lease.
 * Thread-safe.
 */
public final class JoinInputCache {
  /**
   * The kinds of entries, in the order of eviction. An entry never displaces one of a later kind.
   */
  public enum Kind {
    /** Rebuilt from local data. */
    HASH_TABLE,
    /** Rebuilt by a scan of the whole table on all workers. */
    PARTITION
  }

  /** Identifies an immutable value of type {@code T}. */
  public interface Key<T> {
    Kind getKind();

    Class<T> getValueType();
  }

  /** Keeps a value in the cache, and so in the pool's accounts, until it is closed. */
  public record Lease<T>(T value, Runnable releaseAction) implements AutoCloseable {
    @Override
    public void close() {
      releaseAction.run();
    }
  }

  private static final class CacheEntry {
    final Object value;
    final long sizeBytes;
    final AtomicInteger leaseCount = new AtomicInteger();
    long lastUseNanos;

    CacheEntry(Object value, long sizeBytes, long lastUseNanos) {
      this.value = value;
      this.sizeBytes = sizeBytes;
      this.lastUseNanos = lastUseNanos;
    }
  }

  private static final int POOL_DIVISOR = 4;

  /** Bounds the list of partitions in each heartbeat. */
  private static final int MAX_ENTRY_COUNT = 4096;

  /** Frees the entries of table versions that no query reads any more. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

  private final MemoryPool pool;
  private final MemoryReservation reservation;
  private final Ticker ticker;
  private final Map<Key<?>, CacheEntry> entries = new LinkedHashMap<>(64, 0.75f, true);
  private long sizeBytes;

  public JoinInputCache(MemoryPool pool, Ticker ticker) {
    this.pool = pool;
    this.ticker = ticker;
    reservation = pool.createReservation(MemoryClass.CACHE);
    pool.addEvictor(byteCount -> evictBytes(byteCount, Kind.PARTITION));
  }

  /** Returns null if {@code key} has no value. */
  public synchronized <T> @Nullable Lease<T> acquireValue(Key<T> key) {
    CacheEntry entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    entry.leaseCount.incrementAndGet();
    entry.lastUseNanos = ticker.read();
    return new Lease<>(key.getValueType().cast(entry.value), entry.leaseCount::decrementAndGet);
  }

  /** Stores a value if older entries can make room for it. */
  public synchronized <T> void putValue(Key<T> key, T value, long valueBytes) {
    long capacityBytes = pool.getCapacityBytes() / POOL_DIVISOR;
    if (entries.containsKey(key) || valueBytes > capacityBytes) {
      return;
    }
    long freeBytes =
        Math.min(capacityBytes - sizeBytes, pool.getCapacityBytes() - pool.getUsedBytes());
    evictBytes(
        Math.max(valueBytes - freeBytes, entries.size() < MAX_ENTRY_COUNT ? 0 : 1), key.getKind());
    if (entries.size() < MAX_ENTRY_COUNT
        && sizeBytes + valueBytes <= capacityBytes
        && reservation.tryResize(sizeBytes + valueBytes)) {
      entries.put(key, new CacheEntry(value, valueBytes, ticker.read()));
      sizeBytes += valueBytes;
    }
  }

  /**
   * Replaces the value of {@code key}, unless it has been evicted. Its current leases keep the old
   * value.
   */
  public synchronized <T> void replaceValue(Key<T> key, T value, long valueBytes) {
    CacheEntry previous = entries.remove(key);
    if (previous != null) {
      sizeBytes -= previous.sizeBytes;
      reservation.forceResize(sizeBytes);
      putValue(key, value, valueBytes);
    }
  }

  /** Returns the entries whose keys are of {@code keyType}. That does not count as a use. */
  public synchronized <T, K extends Key<T>> Map<K, T> listValues(Class<K> keyType) {
    Map<K, T> values = new HashMap<>();
    entries.forEach((key, entry) -> {
      if (keyType.isInstance(key)) {
        values.put(keyType.cast(key), keyType.cast(key).getValueType().cast(entry.value));
      }
    });
    return values;
  }

  public synchronized void evictIdleEntries() {
    long nowNanos = ticker.read();
    evictEntries((_, entry) -> nowNanos - entry.lastUseNanos > IDLE_TIMEOUT.toNanos());
  }

  private synchronized void evictBytes(long byteCount, Kind lastKind) {
    long targetBytes = sizeBytes - byteCount;
    for (Kind kind : EnumSet.range(Kind.HASH_TABLE, lastKind)) {
      evictEntries((key, _) -> sizeBytes > targetBytes && key.getKind() == kind);
    }
  }

  private void evictEntries(BiPredicate<Key<?>, CacheEntry> isEvicted) {
    Iterator<Map.Entry<Key<?>, CacheEntry>> iterator = entries.entrySet().iterator();
    while (iterator.hasNext()) {
      Map.Entry<Key<?>, CacheEntry> next = iterator.next();
      if (next.getValue().leaseCount.get() == 0 && isEvicted.test(next.getKey(), next.getValue())) {
        sizeBytes -= next.getValue().sizeBytes;
        iterator.remove();
      }
    }
    reservation.forceResize(sizeBytes);
  }
}
