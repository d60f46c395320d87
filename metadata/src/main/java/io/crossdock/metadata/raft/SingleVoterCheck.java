package io.crossdock.metadata.raft;

import io.crossdock.metadata.LogLineage;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterSet;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataStore;
import io.crossdock.metadata.raft.RaftMessage.GetLogLineage;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk from the time when this master was the only one. Its only voter would elect itself
 * without a call that the {@link RecoveryGuard} can withhold, so this precedes the start of Ratis.
 */
record SingleVoterCheck(MasterConfig config, Transport transport, StorageFiles files) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SingleVoterCheck.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int ROUNDS_BETWEEN_WARNINGS = 20;

  /**
   * Returns whether another master has continued this single voter's log. Blocks until one has, or
   * until all configured masters of which the log has no record have answered.
   */
  boolean isLogOutdated() throws IOException {
    boolean isRefilling = Files.exists(files.getRefillMarker());
    if (config.startupMode() == MasterConfig.StartupMode.JOIN
        && config.masters().size() > 1
        && (isRefilling || hasSingleVoter())
        && isLogContinued(isRefilling)) {
      return true;
    }
    Files.deleteIfExists(files.getRefillMarker());
    return false;
  }

  private boolean isLogContinued(boolean isRefilling) throws IOException {
    MetadataSnapshot snapshot = replayLog();
    Map<String, NodeAddress> unknownMasters = new HashMap<>(config.masters());
    unknownMasters.remove(config.name());
    if (MasterSet.getVersion(snapshot) > 0 && !isRefilling) {
      MasterSet masters = MasterSet.readFrom(snapshot, config);
      unknownMasters.keySet().removeAll(masters.addresses().keySet());
      unknownMasters.keySet().removeAll(masters.droppedNames());
    }
    try {
      return isContinuedByAny(LogLineage.readFrom(snapshot), unknownMasters);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the comparison with the other masters was interrupted");
    }
  }

  private boolean hasSingleVoter() throws IOException {
    try {
      return RefillGuard.hasSingleVoter(
          LogEntryProto.parseFrom(Files.readAllBytes(files.getConfigurationFile()))
              .getConfigurationEntry());
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      // Ratis ignores a damaged file too.
      return false;
    }
  }

  /** A single voter commits every entry of its log. */
  private MetadataSnapshot replayLog() throws IOException {
    MetadataStore store = new MetadataStore();
    List<Path> snapshots = files.listSnapshots();
    if (!snapshots.isEmpty()) {
      store.importImage(MetadataStateMachine.readImage(snapshots.getLast()));
    }
    long snapshotIndex =
        snapshots.isEmpty() ? -1 : StorageFiles.getSnapshotPosition(snapshots.getLast()).getIndex();
    files.readEntries(entry -> {
      if (entry.getIndex() > snapshotIndex && entry.hasStateMachineLogEntry()) {
        store.applyCommand(entry.getIndex(), MetadataStateMachine.decodeCommand(entry));
      }
    });
    return store.getSnapshot();
  }

  private boolean isContinuedByAny(LogLineage local, Map<String, NodeAddress> masters)
      throws InterruptedException {
    Map<String, NodeAddress> silentMasters = new HashMap<>(masters);
    for (int round = 1; ; round++) {
      for (Map.Entry<String, NodeAddress> master : Map.copyOf(silentMasters).entrySet()) {
        try {
          LogLineage other =
              transport
                  .getConnection(master.getValue())
                  .request(Lane.CONTROL, new GetLogLineage(), LogLineage.class, REQUEST_TIMEOUT)
                  .get()
                  .message();
          if (other.appliedIndex() > local.appliedIndex() && !other.divergesFrom(local)) {
            return true;
          }
          silentMasters.remove(master.getKey());
        } catch (ExecutionException e) {
          LOGGER.debug("Master {} has not reported its log", master.getKey(), e);
        }
      }
      if (silentMasters.isEmpty()) {
        return false;
      } else if (round % ROUNDS_BETWEEN_WARNINGS == 1) {
        LOGGER.warn(
            "Waiting to compare logs with {}, which this log does not know. If they were never"
                + " added, remove them from the masters setting",
            silentMasters);
      }
      Thread.sleep(RETRY_DELAY);
    }
  }
}
