package io.crossdock.master.raft;

import io.crossdock.master.metadata.MetadataCommand;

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

  /** Asks for the receiver's {@link LogPosition}. */
  record GetLogPosition() implements RaftMessage {}

  /** Asks the leader to append the {@code MetadataCommand} in the payload. */
  record AppendCommand() implements RaftMessage {}

  /** Asks the leader for the index of its state, once it has confirmed its leadership. */
  record GetReadIndex() implements RaftMessage {}

  /**
   * The reply to AppendCommand and GetReadIndex.
   *
   * @param index the caller's replica is current once its snapshot has reached this index
   */
  record LeaderReply(MetadataCommand.Outcome outcome, long index) {}
}
