package io.crossdock.plan.stream;

import org.jspecify.annotations.Nullable;

/**
 * How far a timestamp of a keyed input, which is never NULL, may precede the watermark or the
 * clock. An earlier row goes to the error table.
 *
 * @param retainedMicros no later input needs a stored row that precedes the watermark by more; null
 *     if there is no such limit
 */
public record TimeBound(
    int timeIndex, boolean followsClock, long maxDelayMicros, @Nullable Long retainedMicros) {
  /** Returns the earliest time that the input accepts. */
  public long getFirstAcceptedMicros(long nowMicros, long watermarkMicros) {
    return subtractSaturated(followsClock ? nowMicros : watermarkMicros, maxDelayMicros);
  }

  /** Returns the earliest time that the state needs. */
  public long getFirstRetainedMicros(long watermarkMicros) {
    return retainedMicros == null
        ? Long.MIN_VALUE
        : subtractSaturated(watermarkMicros, retainedMicros);
  }

  /** A missing watermark is {@link Long#MIN_VALUE}. */
  private static long subtractSaturated(long micros, long durationMicros) {
    return micros < Long.MIN_VALUE / 2
        ? Long.MIN_VALUE
        : Math.min(micros, Long.MAX_VALUE / 2) - durationMicros;
  }
}
