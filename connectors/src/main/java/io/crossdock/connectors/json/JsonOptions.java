package io.crossdock.connectors.json;

import io.crossdock.formats.DateFormat;
import io.crossdock.plan.EventFormat;
import java.time.ZoneId;
import java.util.Map;

/**
 * How JSON values become dates and timestamps.
 *
 * @param zone the zone of a TIMESTAMPTZ that has no offset
 * @param eventFormat has the units of timestamps that are numbers
 */
public record JsonOptions(ZoneId zone, DateFormat dates, EventFormat eventFormat) {
  static JsonOptions parseSourceOptions(Map<String, String> options) {
    EventFormat format = EventFormat.parseOptions(options);
    return new JsonOptions(format.zone(), new DateFormat(format.dateOrder()), format);
  }
}
