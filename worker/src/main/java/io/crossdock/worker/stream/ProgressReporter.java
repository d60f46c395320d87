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

  private final LocalDeployment deployment;
  private final KeyGroupId task;
  private long lastReportNanos = System.nanoTime();
  private @Nullable CompletableFuture<Boolean> blockedTimer;
  private CompletableFuture<?> acknowledgement = CompletableFuture.completedFuture(true);

  ProgressReporter(LocalDeployment deployment, KeyGroupId task) {
    this.deployment = deployment;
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
      deployment.sendReport(new StreamReport.CheckpointProgressed(deployment.getId(), task));
    }
  }

  /** Sends a report if one is due, and returns the timer of the next one. */
  CompletableFuture<?> recordWait() {
    if (blockedTimer != null && blockedTimer.isDone()) {
      deployment.sendReport(new StreamReport.KeyGroupBlocked(deployment.getId(), task));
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
