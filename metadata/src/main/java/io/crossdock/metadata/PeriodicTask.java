package io.crossdock.metadata;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an action that may block, with a fixed delay between runs, on its own thread. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);

  private final Semaphore wakeups = new Semaphore(0);
  private volatile boolean closed;

  /** Starts the first run at once. A failed run is logged, and the next one follows as usual. */
  public void start(String name, Duration delay, Runnable action) {
    MasterThreads.startThread(
        name,
        () -> {
          while (!closed) {
            try {
              action.run();
            } catch (RuntimeException | Error e) {
              if (!closed) {
                LOGGER.warn("{} failed and will run again", name, e);
              }
            }
            try {
              if (wakeups.tryAcquire(delay.toNanos(), TimeUnit.NANOSECONDS)) {
                wakeups.drainPermits();
              }
            } catch (InterruptedException e) {
              return;
            }
          }
        });
  }

  /** Ends the current or next delay early. */
  public void requestRun() {
    wakeups.release();
  }

  @Override
  public void close() {
    closed = true;
    requestRun();
  }
}
