package io.crossdock.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.worker.WorkerServer;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Ends a worker whose heartbeat thread is blocked, as in a deadlock, so that its supervisor
 * restarts it. The masters have dropped such a worker, and it cannot register again. Time is
 * counted in checks, so a suspension of the process does not count.
 */
final class HeartbeatWatchdog {
  static final int MAX_STALLED_CHECK_COUNT = 60;
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DUMP_TIMEOUT = Duration.ofSeconds(10);
  private static final int EXIT_STATUS = 4;

  private HeartbeatWatchdog() {}

  static void startWatchdog(WorkerServer worker) {
    Thread dumper =
        Thread.ofPlatform()
            .daemon()
            .name("thread-dumper")
            .unstarted(HeartbeatWatchdog::printThreads);
    Thread.ofPlatform()
        .daemon()
        .name("heartbeat-watchdog")
        .start(() -> {
          awaitStall(worker::getHeartbeatCount, CHECK_INTERVAL);
          try {
            dumper.start();
            Uninterruptibles.joinUninterruptibly(dumper, DUMP_TIMEOUT);
          } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
          }
        });
  }

  /**
   * Returns once {@code heartbeatCount} is unchanged in {@link #MAX_STALLED_CHECK_COUNT} checks.
   */
  static void awaitStall(LongSupplier heartbeatCount, Duration checkInterval) {
    long previousCount = heartbeatCount.getAsLong();
    int stalledCheckCount = 0;
    while (stalledCheckCount < MAX_STALLED_CHECK_COUNT) {
      Uninterruptibles.sleepUninterruptibly(checkInterval);
      long count = heartbeatCount.getAsLong();
      stalledCheckCount = count == previousCount ? stalledCheckCount + 1 : 0;
      previousCount = count;
    }
  }

  /** Uses no logger, whose lock can be part of the deadlock. */
  private static void printThreads() {
    StringBuilder dump = new StringBuilder("The worker exits because its heartbeats have stopped");
    Thread.getAllStackTraces()
        .forEach((thread, frames) -> {
          dump.append('\n').append(thread.getName()).append(' ').append(thread.getState());
          for (StackTraceElement frame : frames) {
            dump.append("\n\tat ").append(frame);
          }
        });
    System.err.println(dump);
  }
}
