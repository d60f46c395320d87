package io.crossdock.vector.memory;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one consumer holds in a {@link MemoryPool}. Thread-safe. Sizes are absolute, and
 * shrinking always succeeds.
 *
 * <p>A consumer that can spill calls {@link #tryResize} between batches, and spills when it returns
 * false or when {@link #isRevocationRequested} is true. Small or unavoidable buffers use {@link
 * #forceResize}.
 */
public final class MemoryReservation implements AutoCloseable {
  private final MemoryPool pool;
  final MemoryClass memoryClass;

  // Written under the pool's lock.
  volatile long sizeBytes;
  volatile boolean revocationRequested;
  @Nullable Runnable revocationListener;
  boolean closed;

  MemoryReservation(MemoryPool pool, MemoryClass memoryClass) {
    this.pool = pool;
    this.memoryClass = memoryClass;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Resizes if the pool has room, counting cache that it evicts and memory that it revokes from
   * lower classes. Otherwise returns false and leaves the size unchanged.
   */
  public boolean tryResize(long newSizeBytes) {
    return pool.resize(this, newSizeBytes, false);
  }

  /** Resizes even beyond the capacity; the pool then evicts and revokes to restore its limit. */
  public void forceResize(long newSizeBytes) {
    pool.resize(this, newSizeBytes, true);
  }

  /**
   * Resizes when memory is available, revoking it from any class. For a consumer that cannot spill.
   * The future fails with SQLSTATE 53200 if the size exceeds the capacity or is not available
   * within 10 s. At most one request may be pending.
   */
  public CompletableFuture<Void> resizeAsync(long newSizeBytes) {
    return pool.resizeAsync(this, newSizeBytes);
  }

  /**
   * Marks the memory as revocable, or with null as no longer revocable. {@code listener} runs on
   * any thread when {@link #isRevocationRequested} becomes true. It must not block; it typically
   * wakes the task.
   */
  public void setRevocationListener(@Nullable Runnable listener) {
    pool.setRevocationListener(this, listener);
  }

  /** Returns true if the consumer should spill. Shrinking the reservation resets it. */
  public boolean isRevocationRequested() {
    return revocationRequested;
  }

  /** Releases all bytes and cancels a pending request. Later resizes have no effect. */
  @Override
  public void close() {
    pool.release(this);
  }
}
