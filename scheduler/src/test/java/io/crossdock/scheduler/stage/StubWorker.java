package io.crossdock.scheduler.stage;

import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.rpc.Response;
import io.crossdock.scheduler.membership.LiveWorker;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A worker's identity, and the connection on which a test receives the scheduler's messages. */
public abstract class StubWorker implements Connection {
  final LiveWorker identity;
  boolean isAlive = true;

  StubWorker(int number, int coreCount, long memoryBytes) {
    identity =
        new LiveWorker(
            "worker-" + number,
            1,
            new NodeAddress("simulated", number),
            "domain-" + number,
            coreCount,
            memoryBytes,
            this);
  }

  /** Returns a worker whose connection drops all messages. */
  public static LiveWorker createIdentity(int number, int coreCount, long memoryBytes) {
    return new StubWorker(number, coreCount, memoryBytes) {
      @Override
      public void send(Lane lane, Object message, ByteBuffer... payload) {}
    }.identity;
  }

  @Override
  public <R> CompletableFuture<Response<R>> request(
      Lane lane, Object message, Class<R> responseType, Duration timeout, ByteBuffer... payload) {
    throw new AssertionError("the scheduler sends no requests");
  }

  @Override
  public NodeAddress getRemoteAddress() {
    return identity.address();
  }

  @Override
  public boolean isClosed() {
    return !isAlive;
  }

  @Override
  public CompletableFuture<Void> getCloseFuture() {
    return new CompletableFuture<>();
  }

  @Override
  public void close() {
    isAlive = false;
  }
}
