package io.crossdock.streaming.checkpoint;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * When the deployments of a job get a barrier, and when they commit. Those that are about equally
 * fast do both together, so they stay at equal offsets and share one log entry. They wait long only
 * for an {@linkplain Attachment attached} one. The others follow the barriers and commits of the
 * attached ones, because a commit of their own would occupy the coordinator. See
 * journal/independent-outputs.md.
 *
 * @param triggerMillis the monotonic time at which the idle deployments get a barrier
 * @param commitMillis that at which the acknowledged ones commit
 * @param timeoutMillis that at which a checkpoint has stalled
 */
record CheckpointSchedule(long triggerMillis, long commitMillis, long timeoutMillis) {
  /** The wait for a deployment that should finish soon, before a barrier and before a commit. */
  static final long WAIT_MILLIS = 500;

  /** A delay up to this costs an attached deployment none of its budget. */
  private static final long FREE_DELAY_MILLIS = 1000;

  /** The deployments that are ready for a barrier, or for the commit. */
  private static final class ReadySet {
    long readyMillis = Long.MAX_VALUE;
    long durationMillis = Long.MAX_VALUE;
    boolean hasAttached;

    void addDeployment(RunningDeployment deployment, long ownDurationMillis) {
      durationMillis = Math.min(durationMillis, ownDurationMillis);
      hasAttached |= deployment.isAttached();
    }

    /**
     * Returns the time at which they stop waiting for {@code pending}. Those that are slow
     * themselves wait for half of their own duration.
     */
    long findEndMillis(List<RunningDeployment> pending, long nowMillis) {
      if (readyMillis == Long.MAX_VALUE) {
        return readyMillis;
      }
      long endMillis = readyMillis;
      for (RunningDeployment deployment : pending) {
        long expectedMillis = deployment.getTriggerMillis() + deployment.getLastDurationMillis();

        // A first checkpoint includes a restore, so the durations of the others do not predict it.
        boolean isRestoring = hasAttached && deployment.isInFirstCheckpoint();
        long waitEndMillis =
            readyMillis + (isRestoring ? WAIT_MILLIS : getWaitMillis(durationMillis));
        if (hasAttached && deployment.isAttached()) {
          endMillis =
              Math.max(
                  endMillis,
                  readyMillis
                      + getFreeDelayMillis(durationMillis)
                      + deployment.getAttachment().getBudgetMillis());
        } else if (deployment.isAttached()) {
          endMillis =
              Math.max(
                  endMillis, expectedMillis + getWaitMillis(deployment.getLastDurationMillis()));
        } else if (expectedMillis <= waitEndMillis
            && (!deployment.isLagging() || nowMillis < expectedMillis)) {
          endMillis = Math.max(endMillis, waitEndMillis);
        }
      }
      return endMillis;
    }
  }

  /** {@code commitDurationMillis} is the time for which the last commit blocked the coordinator. */
  static CheckpointSchedule compute(
      Collection<RunningDeployment> deployments, long commitDurationMillis, long nowMillis) {
    ReadySet idle = new ReadySet();
    ReadySet acknowledged = new ReadySet();
    List<RunningDeployment> pending = new ArrayList<>();
    long lastReportMillis = Long.MIN_VALUE;
    long timeoutMillis = Long.MAX_VALUE;
    for (RunningDeployment deployment : deployments) {
      if (deployment.isIdle()) {
        idle.addDeployment(deployment, deployment.getLastDurationMillis());
        idle.readyMillis =
            Math.min(
                idle.readyMillis,
                Math.max(deployment.getDueMillis(), deployment.getReportMillis()));
      } else if (deployment.isAcknowledged()) {
        acknowledged.addDeployment(
            deployment, deployment.getReportMillis() - deployment.getTriggerMillis());
        lastReportMillis = Math.max(lastReportMillis, deployment.getReportMillis());
        acknowledged.readyMillis = lastReportMillis;
      } else {
        pending.add(deployment);
        timeoutMillis = Math.min(timeoutMillis, deployment.getTimeoutMillis());
      }
    }
    long triggerMillis = idle.findEndMillis(pending, nowMillis);
    boolean yieldsToBarrier =
        idle.hasAttached
            && !acknowledged.hasAttached
            && Math.max(nowMillis, triggerMillis) + WAIT_MILLIS < nowMillis + commitDurationMillis;
    return new CheckpointSchedule(
        triggerMillis,
        yieldsToBarrier ? Long.MAX_VALUE : acknowledged.findEndMillis(pending, nowMillis),
        timeoutMillis);
  }

  /**
   * Charges each of the {@code committed} deployments the time that the others have waited for it.
   */
  static void recordDelays(List<RunningDeployment> committed, long nowMillis) {
    List<RunningDeployment> punctual =
        committed.stream()
            .filter(deployment -> !deployment.isLagging())
            .sorted(Comparator.comparingLong(RunningDeployment::getReportMillis))
            .toList();
    for (int index = 0; index < punctual.size(); index++) {
      RunningDeployment deployment = punctual.get(index);
      RunningDeployment previous = punctual.get(Math.max(0, index - 1));
      long delayMillis =
          deployment.getReportMillis()
              - previous.getReportMillis()
              - getFreeDelayMillis(previous.getReportMillis() - previous.getTriggerMillis());
      deployment.getAttachment().recordCheckpoint(delayMillis, nowMillis);
    }
  }

  long getDeadlineMillis() {
    return Math.min(timeoutMillis, Math.min(triggerMillis, commitMillis));
  }

  private static long getWaitMillis(long durationMillis) {
    return Math.max(WAIT_MILLIS, durationMillis / 2);
  }

  private static long getFreeDelayMillis(long durationMillis) {
    return Math.max(FREE_DELAY_MILLIS, durationMillis / 2);
  }
}
