package io.crossdock.cli.node;

import static io.crossdock.cli.node.HeartbeatWatchdog.MAX_STALLED_CHECK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeartbeatWatchdogTest {
  @Test
  void detectsOnlyAStallOfConsecutiveChecks() {
    AtomicLong readCount = new AtomicLong();
    // Three heartbeats arrive at the last permitted check, and then none.
    HeartbeatWatchdog.awaitStall(
        () -> Math.min(3, readCount.getAndIncrement() / MAX_STALLED_CHECK_COUNT), Duration.ZERO);
    assertThat(readCount).hasValue(4 * MAX_STALLED_CHECK_COUNT + 1);
  }
}
