package io.crossdock.execution.scheduler;

/**
 * Keeps batch tasks off the idle threads while a short query is between two quanta. Most of such a
 * query's time is messages between its stages, and the threads that handle those, on this worker
 * and on a master of the same machine, would otherwise wait for a core. Not thread-safe.
 */
final class BatchPause {
  /** Covers the round trip to the master between two stages. */
  static final long LINGER_NANOS = 6_000_000;

  /** The pauses take at most this fraction of the elapsed time, whatever the query rate. */
  static final double MAX_PAUSED_FRACTION = 0.25;

  static final long MAX_BUDGET_NANOS = 250_000_000;

  private long budgetNanos = MAX_BUDGET_NANOS;
  private long refillNanos;
  private long endNanos;

  BatchPause(long nowNanos) {
    refillNanos = nowNanos;
    endNanos = nowNanos;
  }

  /** Lets the pause last until {@link #LINGER_NANOS} from now, if the budget permits. */
  void extendPause(long nowNanos) {
    long refill = (long) ((nowNanos - refillNanos) * MAX_PAUSED_FRACTION);
    budgetNanos = Math.min(MAX_BUDGET_NANOS, budgetNanos + refill);
    refillNanos = nowNanos;
    long extensionNanos = LINGER_NANOS - getRemainingNanos(nowNanos);
    if (extensionNanos <= budgetNanos) {
      budgetNanos -= extensionNanos;
      endNanos = nowNanos + LINGER_NANOS;
    }
  }

  long getRemainingNanos(long nowNanos) {
    return Math.max(0, endNanos - nowNanos);
  }
}
