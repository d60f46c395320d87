package io.crossdock.bench.stream;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.ToLongFunction;

/**
 * A value of a view's groups, which the oracle keeps as an exact long.
 *
 * @param expression the SQL expression that reads it from a row of the view
 */
record Measure(String expression, Kind kind, ToLongFunction<ShipmentEvent> eventValue) {
  enum Kind {
    INTEGER_SUM,
    HUNDREDTHS_SUM,
    INTEGER_MAX,
    TIMESTAMP_MAX
  }

  private boolean isSum() {
    return kind == Kind.INTEGER_SUM || kind == Kind.HUNDREDTHS_SUM;
  }

  /** All event values are non-negative, so 0 is the identity of a maximum too. */
  long combineValues(long left, long right) {
    return isSum() ? left + right : Math.max(left, right);
  }

  String formatAggregate() {
    return (isSum() ? "sum(" : "max(") + expression + ")";
  }

  Object convertToSql(long value) {
    return switch (kind) {
      case INTEGER_SUM, INTEGER_MAX -> value;
      case HUNDREDTHS_SUM -> BigDecimal.valueOf(value, 2);
      case TIMESTAMP_MAX -> convertMillis(value);
    };
  }

  long readValue(ResultSet row, int column) throws SQLException {
    return switch (kind) {
      case INTEGER_SUM, INTEGER_MAX -> row.getLong(column);
      case HUNDREDTHS_SUM -> row.getBigDecimal(column).movePointRight(2).longValueExact();
      case TIMESTAMP_MAX -> readMillis(row, column);
    };
  }

  static LocalDateTime convertMillis(long epochMillis) {
    return LocalDateTime.ofInstant(Instant.ofEpochMilli(epochMillis), ZoneOffset.UTC);
  }

  static long readMillis(ResultSet row, int column) throws SQLException {
    return row.getObject(column, LocalDateTime.class).toInstant(ZoneOffset.UTC).toEpochMilli();
  }
}
