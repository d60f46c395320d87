package io.crossdock.master.job;

import com.sun.management.ThreadMXBean;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Fails the run that fills the master's heap in code that has no check of its own. The failure is
 * logged while memory remains, so no other master adopts the run if this one then exits. A count of
 * lost masters could not tell such a run from one that met ordinary crashes.
 */
final class RunHeapMonitor {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The weight of an allocation halves in about 70 samples. */
  private static final double DECAY_FACTOR = 0.99;

  private static final class MonitoredRun {
    final Consumer<QueryException> failureHandler;
    long allocatedBytes;
    double recentBytes;

    MonitoredRun(Consumer<QueryException> failureHandler) {
      this.failureHandler = failureHandler;
    }
  }

  private final Map<Long, MonitoredRun> runsByThreadId = new ConcurrentHashMap<>();
  private final long minRecentBytes;
  private final BooleanSupplier isHeapFull;

  /** A run that has recently allocated less than {@code minRecentBytes} is never failed. */
  RunHeapMonitor(long minRecentBytes, BooleanSupplier isHeapFull) {
    this.minRecentBytes = minRecentBytes;
    this.isHeapFull = isHeapFull;
  }

  /** Runs {@code action} on the current thread, which must be a new platform thread. */
  void runMonitored(Runnable action, Consumer<QueryException> failureHandler) {
    long threadId = Thread.currentThread().threadId();
    runsByThreadId.put(threadId, new MonitoredRun(failureHandler));
    try {
      action.run();
    } finally {
      runsByThreadId.remove(threadId);
    }
  }

  /** One thread calls this periodically. */
  void sampleRuns() {
    MonitoredRun largest = null;
    for (Map.Entry<Long, MonitoredRun> entry : runsByThreadId.entrySet()) {
      MonitoredRun run = entry.getValue();
      long newBytes = THREADS.getThreadAllocatedBytes(entry.getKey()) - run.allocatedBytes;
      run.allocatedBytes += newBytes;
      run.recentBytes = run.recentBytes * DECAY_FACTOR + (double) newBytes;
      if (newBytes > 0 && (largest == null || run.recentBytes > largest.recentBytes)) {
        largest = run;
      }
    }
    if (largest != null
        && (long) largest.recentBytes >= minRecentBytes
        && isHeapFull.getAsBoolean()) {
      largest.recentBytes = 0;
      largest.failureHandler.accept(
          new QueryException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: the master's heap is nearly full after the run has allocated %d bytes"
                  .formatted(largest.allocatedBytes)));
    }
  }
}
