package io.crossdock.scheduler.membership;

/**
 * Decides whether the last reported pins of another master still apply. A fenced master that is
 * paused or cut off can resume its reads. An ended process cannot, and its host refuses each probe
 * at once. Thread-safe.
 */
final class PinRetention {
  /** Five minutes of probe rounds. */
  static final int MAX_FENCED_ROUNDS = 1200;

  /** Closing the connection to a silent master also fails its newest probe at once. */
  static final int MAX_IMMEDIATE_FAILURES = 8;

  private long fencedRoundCount;
  private long immediateFailureCount;

  synchronized void recordRound(boolean isFenced) {
    fencedRoundCount = isFenced ? fencedRoundCount + 1 : 0;
  }

  synchronized void recordProbeResult(boolean isImmediateFailure) {
    immediateFailureCount = isImmediateFailure ? immediateFailureCount + 1 : 0;
  }

  synchronized boolean retainsPins() {
    return fencedRoundCount == 0
        || (fencedRoundCount <= MAX_FENCED_ROUNDS
            && immediateFailureCount < MAX_IMMEDIATE_FAILURES);
  }
}
