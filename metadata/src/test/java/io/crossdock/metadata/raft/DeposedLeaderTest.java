package io.crossdock.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.metadata.MasterConfig;
import io.crossdock.metadata.MasterConfig.StartupMode;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.TestConfigs;
import io.crossdock.metadata.raft.RaftMessage.Method;
import io.crossdock.metadata.raft.RaftMessage.RaftCall;
import io.crossdock.metadata.raft.RaftMessage.ReadState;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.NettyTransport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.TransportConfig;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs one real leader with two scripted followers. */
@Timeout(120)
class DeposedLeaderTest {
  private final Map<String, NodeAddress> addresses =
      TestConfigs.allocateAddresses(List.of("a", "b", "c"));
  private final Semaphore rejectedHeartbeats = new Semaphore(0);
  private volatile boolean hasNewLeader;
  private volatile long leaderTerm;

  @Test
  void servesNoReadOnceTheFollowersHaveANewLeader(@TempDir Path directory) throws Exception {
    MasterConfig config =
        TestConfigs.buildConfig("a", addresses, directory, StartupMode.TRUST_LOCAL_LOG);
    CompletableFuture<MetadataSnapshot> read;
    try (NettyTransport first = bindTransport("b", config);
        NettyTransport second = bindTransport("c", config);
        NettyTransport transport = bindTransport("a", config);
        RaftMetadataLog log =
            new RaftMetadataLog(config, transport, BlobStores.create(null), 100)) {
      for (NettyTransport follower : List.of(first, second)) {
        follower.registerHandler(RaftMessage.class, this::replyAsFollower);
        follower.startAccepting();
      }
      assertThat(log.readSnapshot().getIndex()).isZero();

      hasNewLeader = true;
      // Four heartbeats per follower span an election timeout, so a correct lease has expired too.
      rejectedHeartbeats.acquire(8);
      assertThat(log.isLeader()).isTrue();
      read = CompletableFuture.supplyAsync(log::readSnapshot, Thread::startVirtualThread);
      rejectedHeartbeats.acquire(4);
    }
    assertThatThrownBy(read::join).hasMessageContaining("cannot reach a quorum");
  }

  private NettyTransport bindTransport(String name, MasterConfig config) throws IOException {
    return NettyTransport.bind(new TransportConfig(addresses.get(name), config.nodeSecret(), 1));
  }

  private void replyAsFollower(RaftMessage message, MessageContext context) {
    if (!(message instanceof RaftCall call)) {
      context.reply(new ReadState(hasNewLeader ? leaderTerm + 1 : leaderTerm, null));
      return;
    }
    try {
      byte[] reply =
          call.method() == Method.REQUEST_VOTE
              ? grantVote(RequestVoteRequestProto.parseFrom(context.getPayload()))
              : answerAppend(AppendEntriesRequestProto.parseFrom(context.getPayload()));
      context.reply(call, ByteBuffer.wrap(reply));
    } catch (IOException e) {
      context.replyFailure(e);
    }
  }

  private static byte[] grantVote(RequestVoteRequestProto request) {
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(buildHeader(request.getServerRequest(), true))
        .setTerm(request.getCandidateTerm())
        .build()
        .toByteArray();
  }

  /**
   * A rejection omits the new term. That holds the leader in the otherwise short interval between
   * receiving a rejection and stepping down.
   */
  private byte[] answerAppend(AppendEntriesRequestProto request) {
    leaderTerm = request.getLeaderTerm();
    boolean isRejected = hasNewLeader;
    if (isRejected) {
      rejectedHeartbeats.release();
    }
    long previousIndex = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
    return AppendEntriesReplyProto.newBuilder()
        .setServerReply(buildHeader(request.getServerRequest(), !isRejected))
        .setResult(isRejected ? AppendResult.NOT_LEADER : AppendResult.SUCCESS)
        .setTerm(request.getLeaderTerm())
        .setNextIndex(previousIndex + request.getEntriesCount() + 1)
        .setFollowerCommit(request.getLeaderCommit())
        .build()
        .toByteArray();
  }

  private static RaftRpcReplyProto buildHeader(RaftRpcRequestProto request, boolean isSuccess) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .setCallId(request.getCallId())
        .setSuccess(isSuccess)
        .build();
  }
}
