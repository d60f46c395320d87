package io.crossdock.streaming.placement;

import java.time.Duration;

/**
 * Follows the wall clock, but adopts a large step only once that has lasted. Until then it advances
 * with the monotonic clock. Not thread-safe.
 */
final class SteadyClock {
  static final long MAX_STEP_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long CONFIRMATION_MILLIS = Duration.ofMinutes(5).toMillis();

  private long valueMillis;

  /** The monotonic time of {@link #valueMillis}. */
  private long readMillis;

  /** How far the wall clock was ahead at the monotonic time {@link #stepStartMillis}, and since. */
  private long stepMillis;

  private long stepStartMillis;

  /**
   * Returns a value below the previous one only after a lasting step back. A step forward applies
   * up to {@code maxMillis}.
   */
  long advanceClock(long wallMillis, long monotonicMillis, long maxMillis) {
    long expectedMillis =
        valueMillis == 0 ? wallMillis : valueMillis + monotonicMillis - readMillis;
    long differenceMillis = wallMillis - expectedMillis;
    if (Math.abs(differenceMillis) <= MAX_STEP_MILLIS) {
      stepMillis = 0;
      setValue(Math.max(valueMillis, wallMillis), monotonicMillis);
      return valueMillis;
    }
    if (Math.abs(differenceMillis - stepMillis) > MAX_STEP_MILLIS) {
      stepMillis = differenceMillis;
      stepStartMillis = monotonicMillis;
    }
    boolean hasLasted = monotonicMillis - stepStartMillis >= CONFIRMATION_MILLIS;
    setValue(
        hasLasted ? Math.min(wallMillis, Math.max(expectedMillis, maxMillis)) : expectedMillis,
        monotonicMillis);
    return valueMillis;
  }

  void setValue(long millis, long monotonicMillis) {
    valueMillis = millis;
    readMillis = monotonicMillis;
  }
}
