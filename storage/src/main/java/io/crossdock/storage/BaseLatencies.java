package io.crossdock.storage;

import java.time.Duration;

/** Estimates the latency of an idle store by the fastest reply of each size class. Thread-safe. */
final class BaseLatencies {
  private static final int SMALLEST_CLASS_BYTES = 64 << 10;

  /** An estimate doubles in this time, so that it follows a store that has become slower. */
  private static final Duration AGING_PERIOD = Duration.ofHours(1);

  /**
   * The first replies can all be from a congested store. An estimate is therefore limited to the
   * latency of an ordinary store, and this limit rises with each sample.
   */
  private static final Duration ORDINARY_LATENCY = Duration.ofMillis(100);

  private static final int ORDINARY_NANOS_PER_BYTE = 20;
  private static final double LIMIT_GROWTH_PER_SAMPLE = 0.05;

  private final long[] minLatencyNanos = new long[Long.SIZE];
  private final long[] sampleTimeNanos = new long[Long.SIZE];
  private final long[] sampleCounts = new long[Long.SIZE];

  /** Adds a sample, and returns the estimate for requests of about {@code byteCount}. */
  synchronized long updateEstimate(long byteCount, long latencyNanos, long nowNanos) {
    int sizeClass = Long.SIZE - Long.numberOfLeadingZeros(byteCount / SMALLEST_CLASS_BYTES);
    double age = (double) (nowNanos - sampleTimeNanos[sizeClass]) / AGING_PERIOD.toNanos();
    long estimateNanos = (long) (minLatencyNanos[sizeClass] * (1 + age));
    if (sampleCounts[sizeClass] == 0 || latencyNanos < estimateNanos) {
      minLatencyNanos[sizeClass] = latencyNanos;
      sampleTimeNanos[sizeClass] = nowNanos;
      estimateNanos = latencyNanos;
    }
    long ordinaryNanos = ORDINARY_LATENCY.toNanos() + byteCount * ORDINARY_NANOS_PER_BYTE;
    return Math.min(
        estimateNanos,
        (long) (ordinaryNanos * (1 + LIMIT_GROWTH_PER_SAMPLE * sampleCounts[sizeClass]++)));
  }
}
