package io.crossdock.master.statement.query;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import io.crossdock.streaming.placement.ClusterClock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The time at which jobs are due and snapshots expire. Neither can be undone, so a short step of
 * the wall clock must not reach it. Thread-safe.
 */
public final class ScheduleClock {
  private final ClusterClock clock = new ClusterClock();
  private final InstantSource wallClock;
  private final Ticker ticker;
  private final Supplier<List<Long>> workerClocks;

  /** The last reports, which advance with the monotonic clock while no worker is connected. */
  private List<Long> lastWorkerMillis = List.of();

  private long lastReportMillis;

  public ScheduleClock(InstantSource wallClock, Ticker ticker, Supplier<List<Long>> workerClocks) {
    this.wallClock = wallClock;
    this.ticker = ticker;
    this.workerClocks = workerClocks;
  }

  /**
   * Returns none until a worker has reported its clock, because a master can start with a wrong
   * one. Detects only the steps between two calls.
   */
  synchronized Optional<Instant> findConfirmedTime() {
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(ticker.read());
    List<Long> reported = workerClocks.get();
    if (!reported.isEmpty()) {
      lastWorkerMillis = reported;
      lastReportMillis = monotonicMillis;
    }
    long elapsedMillis = monotonicMillis - lastReportMillis;
    // A worker of an earlier release reports 0.
    List<Long> workerMillis =
        lastWorkerMillis.stream().map(millis -> millis == 0 ? 0 : millis + elapsedMillis).toList();
    return clock.getConfirmedMillis(wallClock.millis(), monotonicMillis, workerMillis).stream()
        .mapToObj(Instant::ofEpochMilli)
        .findAny();
  }

  /**
   * Returns the start of a schedule that a statement defines: the confirmed time, or a later one
   * that the workers and either the wall clock or {@code commitTime} have reached.
   *
   * @param commitTime the date of table versions, which corrects a master that is behind
   */
  public synchronized Instant getDefinitionTime(Instant commitTime) {
    Instant now = Comparators.max(wallClock.instant(), commitTime);
    Instant confirmed = findConfirmedTime().orElse(now);
    List<Long> sortedMillis = lastWorkerMillis.stream().sorted().toList();
    return sortedMillis.isEmpty()
        ? confirmed
        : Comparators.max(
            confirmed,
            Comparators.min(now, Instant.ofEpochMilli(sortedMillis.get(sortedMillis.size() / 2))));
  }

  /** Returns the epoch, at which nothing is due or expired, until the time is confirmed. */
  public Instant getConfirmedTime() {
    return findConfirmedTime().orElse(Instant.EPOCH);
  }
}
