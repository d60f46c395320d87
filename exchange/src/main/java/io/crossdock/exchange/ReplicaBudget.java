package io.crossdock.exchange;

import java.util.function.LongSupplier;

/**
 * A token bucket for the bytes of background replicas. Copying a byte costs about half as much CPU
 * time as computing it again, and most segments are deleted before a worker is lost, so replicas
 * get only a few percent of the cores. Thread-safe.
 */
final class ReplicaBudget {
  private static final long BYTES_PER_CORE_SECOND = 4 << 20;
  private static final long BURST_NANOS = 16_000_000_000L;

  private final double nanosPerByte;
  private final LongSupplier clock;

  /** The time by which the bytes sent so far have been earned. */
  private long earnedNanos;

  ReplicaBudget(int coreCount, LongSupplier clock) {
    nanosPerByte = 1e9 / (double) (BYTES_PER_CORE_SECOND * coreCount);
    this.clock = clock;
    earnedNanos = clock.getAsLong() - BURST_NANOS;
  }

  /**
   * Charges {@code byteCount} sent bytes, and returns the nanoseconds until the next may follow.
   */
  synchronized long chargeBytes(long byteCount) {
    long nowNanos = clock.getAsLong();
    long debtNanos =
        Math.max(earnedNanos - nowNanos, -BURST_NANOS) + (long) ((double) byteCount * nanosPerByte);
    earnedNanos = nowNanos + debtNanos;
    return Math.max(0, debtNanos);
  }
}
