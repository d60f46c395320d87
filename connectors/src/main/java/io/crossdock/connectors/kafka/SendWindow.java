package io.crossdock.connectors.kafka;

import java.time.Duration;

/**
 * Limits the bytes that a producer has queued to what Kafka acknowledges in a few seconds, so that
 * no record reaches its delivery timeout under a quota or on a slow link. Not thread-safe.
 */
final class SendWindow {
  private static final long MIN_BYTES = 16 << 10;
  private static final long MAX_BYTES = 16 << 20;
  private static final Duration TARGET_FLUSH_TIME = Duration.ofSeconds(1);

  private long limitBytes = MIN_BYTES;
  private long queuedBytes;

  /** Returns true if the window is full, so that the caller must flush the producer. */
  boolean addRecord(long recordBytes) {
    queuedBytes += recordBytes;
    return queuedBytes >= limitBytes;
  }

  /**
   * Adapts the limit to the flush of a full window. It grows slowly, because a quota admits about
   * 10 s of traffic at once, and only then delays the requests.
   */
  void recordFlush(Duration flushTime) {
    limitBytes =
        Math.clamp(
            flushTime.compareTo(TARGET_FLUSH_TIME) > 0 ? limitBytes / 2 : limitBytes * 9 / 8,
            MIN_BYTES,
            MAX_BYTES);
    clearQueue();
  }

  void clearQueue() {
    queuedBytes = 0;
  }
}
