package io.crossdock.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.worker.WorkerServer;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a worker process after an {@link OutOfMemoryError}, or once it does almost nothing but
 * collect garbage. Unlike {@code -XX:+ExitOnOutOfMemoryError}, it first reports the cause, so that
 * the masters can tell the loss from a crash that no task caused.
 */
final class HeapExhaustionHandler implements Thread.UncaughtExceptionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(HeapExhaustionHandler.class);

  /** The exit status of {@code -XX:+ExitOnOutOfMemoryError}. */
  private static final int EXIT_STATUS = 3;

  private static final int RESERVE_BYTES = 4 << 20;
  private static final long SAMPLE_INTERVAL_MILLIS = 2000;
  private static final double MAX_COLLECTION_SHARE = 0.9;

  /** One long collection, or a suspension of the process during one, is a single sample. */
  private static final int MAX_THRASHING_SAMPLE_COUNT = 5;

  private static final long REPORT_TIMEOUT_MILLIS = 5000;

  private final WorkerServer worker;
  private final GarbageCollectorMXBean[] collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          // Concurrent collectors report their cycles separately from their pauses.
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toArray(GarbageCollectorMXBean[]::new);
  private final CountDownLatch exhaustion = new CountDownLatch(1);
  private final Thread reporter =
      Thread.ofPlatform().daemon().name("heap-reporter").unstarted(this::reportAndExit);

  /** Freed for the report, in case the heap stays full. */
  private final AtomicReference<byte @Nullable []> reserve =
      new AtomicReference<>(new byte[RESERVE_BYTES]);

  private volatile @Nullable Throwable error;

  private HeapExhaustionHandler(WorkerServer worker) {
    this.worker = worker;
  }

  /** Starts the threads now, because a full heap may not permit that. */
  static void installHandler(WorkerServer worker) {
    HeapExhaustionHandler handler = new HeapExhaustionHandler(worker);
    handler.reporter.start();
    Thread.ofPlatform().daemon().name("heap-watchdog").start(handler::watchCollections);
    Thread.setDefaultUncaughtExceptionHandler(handler);
  }

  /** Does not return after an {@link OutOfMemoryError}, so the thread's task stays running. */
  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    if (failure instanceof OutOfMemoryError) {
      error = failure;
      startExit();
      Uninterruptibles.joinUninterruptibly(reporter);
    } else {
      LOG.error("Thread {} failed", thread.getName(), failure);
    }
  }

  private void startExit() {
    reserve.set(null);
    exhaustion.countDown();
  }

  private void reportAndExit() {
    try {
      Uninterruptibles.awaitUninterruptibly(exhaustion);
      LOG.error("The worker exits because its heap is exhausted", error);
      worker.reportHeapExhaustion();
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }

  /** Allocates nothing, so it ends the process even if the report cannot be sent. */
  private void watchCollections() {
    try {
      int thrashingCount = 0;
      while (thrashingCount < MAX_THRASHING_SAMPLE_COUNT && exhaustion.getCount() > 0) {
        long startNanos = System.nanoTime();
        long startCollectionNanos = getCollectionNanos();
        sleepMillis(SAMPLE_INTERVAL_MILLIS);
        double share =
            (double) (getCollectionNanos() - startCollectionNanos)
                / (System.nanoTime() - startNanos);
        thrashingCount = share > MAX_COLLECTION_SHARE ? thrashingCount + 1 : 0;
      }
      startExit();
      sleepMillis(REPORT_TIMEOUT_MILLIS);
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }

  private long getCollectionNanos() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      millis += collector.getCollectionTime();
    }
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  /** Unlike {@link Thread#sleep}, allocates nothing. */
  private static void sleepMillis(long millis) {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
