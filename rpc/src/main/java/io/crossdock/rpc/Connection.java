package io.crossdock.rpc;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * One authenticated connection to a node. Thread-safe; no method blocks. Messages sent before the
 * handshake ends are queued. A closed connection never reopens, and discards what is sent to it.
 *
 * <p>A message is a record that {@link RecordCodec} can encode. The buffers of {@code payload}
 * arrive concatenated; the sender must not modify them afterwards.
 */
public interface Connection extends AutoCloseable {
  /** Returns the address on which the remote node listens. */
  NodeAddress getRemoteAddress();

  /** Returns the highest version that both nodes support, or 0 before the handshake. */
  default int getWireVersion() {
    return VersionRange.SUPPORTED.maxVersion();
  }

  void send(Lane lane, Object message, ByteBuffer... payload);

  /** Sends a request. The future completes on an event loop, or fails with {@link RpcException}. */
  <R> CompletableFuture<Response<R>> request(
      Lane lane, Object message, Class<R> responseType, Duration timeout, ByteBuffer... payload);

  boolean isClosed();

  /** Completes when the connection closes or cannot be established. */
  CompletableFuture<Void> getCloseFuture();

  @Override
  void close();
}
