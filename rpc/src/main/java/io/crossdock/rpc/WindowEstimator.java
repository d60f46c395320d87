package io.crossdock.rpc;

import java.util.concurrent.TimeUnit;

/**
 * Sizes a {@link TransferWindow} as a multiple of the measured bandwidth-delay product. Traffic
 * outside the window lowers the measured rate, and so the window. Not thread-safe.
 */
final class WindowEstimator {
  static final long MIN_WINDOW_BYTES = 4 << 20;
  private static final long MAX_WINDOW_BYTES = 64 << 20;

  /** Above 1, so that a window that limits the rate grows until the link does. */
  private static final double GAIN = 2;

  private static final double RATE_DECAY = 0.9;
  private static final long RATE_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private double bytesPerNano;

  /** The duration of a transfer that meets no queue; 0 before the first transfer. */
  private long baseDelayNanos;

  private boolean isSampling;
  private long sampleStartNanos;
  private long sampleBytes;

  long getWindowBytes() {
    return Math.clamp(
        (long) (GAIN * bytesPerNano * baseDelayNanos), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }

  /** Only a transfer that was alone in the window can raise the base delay: it built no queue. */
  void recordDelay(long delayNanos, boolean wasAlone) {
    if (baseDelayNanos == 0 || delayNanos < baseDelayNanos) {
      baseDelayNanos = delayNanos;
    } else if (wasAlone) {
      baseDelayNanos += Math.min(delayNanos - baseDelayNanos, baseDelayNanos) / 8;
    }
  }

  /** Samples the rate only while transfers wait, because it otherwise measures the demand. */
  void recordDelivery(long byteCount, long nowNanos, boolean hasBacklog) {
    sampleBytes += byteCount;
    long elapsedNanos = nowNanos - sampleStartNanos;
    boolean endsSample =
        isSampling && elapsedNanos >= Math.max(RATE_SAMPLE_NANOS, 2 * baseDelayNanos);
    if (endsSample) {
      bytesPerNano = Math.max((double) sampleBytes / elapsedNanos, RATE_DECAY * bytesPerNano);
    }
    if (endsSample || !isSampling) {
      sampleStartNanos = nowNanos;
      sampleBytes = 0;
    }
    isSampling = hasBacklog;
  }
}
