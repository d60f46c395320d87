package io.crossdock.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTaskTest {
  @Test
  void runsAgainAfterAnError() throws InterruptedException {
    CountDownLatch remainingRuns = new CountDownLatch(2);
    try (PeriodicTask task = new PeriodicTask()) {
      task.start(
          "failing-task",
          Duration.ofMillis(10),
          () -> {
            remainingRuns.countDown();
            throw new StackOverflowError();
          });
      assertThat(remainingRuns.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
