package io.crossdock.metadata.raft;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.raft.RaftMessage.Method;
import io.crossdock.metadata.raft.RaftMessage.RaftCall;
import io.crossdock.metadata.raft.RaftMessage.RaftCallPart;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Carries Ratis's calls over the node transport, which authenticates them and lets the {@link
 * RecoveryGuard} filter them.
 */
final class TransportServerRpc implements RaftServerRpc {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(2);
  private static final int MAX_PART_BYTES = 256 << 10;

  private record Acknowledgement(long term, long nextIndex) {}

  private final Map<String, Acknowledgement> acknowledgements = new ConcurrentHashMap<>();
  private final Object appendLock = new Object();
  private final Object snapshotLock = new Object();
  private final Transport transport;
  private final ReplicaGroup replicas;
  private final RecoveryWitness witness;
  private final RecoveryGuard guard;
  private final RefillGuard refillGuard;
  private final StorageSynchronizer storage;
  private final DiskProbe diskProbe;

  TransportServerRpc(
      Transport transport,
      ReplicaGroup replicas,
      RecoveryWitness witness,
      RecoveryGuard guard,
      RefillGuard refillGuard,
      StorageSynchronizer storage,
      DiskProbe diskProbe) {
    this.diskProbe = diskProbe;
    this.storage = storage;
    this.transport = transport;
    this.replicas = replicas;
    this.witness = witness;
    this.guard = guard;
    this.refillGuard = refillGuard;
  }

