package io.crossdock.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.crossdock.metadata.LogLineage;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterConfig.StartupMode;
import io.crossdock.metadata.Polling;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.metadata.raft.RaftMessage.LeaderState;
import io.crossdock.metadata.raft.RaftMessage.Method;
import io.crossdock.metadata.raft.RaftMessage.RaftCall;
import io.crossdock.metadata.raft.RaftMessage.ReadState;
import io.crossdock.metadata.raft.RaftMessage.ReplicaStatus;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts the real master {@code a} with an empty disk, beside scripted peers. */
@Timeout(120)
class RejoinTest {
  private static final LogPosition PEER_POSITION = new LogPosition(2, 2, 1);

  @TempDir Path directory;
  private final Closer peers = Closer.create();
  private final Semaphore statusRequests = new Semaphore(0);
  private volatile String leaderName = "";
  private MasterConfig config;
  private NettyTransport transport;
  private RaftMetadataLog log;

  @AfterEach
  void stopNodes() throws IOException {
    stopMaster();
    peers.close();
  }

  @Test
  void doesNotVoteWhileAnUnreachableLeaderMayCountItsAcknowledgement() throws Exception {
    leaderName = "e";
    startNodes(List.of("a", "b", "c", "d", "e"), List.of("b", "c", "d"));
    RequestVoteRequestProto vote =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(buildHeader("a"))
            .setCandidateTerm(3)
            .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(2).setIndex(1))
            .build();
    statusRequests.acquire(60);
    assertThatThrownBy(() -> sendCall(Method.REQUEST_VOTE, vote))
        .hasMessageContaining("withholds the vote");

    leaderName = "c";
    waitUntilOpen();
    sendCall(Method.REQUEST_VOTE, vote);
  }

  @Test
  void doesNotElectItselfAtAnOldConfigurationWithOneVoter() throws Exception {
    startNodes(List.of("a", "b", "c"), List.of("b", "c"));
    waitUntilOpen();
    sendCall(Method.APPEND_ENTRIES, buildAppend("a", List.of(buildConfiguration(0, "a"))));

    // Two election timeouts.
    Thread.sleep(3200);
    assertThat(log.getReplicas().getLocalStatus().position()).isEqualTo(new LogPosition(2, 1, 0));

    stopMaster();
    startMaster();
    assertThat(log.getReplicas().getLocalStatus().position().isEmpty()).isTrue();
    waitUntilOpen();
    sendCall(Method.APPEND_ENTRIES, buildAppend("a", List.of(buildConfiguration(0, "a"))));
    // The last configuration can have one voter too.
    sendCall(
        Method.APPEND_ENTRIES,
        buildAppend("a", List.of(buildConfiguration(1, "a"))).toBuilder()
            .setPreviousLog(TermIndexProto.newBuilder().setTerm(1).setIndex(0))
            .build());
    Polling.waitUntil(log::isLeader);
  }

  @Test
  void outlastsALeaderFailureBeforeItsAddition() throws Exception {
    startNodes(List.of("a", "b", "c"), List.of("b", "c"));
    waitUntilOpen();
    sendCall(
        Method.APPEND_ENTRIES,
        buildAppend(
            "a", List.of(buildConfiguration(0, "b", "c"), buildConfiguration(1, "b", "c"))));

    // Two election timeouts.
    Thread.sleep(3200);
    assertThat(log.findFailure()).isEmpty();
  }

  @Test
  void doesNotAnswerForAnotherMasterAtItsAddress() throws Exception {
    startNodes(List.of("a", "b", "c"), List.of("b", "c"));
    waitUntilOpen();
    AppendEntriesRequestProto append =
        buildAppend("lost", List.of(buildConfiguration(0, "lost", "b", "c")));

    assertThatThrownBy(() -> sendCall(Method.APPEND_ENTRIES, append))
        .hasMessageContaining("is for master lost");
    assertThat(requestReadState().currentTerm()).isGreaterThan(PEER_POSITION.currentTerm());
  }

  private void startNodes(List<String> names, List<String> reachableNames) throws IOException {
    Map<String, NodeAddress> addresses = TestConfigs.allocateAddresses(names);
    config = TestConfigs.buildConfig("a", addresses, directory, StartupMode.JOIN);
    Voters voters = new Voters(List.of(Set.copyOf(names)));
    for (String name : reachableNames) {
      NettyTransport peer = bindTransport(name);
      peers.register(peer::close);
      peer.registerHandler(
          RaftMessage.class,
          (message, context) -> {
            switch (message) {
              case RaftMessage.GetLogLineage _ -> context.reply(new LogLineage(1, null, Map.of()));
              case RaftMessage.GetReplicaStatus _ -> {
                context.reply(
                    new ReplicaStatus(name, PEER_POSITION, voters, true, addresses, Set.of()));
                statusRequests.release();
              }
              case RaftMessage.GetReadState _ ->
                  context.reply(
                      new ReadState(
                          2, name.equals(leaderName) ? new LeaderState(2, 1, voters) : null));
              default -> context.replyFailure(new IOException("no script for " + message));
            }
          });
      peer.startAccepting();
    }
    startMaster();
  }

  private NettyTransport bindTransport(String name) throws IOException {
    return NettyTransport.bind(
        new TransportConfig(config.masters().get(name), config.nodeSecret(), 1));
  }

  private void startMaster() throws IOException {
    transport = bindTransport("a");
    log = new RaftMetadataLog(config, transport, BlobStores.create(null), 100);
    transport.startAccepting();
  }

  private void stopMaster() throws IOException {
    transport.close();
    log.close();
  }

  /** Only an open guard accepts a heartbeat. */
  private void waitUntilOpen() {
    Polling.waitUntil(() -> {
      try {
        sendCall(Method.APPEND_ENTRIES, buildAppend("a", List.of()));
        return true;
      } catch (RuntimeException _) {
        return false;
      }
    });
  }

  private ReadState requestReadState() {
    return transport
        .getConnection(config.getLocalAddress())
        .request(
            Lane.CONTROL, new RaftMessage.GetReadState(), ReadState.class, Duration.ofMinutes(1))
        .join()
        .message();
  }

  private void sendCall(Method method, MessageLite request) {
    transport
        .getConnection(config.getLocalAddress())
        .request(
            Lane.CONTROL,
            new RaftCall(method),
            RaftCall.class,
            Duration.ofMinutes(1),
            ByteBuffer.wrap(request.toByteArray()))
        .join();
  }

  private LogEntryProto buildConfiguration(int index, String... voterNames) {
    return LogEntryProto.newBuilder()
        .setTerm(index + 1)
        .setIndex(index)
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(
                    Lists.transform(
                        List.of(voterNames),
                        name ->
                            ReplicaGroup.buildPeers(Map.of(name, config.getLocalAddress()))
                                .getFirst()
                                .getRaftPeerProto())))
        .build();
  }

  private static AppendEntriesRequestProto buildAppend(
      String receiverName, List<LogEntryProto> entries) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(buildHeader(receiverName))
        .setLeaderTerm(2)
        .setLeaderCommit(-1)
        .addAllEntries(entries)
        .build();
  }

  private static RaftRpcRequestProto buildHeader(String receiverName) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8("b"))
        .setReplyId(ByteString.copyFromUtf8(receiverName))
        .setRaftGroupId(
            RaftGroupIdProto.newBuilder().setId(RaftMetadataLog.GROUP_ID.toByteString()))
        .build();
  }
}
