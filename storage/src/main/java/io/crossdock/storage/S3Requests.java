package io.crossdock.storage;

import com.google.common.annotations.VisibleForTesting;
import io.crossdock.storage.BlobReader.StreamConsumer;
import io.crossdock.storage.RequestQueue.Permit;
import io.crossdock.storage.S3Endpoints.Endpoint;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Admits idempotent S3 requests by priority, and repeats them after transient failures.
 * Thread-safe; every method blocks.
 */
final class S3Requests implements AutoCloseable {
  /** One request, including the reading of its response body. */
  interface Request<T> {
    T send(S3Client client) throws IOException;
  }

  private interface Attempt<T> {
    T send(Endpoint endpoint) throws IOException;
  }

  /** A request fails once the store has answered no request of this process for this time. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(30);

  /** The limit for a request that keeps failing while the store answers others. */
  private static final Duration FAILURE_TIMEOUT = Duration.ofMinutes(2);

  /** The limit for a request that the store keeps throttling. */
  static final Duration THROTTLING_TIMEOUT = Duration.ofMinutes(10);

  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final int MAX_BACKOFF_DOUBLINGS = 6;

  /** S3 sends the first with status 400, and the others also with 200. */
  private static final Set<String> TRANSIENT_ERROR_CODES =
      Set.of("RequestTimeout", "InternalError", "ServiceUnavailable");

  /** Three Garage nodes are saturated by 30 to 40 MB; see journal/store-congestion.md. */
  private static final long UPLOAD_BYTES_PER_SERVER = 12 << 20;

  /** Fewer endpoints are those of a load balancer. */
  private static final int MIN_SERVER_COUNT = 3;

  private static final Counter RETRY_COUNT = Counter.forName("store_retry_count");

  private final RequestAdmission reads = new RequestAdmission("read", Duration.ofMillis(100));
  private final RequestAdmission writes = new RequestAdmission("write", Duration.ofMillis(400));
  private final S3Endpoints endpoints;
  private final long uploadCapacityBytes;
  private final ReadDeadlines readDeadlines = new ReadDeadlines();
  private final Duration throttlingTimeout;
  private volatile long lastReplyNanos = System.nanoTime();

  S3Requests(S3Config config, Duration throttlingTimeout) {
    this.throttlingTimeout = throttlingTimeout;
    endpoints = new S3Endpoints(config);
    uploadCapacityBytes =
        config.isAmazon()
            ? Long.MAX_VALUE
            : Math.max(MIN_SERVER_COUNT, config.endpoints().size()) * UPLOAD_BYTES_PER_SERVER;
  }

  /** See {@link BlobStore#setWorkerCount}. */
  void setWorkerCount(int workerCount) {
    writes.setExpectedBatchShare(computeUploadShare(workerCount));
  }

  @VisibleForTesting
  long computeUploadShare(int workerCount) {
    return uploadCapacityBytes / workerCount;
  }

  /** Passes a range to {@code consumer}, or returns false if the object ends within it. */
  boolean readRange(
      S3ObjectName name, long contentVersion, long position, int length, StreamConsumer consumer)
      throws IOException {
    return sendWithRetries(
        name.toString(),
        reads.acquirePermit(length),
        addDeadlines(endpoint ->
            endpoint.reader.readRange(name, contentVersion, position, length, consumer)));
  }

  /**
   * Returns {@code value}, which every successful reply has. S3 can fail after it has sent status
   * 200, and the SDK then returns a response without values. A {@link Request} that throws is
   * repeated.
   */
  static <T> T requireInReply(@Nullable T value, String name) throws IOException {
    if (value == null) {
      throw new IOException("the reply has a successful status, but no " + name);
    }
    return value;
  }

  /** Sends a request whose reply is small, or of an unknown size. */
  <T> T sendRead(String location, Request<T> request) throws IOException {
    return sendWithRetries(
        location, reads.acquirePermit(0), addDeadlines(endpoint -> request.send(endpoint.client)));
  }

  private <T> Attempt<T> addDeadlines(Attempt<T> request) {
    AtomicInteger attemptCount = new AtomicInteger();
    return endpoint -> {
      try (ReadDeadlines.Deadline deadline =
          readDeadlines.createDeadline(attemptCount.getAndIncrement())) {
        return ScopedValue.where(S3HttpClient.DEADLINE, deadline)
            .call(() -> request.send(endpoint));
      }
    };
  }

