package io.crossdock.streaming.placement;

import java.util.List;
import java.util.OptionalLong;

/**
 * The time that a stream can adopt without a previous value, as in a new job or after a downtime. A
 * time that is too late would discard rows permanently, so two clocks limit it. Thread-safe.
 */
public final class ClusterClock {
  private final SteadyClock masterClock = new SteadyClock();

  /**
   * Returns this master's time without its recent steps, or the median of {@code workerMillis} if
   * that is more than a minute earlier. Returns none until a worker has reported its clock.
   *
   * @param workerMillis 0 for a worker whose release does not report its clock
   */
  public synchronized OptionalLong getConfirmedMillis(
      long wallMillis, long monotonicMillis, List<Long> workerMillis) {
    long masterMillis = masterClock.advanceClock(wallMillis, monotonicMillis, Long.MAX_VALUE);
    if (workerMillis.isEmpty()) {
      return OptionalLong.empty();
    }
    long medianMillis = findMedian(workerMillis, masterMillis);
    return OptionalLong.of(
        masterMillis - medianMillis > SteadyClock.MAX_STEP_MILLIS ? medianMillis : masterMillis);
  }

  /** Like {@link #getConfirmedMillis}, but returns the later of the two clocks. */
  public synchronized OptionalLong getLatestMillis(
      long wallMillis, long monotonicMillis, List<Long> workerMillis) {
    long masterMillis = masterClock.advanceClock(wallMillis, monotonicMillis, Long.MAX_VALUE);
    return workerMillis.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(masterMillis, findMedian(workerMillis, masterMillis)));
  }

  private static long findMedian(List<Long> workerMillis, long defaultMillis) {
    List<Long> reported = workerMillis.stream().filter(millis -> millis > 0).sorted().toList();
    return reported.isEmpty() ? defaultMillis : reported.get(reported.size() / 2);
  }
}
