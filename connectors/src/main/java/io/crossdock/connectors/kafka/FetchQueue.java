package io.crossdock.connectors.kafka;

import io.crossdock.vector.QueryException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A bounded queue from one blocking producer to one non-blocking consumer. */
final class FetchQueue {
  private static final int MAX_FETCH_COUNT = 8;
  private static final long MAX_BYTES = 2 << 20;

  private final Deque<FetchedRecords> fetches = new ArrayDeque<>();
  private long queuedBytes;
  private volatile long polledBytes;
  private @Nullable CompletableFuture<Void> availability;
  private @Nullable QueryException failure;
  private boolean hasEnded;

  /** Sets the size of the producer's latest poll, which it holds until all of it is published. */
  void setPolledBytes(long byteCount) {
    polledBytes = byteCount;
  }

  /** A batch retains its whole reply, so the queue can also hold the previous poll. */
  long estimateRetainedBytes() {
    return 2 * polledBytes + MAX_BYTES;
  }

  /** Waits for room in the queue. */
  void publishRecords(FetchedRecords records) throws InterruptedException {
    synchronized (this) {
      while (fetches.size() >= MAX_FETCH_COUNT || queuedBytes >= MAX_BYTES) {
        wait();
      }
      fetches.add(records);
      queuedBytes += records.getSizeBytes();
    }
    signalConsumer();
  }

  /** Makes the consumer fail after the records that are already in the queue. */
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
    return hasEnded && fetches.isEmpty();
  }

  synchronized @Nullable FetchedRecords pollRecords() {
    FetchedRecords records = fetches.poll();
    if (records != null) {
      queuedBytes -= records.getSizeBytes();
      notifyAll();
    } else if (failure != null) {
      throw failure;
    }
    return records;
  }

  synchronized @Nullable CompletableFuture<?> getBlockingFuture() {
    if (!fetches.isEmpty() || failure != null || hasEnded) {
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
