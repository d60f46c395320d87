package io.crossdock.connectors.kafka;

import io.crossdock.vector.QueryException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A bounded queue of reused chunks from one blocking producer to one non-blocking consumer. */
final class ChunkQueue {
  private static final int CAPACITY = 8;

  private final Deque<RecordChunk> filledChunks = new ArrayDeque<>();
  private final Deque<RecordChunk> freeChunks = new ArrayDeque<>();
  private @Nullable RecordChunk lentChunk;
  private @Nullable CompletableFuture<Void> availability;
  private @Nullable QueryException failure;
  private boolean hasEnded;

  /** Waits for room in the queue and returns a chunk to fill. */
  synchronized RecordChunk acquireChunk() throws InterruptedException {
    while (filledChunks.size() >= CAPACITY) {
      wait();
    }
    return freeChunks.isEmpty() ? new RecordChunk() : freeChunks.removeLast();
  }

  void publishChunk(RecordChunk chunk) {
    synchronized (this) {
      filledChunks.add(chunk);
    }
    signalConsumer();
  }

  /** Makes the consumer fail after the chunks that are already in the queue. */
  void publishFailure(QueryException cause) {
    synchronized (this) {
      failure = cause;
    }
    signalConsumer();
  }

  void publishEnd() {
    synchronized (this) {
      hasEnded = true;
    }
    signalConsumer();
  }

  synchronized boolean isFinished() {
    return hasEnded && filledChunks.isEmpty();
  }

  /** Returns the next chunk or null, and takes back the previous one. */
  synchronized @Nullable RecordChunk pollChunk() {
    if (lentChunk != null && !lentChunk.isOversized()) {
      freeChunks.add(lentChunk);
    }
    lentChunk = filledChunks.poll();
    if (lentChunk == null && failure != null) {
      throw failure;
    }
    notifyAll();
    return lentChunk;
  }

  synchronized @Nullable CompletableFuture<?> getBlockingFuture() {
    if (!filledChunks.isEmpty() || failure != null || hasEnded) {
      return null;
    }
    if (availability == null) {
      availability = new CompletableFuture<>();
    }
    return availability;
  }

  private void signalConsumer() {
    CompletableFuture<Void> future;
    synchronized (this) {
      future = availability;
      availability = null;
    }
    if (future != null) {
      future.complete(null);
    }
  }
}
