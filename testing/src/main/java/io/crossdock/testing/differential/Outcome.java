package io.crossdock.testing.differential;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/**
 * The rows or the error of a statement. A statement without a result has its row count as one row.
 *
 * @param sqlState null if the query succeeded
 */
public record Outcome(
    List<String> typeNames, List<List<String>> rows, @Nullable String sqlState, String message) {
  private static final Set<String> INEXACT_TYPES = Set.of("FLOAT4", "FLOAT8");

  /** Crossdock describes all character types as text. */
  private static final Map<Integer, Integer> TYPE_ALIASES =
      Map.of(Oid.BPCHAR, Oid.TEXT, Oid.VARCHAR, Oid.TEXT);

  public static Outcome runQuery(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (!statement.execute(sql)) {
        List<String> rowCount = List.of(Integer.toString(statement.getUpdateCount()));
        return new Outcome(List.of("row count"), List.of(rowCount), null, "");
      }
      ResultSet result = statement.getResultSet();
      List<String> typeNames = new ArrayList<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        int oid = result.unwrap(PgResultSet.class).getColumnOID(column);
        typeNames.add(Oid.toString(TYPE_ALIASES.getOrDefault(oid, oid)));
      }
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= typeNames.size(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row);
      }
      return new Outcome(typeNames, rows, null, "");
    } catch (SQLException e) {
      return new Outcome(
          List.of(), List.of(), String.valueOf(e.getSQLState()), String.valueOf(e.getMessage()));
    }
  }

  public boolean isError() {
    return sqlState != null;
  }

  /**
   * Describes the first difference of {@code actual} from this outcome, or returns null.
   *
   * @param isApproximate true to ignore the trailing zeros of NUMERIC values, and to compare
   *     floating-point values to 12 digits
   */
  public @Nullable String findDifference(Outcome actual, boolean isApproximate) {
    if (isError() || actual.isError()) {
      return Objects.equals(sqlState, actual.sqlState)
          ? null
          : "expected %s, got %s".formatted(summarize(), actual.summarize());
    }
    if (!typeNames.equals(actual.typeNames)) {
      return "expected types %s, got %s".formatted(typeNames, actual.typeNames);
    }
    for (int i = 0; i < Math.min(rows.size(), actual.rows.size()); i++) {
      for (int column = 0; column < typeNames.size(); column++) {
        String expectedValue = rows.get(i).get(column);
        String actualValue = actual.rows.get(i).get(column);
        if (!Objects.equals(expectedValue, actualValue)
            && !(isApproximate && areClose(typeNames.get(column), expectedValue, actualValue))) {
          return "row %d of %d (got %d rows): expected %s, got %s"
              .formatted(i + 1, rows.size(), actual.rows.size(), rows.get(i), actual.rows.get(i));
        }
      }
    }
    return rows.size() == actual.rows.size()
        ? null
        : "expected %d rows, got %d".formatted(rows.size(), actual.rows.size());
  }

  private String summarize() {
    return isError()
        ? sqlState + " " + message.lines().findFirst().orElse("")
        : rows.subList(0, Math.min(3, rows.size())).toString();
  }

  private static boolean areClose(String typeName, String expected, String actual) {
    if (expected == null || actual == null) {
      return false;
    }
    if (!INEXACT_TYPES.contains(typeName)) {
      return typeName.equals("NUMERIC")
          && new BigDecimal(expected).compareTo(new BigDecimal(actual)) == 0;
    }
    double first = Double.parseDouble(expected);
    double second = Double.parseDouble(actual);
    return Double.isFinite(first) && Math.abs(first - second) <= 1e-15 + 1e-12 * Math.abs(first);
  }
}
