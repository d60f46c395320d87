package io.crossdock.bench.stream;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * One event of the stream.
 *
 * @param temperatureTenths {@link #ABSENT} for NULL
 * @param noteIndex {@link #ABSENT} for NULL
 */
record ShipmentEvent(
    long eventId,
    long shipmentId,
    long eventMillis,
    int typeIndex,
    int hubId,
    int routeId,
    int carrierId,
    int customerId,
    int weightHundredths,
    int chargeCents,
    int delaySeconds,
    int temperatureTenths,
    int noteIndex) {
  static final int ABSENT = Integer.MIN_VALUE;
  static final List<String> EVENT_TYPES =
      List.of(
          "picked_up", "arrived_hub", "departed_hub", "out_for_delivery", "delivered", "exception");

  /** The notes, escaped for JSON. */
  static final List<String> JSON_NOTES =
      List.of(
          "address not found",
          "recipient absent",
          "package damaged",
          "held at customs",
          "weather delay",
          "label says \\\"fragile\\\"");

  byte[] encodeKey() {
    return Long.toString(shipmentId).getBytes(StandardCharsets.US_ASCII);
  }

  /** The producer chooses the partition itself, so that the oracle knows it. */
  static int selectPartition(byte[] key, int partitionCount) {
    return (Hashing.murmur3_32_fixed().hashBytes(key).asInt() & Integer.MAX_VALUE) % partitionCount;
  }
}
