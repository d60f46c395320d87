package io.crossdock.metadata.raft;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a request without arguments among concurrent callers. At most one is in flight, and a
 * caller only gets the reply to one that was sent after its call began. Thread-safe.
 */
final class BatchedRequest<T> {
  private final Supplier<CompletableFuture<T>> sender;
  private @Nullable CompletableFuture<T> nextReply;
  private boolean isInFlight;

  /** {@code sender} neither blocks nor throws, and its future always completes. */
  BatchedRequest(Supplier<CompletableFuture<T>> sender) {
    this.sender = sender;
  }

  CompletableFuture<T> requestReply() {
    CompletableFuture<T> reply;
    synchronized (this) {
      if (nextReply == null) {
        nextReply = new CompletableFuture<>();
      }
      reply = nextReply;
      if (isInFlight) {
        return reply;
      }
      isInFlight = true;
    }
    sendNextRequest();
    return reply;
  }

  private void sendNextRequest() {
    CompletableFuture<T> reply = takeNextReply();
    if (reply == null) {
      return;
    }
    sender
        .get()
        .whenComplete((value, failure) -> {
          sendNextRequest();
          if (failure == null) {
            reply.complete(value);
          } else {
            reply.completeExceptionally(failure);
          }
        });
  }

  private synchronized @Nullable CompletableFuture<T> takeNextReply() {
    CompletableFuture<T> reply = nextReply;
    nextReply = null;
    isInFlight = reply != null;
    return reply;
  }
}
