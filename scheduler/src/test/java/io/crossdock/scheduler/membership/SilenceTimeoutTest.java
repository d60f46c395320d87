package io.crossdock.scheduler.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SilenceTimeoutTest {
  private final SilenceTimeout timeout = new SilenceTimeout();

  @ParameterizedTest
  @CsvSource({"3, 3, 5", "200, 20, 5", "200, 21, 30", "1000, 100, 5", "1000, 101, 30"})
  void growsOnlyIfManyWorkersHaveBeenLate(int workerCount, int lateCount, int expectedSeconds) {
    // One worker is late at a time.
    for (int number = 0; number < lateCount; number++) {
      timeout.recordSilence("worker-" + number, 9);
      timeout.recordSilence("punctual-" + number, 2);
      timeout.finishCheck(workerCount, 1);
    }
    assertThat(finishCheck(workerCount)).hasSeconds(expectedSeconds);

    IntStream.range(0, 240).forEach(_ -> timeout.finishCheck(workerCount, 1));
    assertThat(finishCheck(workerCount)).hasSeconds(5);
  }

  @ParameterizedTest
  @CsvSource({"3, 15", "20, 30"})
  void growsWithTheStarvationFactor(int factor, int expectedSeconds) {
    assertThat(SilenceTimeout.CHECK_INTERVAL.multipliedBy(timeout.finishCheck(200, factor)))
        .hasSeconds(expectedSeconds);
  }

  private Duration finishCheck(int workerCount) {
    return SilenceTimeout.CHECK_INTERVAL.multipliedBy(timeout.finishCheck(workerCount, 1));
  }
}
