package io.crossdock.metadata.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.server.RaftServer;

/**
 * Keeps a master that copies the log from electing itself at an old configuration with one voter.
 * That election has no call which the {@link RecoveryGuard} could withhold. A marker file makes
 * {@link SingleVoterCheck} compare the incomplete log after a restart. Thread-safe.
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
    if (!isPaused && entries.stream().anyMatch(this::isOutdatedSingleVoter)) {
      Files.write(markerFile, new byte[0]);
      StorageSynchronizer.syncPath(requireNonNull(markerFile.getParent()));
      manageElections(
          server,
          LeaderElectionManagementRequest.newPause(
              ClientId.randomId(), server.getId(), RaftMetadataLog.GROUP_ID, 0));
      isPaused = true;
    }
  }

  /** Follows the storage of a leader's entries, after which the log is at {@code position}. */
  synchronized void resumeIfComplete(RaftServer server, LogPosition position) throws IOException {
    if (isPaused && guard.isCoveredBy(position)) {
      Files.deleteIfExists(markerFile);
      manageElections(
          server,
          LeaderElectionManagementRequest.newResume(
              ClientId.randomId(), server.getId(), RaftMetadataLog.GROUP_ID, 0));
      isPaused = false;
    }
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
