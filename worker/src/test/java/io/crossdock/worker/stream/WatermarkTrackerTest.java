package io.crossdock.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.connectors.kafka.ConfirmedEnds;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The topic has two partitions, and the output's position in each is 5. */
class WatermarkTrackerTest {
  private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final long NOW_MICROS = 100 * HOUR_MICROS;
  private static final long POSITION = 5;

  private long nowNanos;
  private final WatermarkTracker tracker =
      new WatermarkTracker(
          HOUR_MICROS,
          _ -> true,
          _ -> POSITION,
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void partitionWithoutEventHoldsWatermark() {
    addEvents(0, false, 20);
    assertThat(tracker.getWatermarkMicros(NOW_MICROS)).isEqualTo(Long.MIN_VALUE);
    runBarriers(1, () -> confirmEnd(POSITION));
    assertThat(tracker.getWatermarkMicros(NOW_MICROS)).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void idlePartitionFollowsAfterTimeout() {
    addEvents(1, false, 10);
    runBarriers(60, () -> confirmEnd(POSITION));
    addEvents(0, false, 20);
    runBarriers(10, () -> confirmEnd(POSITION));
    assertWatermarkHour(9);
    assertThat(tracker.getIdleCandidateIds()).containsExactly(1);
    runBarriers(1, () -> confirmEnd(POSITION));
    assertWatermarkHour(19);
    assertThat(tracker.getIdleCandidateIds()).isEmpty();
  }

  @Test
  void partitionHoldsWatermarkUnlessItsLeaderConfirmsItsEnd() {
    addEvents(1, false, 10);
    ConfirmedEnds earlierEnds = confirmEnd(POSITION);
    addEvents(0, false, 20);
    runBarriers(60, () -> earlierEnds);
    runBarriers(60, () -> confirmEnd(POSITION + 1));
    long outageEndNanos = nowNanos;
    runBarriers(9, () -> new ConfirmedEnds(nowNanos, outageEndNanos, Map.of(1, POSITION)));
    assertWatermarkHour(9);
  }

  @Test
  void slowPartitionKeepsItsOwnTime() {
    addEvents(0, false, 20);
    for (int hour = 10; hour < 15; hour++) {
      addEvents(1, false, hour);
      runBarriers(9, () -> confirmEnd(POSITION));
      assertWatermarkHour(hour - 1);
    }
  }

  @Test
  void ignoresFutureEvents() {
    addEvents(0, false, 10, 101, 11, 5000, 5000);
    addEvents(1, false, 101, 12);
    runBarriers(1, () -> ConfirmedEnds.NONE);
    assertWatermarkHour(10);
    assertThat(tracker.getHighestEventMicros()).isEqualTo(12 * HOUR_MICROS);
  }

  @Test
  void localTimesAheadOfClockKeepDelay() {
    addEvents(0, false, 109, 109);
    addEvents(1, false, 109, 109);
    runBarriers(1, () -> ConfirmedEnds.NONE);
    assertWatermarkHour(99);
  }

  @Test
  void highestTimeAppliesOnlyAfterBacklog() {
    addEvents(1, false, 50);
    addEvents(0, true, 11, 30, 12);
    runBarriers(1, () -> ConfirmedEnds.NONE);
    assertWatermarkHour(10);
    addEvents(0, false);
    assertWatermarkHour(29);
  }

  /** The first hour is in the past, and the second in the future. */
  @ParameterizedTest
  @ValueSource(ints = {12, 102})
  void skewedDeviceDoesNotAdvanceWatermarkDuringBacklog(int skewedHour) {
    addEvents(1, false, 50);
    for (int batch = 0; batch < 20; batch++) {
      addEvents(0, true, IntStream.range(0, 500).map(row -> row < 300 ? 10 : skewedHour).toArray());
      runBarriers(1, () -> ConfirmedEnds.NONE);
      assertWatermarkHour(9);
    }
  }

  @Test
  void localTimesCountOnlyWithoutOtherEvents() {
    addEvents(1, false, 50);
    addEvents(0, false, 10, 102, 102);
    runBarriers(10, () -> ConfirmedEnds.NONE);
    assertWatermarkHour(9);
    addEvents(0, false, 102);
    assertWatermarkHour(49);
  }

  private void addEvents(int partitionId, boolean hasBacklog, int... hours) {
    LongVector times = new LongVector(DataType.TIMESTAMP);
    for (int hour : hours) {
      times.appendLong(hour * HOUR_MICROS);
    }
    tracker.addEvents(partitionId, times, 0, hasBacklog, NOW_MICROS);
  }

  private ConfirmedEnds confirmEnd(long endOffset) {
    return new ConfirmedEnds(nowNanos, 0, Map.of(1, endOffset));
  }

  /** The barriers are a second apart. */
  private void runBarriers(int count, Supplier<ConfirmedEnds> ends) {
    for (int index = 0; index < count; index++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      tracker.advanceIdlePartitions(2, tracker.getHighestEventMicros(), ends.get());
    }
  }

  private void assertWatermarkHour(int expectedHour) {
    assertThat(tracker.getWatermarkMicros(NOW_MICROS)).isEqualTo(expectedHour * HOUR_MICROS);
  }
}
