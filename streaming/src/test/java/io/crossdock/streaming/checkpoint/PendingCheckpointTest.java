package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PendingCheckpointTest {
  @Test
  void blockedKeyGroupCountsInsteadOfTheSourcesThatItDelays() {
    PendingCheckpoint checkpoint =
        new PendingCheckpoint(1, 0, 0, 3, Map.of("view", List.of(2, 0, 1)), Set.of());
    checkpoint.markBlocked("view", 0);
    assertThat(checkpoint.getStalledWorkerIndexes()).containsExactly(2);

    checkpoint.markUnblocked("view", 0);
    assertThat(checkpoint.getStalledWorkerIndexes()).containsExactly(0, 1, 2);
  }
}
