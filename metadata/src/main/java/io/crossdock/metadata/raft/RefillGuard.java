package io.crossdock.metadata.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.server.RaftServer;

/**
 * Keeps a master that copies the log from starting an election at an old configuration. As its only
 * voter it would win without a call that the {@link RecoveryGuard} could withhold, and outside its
 * voters Ratis would shut down. In the first case, a marker file makes {@link SingleVoterCheck}
 * compare the incomplete log after a restart. Thread-safe.
 */
final class RefillGuard {
  private final RecoveryGuard guard;
  private final Path markerFile;
  private boolean isPaused;

  RefillGuard(RecoveryGuard guard, StorageFiles files) {
    this.guard = guard;
    markerFile = files.getRefillMarker();
  }

  /** Precedes the storage of a leader's {@code entries}. Requires that the guard is open. */
  synchronized void pauseIfOutdated(RaftServer server, List<LogEntryProto> entries)
      throws IOException {
    boolean hasSingleVoter = entries.stream().anyMatch(this::isOutdatedSingleVoter);
    if (hasSingleVoter) {
      Files.write(markerFile, new byte[0]);
      StorageSynchronizer.syncPath(requireNonNull(markerFile.getParent()));
    }
    if (!isPaused
        && (hasSingleVoter || entries.stream().anyMatch(entry -> excludesServer(entry, server)))) {
      manageElections(
          server,
          LeaderElectionManagementRequest.newPause(
              ClientId.randomId(), server.getId(), RaftMetadataLog.GROUP_ID, 0));
      isPaused = true;
    }
  }

  /** Follows the storage of a leader's entries, which has completed. */
  synchronized void resumeIfComplete(RaftServer server, ReplicaGroup replicas) throws IOException {
    if (!isPaused || !guard.isCoveredBy(replicas.getLogPosition())) {
      return;
    }
    Files.deleteIfExists(markerFile);
    if (replicas.getVoters().listNames().contains(server.getId().toString())) {
      manageElections(
          server,
          LeaderElectionManagementRequest.newResume(
              ClientId.randomId(), server.getId(), RaftMetadataLog.GROUP_ID, 0));
      isPaused = false;
    }
  }

  private static boolean excludesServer(LogEntryProto entry, RaftServer server) {
    RaftConfigurationProto configuration = entry.getConfigurationEntry();
    return entry.hasConfigurationEntry()
        && Stream.concat(
                configuration.getPeersList().stream(), configuration.getOldPeersList().stream())
            .noneMatch(peer -> peer.getId().equals(server.getId().toByteString()));
  }

  private boolean isOutdatedSingleVoter(LogEntryProto entry) {
    return hasSingleVoter(entry.getConfigurationEntry())
        && !guard.getBound().isCoveredBy(entry.getTerm(), entry.getIndex());
  }

  static boolean hasSingleVoter(RaftConfigurationProto configuration) {
    return configuration.getPeersCount() == 1 && configuration.getOldPeersCount() == 0;
  }

  private static void manageElections(RaftServer server, LeaderElectionManagementRequest request)
      throws IOException {
    RaftClientReply reply = server.leaderElectionManagement(request);
    if (!reply.isSuccess()) {
      throw reply.getException();
    }
  }
}
