package io.crossdock.vector.memory;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for a worker's large allocations. Thread-safe. It allocates nothing itself.
 *
 * <p>Under pressure it evicts cache, and then asks revocable reservations to spill in {@link
 * MemoryClass} order, largest first. A request that lower classes can cover is granted at once, up
 * to a bounded overdraft, so that a query does not spill because a batch job has not spilled yet.
 * Evictors and listeners run outside the pool's lock.
 *
 * <p>A revocable reservation grows only while it leaves as much memory as it holds. Its operator
 * stops being revocable once it produces output, and the operators after it in the same task would
 * otherwise wait forever for that memory.
 */
public final class MemoryPool {
  /** A cache that frees memory on demand. */
  @FunctionalInterface
  public interface Evictor {
    /**
     * Drops about {@code byteCount} bytes and shrinks its CACHE reservation before it returns. Runs
     * on the thread of any other consumer, so it must not block.
     */
    void evictBytes(long byteCount);
  }

  private static final int OVERDRAFT_DIVISOR = 10;

  /** Spilling a smaller reservation costs more than it frees. */
  private static final long MIN_REVOCABLE_BYTES = 1 << 20;

  private static final long WAIT_TIMEOUT_SECONDS = 10;

  private record Waiter(
      MemoryReservation reservation, long sizeBytes, CompletableFuture<Void> result) {}

  private final long capacityBytes;
  private final long[] classBytes = new long[MemoryClass.values().length];
  private final Set<MemoryReservation> revocables = new LinkedHashSet<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private final List<Evictor> evictors = new CopyOnWriteArrayList<>();
  private int finalEvictorIndex;
  private volatile long usedBytes;

  public MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns an empty reservation. */
  public MemoryReservation createReservation(MemoryClass memoryClass) {
    return new MemoryReservation(this, memoryClass);
  }

  /** Returns whether an asynchronous request waits for memory. */
  public synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Adds a cache. Caches are evicted in the order of their registration. */
  public synchronized void addEvictor(Evictor evictor) {
    evictors.add(finalEvictorIndex++, evictor);
  }

  /** Adds a cache that is evicted after all those of {@link #addEvictor}. */
  public void addFinalEvictor(Evictor evictor) {
    evictors.add(evictor);
  }

