package io.crossdock.master.catalog;

import com.google.common.base.Ticker;
import io.crossdock.metastore.catalog.MisdatedPeriod;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The time that dates table versions: the median of this master's clock and those of the workers. A
 * date that is too early expires the replaced version, so ties and recent steps resolve to the
 * later time. Thread-safe.
 */
public final class CommitClock {
  /** Within this offset, versions have the time of the wall clock, which {@code now()} shows. */
  static final long TOLERANCE_MILLIS = 1000;

  /** A delayed heartbeat makes the clock of its worker appear to be behind. */
  private static final long MAX_HEARTBEAT_DELAY_MILLIS = Duration.ofMinutes(1).toMillis();

  private static final long STEP_CONFIRMATION_MILLIS = Duration.ofMinutes(5).toMillis();

  private final InstantSource wallClock;
  private final Ticker ticker;
  private final Supplier<List<Long>> workerClocks;
  private final ClockCorrections corrections;

  /**
   * The previous result minus the monotonic time. Empty until most clocks, and at least two, have
   * agreed.
   */
  private OptionalLong originMillis = OptionalLong.empty();

  /** The monotonic time since which the median is behind the result. */
  private OptionalLong stepStartMillis = OptionalLong.empty();

  /** {@code workerClocks} supplies a lower bound of each worker's current epoch milliseconds. */
  public CommitClock(
      InstantSource wallClock,
      Ticker ticker,
      Supplier<List<Long>> workerClocks,
      Consumer<MisdatedPeriod> correctionListener) {
    corrections = new ClockCorrections(correctionListener);
    this.wallClock = wallClock;
    this.ticker = ticker;
    this.workerClocks = workerClocks;
  }

  /**
   * Returns the duration to add to the wall clock. Detects only the steps between two calls.
   *
   * @param latestVersionTime the latest known date of a version, which decides between two clocks
   */
  public synchronized Duration getOffset(Instant latestVersionTime) {
    List<Long> workerMillis = workerClocks.get();
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(ticker.read());
    long wallMillis = wallClock.millis();
    Duration offset = computeOffset(workerMillis, monotonicMillis, wallMillis, latestVersionTime);
    long resultMillis = wallMillis + offset.toMillis();
    // A clock that is behind by no more than a delayed heartbeat can agree.
    long agreeingCount =
        Stream.concat(Stream.of(wallMillis), workerMillis.stream())
            .filter(millis ->
                millis <= resultMillis + TOLERANCE_MILLIS
                    && millis >= resultMillis - MAX_HEARTBEAT_DELAY_MILLIS)
            .count();
    corrections.addResult(
        resultMillis, monotonicMillis, (int) agreeingCount, workerMillis.size() + 1);
    return offset;
  }

  private Duration computeOffset(
      List<Long> workerMillis, long monotonicMillis, long wallMillis, Instant latestVersionTime) {
    if (originMillis.isEmpty() && workerMillis.isEmpty()) {
      return Duration.ZERO;
    }
    List<Long> offsets = new ArrayList<>(List.of(0L));
    workerMillis.forEach(millis -> offsets.add(millis - wallMillis));
    long offset;
    if (originMillis.isPresent()) {
      long previousOffset = originMillis.getAsLong() + monotonicMillis - wallMillis;
      if (offsets.size() % 2 == 0 || workerMillis.isEmpty()) {
        offsets.add(previousOffset);
      }
      offset =
          roundToZero(delayStepBack(previousOffset, computeUpperMedian(offsets), monotonicMillis));
    } else {
      long median = computeUpperMedian(offsets);
      offset = median >= -MAX_HEARTBEAT_DELAY_MILLIS ? roundToZero(Math.max(0, median)) : median;
      if (!hasMajority(offsets, offset)) {
        // The first worker to register can be the only one whose clock is wrong.
        boolean isBehindVersion = wallMillis + TOLERANCE_MILLIS < latestVersionTime.toEpochMilli();
        return Duration.ofMillis(workerMillis.size() > 1 || isBehindVersion ? offset : 0);
      }
    }
    originMillis = OptionalLong.of(wallMillis + offset - monotonicMillis);
    return Duration.ofMillis(offset);
  }

  private static long roundToZero(long offset) {
    return Math.abs(offset) <= TOLERANCE_MILLIS ? 0 : offset;
  }

  private static boolean hasMajority(List<Long> offsets, long offset) {
    return offsets.stream().filter(other -> Math.abs(other - offset) <= TOLERANCE_MILLIS).count()
        > offsets.size() / 2;
  }

  private long delayStepBack(long previousOffset, long offset, long monotonicMillis) {
    if (offset < previousOffset - TOLERANCE_MILLIS) {
      stepStartMillis = OptionalLong.of(stepStartMillis.orElse(monotonicMillis));
      if (monotonicMillis - stepStartMillis.getAsLong() < STEP_CONFIRMATION_MILLIS) {
        return previousOffset;
      }
    }
    stepStartMillis = OptionalLong.empty();
    return offset;
  }

  private static long computeUpperMedian(List<Long> values) {
    values.sort(Comparator.naturalOrder());
    return values.get(values.size() / 2);
  }
}
