package io.crossdock.streaming.checkpoint;

import java.util.Collection;
/**
 * When the deployments of a job get a barrier, and when they commit. Those that are about equally
 * fast do both together, so they stay at equal offsets and share one log entry. None waits long for
 * a slower one. See journal/independent-outputs.md.
 *
 * @param triggerMillis the monotonic time at which the idle deployments get a barrier
 * @param commitMillis that at which the acknowledged ones commit
 * @param timeoutMillis that at which a checkpoint has stalled
 */
record CheckpointSchedule(long triggerMillis, long commitMillis, long timeoutMillis) {
  /** The longest wait of a fast deployment for another, before its barrier and before its commit. */
  static final long MAX_WAIT_MILLIS = 500;

  static CheckpointSchedule compute(Collection<RunningDeployment> deployments, long nowMillis) {
    long dueMillis = Long.MAX_VALUE;
    long idleDurationMillis = Long.MAX_VALUE;
    long acknowledgedMillis = Long.MIN_VALUE;
    long acknowledgedDurationMillis = Long.MAX_VALUE;
    long timeoutMillis = Long.MAX_VALUE;
    for (RunningDeployment deployment : deployments) {
      if (deployment.isIdle()) {
        dueMillis = Math.min(dueMillis, Math.max(deployment.getDueMillis(), deployment.getReportMillis()));
        idleDurationMillis = Math.min(idleDurationMillis, deployment.getLastDurationMillis());
      } else if (deployment.isAcknowledged()) {
        acknowledgedMillis = Math.max(acknowledgedMillis, deployment.getReportMillis());
        acknowledgedDurationMillis =
            Math.min(acknowledgedDurationMillis, deployment.getReportMillis() - deployment.getTriggerMillis());
      } else {
        timeoutMillis = Math.min(timeoutMillis, deployment.getTimeoutMillis());
      }
    }
    long commitMillis =
        acknowledgedMillis == Long.MIN_VALUE
            ? Long.MAX_VALUE
            : addWait(deployments, acknowledgedMillis, acknowledgedDurationMillis, nowMillis);
    long triggerMillis =
        dueMillis == Long.MAX_VALUE
            ? Long.MAX_VALUE
            : addWait(deployments, dueMillis, idleDurationMillis, nowMillis);
    return new CheckpointSchedule(triggerMillis, commitMillis, timeoutMillis);
  }

  long getDeadlineMillis() {
    return Math.min(timeoutMillis, Math.min(triggerMillis, commitMillis));
  }

  /**
   * Returns {@code readyMillis}, or the end of a wait if a checkpoint in progress should finish by
   * then. A deployment that is slow itself waits for up to half of its {@code durationMillis}.
   */
  private static long addWait(
      Collection<RunningDeployment> deployments, long readyMillis, long durationMillis, long nowMillis) {
    long endMillis = readyMillis + Math.max(MAX_WAIT_MILLIS, durationMillis / 2);
    for (RunningDeployment deployment : deployments) {
      long expectedMillis = deployment.getTriggerMillis() + deployment.getLastDurationMillis();
      if (deployment.isWaitingForTasks()
          && expectedMillis <= endMillis
          && (!deployment.isLagging() || nowMillis < expectedMillis)) {
        return endMillis;
      }
    }
    return readyMillis;
  }
}
