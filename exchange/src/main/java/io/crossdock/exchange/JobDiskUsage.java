package io.crossdock.exchange;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The bytes that each job holds on one disk, and which job waits when it is full. Thread-safe. */
final class JobDiskUsage {
  /** A query that restarts for lack of space has released its bytes within this time. */
  private static final Duration BLOCKED_THRESHOLD = Duration.ofSeconds(10);

  /** Exceeds the longest pause of a waiting job between two attempts. */
  private static final Duration MAX_FAILURE_INTERVAL = Duration.ofMinutes(1);

  /** The largest job keeps the disk full while it waits, and may not even fit alone. */
  private static final Duration LARGEST_JOB_TIMEOUT = Duration.ofMinutes(5);

  /** The largest job waits only for jobs that together hold its bytes divided by this. */
  private static final int MAX_SIZE_RATIO = 10;

  private static final class Job {
    long byteCount;
    boolean hasFailed;
    long firstFailureNanos;
    long lastFailureNanos;

    boolean hasWaitedFor(Duration duration, long nowNanos) {
      return hasFailed
          && nowNanos - lastFailureNanos <= MAX_FAILURE_INTERVAL.toNanos()
          && nowNanos - firstFailureNanos >= duration.toNanos();
    }
  }

  private final Map<String, Job> jobsById = new HashMap<>();
  private final LongSupplier clock;

  /** {@code clock} returns monotonic nanoseconds. */
  JobDiskUsage(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized long getBytes(String jobId) {
    Job job = jobsById.get(jobId);
    return job == null ? 0 : job.byteCount;
  }

  /** Returns the job's new total. {@code byteCount} is negative for released space. */
  synchronized long addBytes(String jobId, long byteCount) {
    Job job = jobsById.computeIfAbsent(jobId, _ -> new Job());
    job.byteCount += byteCount;
    if (job.byteCount <= 0) {
      jobsById.remove(jobId);
    }
    return job.byteCount;
  }

  /**
   * Records that a job cannot grow to {@code neededBytes}, and returns whether it should wait. The
   * largest job does not wait for blocked ones, which prevents a deadlock.
   */
  synchronized boolean recordFailure(String jobId, long neededBytes) {
    long nowNanos = clock.getAsLong();
    Job job = jobsById.getOrDefault(jobId, new Job());
    if (!job.hasWaitedFor(Duration.ZERO, nowNanos)) {
      job.firstFailureNanos = nowNanos;
    }
    job.hasFailed = true;
    job.lastFailureNanos = nowNanos;
    long advancingBytes =
        jobsById.values().stream()
            .filter(other -> other != job && !other.hasWaitedFor(BLOCKED_THRESHOLD, nowNanos))
            .mapToLong(other -> other.byteCount)
            .sum();
    return jobsById.values().stream().anyMatch(other -> other.byteCount > neededBytes)
        || (advancingBytes * MAX_SIZE_RATIO >= neededBytes
            && !job.hasWaitedFor(LARGEST_JOB_TIMEOUT, nowNanos));
  }
}
