package io.crossdock.scheduler.derived;

/**
 * Delays builds while workers fill their disk caches, because a build would take blob store
 * bandwidth from the queries that wait for it. Not thread-safe.
 */
final class CacheFillGate {
  /** Far below the rate of a cold scan, and above that of reading new files. */
  private static final double MIN_FILL_BYTES_PER_CORE_SECOND = 2 << 20;

  /** Covers several heartbeats, which report the fetched bytes. */
  private static final long QUIET_PERIOD_MILLIS = 3_000;

  private static final long MIN_TIMEOUT_MILLIS = 60_000;

  /**
   * Caches that are smaller than the queried data never fill. Builds then get up to a fifth of the
   * time.
   */
  private static final int TIMEOUT_PER_BUILD_TIME = 4;

  private long sampleMillis;
  private long sampleBytes = -1;
  private long fillEndMillis = Long.MIN_VALUE;
  private long delayStartMillis;
  private long timeoutMillis = MIN_TIMEOUT_MILLIS;

  /** {@code fetchedBytes} is the total that the caches have read from the blob store. */
  boolean allowsBuild(long nowMillis, long fetchedBytes, int coreCount) {
    double elapsedSeconds = Math.max(1, (nowMillis - sampleMillis) / 1e3);
    boolean isFilling =
        sampleBytes < 0
            ? fetchedBytes > 0
            : fetchedBytes - sampleBytes
                > MIN_FILL_BYTES_PER_CORE_SECOND * coreCount * elapsedSeconds;
    sampleMillis = nowMillis;
    sampleBytes = fetchedBytes;
    if (isFilling) {
      if (nowMillis >= fillEndMillis) {
        delayStartMillis = nowMillis;
      }
      fillEndMillis = nowMillis + QUIET_PERIOD_MILLIS;
    }
    return nowMillis >= fillEndMillis || nowMillis - delayStartMillis >= timeoutMillis;
  }

  void recordBuild(long startMillis, long endMillis) {
    delayStartMillis = endMillis;
    timeoutMillis =
        Math.max(MIN_TIMEOUT_MILLIS, TIMEOUT_PER_BUILD_TIME * (endMillis - startMillis));
  }
}
