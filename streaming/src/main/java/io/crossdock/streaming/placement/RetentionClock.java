package io.crossdock.streaming.placement;

import java.time.Duration;

/**
 * The clock by which a job's views expire their windows. It follows the wall clock, but adopts a
 * large step only once that has lasted, because expiry cannot be undone, and a step forward only as
 * far as the timestamps of Kafka's records confirm it. Until then it advances with the monotonic
 * clock. Thread-safe.
 */
public final class RetentionClock {
  private static final long MAX_STEP_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long CONFIRMATION_MILLIS = Duration.ofMinutes(5).toMillis();

  private long valueMillis;
  private long highestValueMillis;

  /** The monotonic time of {@link #valueMillis}. */
  private long readMillis;

  /** How far the wall clock was ahead at the monotonic time {@link #stepStartMillis}, and since. */
  private long stepMillis;

  private long stepStartMillis;

  /** The timestamp of a record that was read by the monotonic time {@link #kafkaReadMillis}. */
  private long kafkaMillis;

  private long kafkaReadMillis;

  public synchronized void recordKafkaTime(long recordMillis, long monotonicMillis) {
    kafkaMillis = recordMillis;
    kafkaReadMillis = monotonicMillis;
  }

  /** Continues at the value of the last checkpoint, if another master has advanced the clock. */
  public synchronized void restoreValue(long storedMillis, long monotonicMillis) {
    if (storedMillis > highestValueMillis) {
      setValue(storedMillis, monotonicMillis);
    }
  }

  /** Returns a value below the previous one only after a lasting step back. */
  public synchronized long advanceClock(long wallMillis, long monotonicMillis) {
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
    boolean isConfirmed = monotonicMillis - stepStartMillis >= CONFIRMATION_MILLIS;
    long limitMillis = Math.max(expectedMillis, kafkaMillis + monotonicMillis - kafkaReadMillis);
    setValue(isConfirmed ? Math.min(wallMillis, limitMillis) : expectedMillis, monotonicMillis);
    return valueMillis;
  }

  private void setValue(long millis, long monotonicMillis) {
    valueMillis = millis;
    highestValueMillis = Math.max(highestValueMillis, millis);
    readMillis = monotonicMillis;
  }
}
