package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.streaming.placement.PackPolicy;
import org.junit.jupiter.api.Test;

class PackPolicyTest {
  private final PackPolicy policy = new PackPolicy();

  @Test
  void packsForAnHourAfterTwoConsecutiveSlowCommits() {
    assertThat(recordCheckpoints(1, 1500, 600, 2000)).isFalse();
    assertThat(recordCheckpoints(1, 500, 300, 2000)).isFalse();
    assertThat(recordCheckpoints(1, 1500, 600, 2000)).isFalse();
    assertThat(recordCheckpoints(1, 1500, 600, 2000)).isTrue();
    assertThat(recordCheckpoints(5, 500, 100, 2000)).isTrue();
    assertThat(policy.needsMetadataPack(3_600_000)).isFalse();
  }

  @Test
  void ignoresSlowTasksAndLongIntervals() {
    assertThat(recordCheckpoints(5, 5000, 100, 2000)).isFalse();
    assertThat(recordCheckpoints(5, 5000, 2000, 60_000)).isFalse();
  }

  private boolean recordCheckpoints(
      int count, long durationMillis, long commitMillis, long intervalMillis) {
    for (int i = 0; i < count; i++) {
      policy.recordCheckpoint(durationMillis, commitMillis, intervalMillis, 0);
    }
    return policy.needsMetadataPack(0);
  }
}
