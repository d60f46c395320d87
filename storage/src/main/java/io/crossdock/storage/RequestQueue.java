package io.crossdock.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Admits the S3 requests of one priority and direction within a congestion window. Thread-safe. */
final class RequestQueue {
  /** The fixed work of a request, as the size of a transfer that costs the store as much. */
  private static final int REQUEST_COST_BYTES = 256 << 10;

  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(1);

  private final CongestionWindow window;
  private final BaseLatencies baseLatencies;
  private final Counter requestCount;
  private final Counter waitMicros;
  private final Counter latencyMicros;
  private final Queue<Permit> waiting =
      new PriorityQueue<>((left, right) -> Long.signum(left.dueNanos - right.dueNanos));
  private long inFlightBytes;
  private long lastReleaseNanos = System.nanoTime() - MAX_IDLE_TIME.toNanos();

  RequestQueue(String counterPrefix, CongestionWindow window, BaseLatencies baseLatencies) {
    this.window = window;
    this.baseLatencies = baseLatencies;
    requestCount = Counter.forName(counterPrefix + "_count");
    waitMicros = Counter.forName(counterPrefix + "_wait_us");
    latencyMicros = Counter.forName(counterPrefix + "_latency_us");
  }

  /**
   * Blocks until a request of {@code byteCount} may start. Requests that arrive within {@code
   * deferralNanos} can precede it.
   */
  Permit acquirePermit(RemoteOperation operation, long byteCount, long deferralNanos)
      throws IOException {
    long arrivalNanos = System.nanoTime();
    Permit permit = new Permit(operation, byteCount, arrivalNanos + deferralNanos);
    synchronized (this) {
      if (inFlightBytes == 0 && arrivalNanos - lastReleaseNanos > MAX_IDLE_TIME.toNanos()) {
        long spreadNanos = window.restartAfterIdleness(permit.getCostBytes());
        inFlightBytes = permit.getCostBytes();
        releaseBytesAfter(inFlightBytes, ThreadLocalRandom.current().nextLong(spreadNanos + 1));
      }
      waiting.add(permit);
      admitRequests();
    }
    if (!permit.admission.isDone()) {
      permit.awaitAdmission();
    }
    permit.startNanos = System.nanoTime();
    waitMicros.add((permit.startNanos - arrivalNanos) / 1000);
    return permit;
  }

  /** See {@link CongestionWindow#setExpectedShare}. */
  synchronized void setExpectedShare(long shareBytes) {
    window.setExpectedShare(shareBytes);
  }

  private void admitRequests() {
    while (!waiting.isEmpty() && hasCapacity(waiting.element().getCostBytes())) {
      Permit permit = waiting.remove();
      if (permit.admission.complete(true)) {
        inFlightBytes += permit.getCostBytes();
      }
    }
  }

  /** A window is rounded to the nearest number of requests, and admits at least one. */
  private boolean hasCapacity(long costBytes) {
    return inFlightBytes == 0 || inFlightBytes + costBytes / 2 <= window.getSizeBytes();
  }

  private void releaseBytesAfter(long costBytes, long pauseNanos) {
    if (pauseNanos == 0) {
      releaseBytes(costBytes);
    } else {
      CompletableFuture.delayedExecutor(pauseNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> releaseBytes(costBytes));
    }
  }

  private synchronized void releaseBytes(long costBytes) {
    inFlightBytes -= costBytes;
    lastReleaseNanos = System.nanoTime();
    admitRequests();
  }

  /** The right to send one request, and to repeat it. One thread uses it at a time. */
  final class Permit implements AutoCloseable {
    private final RemoteOperation operation;
    private final long byteCount;
    private final long dueNanos;
    private final CompletableFuture<Boolean> admission = new CompletableFuture<>();
    private boolean hasWaited;
    private long startNanos;
    private long pauseNanos;

    private Permit(RemoteOperation operation, long byteCount, long dueNanos) {
      this.operation = operation;
      this.byteCount = byteCount;
      this.dueNanos = dueNanos;
    }

    private long getCostBytes() {
      return byteCount + REQUEST_COST_BYTES;
    }

    boolean isCancelled() {
      return operation.result().isCancelled();
    }

    private void awaitAdmission() throws IOException {
      hasWaited = true;
      operation.result().whenComplete((_, _) -> admission.cancel(false));
      try {
        admission.get();
      } catch (InterruptedException e) {
        if (!admission.cancel(false)) {
          close();
        }
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while an S3 request was queued");
      } catch (CancellationException | ExecutionException e) {
        throw new IOException("the operation was cancelled while an S3 request was queued", e);
      }
    }

    void recordSuccess() {
      long nowNanos = System.nanoTime();
      long latencyNanos = nowNanos - startNanos;
      long baseNanos = baseLatencies.updateEstimate(byteCount, latencyNanos, nowNanos);
      synchronized (RequestQueue.this) {
        window.recordReply(
            getCostBytes(), latencyNanos, baseNanos, hasWaited || !waiting.isEmpty());
        pauseNanos = window.computePauseNanos(getCostBytes(), latencyNanos);
      }
      requestCount.add(1);
      latencyMicros.add(latencyNanos / 1000);
      operation.progressCount().add(hasWaited ? 1 : 0);
    }

    void recordThrottling() {
      synchronized (RequestQueue.this) {
        window.recordThrottling(getCostBytes());
      }
      operation.progressCount().increment();
    }

    @Override
    public void close() {
      releaseBytesAfter(getCostBytes(), pauseNanos);
    }
  }
}
