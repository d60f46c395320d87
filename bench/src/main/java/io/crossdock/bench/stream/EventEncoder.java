package io.crossdock.bench.stream;

import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** Writes events as JSON, fast enough for one thread to produce the reference rate. */
final class EventEncoder {
  private static final DateTimeFormatter SECOND_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.");
  private static final String TRACKING_ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
  private static final int SECOND_CACHE_SIZE = 256;

  private final StringBuilder json = new StringBuilder();
  private final long[] cachedSeconds = new long[SECOND_CACHE_SIZE];
  private final String[] cachedSecondTexts = new String[SECOND_CACHE_SIZE];

  byte[] encodeEvent(ShipmentEvent event) {
    json.setLength(0);
    json.append("{\"event_id\":").append(event.eventId());
    json.append(",\"shipment_id\":").append(event.shipmentId());
    json.append(",\"event_time\":\"");
    appendTimestamp(event.eventMillis());
    json.append("\",\"event_type\":\"").append(ShipmentEvent.EVENT_TYPES.get(event.typeIndex()));
    json.append("\",\"hub_id\":").append(event.hubId());
    json.append(",\"route_id\":").append(event.routeId());
    json.append(",\"carrier_id\":").append(event.carrierId());
    json.append(",\"customer_id\":").append(event.customerId());
    json.append(",\"weight_kg\":").append(event.weightHundredths() / 100).append('.');
    appendFraction(event.weightHundredths(), 100);
    json.append(",\"charge\":").append(event.chargeCents() / 100).append('.');
    appendFraction(event.chargeCents(), 100);
    json.append(",\"delay_seconds\":").append(event.delaySeconds()).append(",\"temperature_c\":");
    int tenths = event.temperatureTenths();
    if (tenths == ShipmentEvent.ABSENT) {
      json.append("null");
    } else {
      json.append(tenths < 0 ? "-" : "").append(Math.abs(tenths) / 10).append('.');
      appendFraction(Math.abs(tenths), 10);
    }
    json.append(",\"tracking_code\":\"NF");
    long trackingBits = event.shipmentId() * 0x9E3779B97F4A7C15L;
    for (int shift = 59; shift >= 14; shift -= 5) {
      json.append(TRACKING_ALPHABET.charAt((int) (trackingBits >>> shift) & 31));
    }
    if (event.noteIndex() == ShipmentEvent.ABSENT) {
      json.append("\",\"note\":null}");
    } else {
      json.append("\",\"note\":\"")
          .append(ShipmentEvent.JSON_NOTES.get(event.noteIndex()))
          .append("\"}");
    }
    return json.toString().getBytes(StandardCharsets.ISO_8859_1);
  }

  /**
   * Appends the digits of {@code value} modulo {@code unit}, a power of ten, with leading zeros.
   */
  private void appendFraction(int value, int unit) {
    for (int divisor = unit / 10; divisor > 0; divisor /= 10) {
      json.append((char) ('0' + value / divisor % 10));
    }
  }

  private void appendTimestamp(long epochMillis) {
    long epochSecond = Math.floorDiv(epochMillis, 1000);
    int index = Math.floorMod(epochSecond, SECOND_CACHE_SIZE);
    if (cachedSecondTexts[index] == null || cachedSeconds[index] != epochSecond) {
      cachedSeconds[index] = epochSecond;
      cachedSecondTexts[index] =
          SECOND_FORMAT.format(LocalDateTime.ofEpochSecond(epochSecond, 0, ZoneOffset.UTC));
    }
    json.append(cachedSecondTexts[index]);
    appendFraction(Math.floorMod(epochMillis, 1000), 1000);
  }
}
