package io.crossdock.metadata.raft;

import io.crossdock.metadata.MetadataCommand;
import io.crossdock.rpc.NodeAddress;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Requests between the replicas of the metadata log. */
public sealed interface RaftMessage {
  /** The methods of Ratis's server protocol. */
  enum Method {
    REQUEST_VOTE,
    APPEND_ENTRIES,
    INSTALL_SNAPSHOT,
    START_LEADER_ELECTION
  }

  /** A Ratis call. The payloads of the request and of the reply are its protocol buffers. */
  record RaftCall(Method method) implements RaftMessage {}

  /**
   * The bytes of a large {@link RaftCall} from {@code offset}. Each part has its own timeout, and
   * the reply to the last is that of the call.
   */
  record RaftCallPart(RaftCall call, long callId, int offset, boolean isLast)
      implements RaftMessage {}

  /** Asks for the receiver's {@link ReplicaStatus}. */
  record GetReplicaStatus() implements RaftMessage {}

  /**
   * The reply to GetReplicaStatus.
   *
   * @param voters the last configuration of the log, committed or not
   * @param isVerified whether the log is known to have all that this replica ever acknowledged
   * @param addresses those of all masters that the replica knows
   * @param removedNames the dropped masters that a committed configuration lacks
   */
  record ReplicaStatus(
      String name,
      LogPosition position,
      Voters voters,
      boolean isVerified,
      Map<String, NodeAddress> addresses,
      Set<String> removedNames) {}

  /** Asks for the receiver's {@code LogLineage}. */
  record GetLogLineage() implements RaftMessage {}

  /** Asks the leader to append the {@code MetadataCommand} in the payload. */
  record AppendCommand() implements RaftMessage {}

  /** Asks for the receiver's {@link ReadState}. */
  record GetReadState() implements RaftMessage {}

  /**
   * The reply to GetReadState.
   *
   * @param currentTerm no lower than any term in which the master has voted or accepted an entry
   * @param leaderState null unless the master considers itself the leader
   */
  record ReadState(long currentTerm, @Nullable LeaderState leaderState) {}

  /** The snapshot with log index {@code index} includes every commit up to {@code term} so far. */
  record LeaderState(long term, long index, Voters voters) {}

  /**
   * The state machine's reply to a command or a read.
   *
   * @param index the caller's replica is current once its snapshot has reached this index
   */
  record LeaderReply(MetadataCommand.Outcome outcome, long index) {}
}
