package io.crossdock.master.catalog;

import io.crossdock.metastore.catalog.MisdatedPeriod;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the periods in which {@link CommitClock} has followed a minority of the clocks, because the
 * others had not registered yet. Not thread-safe.
 */
final class ClockCorrections {
  private final Consumer<MisdatedPeriod> listener;
  private @Nullable Period period;

  /**
   * A time without a step of the result.
   *
   * @param originMillis the result minus the monotonic time
   * @param agreeingCount the most clocks that have agreed with the result at once
   */
  private record Period(long startMillis, long originMillis, int agreeingCount) {}

  ClockCorrections(Consumer<MisdatedPeriod> listener) {
    this.listener = listener;
  }

  /** Records a result, with which {@code agreeingCount} of {@code clockCount} clocks agree. */
  void addResult(long resultMillis, long monotonicMillis, int agreeingCount, int clockCount) {
    long originMillis = resultMillis - monotonicMillis;
    if (period != null) {
      long correctionMillis = originMillis - period.originMillis();
      if (Math.abs(correctionMillis) <= CommitClock.TOLERANCE_MILLIS) {
        period =
            new Period(
                period.startMillis(),
                originMillis,
                Math.max(period.agreeingCount(), agreeingCount));
        return;
      }
      if (2 * period.agreeingCount() <= clockCount) {
        listener.accept(
            new MisdatedPeriod(
                Instant.ofEpochMilli(period.startMillis()),
                Instant.ofEpochMilli(period.originMillis() + monotonicMillis),
                correctionMillis));
      }
    }
    period = new Period(resultMillis, originMillis, agreeingCount);
  }
}
