package io.crossdock.worker.stream;

import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamReport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells the coordinator whether a keyed task that delays a checkpoint is working or waits for I/O.
 * Not thread-safe.
 */
final class ProgressReporter {
  private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final DeployedJob job;
  private final KeyGroupId task;
  private long lastReportNanos = System.nanoTime();
  private @Nullable CompletableFuture<Boolean> blockedTimer;
  private CompletableFuture<?> acknowledgement = CompletableFuture.completedFuture(true);

  ProgressReporter(DeployedJob job, KeyGroupId task) {
    this.job = job;
    this.task = task;
  }

  /**
   * Suppresses the reports of progress until {@code future} completes, because work on the next
   * step must not hide a stalled upload.
   */
  void awaitAcknowledgement(CompletableFuture<?> future) {
    acknowledgement = future;
  }

  void recordProgress() {
    if (blockedTimer != null) {
      blockedTimer.complete(true);
      blockedTimer = null;
    }
    if (acknowledgement.isDone() && System.nanoTime() - lastReportNanos > REPORT_INTERVAL_NANOS) {
      lastReportNanos = System.nanoTime();
      job.sendReport(new StreamReport.CheckpointProgressed(job.getEpoch(), task));
    }
  }

  /** Sends a report if one is due, and returns the timer of the next one. */
  CompletableFuture<?> recordWait() {
    if (blockedTimer != null && blockedTimer.isDone()) {
      job.sendReport(new StreamReport.KeyGroupBlocked(job.getEpoch(), task));
      blockedTimer = null;
    }
    if (blockedTimer == null) {
      blockedTimer =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, REPORT_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }
    return blockedTimer;
  }
}