  void evictCaches() {
    evictors.forEach(evictor -> evictor.evictBytes(capacityBytes));
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  public synchronized long getUsedBytes(MemoryClass memoryClass) {
    return classBytes[memoryClass.ordinal()];
  }

  boolean resize(MemoryReservation reservation, long sizeBytes, boolean force) {
    if (sizeBytes == reservation.sizeBytes) {
      return true;
    }
    List<Runnable> callbacks = new ArrayList<>(0);
    boolean granted = true;
    boolean isCache = reservation.memoryClass == MemoryClass.CACHE;
    synchronized (this) {
      if (reservation.closed) {
        return true;
      }
      long growth = sizeBytes - reservation.sizeBytes;
      if (growth < 0) {
        setSize(reservation, sizeBytes);
        reservation.revocationRequested = false;
        serveWaiters(callbacks);
      } else if (force) {
        setSize(reservation, sizeBytes);
        requestRevocations(getPinnedBytes() - capacityBytes, MemoryClass.STREAM, callbacks);
      } else {
        long headroomBytes = reservation.revocationListener == null ? 0 : sizeBytes;
        granted =
            isCache
                ? usedBytes + growth <= capacityBytes
                : makeRoom(reservation.memoryClass, growth + headroomBytes, callbacks);
        if (granted) {
          setSize(reservation, sizeBytes);
        }
      }
    }
    if (!isCache) {
      evictExcess();
    }
    callbacks.forEach(Runnable::run);
    return granted;
  }

  /**
   * Returns whether {@code growth} can be granted now, and revokes from lower classes if needed.
   */
  private boolean makeRoom(MemoryClass memoryClass, long growth, List<Runnable> callbacks) {
    long deficit = getPinnedBytes() + getAwaitedBytes() + growth - capacityBytes;
    if (deficit <= 0) {
      return true;
    }
    MemoryClass lowerClass = MemoryClass.values()[memoryClass.ordinal() - 1];
    return requestRevocations(deficit, lowerClass, callbacks)
        && deficit <= capacityBytes / OVERDRAFT_DIVISOR;
  }

  /** Returns whether the requested revocations, earlier ones included, cover {@code deficit}. */
  private boolean requestRevocations(
      long deficit, MemoryClass highestClass, List<Runnable> callbacks) {
    if (deficit <= 0) {
      return true;
    }
    List<MemoryReservation> candidates = new ArrayList<>();
    long remaining = deficit;
    for (MemoryReservation candidate : revocables) {
      if (candidate.memoryClass.compareTo(highestClass) > 0) {
        continue;
      }
      if (candidate.revocationRequested) {
        remaining -= candidate.sizeBytes;
      } else if (candidate.sizeBytes >= MIN_REVOCABLE_BYTES) {
        candidates.add(candidate);
      }
    }
    candidates.sort(
        Comparator.<MemoryReservation, MemoryClass>comparing(candidate -> candidate.memoryClass)
            .thenComparingLong(candidate -> -candidate.sizeBytes));
    for (int index = 0; index < candidates.size() && remaining > 0; index++) {
      MemoryReservation candidate = candidates.get(index);
      candidate.revocationRequested = true;
      callbacks.add(Objects.requireNonNull(candidate.revocationListener));
      remaining -= candidate.sizeBytes;
    }
    return remaining <= 0;
  }

  CompletableFuture<Void> resizeAsync(MemoryReservation reservation, long sizeBytes) {
    if (sizeBytes > capacityBytes) {
      return CompletableFuture.failedFuture(createOutOfMemory(sizeBytes));
    }
    if (resize(reservation, sizeBytes, false)) {
      return CompletableFuture.completedFuture(null);
    }
    Waiter waiter = new Waiter(reservation, sizeBytes, new CompletableFuture<>());
    List<Runnable> callbacks = new ArrayList<>();
    synchronized (this) {
      waiters.add(waiter);
      waiters.sort(
          Comparator.comparing((Waiter entry) -> entry.reservation().memoryClass).reversed());
      serveWaiters(callbacks);
    }
    evictExcess();
    callbacks.forEach(Runnable::run);
    return waiter
        .result()
        .orTimeout(WAIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> {
          synchronized (this) {
            waiters.remove(waiter);
          }
          throw createOutOfMemory(sizeBytes);
        });
  }

  private void serveWaiters(List<Runnable> callbacks) {
    for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      if (getPinnedBytes() + waiter.sizeBytes() - waiter.reservation().sizeBytes <= capacityBytes) {
        iterator.remove();
        setSize(waiter.reservation(), waiter.sizeBytes());
        callbacks.add(() -> waiter.result().complete(null));
      }
    }
    if (!waiters.isEmpty()) {
      requestRevocations(
          getPinnedBytes() + getAwaitedBytes() - capacityBytes, MemoryClass.STREAM, callbacks);
    }
  }

  synchronized void setRevocationListener(
      MemoryReservation reservation, @Nullable Runnable listener) {
    reservation.revocationListener = listener;
    if (listener == null || reservation.closed) {
      revocables.remove(reservation);
      reservation.revocationRequested = false;
    } else {
      revocables.add(reservation);
    }
  }

  void release(MemoryReservation reservation) {
    List<Runnable> callbacks = new ArrayList<>(0);
    synchronized (this) {
      reservation.closed = true;
      revocables.remove(reservation);
      for (Waiter waiter : List.copyOf(waiters)) {
        if (waiter.reservation() == reservation) {
          waiters.remove(waiter);
          callbacks.add(() -> waiter.result().cancel(false));
        }
      }
      setSize(reservation, 0);
      serveWaiters(callbacks);
    }
    callbacks.forEach(Runnable::run);
  }

  private void setSize(MemoryReservation reservation, long sizeBytes) {
    if (reservation.closed && sizeBytes > 0) {
      return;
    }
    classBytes[reservation.memoryClass.ordinal()] += sizeBytes - reservation.sizeBytes;
    usedBytes = Arrays.stream(classBytes).sum();
    reservation.sizeBytes = sizeBytes;
  }

  /** Returns the bytes that eviction cannot free. */
  private long getPinnedBytes() {
    return usedBytes - classBytes[MemoryClass.CACHE.ordinal()];
  }

  private long getAwaitedBytes() {
    long byteCount = 0;
    for (Waiter waiter : waiters) {
      byteCount += waiter.sizeBytes() - waiter.reservation().sizeBytes;
    }
    return byteCount;
  }

  private void evictExcess() {
    for (Evictor evictor : evictors) {
      long excess = usedBytes - capacityBytes;
      if (excess <= 0) {
        return;
      }
      evictor.evictBytes(excess);
    }
  }

  private QueryException createOutOfMemory(long sizeBytes) {
    return new QueryException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: an operator needs %d bytes, and %d of the worker's %d bytes are in use"
            .formatted(sizeBytes, usedBytes, capacityBytes));
  }
}
