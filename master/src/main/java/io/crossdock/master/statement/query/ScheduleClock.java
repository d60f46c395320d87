package io.crossdock.master.statement.query;

import com.google.common.base.Ticker;
import io.crossdock.streaming.placement.ClusterClock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The time at which jobs are due and snapshots expire. Neither can be undone, so a short step of
 * the wall clock must not reach it. Thread-safe.
 */
public final class ScheduleClock {
  /** Stands for workers that do not report their clocks. */
  private static final List<Long> UNKNOWN_WORKER_CLOCKS = List.of(0L);

  private final ClusterClock clock = new ClusterClock();
  private final InstantSource wallClock;
  private final Ticker ticker;
  private final Supplier<List<Long>> workerClocks;

  public ScheduleClock(InstantSource wallClock, Ticker ticker, Supplier<List<Long>> workerClocks) {
    this.wallClock = wallClock;
    this.ticker = ticker;
    this.workerClocks = workerClocks;
  }

  /** Detects only the steps between two calls. */
  public synchronized Instant getConfirmedTime() {
    List<Long> workerMillis = workerClocks.get();
    return Instant.ofEpochMilli(
        clock
            .getConfirmedMillis(
                wallClock.millis(),
                TimeUnit.NANOSECONDS.toMillis(ticker.read()),
                workerMillis.isEmpty() ? UNKNOWN_WORKER_CLOCKS : workerMillis)
            .orElseThrow());
  }
}
