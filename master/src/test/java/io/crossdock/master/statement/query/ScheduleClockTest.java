package io.crossdock.master.statement.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduleClockTest {
  private static final Instant START_TIME = Instant.parse("2027-01-01T00:00:00Z");

  private Duration elapsedTime = Duration.ZERO;
  private Duration step = Duration.ZERO;

  private final ScheduleClock clock =
      new ScheduleClock(
          () -> START_TIME.plus(elapsedTime).plus(step),
          new Ticker() {
            @Override
            public long read() {
              return elapsedTime.toNanos();
            }
          },
          List::of);

  @Test
  void ignoresAShortStepAlsoWithoutWorkers() {
    for (long stepHours : List.of(0L, 1L, 1L, 0L, -96L, 0L)) {
      step = Duration.ofHours(stepHours);
      elapsedTime = elapsedTime.plusSeconds(10);
      assertThat(clock.getConfirmedTime()).isEqualTo(START_TIME.plus(elapsedTime));
    }
  }
}
