package io.crossdock.connectors.kafka;

import java.util.Map;

/**
 * Offsets that follow every record that the leaders had at a time, also in open transactions or
 * before its replication.
 *
 * @param requestNanos that time, as a value of {@link System#nanoTime}
 * @param availableSinceNanos no request has failed or been slow since this time
 * @param offsets by partition id
 */
public record ConfirmedEnds(
    long requestNanos, long availableSinceNanos, Map<Integer, Long> offsets) {
  public static final ConfirmedEnds NONE = new ConfirmedEnds(0, 0, Map.of());
}
