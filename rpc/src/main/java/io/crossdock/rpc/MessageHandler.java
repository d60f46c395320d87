package io.crossdock.rpc;

/** Receives messages on an event loop, in the order of their lane. Must not block. */
@FunctionalInterface
public interface MessageHandler<M> {
  void handleMessage(M message, MessageContext context);
}
