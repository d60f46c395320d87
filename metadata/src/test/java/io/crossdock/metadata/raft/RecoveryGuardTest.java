package io.crossdock.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.raft.RaftMessage.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecoveryGuardTest {
  private static final Voters THREE = new Voters(List.of(Set.of("a", "b", "c")));
  private static final Voters FIVE = new Voters(List.of(Set.of("a", "b", "c", "d", "e")));

  @Test
  void oldDiskNeedsVerifiedPeersOfTheLatestConfiguration() {
    ReplicaStatus local = createStatus("a", 10, THREE, false);
    Map<String, ReplicaStatus> peers =
        new HashMap<>(
            Map.of(
                "b", createStatus("b", 10, THREE, true), "c", createStatus("c", 20, FIVE, true)));
    assertThat(RecoveryGuard.hasEnoughPeers(local, peers)).isFalse();
    peers.put("d", createStatus("d", 20, FIVE, true));
    assertThat(RecoveryGuard.hasEnoughPeers(local, peers)).isTrue();
    peers.put("d", createStatus("d", 20, FIVE, false));
    assertThat(RecoveryGuard.hasEnoughPeers(local, peers)).isFalse();
    peers.put("e", createStatus("e", 30, FIVE, false));
    assertThat(RecoveryGuard.hasEnoughPeers(local, peers)).isTrue();
  }

  private static ReplicaStatus createStatus(
      String name, long lastIndex, Voters voters, boolean isVerified) {
    return new ReplicaStatus(
        name, new LogPosition(1, 1, lastIndex), voters, isVerified, Map.of(), Set.of());
  }
}
