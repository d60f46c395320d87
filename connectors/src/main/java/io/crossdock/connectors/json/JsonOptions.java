package io.crossdock.connectors.json;

import io.crossdock.formats.DateFormat;
import io.crossdock.plan.EventFormat;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How JSON values become dates and timestamps.
 *
 * @param zone the zone of a TIMESTAMPTZ that has no offset
 * @param epochUnit the unit of a timestamp that is a number; null if a number is an error
 */
public record JsonOptions(
    ZoneId zone, DateFormat dates, EventFormat.@Nullable EpochUnit epochUnit) {
  static JsonOptions parseSourceOptions(Map<String, String> options) {
    EventFormat format = EventFormat.parseOptions(options);
    return new JsonOptions(
        ZoneOffset.UTC, new DateFormat(format.dateOrder()), format.epochUnit());
  }
}
