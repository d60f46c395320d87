package io.crossdock.worker.stream;

import io.crossdock.vector.memory.MemoryPool;
import java.util.concurrent.atomic.AtomicInteger;

/** Divides a share of a worker's memory pool among the keyed tasks of all jobs. Thread-safe. */
final class StateBudget {
  /** With its indexes, growing arrays and file buffers, a task uses up to 3 times its budget. */
  private static final int POOL_DIVISOR = 6;

  private static final long MIN_TASK_BYTES = 1L << 20;
  private static final long MAX_TASK_BYTES = 256L << 20;

  private final long totalBytes;
  private final AtomicInteger taskCount = new AtomicInteger();

  StateBudget(MemoryPool pool) {
    totalBytes = pool.getCapacityBytes() / POOL_DIVISOR;
  }

  void addTask() {
    taskCount.incrementAndGet();
  }

  void removeTask() {
    taskCount.decrementAndGet();
  }

  /** See the budget of {@code StateContext}. */
  long getTaskBytes() {
    return Math.clamp(totalBytes / Math.max(1, taskCount.get()), MIN_TASK_BYTES, MAX_TASK_BYTES);
  }
}
