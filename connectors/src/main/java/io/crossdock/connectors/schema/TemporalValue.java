package io.crossdock.connectors.schema;

import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ValueText;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A number that its schema declares to be a date, time or duration.
 *
 * @param count what a numeric column gets
 */
record TemporalValue(Kind kind, long count, ChronoUnit unit) {
  /** Debezium writes PostgreSQL's infinite timestamps as values near the limits of a long. */
  private static final long MIN_INFINITE_COUNT = 9_223_372_036_800_000_000L;

  /** Debezium's day count of PostgreSQL's infinite date. That of -infinity is the next one. */
  private static final long INFINITE_DAY_COUNT = LocalDate.of(-5_877_611, 6, 21).toEpochDay();

  enum Kind {
    DATE,
    TIME,
    TIMESTAMP,
    /** A date and time without a zone, counted as if it were in UTC. */
    LOCAL_TIMESTAMP,
    DURATION
  }

  private static String formatInfinity(boolean isPositive) {
    return isPositive ? "infinity" : "-infinity";
  }

  static TemporalValue ofDate(long dayCount) {
    return new TemporalValue(Kind.DATE, dayCount, ChronoUnit.DAYS);
  }

  /** Returns null unless {@code typeName} is a temporal type of Avro, Kafka Connect or Debezium. */
  static @Nullable TemporalValue findValue(String typeName, long count) {
    return switch (typeName) {
      case "date", "org.apache.kafka.connect.data.Date", "io.debezium.time.Date" -> ofDate(count);
      case "time-millis", "org.apache.kafka.connect.data.Time", "io.debezium.time.Time" ->
          new TemporalValue(Kind.TIME, count, ChronoUnit.MILLIS);
      case "time-micros", "io.debezium.time.MicroTime" ->
          new TemporalValue(Kind.TIME, count, ChronoUnit.MICROS);
      case "io.debezium.time.NanoTime" -> new TemporalValue(Kind.TIME, count, ChronoUnit.NANOS);
      case "timestamp-millis", "org.apache.kafka.connect.data.Timestamp" ->
          new TemporalValue(Kind.TIMESTAMP, count, ChronoUnit.MILLIS);
      case "local-timestamp-millis", "io.debezium.time.Timestamp" ->
          new TemporalValue(Kind.LOCAL_TIMESTAMP, count, ChronoUnit.MILLIS);
      case "timestamp-micros" -> new TemporalValue(Kind.TIMESTAMP, count, ChronoUnit.MICROS);
      case "local-timestamp-micros", "io.debezium.time.MicroTimestamp" ->
          new TemporalValue(Kind.LOCAL_TIMESTAMP, count, ChronoUnit.MICROS);
      case "timestamp-nanos" -> new TemporalValue(Kind.TIMESTAMP, count, ChronoUnit.NANOS);
      case "local-timestamp-nanos", "io.debezium.time.NanoTimestamp" ->
          new TemporalValue(Kind.LOCAL_TIMESTAMP, count, ChronoUnit.NANOS);
      case "io.debezium.time.MicroDuration" ->
          new TemporalValue(Kind.DURATION, count, ChronoUnit.MICROS);
      default -> null;
    };
  }

  /** Returns the text that a column of {@code type} reads. */
  String formatLiteral(DataType type) {
    try {
      return switch (kind) {
        case DATE ->
            count == INFINITE_DAY_COUNT || count == INFINITE_DAY_COUNT + 1
                ? formatInfinity(count == INFINITE_DAY_COUNT)
                : LocalDate.ofEpochDay(count).toString();
        case TIMESTAMP, LOCAL_TIMESTAMP -> {
          if (count >= MIN_INFINITE_COUNT || count <= -MIN_INFINITE_COUNT) {
            yield formatInfinity(count > 0);
          }
          String text = Instant.EPOCH.plus(count, unit).toString();
          yield kind == Kind.LOCAL_TIMESTAMP && type.kind() == TypeKind.TIMESTAMPTZ
              ? text.replace("Z", "")
              : text;
        }
        case TIME, DURATION ->
            ValueText.format(
                DataType.INTERVAL,
                new ScalarValue.Int128Value(
                    0, Duration.of(count, unit).dividedBy(ChronoUnit.MICROS.getDuration())),
                ZoneOffset.UTC);
      };
    } catch (DateTimeException | ArithmeticException e) {
      throw new QueryException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "%s out of range: %d %s".formatted(kind, count, unit).toLowerCase(Locale.ROOT),
          e);
    }
  }
}
