package io.crossdock.exchange;

import io.crossdock.storage.IoClass;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryPool;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the chunks of segments that are in memory. A chunk is dirty until it is on disk. It
 * then stays as cache, until the pool or the cache limit evicts it, oldest first.
 */
final class SegmentMemory implements AutoCloseable {
  /** A part of a segment file. */
  static final class Chunk {
    final long position;
    final int length;

    /** Null once the chunk has been evicted or deleted. */
    volatile byte @Nullable [] bytes;

    private final long creationNanos = System.nanoTime();
    private boolean isDirty;

    Chunk(long position, byte[] bytes) {
      this.position = position;
      this.length = bytes.length;
      this.bytes = bytes;
    }
  }

  private static final long MAX_DIRTY_BYTES_PER_CLASS = 512L << 20;

  /** A younger chunk has probably not been read yet, so it is worth as much as a new one. */
  private static final long MIN_REPLACED_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long dirtyLimitBytes;
  private final long cacheLimitBytes;
  private final long indexLimitBytes;
  private final MemoryReservation pinnedReservation;
  private final MemoryReservation cacheReservation;
  private final long[] dirtyBytesByClass = new long[IoClass.values().length];
  private final LinkedHashSet<Chunk> cachedChunks = new LinkedHashSet<>();
  private volatile long dirtyBytes;
  private volatile long cachedBytes;
  private final AtomicLong indexBytes = new AtomicLong();

  SegmentMemory(MemoryPool pool) {
    dirtyLimitBytes = Math.min(MAX_DIRTY_BYTES_PER_CLASS, pool.getCapacityBytes() / 16);
    cacheLimitBytes = pool.getCapacityBytes() / 4;
    indexLimitBytes = pool.getCapacityBytes() / 8;
    pinnedReservation = pool.createReservation(MemoryClass.BATCH);
    cacheReservation = pool.createReservation(MemoryClass.CACHE);
    pool.addEvictor(byteCount -> {
      evictDownTo(cachedBytes - byteCount);
      updateReservation(cacheReservation, () -> cachedBytes);
    });
  }

  long getCacheLimitBytes() {
    return cacheLimitBytes;
  }

  void addIndexBytes(long byteCount) {
    indexBytes.addAndGet(byteCount);
  }

  /** Returns true if the index of a segment that is on disk should not stay in memory. */
  boolean hasTooManyIndexes() {
    return indexBytes.get() > indexLimitBytes;
  }

  synchronized void addDirty(Chunk chunk, IoClass ioClass) {
    chunk.isDirty = true;
    dirtyBytesByClass[ioClass.ordinal()] += chunk.length;
    dirtyBytes += chunk.length;
  }

  /**
   * Moves a chunk that is on disk to the cache, unless that would replace a young one. Passing all
   * of a large shuffle through the cache gains no hit, and the collector would copy every chunk.
   */
  synchronized void markWritten(Chunk chunk, IoClass ioClass) {
    if (!clearDirty(chunk, ioClass)) {
      return;
    }
    boolean isFull = cachedBytes + chunk.length > cacheLimitBytes;
    if (isFull
        && (cachedChunks.isEmpty()
            || chunk.creationNanos - cachedChunks.getFirst().creationNanos
                < MIN_REPLACED_AGE_NANOS)) {
      chunk.bytes = null;
    } else {
      cachedChunks.add(chunk);
      cachedBytes += chunk.length;
      evictDownTo(cacheLimitBytes);
    }
  }

  synchronized void release(Chunk chunk, IoClass ioClass) {
    if (!clearDirty(chunk, ioClass) && cachedChunks.remove(chunk)) {
      cachedBytes -= chunk.length;
    }
    chunk.bytes = null;
  }

  private synchronized boolean clearDirty(Chunk chunk, IoClass ioClass) {
    if (!chunk.isDirty) {
      return false;
    }
    chunk.isDirty = false;
    dirtyBytesByClass[ioClass.ordinal()] -= chunk.length;
    dirtyBytes -= chunk.length;
    return true;
  }

  private synchronized void evictDownTo(long limitBytes) {
    while (cachedBytes > limitBytes && !cachedChunks.isEmpty()) {
      Chunk chunk = cachedChunks.removeFirst();
      chunk.bytes = null;
      cachedBytes -= chunk.length;
    }
  }

  /** Returns true if writers of {@code ioClass} should write without their usual delay. */
  synchronized boolean isUnderPressure(IoClass ioClass) {
    return dirtyBytesByClass[ioClass.ordinal()] > dirtyLimitBytes / 2;
  }

  /** Returns true if writers of {@code ioClass} must wait for the disk. */
  synchronized boolean isFull(IoClass ioClass) {
    return dirtyBytesByClass[ioClass.ordinal()] > dirtyLimitBytes;
  }

  /**
   * Reports the totals to the pool. The pool calls other consumers, so the caller holds no lock.
   */
  void updateReservations() {
    updateReservation(cacheReservation, () -> cachedBytes);
    updateReservation(pinnedReservation, () -> dirtyBytes + indexBytes.get());
  }

  /** Repeats until the size is current, because a concurrent update may apply an older total. */
  private static void updateReservation(MemoryReservation reservation, LongSupplier total) {
    long sizeBytes;
    do {
      sizeBytes = total.getAsLong();
      reservation.forceResize(sizeBytes);
    } while (sizeBytes != total.getAsLong());
  }

  @Override
  public void close() {
    pinnedReservation.close();
    cacheReservation.close();
  }
}
