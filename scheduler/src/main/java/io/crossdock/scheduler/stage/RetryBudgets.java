package io.crossdock.scheduler.stage;

import io.crossdock.vector.WorkloadClass;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the repeated work of all jobs of one master, so that overload queues work and does not
 * multiply it. Thread-safe, and takes no lock. See journal/recovery-budgets.md.
 */
final class RetryBudgets {
  /** In a cluster of this many cores, the loss of one worker can require all that remain. */
  private static final int MIN_RERUN_DRIVER_COUNT = 16;

  private static final int CORES_PER_QUERY_RERUN = 2;
  private static final int CORES_PER_BATCH_RERUN = 4;

  /** A first attempt earns one credit, so at most 5% of the attempts are hedged. */
  private static final int CREDITS_PER_HEDGE = 20;

  private static final int MAX_HEDGE_CREDITS = 100 * CREDITS_PER_HEDGE;

  private final AtomicInteger rerunDriverCount = new AtomicInteger();
  private final AtomicInteger hedgeCredits = new AtomicInteger(MAX_HEDGE_CREDITS);
  private volatile int coreCount;
  private volatile int starvationFactor = 1;

  /** Returns the multiplier of the timeouts after which a task gets a second attempt. */
  int getStarvationFactor() {
    return starvationFactor;
  }

  void setStarvationFactor(int factor) {
    starvationFactor = factor;
  }

  void setCoreCount(int coreCount) {
    this.coreCount = coreCount;
  }

  /**
   * Returns whether a job whose reruns have {@code ownDriverCount} drivers may start another. Only
   * the other jobs' reruns count, so a job that recovers alone uses every core.
   */
  boolean allowsRerun(WorkloadClass workloadClass, int ownDriverCount) {
    int divisor =
        workloadClass == WorkloadClass.BATCH ? CORES_PER_BATCH_RERUN : CORES_PER_QUERY_RERUN;
    return rerunDriverCount.get() - ownDriverCount
        < Math.max(MIN_RERUN_DRIVER_COUNT, coreCount / divisor);
  }

  /** {@code driverCount} is negative for a rerun that has ended. */
  void addRerunDrivers(int driverCount) {
    rerunDriverCount.addAndGet(driverCount);
  }

  void recordFirstAttempt() {
    if (hedgeCredits.get() < MAX_HEDGE_CREDITS) {
      hedgeCredits.incrementAndGet();
    }
  }

  boolean allowsHedges() {
    return hedgeCredits.get() > 0;
  }

  void recordHedges(int taskCount) {
    hedgeCredits.addAndGet(-taskCount * CREDITS_PER_HEDGE);
  }
}
