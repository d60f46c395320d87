package io.crossdock.storage;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;

/**
 * Aborts the first attempts of an S3 read that takes far longer than the recent ones, because a new
 * connection usually reaches another server. A deadline covers the reply's header, and a small
 * body. Thread-safe.
 */
final class ReadDeadlines {
  /** Amazon advises to repeat a small request after this time. */
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(2);

  /** On a congested store all replies are late, and repeating them would add to its load. */
  private static final int LATENCY_FACTOR = 4;

  private static final int LATENCY_SAMPLE_COUNT = 8;
  private static final int LIMITED_ATTEMPT_COUNT = 2;
  private static final long MAX_SMALL_BODY_BYTES = 1 << 20;

  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("s3-deadlines").factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private long meanLatencyNanos;

  /** The timeout doubles with {@code attemptIndex}, and a later attempt has only the socket's. */
  synchronized Deadline createDeadline(int attemptIndex) {
    return new Deadline(
        attemptIndex < LIMITED_ATTEMPT_COUNT
            ? Math.max(MIN_TIMEOUT.toNanos(), LATENCY_FACTOR * meanLatencyNanos) << attemptIndex
            : 0);
  }

  private synchronized void recordLatency(long latencyNanos) {
    meanLatencyNanos += (latencyNanos - meanLatencyNanos) / LATENCY_SAMPLE_COUNT;
  }

  /** The deadline of one attempt, which one thread uses. Closing it cancels the abort. */
  final class Deadline implements AutoCloseable {
    /** 0 for no limit. */
    private final long timeoutNanos;

    private @Nullable Future<?> abort;
    private long startNanos;

    private Deadline(long timeoutNanos) {
      this.timeoutNanos = timeoutNanos;
    }

    ExecutableHttpRequest applyTo(ExecutableHttpRequest request) {
      return timeoutNanos == 0
          ? request
          : new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
              return sendRequest(request);
            }

            @Override
            public void abort() {
              request.abort();
            }
          };
    }

    private HttpExecuteResponse sendRequest(ExecutableHttpRequest request) throws IOException {
      startNanos = System.nanoTime();
      // Closing a TLS connection can block.
      abort =
          TIMER.schedule(
              () -> Thread.startVirtualThread(request::abort), timeoutNanos, TimeUnit.NANOSECONDS);
      HttpExecuteResponse response = request.call();
      if (response
              .httpResponse()
              .firstMatchingHeader("Content-Length")
              .map(Long::valueOf)
              .orElse(Long.MAX_VALUE)
          > MAX_SMALL_BODY_BYTES) {
        close();
      }
      return response;
    }

    @Override
    public void close() {
      if (abort != null) {
        abort.cancel(false);
        abort = null;
        recordLatency(System.nanoTime() - startNanos);
      }
    }
  }
}
