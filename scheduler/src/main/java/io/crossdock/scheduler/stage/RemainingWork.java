package io.crossdock.scheduler.stage;

import io.crossdock.protocol.MasterMessage;
import io.crossdock.rpc.EncodedMessage;
import java.util.List;

/**
 * Tells a job's workers how much CPU time it still needs, so that they all run the job first that
 * is closest to its end. The estimate extrapolates what the tasks of the running stages have used
 * so far, and so allows for caches and filters. See journal/remaining-work.md.
 */
final class RemainingWork {
  /**
   * A smaller change seldom alters the order of two jobs, and is not worth a message to each
   * worker.
   */
  private static final double MIN_CHANGE_FACTOR = 1.4;

  /** Per core. A job with less work ends before the order of the jobs matters. */
  private static final long MIN_NANOS = 10_000_000;

  private final JobSpec job;
  private final JobWorkers workers;
  private final List<StageRun> stages;
  private long sentNanos = MIN_NANOS;

  RemainingWork(JobSpec job, JobWorkers workers, List<StageRun> stages) {
    this.job = job;
    this.workers = workers;
    this.stages = stages;
  }

  void handleTick() {
    double totalNanos = 0;
    for (StageRun stage : stages) {
      totalNanos += stage.isNeeded ? estimateNanos(stage) : 0;
    }
    int coreCount = 0;
    for (WorkerSlots worker : workers.getUsedWorkers()) {
      coreCount += worker.getWorker().coreCount();
    }
    long nanos = Math.max(MIN_NANOS, (long) (totalNanos / Math.max(1, coreCount)));
    if ((double) Math.max(nanos, sentNanos)
        >= MIN_CHANGE_FACTOR * (double) Math.min(nanos, sentNanos)) {
      sentNanos = nanos;
      EncodedMessage message =
          EncodedMessage.of(new MasterMessage.SetRemainingWork(job.jobId(), nanos));
      workers.getUsedWorkers().forEach(worker -> worker.sendMessage(message));
    }
  }

  /** Returns 0 until a task of {@code stage} has claimed or finished. */
  private static double estimateNanos(StageRun stage) {
    double cpuNanos = 0;
    double finishedWeight = 0;
    for (Task task : stage.tasks) {
      if (task.progress != null && !task.isVoid && !task.isPending()) {
        cpuNanos += (double) task.progress.cpuNanos();
        finishedWeight += (double) task.progress.weight();
      }
    }
    return finishedWeight == 0
        ? 0
        : cpuNanos / finishedWeight * Math.max(0, (double) stage.getTotalWeight() - finishedWeight);
  }
}
