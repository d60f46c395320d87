package io.crossdock.execution.operator;

import com.google.common.base.Ticker;
import io.crossdock.storage.DeletedFiles;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A worker's cache of the hash tables of joins. It lives in the free memory of the pool, and evicts
 * the least recently used entries that have no lease. Thread-safe.
 */
public final class JoinInputCache {

  /** Identifies an immutable value of type {@code T}. */
  public interface Key<T> {

    Class<T> getValueType();

    /** Returns the locations of the files whose rows the value has. */
    default List<String> listFileLocations() {
      return List.of();
    }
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
    boolean hasDeletedFile;

    CacheEntry(Object value, long sizeBytes, long lastUseNanos) {
      this.value = value;
      this.sizeBytes = sizeBytes;
      this.lastUseNanos = lastUseNanos;
    }
  }

  private static final int POOL_DIVISOR = 4;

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
    pool.addEvictor(this::evictBytes);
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
    evictBytes(Math.max(valueBytes - freeBytes, entries.size() < MAX_ENTRY_COUNT ? 0 : 1));
    if (entries.size() < MAX_ENTRY_COUNT
        && sizeBytes + valueBytes <= capacityBytes
        && reservation.tryResize(sizeBytes + valueBytes)) {
      entries.put(key, new CacheEntry(value, valueBytes, ticker.read()));
      sizeBytes += valueBytes;
    }
  }

  public synchronized void evictIdleEntries() {
    long nowNanos = ticker.read();
    evictEntries(
        entry -> entry.hasDeletedFile || nowNanos - entry.lastUseNanos > IDLE_TIMEOUT.toNanos());
  }

  /** An entry with a lease leaves with a later {@link #evictIdleEntries}. */
  public synchronized void evictFiles(DeletedFiles files) {
    entries.forEach((key, entry) ->
        entry.hasDeletedFile |= key.listFileLocations().stream().anyMatch(files::coversPath));
    evictIdleEntries();
  }

  private synchronized void evictBytes(long byteCount) {
    long targetBytes = sizeBytes - byteCount;
    evictEntries(_ -> sizeBytes > targetBytes);
  }

  private void evictEntries(Predicate<CacheEntry> isEvicted) {
    Iterator<Map.Entry<Key<?>, CacheEntry>> iterator = entries.entrySet().iterator();
    while (iterator.hasNext()) {
      Map.Entry<Key<?>, CacheEntry> next = iterator.next();
      if (next.getValue().leaseCount.get() == 0 && isEvicted.test(next.getValue())) {
        sizeBytes -= next.getValue().sizeBytes;
        iterator.remove();
      }
    }
    reservation.forceResize(sizeBytes);
  }
}
