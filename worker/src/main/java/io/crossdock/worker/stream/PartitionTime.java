package io.crossdock.worker.stream;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The event time that one partition has reached for one output. Not thread-safe. */
final class PartitionTime {
  /** A time that is further ahead of the clock is in the future. */
  private static final long MAX_SKEW_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** A local time without a zone can be ahead of the clock by up to 14 hours. */
  private static final long MAX_LOCAL_TIME_MICROS = TimeUnit.HOURS.toMicros(14) + MAX_SKEW_MICROS;

  private static final int SAMPLE_COUNT = 64;
  private static final int EVENTS_PER_SAMPLE = 32;

  /** A ring of recent event times. */
  private final long[] sampleMicros = new long[SAMPLE_COUNT];

  private long eventCount;
  private long highestMicros = Long.MIN_VALUE;
  private long lastMicros = Long.MIN_VALUE;
  private boolean hasPastEvent;
  private long pastEventNanos;
  private boolean followsFutureEvent;
  private boolean hasBacklog;

  /**
   * Returns false if {@code eventMicros} is ignored because it is in the future. Consecutive events
   * that can be local times count as {@code nowMicros}, unless a backlog or the partition's other
   * recent events can have earlier times.
   */
  boolean addEvent(long eventMicros, long nowMicros, long nowNanos) {
    boolean isFuture = eventMicros > nowMicros + MAX_SKEW_MICROS;
    boolean isIgnored =
        isFuture
            && (!followsFutureEvent
                || hasBacklog
                || (hasPastEvent
                    && nowNanos - pastEventNanos < WatermarkTracker.IDLE_TIMEOUT.toNanos())
                || eventMicros > nowMicros + MAX_LOCAL_TIME_MICROS);
    followsFutureEvent = isFuture;
    if (isIgnored) {
      return false;
    }
    if (!isFuture) {
      hasPastEvent = true;
      pastEventNanos = nowNanos;
    }
    lastMicros = isFuture ? nowMicros : eventMicros;
    highestMicros = Math.max(highestMicros, lastMicros);
    if (eventCount % EVENTS_PER_SAMPLE == 0) {
      sampleMicros[(int) (eventCount / EVENTS_PER_SAMPLE % SAMPLE_COUNT)] = lastMicros;
    }
    eventCount++;
    return true;
  }

  boolean hasBacklog() {
    return hasBacklog;
  }

  void setBacklog(boolean newHasBacklog) {
    hasBacklog = newHasBacklog;
  }

  /**
   * Returns the highest event time, or {@link Long#MIN_VALUE}. The clock does not reveal the events
   * of a backlog that were in the future when they arrived, so the result is then at most the
   * lowest decile of the recent times. Their minimum would let a few late events hold it.
   */
  long getMicros() {
    if (!hasBacklog || eventCount == 0) {
      return highestMicros;
    }
    long[] sorted =
        Arrays.copyOf(
            sampleMicros,
            (int) Math.min(SAMPLE_COUNT, Math.ceilDiv(eventCount, EVENTS_PER_SAMPLE)));
    Arrays.sort(sorted);
    return Math.min(lastMicros, sorted[sorted.length / 10]);
  }
}