  /**
   * Like {@link #sendRead}, without {@link ReadDeadlines}. A listing that has failed twice gets a
   * longer timeout while the store answers other requests. A longer first one would delay the
   * change from a silent server.
   */
  <T> T sendListing(String location, Request<T> request) throws IOException {
    List<Long> attemptStartNanos = new ArrayList<>();
    return send(
        location,
        reads.acquirePermit(0),
        client -> {
          boolean isSlow =
              attemptStartNanos.size() >= 2 && lastReplyNanos - attemptStartNanos.getLast() > 0;
          attemptStartNanos.add(System.nanoTime());
          return ScopedValue.where(S3HttpClient.EXPECTS_SLOW_REPLY, isSlow)
              .call(() -> request.send(client));
        });
  }

  <T> T sendWrite(String location, long byteCount, Request<T> request) throws IOException {
    return send(location, acquireWritePermit(byteCount), request);
  }

  Permit acquireWritePermit(long byteCount) throws IOException {
    return writes.acquirePermit(byteCount);
  }

  /** Closes {@code permit}. */
  <T> T send(String location, Permit permit, Request<T> request) throws IOException {
    return sendWithRetries(location, permit, endpoint -> request.send(endpoint.client));
  }

  /** The permit is held during the backoff, so that failures lower the request rate. */
  private <T> T sendWithRetries(String location, Permit permit, Attempt<T> request)
      throws IOException {
    try (permit) {
      long startNanos = System.nanoTime();
      long deadlineNanos = startNanos + throttlingTimeout.toNanos();
      for (int attempt = 1; ; attempt++) {
        try {
          T reply = sendOnce(request);
          lastReplyNanos = System.nanoTime();
          permit.recordSuccess();
          return reply;
        } catch (BlobChangedException failure) {
          throw failure;
        } catch (SdkException | IOException failure) {
          if (failure instanceof S3Exception reply && reply.statusCode() == 404) {
            throw new NoSuchFileException(location, null, reply.getMessage());
          }
          if (isThrottling(failure)) {
            permit.recordThrottling();
            startNanos = System.nanoTime();
            lastReplyNanos = startNanos;
          }
          if (!(isThrottling(failure) || isTransient(failure))
              || permit.isCancelled()
              || hasTimedOut(startNanos)
              || System.nanoTime() - deadlineNanos > 0) {
            throw new IOException(
                "S3 request for %s failed after %d attempts: %s"
                    .formatted(location, attempt, failure.getMessage()),
                failure);
          }
        }
        RETRY_COUNT.add(1);
        sleepBeforeRetry(attempt);
      }
    }
  }

  private <T> T sendOnce(Attempt<T> request) throws IOException {
    Endpoint endpoint =
        endpoints.acquireEndpoint(RemoteOperation.getCurrent().ioClass() == IoClass.CHECKPOINT);
    long startNanos = System.nanoTime();
    boolean hasFailed = false;
    try {
      return request.send(endpoint);
    } catch (SdkException | IOException failure) {
      hasFailed = isTransient(failure) && !isThrottling(failure);
      throw failure;
    } finally {
      endpoints.releaseEndpoint(endpoint, startNanos, hasFailed);
    }
  }

  private boolean hasTimedOut(long startNanos) {
    long nowNanos = System.nanoTime();
    return Math.min(nowNanos - startNanos, nowNanos - lastReplyNanos) > OUTAGE_TIMEOUT.toNanos()
        || nowNanos - startNanos > FAILURE_TIMEOUT.toNanos();
  }

  /** Returns true if a request that has failed with {@code reply} is repeated. */
  static boolean isRetryable(S3Exception reply) {
    return isThrottling(reply) || isTransient(reply);
  }

  private static boolean isThrottling(Exception failure) {
    return failure instanceof S3Exception reply && reply.isThrottlingException();
  }

  private static boolean isTransient(Exception failure) {
    if (failure instanceof S3Exception reply) {
      return reply.statusCode() >= 500
          || (reply.awsErrorDetails() != null
              && TRANSIENT_ERROR_CODES.contains(
                  String.valueOf(reply.awsErrorDetails().errorCode())));
    }
    return !(failure instanceof BlobChangedException) && !Thread.currentThread().isInterrupted();
  }

  /** Exponential backoff with full jitter. */
  private static void sleepBeforeRetry(int attempt) throws IOException {
    long maxMillis = MIN_BACKOFF_MILLIS << Math.min(attempt - 1, MAX_BACKOFF_DOUBLINGS);
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(maxMillis));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted between S3 attempts");
    }
  }

  @Override
  public void close() {
    endpoints.close();
  }
}
