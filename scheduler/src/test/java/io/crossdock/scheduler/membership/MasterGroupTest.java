package io.crossdock.scheduler.membership;

import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.metastore.MasterRegistration;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The leader a has lost its links, suspects b, and waits for a quorum to log that. */
@Timeout(120)
class MasterGroupTest {
  @TempDir Path directory;
  private final Map<String, NodeAddress> addresses =
      TestConfigs.allocateAddresses(List.of("a", "b"));
  private final InMemoryMetadataLog log = new InMemoryMetadataLog();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final CompletableFuture<Boolean> updateStart = new CompletableFuture<>();
  private final CompletableFuture<Boolean> quorumRecovery = new CompletableFuture<>();
  private final CompletableFuture<Boolean> updateEnd = new CompletableFuture<>();
  private volatile boolean isLeader = true;
  private MasterGroup leader;

  @BeforeEach
  void startLeader() throws IOException {
    log.update(transaction ->
        transaction.put(MasterRegistration.KEYSPACE, "b", new MasterRegistration("b", 1, true)));
    MetadataLog logWithoutQuorum =
        Reflection.newProxy(
            MetadataLog.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "isLeader" -> isLeader;
                  case "update" -> {
                    updateStart.complete(true);
                    quorumRecovery.join();
                    method.invoke(log, arguments);
                    yield updateEnd.complete(true);
                  }
                  default -> method.invoke(log, arguments);
                });
    leader = createMaster("a", logWithoutQuorum);
    leader.start();
    waitUntil(updateStart::isDone);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void leaderFencesUnreachablePeer() {
    assertThat(restoreQuorumAndCheckPeerIsLive()).isFalse();
  }

  @Test
  void deposedLeaderFencesNoPeer() {
    isLeader = false;
    assertThat(restoreQuorumAndCheckPeerIsLive()).isTrue();
  }

  @Test
  void leaderKeepsPeerThatAnswersAgain() throws IOException {
    createMaster("b", log);
    waitUntil(() -> leader.findStatus("b").isPresent());
    assertThat(restoreQuorumAndCheckPeerIsLive()).isTrue();
  }

  private boolean restoreQuorumAndCheckPeerIsLive() {
    quorumRecovery.complete(true);
    waitUntil(updateEnd::isDone);
    return MasterRegistration.isCurrent(log.readSnapshot(), "b", 1);
  }

  /** Returns a master that answers probes. */
  private MasterGroup createMaster(String name, MetadataLog masterLog) throws IOException {
    MasterConfig config =
        TestConfigs.buildConfig(name, addresses, directory, MasterConfig.StartupMode.JOIN);
    NettyTransport transport =
        NettyTransport.bind(new TransportConfig(config.getLocalAddress(), config.nodeSecret(), 1));
    MasterGroup group =
        new MasterGroup(
            config,
            transport,
            masterLog,
            new SnapshotPins(masterLog),
            Map::of,
            List::of,
            () -> new MasterGroup.MonitoringStatus(0, 0, List.of()));
    resources.addAll(List.of(group, transport));
    transport.startAccepting();
    return group;
  }
}
