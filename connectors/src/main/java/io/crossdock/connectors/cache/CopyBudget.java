package io.crossdock.connectors.cache;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Limits the bytes that a worker sends and receives for replicas, together. Thread-safe. */
final class CopyBudget {
  /** About a tenth of a core where a byte costs 10 ns to send, and far less on real hardware. */
  private static final long BUSY_BYTES_PER_CORE_SECOND = 8 << 20;

  private static final long IDLE_BYTES_PER_CORE_SECOND = 64 << 20;

  private final int coreCount;
  private final BooleanSupplier isBusy;
  private final RateLimiter limiter = RateLimiter.create(BUSY_BYTES_PER_CORE_SECOND);

  /** {@code isBusy} returns whether queries need this worker's cores. */
  CopyBudget(int coreCount, BooleanSupplier isBusy) {
    this.coreCount = coreCount;
    this.isBusy = isBusy;
  }

  boolean isBusy() {
    return isBusy.getAsBoolean();
  }

  /** Blocks until the bytes may be copied, or returns false at once if that exceeds the timeout. */
  boolean tryAcquireBytes(long byteCount, Duration timeout) {
    limiter.setRate(
        (double) coreCount * (isBusy() ? BUSY_BYTES_PER_CORE_SECOND : IDLE_BYTES_PER_CORE_SECOND));
    return limiter.tryAcquire(Math.toIntExact(byteCount), timeout);
  }
}