  /** Runs a received call on {@code server} and returns the serialized reply. Blocks. */
  byte[] serveCall(RaftServer server, Method method, byte[] payload) throws IOException {
    MessageLite reply =
        switch (method) {
          case REQUEST_VOTE -> {
            RequestVoteRequestProto request = checkVote(RequestVoteRequestProto.parseFrom(payload));
            checkReceiver(server, request.getServerRequest());
            checkSender(request.getServerRequest());
            RequestVoteReplyProto vote = server.requestVote(request);
            syncVote(request);
            checkSender(request.getServerRequest());
            yield replaceEmptyLastEntry(vote);
          }
          case APPEND_ENTRIES -> {
            AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(payload);
            checkReceiver(server, request.getServerRequest());
            checkLeader(request.getLeaderTerm());
            checkSender(request.getServerRequest());
            // Ratis acknowledges a repeated start index with the result of the earlier call, whose
            // entries may differ. A call returns once its entries are durable.
            synchronized (appendLock) {
              refillGuard.pauseIfOutdated(server, request.getEntriesList());
              AppendEntriesReplyProto result = server.appendEntries(limitCommitIndex(request));
              storage.syncChanges(request.getLeaderTerm());
              refillGuard.resumeIfComplete(server, replicas);
              checkSender(request.getServerRequest());
              yield result;
            }
          }
          case INSTALL_SNAPSHOT -> {
            InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(payload);
            checkReceiver(server, request.getServerRequest());
            checkLeader(request.getLeaderTerm());
            checkSender(request.getServerRequest());
            synchronized (snapshotLock) {
              refillGuard.pauseIfOutdated(
                  server, List.of(request.getLastRaftConfigurationLogEntryProto()));
              InstallSnapshotReplyProto result = server.installSnapshot(request);
              if (result.getResult() == InstallSnapshotResult.SUCCESS) {
                storage.deleteOtherTransfers(request.getSnapshotChunk().getRequestId());
              }
              storage.syncChanges(request.getLeaderTerm());
              checkSender(request.getServerRequest());
              yield result;
            }
          }
          case START_LEADER_ELECTION ->
              server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(payload));
        };
    return reply.toByteArray();
  }

  /**
   * Limits the commit index of a request that starts the log to its last entry. Ratis 3.3 commits
   * one entry more, which may be a deposed leader's. It then refuses to replace that entry, and the
   * follower never catches up.
   */
  private static AppendEntriesRequestProto limitCommitIndex(AppendEntriesRequestProto request) {
    if (request.hasPreviousLog()) {
      return request;
    }
    long lastIndex =
        request.getEntriesCount() == 0
            ? RaftLog.INVALID_LOG_INDEX
            : request.getEntriesList().getLast().getIndex();
    return request.toBuilder()
        .setLeaderCommit(Math.min(request.getLeaderCommit(), lastIndex))
        .build();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    syncVote(request);
    return RequestVoteReplyProto.parseFrom(
        sendCall(Method.REQUEST_VOTE, request.getServerRequest(), checkVote(request)));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            sendCall(Method.APPEND_ENTRIES, request.getServerRequest(), request));
    String follower = request.getServerRequest().getReplyId().toStringUtf8();
    Acknowledgement last = acknowledgements.get(follower);
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
        && request.getEntriesCount() > 0) {
      acknowledgements.put(
          follower, new Acknowledgement(request.getLeaderTerm(), reply.getNextIndex()));
    } else if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
        && last != null
        && last.term() == request.getLeaderTerm()
        && reply.getNextIndex() < last.nextIndex()) {
      // Ratis never lowers a follower's match index. An unchecked exception makes it restart the
      // follower's appender, which resets the index.
      acknowledgements.remove(follower);
      throw new IllegalStateException(
          "follower %s has lost entries: its next index fell from %d to %d"
              .formatted(follower, last.nextIndex(), reply.getNextIndex()));
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      return InstallSnapshotReplyProto.parseFrom(
          sendCall(Method.INSTALL_SNAPSHOT, request.getServerRequest(), request));
    } catch (IOException e) {
      // Ratis logs the failure, and repeats the transfer without a delay.
      try {
        Thread.sleep(SNAPSHOT_RETRY_DELAY);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      throw e;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        sendCall(Method.START_LEADER_ELECTION, request.getServerRequest(), request));
  }

  private RequestVoteRequestProto checkVote(RequestVoteRequestProto request) throws IOException {
    if (!guard.allowsVote(
        request.getPreVote(),
        request.getCandidateTerm(),
        request.getCandidateLastEntry().getTerm(),
        request.getCandidateLastEntry().getIndex())) {
      throw new IOException(
          "the recovery guard withholds the vote in term " + request.getCandidateTerm());
    }
    return request;
  }

  /**
   * Ratis ignores the vote of an empty log, without which two masters have no quorum. This master
   * has voted as if it held the log of the guard's bound, so it reports that.
   */
  private RequestVoteReplyProto replaceEmptyLastEntry(RequestVoteReplyProto vote) {
    if (vote.getLastEntry().getTerm() > 0 || !replicas.isBoundComplete()) {
      return vote;
    }
    return vote.toBuilder()
        .setLastEntry(
            TermIndexProto.newBuilder()
                .setTerm(guard.getBound().lastEntryTerm())
                .setIndex(guard.getBound().lastEntryIndex()))
        .build();
  }

  private void syncVote(RequestVoteRequestProto request) throws IOException {
    if (!request.getPreVote()) {
      storage.syncDirectories();
    }
  }

  /** A new master can have the address of a lost one, and must not act as that voter. */
  private static void checkReceiver(RaftServer server, RaftRpcRequestProto header)
      throws IOException {
    String receiverName = header.getReplyId().toStringUtf8();
    if (!receiverName.equals(server.getId().toString())) {
      throw new IOException(
          "the call is for master %s, but reached %s".formatted(receiverName, server.getId()));
    }
  }

  private void checkSender(RaftRpcRequestProto header) throws IOException {
    String peerName = header.getRequestorId().toStringUtf8();
    replicas.recordContact(peerName);
    checkPeer(peerName);
  }

  private void checkPeer(String peerName) throws IOException {
    if (!witness.allowsPeer(peerName)) {
      throw new IOException("the recovery witness excludes master " + peerName);
    }
  }

  private void checkLeader(long term) throws IOException {
    if (!guard.allowsLeader(term)) {
      throw new IOException("the recovery guard rejects the leader of term " + term);
    }
  }

  private byte[] sendCall(Method method, RaftRpcRequestProto header, MessageLite request)
      throws IOException {
    if (diskProbe.isStalled()) {
      // A leader commits only what its own disk has. Without heartbeats, the others replace it.
      throw new IOException("%s is not sent, because the local disk is stalled".formatted(method));
    }
    String peerName = header.getReplyId().toStringUtf8();
    checkPeer(peerName);
    NodeAddress address = requireNonNull(replicas.findAddress(peerName));
    try {
      Connection connection = transport.getReservedConnection(address);
      RaftCall call = new RaftCall(method);
      long callId = ThreadLocalRandom.current().nextLong();
      byte[] payload = request.toByteArray();
      for (int offset = 0; ; offset += MAX_PART_BYTES) {
        int length = Math.min(MAX_PART_BYTES, payload.length - offset);
        boolean isLast = offset + length == payload.length;
        byte[] reply =
            connection
                .request(
                    Lane.CONTROL,
                    offset == 0 && isLast ? call : new RaftCallPart(call, callId, offset, isLast),
                    RaftCall.class,
                    CALL_TIMEOUT,
                    ByteBuffer.wrap(payload, offset, length))
                .get()
                .payload();
        if (isLast) {
          checkPeer(peerName);
          return reply;
        }
      }
    } catch (ExecutionException e) {
      throw new IOException("%s to %s failed".formatted(method, address), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("%s to %s was interrupted".formatted(method, address));
    }
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    NodeAddress address = transport.getLocalAddress();
    return new InetSocketAddress(address.host(), address.port());
  }

  @Override
  public RpcType getRpcType() {
    return new TransportRpcType();
  }

  // The transport owns the connections, so the remaining life cycle calls have nothing to do.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

  @Override
  public void close() {}
}
