package io.crossdock.rpc;

import java.nio.ByteBuffer;

/** The origin of a received message. May be retained, to reply later from any thread. */
public interface MessageContext {
  Connection getConnection();

  /** Returns the bytes sent beside the record. The handler owns the array. */
  byte[] getPayload();

  /** Replies on the lane of the request. Has no effect for a one-way message. */
  void reply(Object response, ByteBuffer... payload);

  /** Fails the request with {@link RpcException.Reason#REMOTE_FAILURE}. */
  void replyFailure(Throwable cause);
}
