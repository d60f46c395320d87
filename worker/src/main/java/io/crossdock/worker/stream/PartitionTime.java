package io.crossdock.worker.stream;

import java.util.concurrent.TimeUnit;

/** The event time that one partition has reached for one output. Not thread-safe. */
final class PartitionTime {
  /** A time that is further ahead of the clock is in the future. */
  private static final long MAX_SKEW_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** A local time without a zone can be ahead of the clock by up to 14 hours. */
  private static final long MAX_LOCAL_TIME_MICROS = TimeUnit.HOURS.toMicros(14) + MAX_SKEW_MICROS;

  private long highestMicros = Long.MIN_VALUE;
  private long lastMicros = Long.MIN_VALUE;
  private boolean followsFutureEvent;
  private boolean hasBacklog;

  /**
   * Returns false if {@code eventMicros} is ignored because it is in the future. Consecutive events
   * that can be local times count as {@code nowMicros}.
   */
  boolean addEvent(long eventMicros, long nowMicros) {
    boolean isFuture = eventMicros > nowMicros + MAX_SKEW_MICROS;
    boolean isIgnored =
        isFuture && (!followsFutureEvent || eventMicros > nowMicros + MAX_LOCAL_TIME_MICROS);
    followsFutureEvent = isFuture;
    if (!isIgnored) {
      lastMicros = isFuture ? nowMicros : eventMicros;
      highestMicros = Math.max(highestMicros, lastMicros);
    }
    return !isIgnored;
  }

  void setBacklog(boolean newHasBacklog) {
    hasBacklog = newHasBacklog;
  }

  /**
   * Returns the highest event time, or {@link Long#MIN_VALUE}. During a backlog it returns the last
   * one, because the clock does not reveal the events that were in the future when they arrived.
   */
  long getMicros() {
    return hasBacklog ? lastMicros : highestMicros;
  }
}
