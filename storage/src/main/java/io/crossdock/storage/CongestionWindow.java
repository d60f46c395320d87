package io.crossdock.storage;

import java.time.Duration;
import java.util.Arrays;

/**
 * The bytes that one process may have in flight, adapted to the blob store's queueing delay. Every
 * node observes the same queues, so the nodes divide the store without exchanging messages. Not
 * thread-safe.
 */
final class CongestionWindow {
  private static final int MAX_REFERENCE_BYTES = 5 << 20;

  /** From a smaller size, a window would take too long to grow on a store without a queue. */
  private static final int MIN_REFERENCE_BYTES = 768 << 10;

  /** A whole window of replies changes the size by at most e to this power. */
  private static final double GAIN = 0.3;

  private static final double MAX_TARGET_SCALE = 4;
  private static final Duration MAX_PAUSE = Duration.ofSeconds(4);

  private static final int DELAY_SAMPLE_COUNT = 8;

  /** A reply that is later than the recent ones by more than this has probably been queued. */
  private static final Duration MAX_JITTER = Duration.ofMillis(150);

  private final long[] recentDelayNanos = new long[DELAY_SAMPLE_COUNT];
  private final long targetDelayNanos;
  private final long minBytes;
  private final long maxBytes;

  /** The initial size, at which the target delay applies unscaled. */
  private double referenceBytes = MAX_REFERENCE_BYTES;

  private double sizeBytes;
  private int nextSampleIndex;

  CongestionWindow(long targetDelayNanos, long minBytes, long maxBytes) {
    this.targetDelayNanos = targetDelayNanos;
    this.minBytes = minBytes;
    this.maxBytes = Math.max(minBytes, maxBytes);
    resize(referenceBytes);
  }

  /**
   * Sets this node's expected share of the bytes that the store can have in flight. Otherwise, the
   * smaller windows of a wider cluster would accept more delay.
   */
  void setExpectedShare(long shareBytes) {
    referenceBytes = Math.clamp(shareBytes, MIN_REFERENCE_BYTES, MAX_REFERENCE_BYTES);
  }

  long getSizeBytes() {
    return (long) sizeBytes;
  }

  /**
   * Adapts the size to one reply.
   *
   * @param baseNanos the latency of such a request on an idle store
   * @param isLimiting whether requests wait for this window; an unused one does not grow
   */
  void recordReply(long costBytes, long latencyNanos, long baseNanos, boolean isLimiting) {
    // A smaller window accepts more delay, so that the windows of all nodes converge.
    double scale = Math.clamp(referenceBytes / sizeBytes, 1 / MAX_TARGET_SCALE, MAX_TARGET_SCALE);
    double headroom =
        1 - removeJitter(latencyNanos - baseNanos) / (scale * targetDelayNanos + baseNanos / 4.0);
    if (headroom < 0 || isLimiting) {
      double weight = Math.min(1, costBytes / sizeBytes);
      resize(sizeBytes * Math.exp(GAIN * weight * Math.max(-1, headroom)));
    }
  }

  /** A queue delays every reply, whereas an idle store still answers some at its base latency. */
  private long removeJitter(long delayNanos) {
    recentDelayNanos[nextSampleIndex] = delayNanos;
    nextSampleIndex = (nextSampleIndex + 1) % DELAY_SAMPLE_COUNT;
    return Math.max(
        Arrays.stream(recentDelayNanos).min().orElseThrow(), delayNanos - MAX_JITTER.toNanos());
  }

  /**
   * Discards growth from a time when other nodes may have been idle. Returns the period over which
   * the nodes spread a first request of {@code costBytes}, because a stage starts on all at once.
   */
  long restartAfterIdleness(long costBytes) {
    resize(Math.min(sizeBytes, referenceBytes));
    return referenceBytes < MAX_REFERENCE_BYTES
        ? computePauseNanos(costBytes, targetDelayNanos)
        : 0;
  }

  /** A whole window of throttled requests halves the size. */
  void recordThrottling(long costBytes) {
    resize(sizeBytes - Math.min((double) costBytes, sizeBytes) / 2);
  }

  /**
   * Returns the pause after a request that exceeds the window, with which the mean of the bytes in
   * flight equals the window.
   */
  long computePauseNanos(long costBytes, long latencyNanos) {
    return Math.clamp((long) (latencyNanos * (costBytes / sizeBytes - 1)), 0, MAX_PAUSE.toNanos());
  }

  private void resize(double newSizeBytes) {
    sizeBytes =
        Math.clamp(
            newSizeBytes, minBytes * referenceBytes / MAX_REFERENCE_BYTES, (double) maxBytes);
  }
}
