package io.crossdock.streaming.placement;

import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.metastore.stream.JobProgress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The clock by which a job's views expire their windows. Expiry cannot be undone, so it is a {@link
 * SteadyClock} that steps forward only as far as the timestamps of Kafka's records confirm.
 * Thread-safe.
 */
public final class RetentionClock {
  /** A longer downtime counts as a step, because all nodes can have started with a wrong date. */
  private static final long MAX_DOWNTIME_MILLIS = Duration.ofDays(1).toMillis();

  private final SteadyClock clock = new SteadyClock();
  private long highestValueMillis;

  /** The timestamp of a record that was read by the monotonic time {@link #kafkaReadMillis}. */
  private long kafkaMillis;

  private long kafkaReadMillis;

  public synchronized void recordKafkaTime(long recordMillis, long monotonicMillis) {
    kafkaMillis = recordMillis;
    kafkaReadMillis = monotonicMillis;
  }

  /**
   * Starts the clock of a new job, or continues one that another master has advanced.
   *
   * @param confirmedMillis see {@link ClusterClock#getConfirmedMillis}
   */
  public synchronized void restoreValue(
      JobProgress progress, long confirmedMillis, long monotonicMillis) {
    long storedMillis = TimeUnit.MICROSECONDS.toMillis(progress.nowMicros());
    if (storedMillis > highestValueMillis) {
      highestValueMillis = storedMillis;
      clock.setValue(
          storedMillis + getDowntimeMillis(progress, storedMillis, confirmedMillis),
          monotonicMillis);
    } else if (highestValueMillis == 0) {
      clock.setValue(confirmedMillis, monotonicMillis);
    }
  }

  /** A step that the last checkpoint had seen and not adopted is no part of the downtime. */
  private static long getDowntimeMillis(
      JobProgress progress, long storedMillis, long confirmedMillis) {
    CheckpointSummary checkpoint = progress.lastCheckpoint();
    long lastWallMillis = checkpoint == null ? 0 : checkpoint.endMillis() - checkpoint.durationMs();
    long downtimeMillis = confirmedMillis - Math.max(storedMillis, lastWallMillis);
    return downtimeMillis > MAX_DOWNTIME_MILLIS ? 0 : Math.max(0, downtimeMillis);
  }

  /** Returns a value below the previous one only after a lasting step back. */
  public synchronized long advanceClock(long wallMillis, long monotonicMillis) {
    long valueMillis =
        clock.advanceClock(
            wallMillis, monotonicMillis, kafkaMillis + monotonicMillis - kafkaReadMillis);
    highestValueMillis = Math.max(highestValueMillis, valueMillis);
    return valueMillis;
  }
}
