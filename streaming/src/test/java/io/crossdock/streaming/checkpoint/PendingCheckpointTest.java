package io.crossdock.streaming.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.KeyGroupId;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PendingCheckpointTest {
  @Test
  void blockedKeyGroupCountsInsteadOfTheSourcesThatItDelays() {
    KeyGroupId blocked = new KeyGroupId("view", 1, 0);
    PendingCheckpoint checkpoint =
        new PendingCheckpoint(
            1,
            CheckpointInterval.EMPTY,
            3,
            Map.of(blocked, 2, new KeyGroupId("view", 1, 1), 0, new KeyGroupId("view", 1, 2), 1),
            Set.of());
    checkpoint.markBlocked(blocked);
    assertThat(checkpoint.getStalledWorkerIndexes(KeyGroupId::stageId)).containsExactly(2);

    checkpoint.markUnblocked(blocked);
    assertThat(checkpoint.getStalledWorkerIndexes(KeyGroupId::stageId)).containsExactly(0, 1, 2);
  }

  @Test
  void stageThatAwaitsAnEarlierOneDoesNotCount() {
    PendingCheckpoint checkpoint =
        new PendingCheckpoint(
            1,
            CheckpointInterval.EMPTY,
            0,
            Map.of(new KeyGroupId("view", 1, 0), 2, new KeyGroupId("view", 2, 0), 1),
            Set.of());
    assertThat(checkpoint.getStalledWorkerIndexes(KeyGroupId::stageId)).containsExactly(2);
  }
}
