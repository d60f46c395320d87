package io.crossdock.cli.node;

import io.crossdock.worker.WorkerServer;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a worker process after an {@link OutOfMemoryError}. Unlike {@code
 * -XX:+ExitOnOutOfMemoryError}, it first reports the cause, so that the masters can tell the loss
 * from a crash that no task caused.
 */
final class HeapExhaustionHandler implements Thread.UncaughtExceptionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(HeapExhaustionHandler.class);

  /** The exit status of {@code -XX:+ExitOnOutOfMemoryError}. */
  private static final int EXIT_STATUS = 3;

  private static final int RESERVE_BYTES = 2 << 20;

  private final WorkerServer worker;

  /** Freed for the report, in case the heap stays full. */
  private final AtomicReference<byte @Nullable []> reserve =
      new AtomicReference<>(new byte[RESERVE_BYTES]);

  HeapExhaustionHandler(WorkerServer worker) {
    this.worker = worker;
  }

  @Override
  public synchronized void uncaughtException(Thread thread, Throwable failure) {
    if (!(failure instanceof OutOfMemoryError)) {
      LOG.error("Thread {} failed", thread.getName(), failure);
      return;
    }
    try {
      reserve.set(null);
      LOG.error("The worker exits because thread {} ran out of memory", thread.getName(), failure);
      worker.reportHeapExhaustion();
    } finally {
      Runtime.getRuntime().halt(EXIT_STATUS);
    }
  }
}
