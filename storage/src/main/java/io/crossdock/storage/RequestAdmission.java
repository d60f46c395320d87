package io.crossdock.storage;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.crossdock.storage.RequestQueue.Permit;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/** Queues the S3 requests of one direction by priority. Thread-safe. */
final class RequestAdmission {
  private static final long MAX_SHORT_JOB_BYTES = 4 << 20;

  /** A job's requests are deferred by the bytes that it has requested, but none starves. */
  private static final int DEFERRAL_NANOS_PER_BYTE = 20;

  private static final Duration MAX_DEFERRAL = Duration.ofSeconds(2);

  /** Bounds the buffers and connections of one queue. */
  private static final long MAX_WINDOW_BYTES =
      Math.min(
          Runtime.getRuntime().maxMemory() / 32,
          Runtime.getRuntime().availableProcessors() * (8L << 20));

  private final List<RequestQueue> queues;
  private final LoadingCache<String, AtomicLong> requestedBytesByJob =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(Duration.ofMinutes(1))
          .build(_ -> new AtomicLong());

  /** {@code batchDelay} is the queueing delay above which batch work reduces its load. */
  RequestAdmission(String directionName, Duration batchDelay) {
    BaseLatencies baseLatencies = new BaseLatencies();
    queues =
        Arrays.stream(RequestPriority.values())
            .map(priority ->
                new RequestQueue(
                    "store_%s_%s".formatted(priority, directionName).toLowerCase(Locale.ROOT),
                    new CongestionWindow(
                        batchDelay.toNanos() * priority.delayFactor,
                        priority.minWindowBytes,
                        MAX_WINDOW_BYTES),
                    baseLatencies))
            .toList();
  }

  /** See {@link CongestionWindow#setExpectedShare}. */
  void setExpectedBatchShare(long shareBytes) {
    queues.get(RequestPriority.BATCH.ordinal()).setExpectedShare(shareBytes);
  }

  /** Blocks until the current operation may transfer {@code byteCount}. */
  Permit acquirePermit(long byteCount) throws IOException {
    RemoteOperation operation = RemoteOperation.getCurrent();
    if (operation.ioClass() == IoClass.CHECKPOINT) {
      return queues.get(RequestPriority.COMMIT.ordinal()).acquirePermit(operation, byteCount, 0);
    }
    long jobBytes =
        byteCount == 0 ? 0 : requestedBytesByJob.get(operation.jobId()).addAndGet(byteCount);
    RequestPriority priority =
        jobBytes <= MAX_SHORT_JOB_BYTES
            ? RequestPriority.SHORT_JOB
            : operation.ioClass() == IoClass.QUERY ? RequestPriority.QUERY : RequestPriority.BATCH;
    long deferralNanos = Math.min(MAX_DEFERRAL.toNanos(), jobBytes * DEFERRAL_NANOS_PER_BYTE);
    return queues.get(priority.ordinal()).acquirePermit(operation, byteCount, deferralNanos);
  }
}
