package io.crossdock.streaming.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long NOW_MILLIS = Duration.ofDays(20_000).toMillis();
  private static final long STEP_MILLIS = Duration.ofDays(30).toMillis();

  private final ClusterClock clock = new ClusterClock();

  @Test
  void adoptsStepOfAllNodesAfterFiveMinutes() {
    assertThat(clock.getConfirmedMillis(NOW_MILLIS, 0, List.of())).isEmpty();
    for (long elapsedMillis : List.of(1000L, 300_000L, 301_000L)) {
      long wallMillis = NOW_MILLIS + STEP_MILLIS + elapsedMillis;
      assertThat(clock.getConfirmedMillis(wallMillis, elapsedMillis, List.of(wallMillis)))
          .hasValue(elapsedMillis > 300_000 ? wallMillis : NOW_MILLIS + elapsedMillis);
    }
  }

  @Test
  void ignoresOneWrongWorkerAndEarlierReleases() {
    for (List<Long> workerMillis :
        List.of(
            List.of(NOW_MILLIS - STEP_MILLIS, NOW_MILLIS),
            List.of(NOW_MILLIS + STEP_MILLIS),
            List.of(0L))) {
      assertThat(clock.getConfirmedMillis(NOW_MILLIS, 0, workerMillis)).hasValue(NOW_MILLIS);
    }
  }
}
