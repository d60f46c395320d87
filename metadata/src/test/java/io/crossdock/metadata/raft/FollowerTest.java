package io.crossdock.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.Keyspace;
import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterConfig.StartupMode;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.Polling;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.metadata.raft.RaftMessage.Method;
import io.crossdock.metadata.raft.RaftMessage.RaftCall;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends the calls of scripted leaders to one real replica. */
@Timeout(120)
class FollowerTest {
  record Author(String name) {}

  private static final Keyspace<Author> AUTHORS = new Keyspace<>("authors", Author.class);

  @Test
  void replacesTheFirstEntryOfADeposedLeader(@TempDir Path directory) throws Exception {
    Map<String, NodeAddress> addresses = TestConfigs.allocateAddresses(List.of("a", "b", "c"));
    MasterConfig config =
        TestConfigs.buildConfig("c", addresses, directory, StartupMode.TRUST_LOCAL_LOG);
    try (NettyTransport transport =
            NettyTransport.bind(
                new TransportConfig(config.getLocalAddress(), config.nodeSecret(), 1));
        RaftMetadataLog log =
            new RaftMetadataLog(config, transport, BlobStores.create(null), 100)) {
      CompletableFuture<MetadataSnapshot> firstState = new CompletableFuture<>();
      log.addListener(firstState::complete);
      transport.startAccepting();
      Polling.waitUntil(() -> log.getReplicas().getLocalStatus().isVerified());
      Connection follower = transport.getConnection(config.getLocalAddress());

      appendEntries(follower, "a", 1, -1, List.of(createFirstEntry(1)));
      appendEntries(follower, "b", 2, 0, List.of());
      appendEntries(follower, "b", 2, 1, List.of(createFirstEntry(2), createSecondEntry("b", 2)));

      assertThat(firstState.get().get(AUTHORS, "key")).contains(new Author("b"));
    }
  }

  private static LogEntryProto createFirstEntry(long term) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setMetadataEntry(MetadataProto.getDefaultInstance())
        .build();
  }

  private static LogEntryProto createSecondEntry(String leaderName, long term) {
    MetadataTransaction transaction = new MetadataTransaction(MetadataSnapshot.EMPTY);
    transaction.put(AUTHORS, "key", new Author(leaderName));
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(1)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(
                    ByteString.copyFrom(RecordCodec.encode(transaction.buildCommand(leaderName)))))
        .build();
  }

  private static void appendEntries(
      Connection follower,
      String leaderName,
      long term,
      long commitIndex,
      List<LogEntryProto> entries)
      throws IOException {
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8(leaderName))
                    .setReplyId(ByteString.copyFromUtf8("c"))
                    .setRaftGroupId(
                        RaftGroupIdProto.newBuilder()
                            .setId(RaftMetadataLog.GROUP_ID.toByteString())))
            .setLeaderTerm(term)
            .setLeaderCommit(commitIndex)
            .addAllEntries(entries)
            .build();
    byte[] reply =
        follower
            .request(
                Lane.CONTROL,
                new RaftCall(Method.APPEND_ENTRIES),
                RaftCall.class,
                Duration.ofMinutes(1),
                ByteBuffer.wrap(request.toByteArray()))
            .join()
            .payload();
    assertThat(AppendEntriesReplyProto.parseFrom(reply).getResult())
        .isEqualTo(AppendResult.SUCCESS);
  }
}
