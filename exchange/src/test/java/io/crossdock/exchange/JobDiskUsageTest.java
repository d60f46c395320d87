package io.crossdock.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JobDiskUsageTest {
  private long nowSeconds;
  private final JobDiskUsage usage = new JobDiskUsage(() -> TimeUnit.SECONDS.toNanos(nowSeconds));

  @BeforeEach
  void addJobs() {
    usage.addBytes("large", 500);
    usage.addBytes("small", 300);
  }

  @Test
  void largestJobDoesNotWaitForMuchSmallerOnes() {
    usage.addBytes("small", -260);
    assertThat(usage.recordFailure("large", 510)).isFalse();
  }

  @Test
  void largestJobWaitsForFiveMinutesAtATime() {
    for (; nowSeconds < 300; nowSeconds += 25) {
      assertThat(usage.recordFailure("large", 510)).isTrue();
    }
    assertThat(usage.recordFailure("large", 510)).isFalse();
    nowSeconds += 120;
    assertThat(usage.recordFailure("large", 510)).isTrue();
  }

  @Test
  void onlyTheSmallerOfTwoBlockedJobsKeepsWaiting() {
    assertThat(usage.recordFailure("small", 310)).isTrue();
    assertThat(usage.recordFailure("large", 510)).isTrue();
    nowSeconds += 10;
    assertThat(usage.recordFailure("small", 310)).isTrue();
    assertThat(usage.recordFailure("large", 510)).isFalse();
  }
}
