package io.crossdock.bench.stream;

import io.crossdock.bench.data.QueryRenderer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One chart of a dashboard: the event count and one sum per label, both in SQL and as functions of
 * a generated event.
 *
 * @param eventKey the key of {@code dimension}, or without one the label
 * @param valueScale {@code eventValue} is the value of {@code valueColumn} times this
 */
record DashboardTile(
    String name,
    String labelSql,
    @Nullable Dimension dimension,
    Function<ShipmentEvent, Object> eventKey,
    String conditionSql,
    Predicate<ShipmentEvent> condition,
    String valueColumn,
    ToLongFunction<ShipmentEvent> eventValue,
    int valueScale) {
  /** A table that is joined to the events. */
  record Dimension(String table, String keyColumn) {}

  static final List<DashboardTile> TILES =
      List.of(
          ofCharges("types", "event_type", null, DashboardTile::getType),
          ofCharges("hubs", "hub_id", null, ShipmentEvent::hubId),
          ofCharges(
              "hours",
              "date_trunc('hour', event_time)",
              null,
              event -> Instant.ofEpochMilli(event.eventMillis()).truncatedTo(ChronoUnit.HOURS)),
          ofCharges(
              "segments",
              "segment",
              new Dimension("customers", "customer_id"),
              ShipmentEvent::customerId),
          new DashboardTile(
              "exceptions",
              "name",
              new Dimension("carriers", "carrier_id"),
              ShipmentEvent::carrierId,
              "event_type = 'exception'",
              event -> getType(event).equals("exception"),
              "delay_seconds",
              ShipmentEvent::delaySeconds,
              1),
          new DashboardTile(
              "delays",
              "region",
              new Dimension("hubs", "hub_id"),
              ShipmentEvent::hubId,
              "delay_seconds > 1800",
              event -> event.delaySeconds() > 1800,
              "weight_kg",
              ShipmentEvent::weightHundredths,
              100),
          new DashboardTile(
              "deliveries",
              "transport_mode",
              new Dimension("routes", "route_id"),
              ShipmentEvent::routeId,
              "event_type = 'delivered'",
              event -> getType(event).equals("delivered"),
              "weight_kg",
              ShipmentEvent::weightHundredths,
              100));

  private static DashboardTile ofCharges(
      String name,
      String labelSql,
      @Nullable Dimension dimension,
      Function<ShipmentEvent, Object> eventKey) {
    return new DashboardTile(
        name,
        labelSql,
        dimension,
        eventKey,
        "true",
        _ -> true,
        "charge",
        ShipmentEvent::chargeCents,
        100);
  }

  private static String getType(ShipmentEvent event) {
    return ShipmentEvent.EVENT_TYPES.get(event.typeIndex());
  }

  /** Returns a result of {@link #eventKey} as SQL casts it to text. */
  static String formatKey(Object key) {
    return key instanceof Instant time
        ? QueryRenderer.TIMESTAMP_FORMAT.format(time.atOffset(ZoneOffset.UTC))
        : key.toString();
  }

  /** Returns the FROM and WHERE clauses over {@code events}, which is a query. */
  String formatInput(String events) {
    String join =
        dimension == null
            ? ""
            : " JOIN %s USING (%s)".formatted(dimension.table(), dimension.keyColumn());
    return "FROM (%s) AS events%s WHERE %s".formatted(events, join, conditionSql);
  }

  /** Returns the select list: the label as text, the count and the scaled sum. */
  String formatColumns() {
    return "CAST(%s AS VARCHAR), count(*), CAST(sum(%s) * %d AS BIGINT)"
        .formatted(labelSql, valueColumn, valueScale);
  }
}
