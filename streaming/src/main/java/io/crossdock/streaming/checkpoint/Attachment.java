package io.crossdock.streaming.checkpoint;

/**
 * Whether the other deployments of a job wait for one, so that they stay at equal offsets through a
 * slow checkpoint. The waits have a budget, beyond which it detaches. Not thread-safe.
 */
final class Attachment {
  static final long MAX_BUDGET_MILLIS = 10_000;

  /** The budget grows by this fraction of the time without a delay. */
  private static final int REFILL_DIVISOR = 10;

  private boolean isAttached;
  private long budgetMillis = MAX_BUDGET_MILLIS;
  private long updateMillis;

  /**
   * A deployment that is not attached at first attaches with its first checkpoint without delay.
   */
  Attachment(boolean isAttached, long nowMillis) {
    this.isAttached = isAttached;
    updateMillis = nowMillis;
  }

  boolean isAttached() {
    return isAttached;
  }

  long getBudgetMillis() {
    return budgetMillis;
  }

  /** The job has gone on without it. */
  void recordLag(long nowMillis) {
    if (isAttached) {
      isAttached = false;
      budgetMillis = 0;
    }
    updateMillis = nowMillis;
  }

  /** {@code delayMillis} is how long the others waited beyond their usual wait. */
  void recordCheckpoint(long delayMillis, long nowMillis) {
    if (delayMillis > 0) {
      budgetMillis = isAttached ? Math.max(0, budgetMillis - delayMillis) : budgetMillis;
    } else {
      budgetMillis =
          Math.min(MAX_BUDGET_MILLIS, budgetMillis + (nowMillis - updateMillis) / REFILL_DIVISOR);
      isAttached |= budgetMillis == MAX_BUDGET_MILLIS;
    }
    updateMillis = nowMillis;
  }
}
