package io.crossdock.exchange.channel;

import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** The connection of a channel's sender to its receiver is closed. */
public final class ReceiverUnreachableException extends QueryException {
  private final transient NodeAddress receiver;

  ReceiverUnreachableException(NodeAddress receiver) {
    super(SqlState.CONNECTION_FAILURE, ChannelManager.describeDisconnection(receiver));
    this.receiver = receiver;
  }

  public NodeAddress getReceiver() {
    return receiver;
  }
}
