package io.crossdock.bench.query;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Result rows in a form that is equal across JDBC drivers. Each value has a prefix for its kind.
 */
public record QueryResult(List<List<String>> rows) {
  private static final String NULL_VALUE = "NULL";
  private static final String DOUBLE_PREFIX = "~";
  private static final String DECIMAL_PREFIX = "#";
  private static final String TEXT_PREFIX = "'";
  private static final Pattern NUMBER_PATTERN = Pattern.compile("[~#]-?[0-9].*");
  private static final double RELATIVE_TOLERANCE = 1e-9;

  public static QueryResult readFrom(ResultSet result) throws SQLException {
    int columnCount = result.getMetaData().getColumnCount();
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      List<String> row = new ArrayList<>(columnCount);
      for (int column = 1; column <= columnCount; column++) {
        row.add(encodeValue(result.getObject(column)));
      }
      rows.add(row);
    }
    return new QueryResult(rows);
  }

  /** Returns the rows of values that did not come from a JDBC result. */
  public static QueryResult of(List<? extends List<?>> rows) {
    return new QueryResult(
        rows.stream().map(row -> row.stream().map(QueryResult::encodeValue).toList()).toList());
  }

  private static String encodeValue(@Nullable Object value) {
    return switch (value) {
      case null -> NULL_VALUE;
      case Double _, Float _ -> DOUBLE_PREFIX + value;
      case Number _ -> DECIMAL_PREFIX + value;
      case Timestamp timestamp -> TEXT_PREFIX + timestamp.toLocalDateTime();
      default -> TEXT_PREFIX + value;
    };
  }

  /** Returns a value that is not NULL. */
  public String getText(int rowIndex, int columnIndex) {
    return rows.get(rowIndex).get(columnIndex).substring(1);
  }

  /** Returns a value that is an integer. */
  public long getLong(int rowIndex, int columnIndex) {
    return new BigDecimal(getText(rowIndex, columnIndex)).longValueExact();
  }

  /** Compares row by row, and describes the first difference from {@code expected}. */
  public Optional<String> findDifference(QueryResult expected) {
    for (int rowIndex = 0; rowIndex < Math.min(rows.size(), expected.rows.size()); rowIndex++) {
      List<String> expectedRow = expected.rows.get(rowIndex);
      List<String> actualRow = rows.get(rowIndex);
      if (expectedRow.size() != actualRow.size()
          || !IntStream.range(0, actualRow.size())
              .allMatch(index -> matchValue(expectedRow.get(index), actualRow.get(index)))) {
        return Optional.of(
            "row %d: expected %s, actual %s".formatted(rowIndex, expectedRow, actualRow));
      }
    }
    return rows.size() == expected.rows.size()
        ? Optional.empty()
        : Optional.of("expected %d rows, actual %d".formatted(expected.rows.size(), rows.size()));
  }

  /**
   * Only an expected floating-point value has a tolerance. Where DuckDB returns DOUBLE and the
   * engine NUMERIC (avg, division), it includes the rounding to the engine's scale.
   */
  private static boolean matchValue(String expected, String actual) {
    if (expected.equals(actual)) {
      return true;
    }
    if (!NUMBER_PATTERN.matcher(expected).matches() || !NUMBER_PATTERN.matcher(actual).matches()) {
      return false;
    }
    BigDecimal expectedNumber = new BigDecimal(expected.substring(1));
    BigDecimal actualNumber = new BigDecimal(actual.substring(1));
    if (!expected.startsWith(DOUBLE_PREFIX)) {
      return expectedNumber.compareTo(actualNumber) == 0;
    }
    double tolerance = RELATIVE_TOLERANCE * Math.abs(expectedNumber.doubleValue());
    if (actual.startsWith(DECIMAL_PREFIX) && actualNumber.scale() > 0) {
      tolerance += actualNumber.ulp().doubleValue() / 2;
    }
    return expectedNumber.subtract(actualNumber).abs().doubleValue() <= tolerance;
  }
}
