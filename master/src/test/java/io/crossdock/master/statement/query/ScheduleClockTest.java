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
  private List<Long> workerClocks = List.of();

  private final ScheduleClock clock =
      new ScheduleClock(
          () -> START_TIME.plus(elapsedTime).plus(step),
          new Ticker() {
            @Override
            public long read() {
              return elapsedTime.toNanos();
            }
          },
          () -> workerClocks);

  @Test
  void startsUnconfirmedAndKeepsTheTimeOfWorkersThatHaveLeft() {
    step = Duration.ofDays(4);
    assertThat(clock.findConfirmedTime()).isEmpty();
    workerClocks = List.of(START_TIME.toEpochMilli());
    assertThat(clock.findConfirmedTime()).contains(START_TIME);
    workerClocks = List.of();
    elapsedTime = Duration.ofHours(1);
    assertThat(clock.findConfirmedTime()).contains(START_TIME.plus(elapsedTime));
  }

  @Test
  void definesSchedulesByTheCorrectedClockOfAMasterThatStartedBehind() {
    workerClocks = List.of(START_TIME.toEpochMilli());
    step = Duration.ofMinutes(-10);
    assertThat(clock.findConfirmedTime()).contains(START_TIME.plus(step));
    step = Duration.ZERO;
    assertThat(clock.getDefinitionTime(START_TIME.minusSeconds(600))).isEqualTo(START_TIME);
  }

  @Test
  void definesSchedulesByTheCommitTimeAsFarAsTheWorkersHaveReachedIt() {
    workerClocks = List.of(START_TIME.toEpochMilli(), START_TIME.toEpochMilli());
    step = Duration.ofDays(-1);
    assertThat(clock.getDefinitionTime(START_TIME)).isEqualTo(START_TIME);
    assertThat(clock.getDefinitionTime(START_TIME.plusSeconds(600))).isEqualTo(START_TIME);
  }

  @Test
  void ignoresAShortStepAlsoWithoutWorkerClocks() {
    workerClocks = List.of(0L);
    for (long stepHours : List.of(0L, 1L, 1L, 0L, -96L, 0L)) {
      step = Duration.ofHours(stepHours);
      elapsedTime = elapsedTime.plusSeconds(10);
      assertThat(clock.findConfirmedTime()).contains(START_TIME.plus(elapsedTime));
    }
  }
}
