package io.crossdock.exchange.channel;

/** The messages of one channel, on the STREAM lane. All are one-way. */
sealed interface ChannelMessage {
  /** Identifies a channel. */
  record ChannelId(GateId gate, int senderIndex) {}

  /** From a sender to its gate. */
  sealed interface ToGate extends ChannelMessage {
    ChannelId channel();
  }

  /** Announces the channel, so that the gate notices a closed connection before any data. */
  record OpenChannel(ChannelId channel) implements ToGate {}

  /** The sender has {@code count} more blocks ready before its next barrier. */
  record RequestCredits(ChannelId channel, int count) implements ToGate {}

  /** One block, in the payload. It uses one credit. */
  record ChannelData(ChannelId channel) implements ToGate {}

  /** A checkpoint barrier, which needs no credit. */
  record ChannelBarrier(ChannelId channel, long checkpointId) implements ToGate {}

  /** The sender has stopped. */
  record CloseChannel(ChannelId channel) implements ToGate {}

  /** From a gate to a sender: permission for {@code count} blocks. */
  record GrantCredits(ChannelId channel, int count) implements ChannelMessage {}
}
