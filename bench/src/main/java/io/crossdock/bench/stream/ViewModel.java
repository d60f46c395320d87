package io.crossdock.bench.stream;

import io.crossdock.bench.data.FreightModel;
import io.crossdock.bench.stream.Measure.Kind;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The meaning of one view or sink of the workload, stated independently of its SQL definition.
 *
 * @param relation a FROM item with one row per window and key
 * @param keyColumn an integer column with the values 1 to {@code keyCount}
 * @param isGroupedByType whether the event type is a second key
 * @param measures the first is the event count
 */
record ViewModel(
    String jobName,
    String relation,
    long slideMillis,
    long sizeMillis,
    String keyColumn,
    int keyCount,
    ToIntFunction<ShipmentEvent> eventKey,
    boolean isGroupedByType,
    List<Measure> measures) {
  private static final Measure EVENT_COUNT = new Measure("event_count", Kind.INTEGER_SUM, _ -> 1);
  private static final Measure TOTAL_CHARGE =
      new Measure("total_charge", Kind.HUNDREDTHS_SUM, ShipmentEvent::chargeCents);
  private static final Measure TOTAL_WEIGHT =
      new Measure("total_weight_kg", Kind.HUNDREDTHS_SUM, ShipmentEvent::weightHundredths);
  private static final Measure LAST_EVENT_TIME =
      new Measure("last_event_time", Kind.TIMESTAMP_MAX, ShipmentEvent::eventMillis);

  static final ViewModel HUB_ACTIVITY =
      new ViewModel(
          "hub_activity",
          "hub_activity",
          10_000,
          10_000,
          "hub_id",
          FreightModel.HUB_COUNT,
          ShipmentEvent::hubId,
          true,
          List.of(EVENT_COUNT, TOTAL_CHARGE, TOTAL_WEIGHT, LAST_EVENT_TIME));

  static final ViewModel ROUTE_DELAYS =
      new ViewModel(
          "route_delays",
          "route_delays",
          10_000,
          60_000,
          "route_id",
          FreightModel.ROUTE_COUNT,
          ShipmentEvent::routeId,
          false,
          List.of(
              EVENT_COUNT,
              new Measure(
                  "CAST(round(average_delay_seconds * event_count) AS BIGINT)",
                  Kind.INTEGER_SUM,
                  ShipmentEvent::delaySeconds),
              new Measure("max_delay_seconds", Kind.INTEGER_MAX, ShipmentEvent::delaySeconds)));

  static final ViewModel CUSTOMER_SPEND =
      new ViewModel(
          "customer_spend",
          "customer_spend",
          600_000,
          600_000,
          "customer_id",
          FreightModel.CUSTOMER_COUNT,
          ShipmentEvent::customerId,
          false,
          List.of(EVENT_COUNT, TOTAL_CHARGE, LAST_EVENT_TIME));

  static final List<ViewModel> VIEWS = List.of(HUB_ACTIVITY, ROUTE_DELAYS, CUSTOMER_SPEND);

  /**
   * The sink's table, summarized per minute and carrier. The sum of ids exposes a swapped event.
   */
  static final ViewModel HISTORY =
      new ViewModel(
          "history_sink",
          """
          (SELECT date_trunc('minute', event_time) AS window_start, \
          date_trunc('minute', event_time) + INTERVAL '1' MINUTE AS window_end, carrier_id, \
          count(*) AS event_count, sum(charge) AS total_charge, sum(event_id) AS event_id_sum, \
          max(event_time) AS last_event_time FROM stream_history \
          GROUP BY date_trunc('minute', event_time), carrier_id) AS history\
          """,
          60_000,
          60_000,
          "carrier_id",
          FreightModel.CARRIER_COUNT,
          ShipmentEvent::carrierId,
          false,
          List.of(
              EVENT_COUNT,
              TOTAL_CHARGE,
              new Measure("event_id_sum", Kind.INTEGER_SUM, ShipmentEvent::eventId),
              LAST_EVENT_TIME));

  long getWindowsPerEvent() {
    return sizeMillis / slideMillis;
  }

  int getGroupsPerKey() {
    return isGroupedByType ? ShipmentEvent.EVENT_TYPES.size() : 1;
  }

  /** Returns a group's index within its window. */
  int getGroupIndex(int key, int typeIndex) {
    return (key - 1) * getGroupsPerKey() + (isGroupedByType ? typeIndex : 0);
  }
}
