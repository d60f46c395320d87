package io.crossdock.master.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.crossdock.metastore.catalog.MisdatedPeriod;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitClockTest {
  private static final long START_SECONDS = 1_800_000_000L;

  private long elapsedSeconds;
  private long masterErrorSeconds;
  private List<Long> workerMillis = List.of();

  private final List<MisdatedPeriod> periods = new ArrayList<>();
  private final CommitClock clock =
      new CommitClock(
          () -> Instant.ofEpochSecond(START_SECONDS + elapsedSeconds + masterErrorSeconds),
          new Ticker() {
            @Override
            public long read() {
              return TimeUnit.SECONDS.toNanos(elapsedSeconds);
            }
          },
          () -> workerMillis,
          periods::add);

  /**
   * Returns the error of a commit's time a minute later, 5 s after another commit. All errors are
   * in seconds.
   */
  private long measureError(long masterError, long... workerErrors) {
    elapsedSeconds += 60;
    masterErrorSeconds = masterError;
    workerMillis =
        LongStream.of(workerErrors)
            .mapToObj(error -> 1000 * (START_SECONDS + elapsedSeconds + error))
            .toList();
    return masterError
        + clock.getOffset(Instant.ofEpochSecond(START_SECONDS + elapsedSeconds - 5)).toSeconds();
  }

  @Test
  void correctsAMasterThatStartsBehind() {
    assertThat(measureError(-20, 0)).isZero();
    assertThat(measureError(0, 0)).isZero();
  }

  @Test
  void correctsAMasterThatStartsAheadOfMostClocks() {
    assertThat(measureError(3600, 0, 0)).isZero();
  }

  @Test
  void doesNotKeepTheTimeOfAFastWorkerThatRegistersFirst() {
    measureError(0, 3600);
    assertThat(measureError(0, 3600, 0)).isZero();
  }

  @Test
  void ignoresItsOnlyWorkerIfThatStartsAhead() {
    assertThat(measureError(0, 3600)).isZero();
    assertThat(measureError(0, 3600)).isZero();
  }

  @Test
  void reportsTheDatesOfAMasterAndItsFirstWorkerThatStartBehind() {
    measureError(-400_000, -400_000);
    measureError(-400_000, -400_000, 0);
    assertThat(measureError(-400_000, -400_000, 0, 0, 0)).isZero();
    Instant firstDate = Instant.ofEpochSecond(START_SECONDS + 60 - 400_000);
    assertThat(periods)
        .containsExactly(new MisdatedPeriod(firstDate, firstDate.plusSeconds(120), 400_000_000));
  }

  @Test
  void keepsItsTimeWithoutWorkers() {
    assertThat(measureError(0, 0)).isZero();
    assertThat(measureError(-20)).isZero();
  }

  @Test
  void ignoresALastingStepOfOneClock() {
    assertThat(measureError(0, 0)).isZero();
    for (long step : List.of(-400_000L, -20L, 20L, 400_000L)) {
      for (int i = 0; i < 10; i++) {
        assertThat(measureError(step, 0)).isZero();
      }
      for (int i = 0; i < 10; i++) {
        assertThat(measureError(0, step)).isZero();
      }
    }
  }

  @Test
  void adoptsAStepOfAllClocksAtOnceOnlyIfItIsForward() {
    assertThat(measureError(0, 0, 0)).isZero();
    assertThat(measureError(900, 900, 900)).isEqualTo(900);
    for (int i = 0; i < 5; i++) {
      assertThat(measureError(0, 0, 0)).isEqualTo(900);
    }
    assertThat(measureError(0, 0, 0)).isZero();
    assertThat(periods).isEmpty();
  }

  @Test
  void ignoresDelayedHeartbeats() {
    assertThat(measureError(0, -5, -5)).isZero();
    assertThat(measureError(0, 0, 0)).isZero();
    assertThat(measureError(0, -90, -90)).isZero();
  }
}
