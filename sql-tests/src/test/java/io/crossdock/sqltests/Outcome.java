package io.crossdock.sqltests;

import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/**
 * The rows or the error of a statement. Values are in PostgreSQL's text form, except that a
 * floating-point number has 12 digits.
 */
record Outcome(List<List<String>> rows, @Nullable SQLException error) {
  static final String NULL_VALUE = "NULL";

  private static final int TIMEOUT_SECONDS = 120;

  private static final MathContext FLOATING_POINT_DIGITS = new MathContext(12);

  static Outcome executeSql(Connection connection, String sql) {
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setQueryTimeout(TIMEOUT_SECONDS);
      if (statement.execute(sql)) {
        ResultSet result = statement.getResultSet();
        while (result.next()) {
          List<String> row = new ArrayList<>();
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            row.add(
                formatValue(
                    result.getString(column),
                    result.unwrap(PgResultSet.class).getColumnOID(column)));
          }
          rows.add(row);
        }
      }
      return new Outcome(rows, null);
    } catch (SQLException error) {
      return new Outcome(List.of(), error);
    }
  }

  /** Runs a statement that must succeed. */
  static Outcome requireSuccess(Connection connection, String sql) {
    Outcome outcome = executeSql(connection, sql);
    if (outcome.error() != null) {
      throw new AssertionError(outcome.describeError() + " in: " + sql, outcome.error());
    }
    return outcome;
  }

  /** Returns one line per row, with a space between the values. */
  List<String> getLines(boolean isSorted) {
    Stream<String> lines = rows.stream().map(row -> String.join(" ", row));
    return (isSorted ? lines.sorted() : lines).toList();
  }

  String describeError() {
    return error == null ? "no error" : error.getSQLState() + " " + error.getMessage();
  }

  private static String formatValue(@Nullable String text, int typeOid) {
    if (text == null || text.isEmpty()) {
      return text == null ? NULL_VALUE : "(empty)";
    } else if (text.equals("-0") || !Character.isDigit(text.charAt(text.length() - 1))) {
      return text;
    }
    return switch (typeOid) {
      case Oid.FLOAT4, Oid.FLOAT8 ->
          new BigDecimal(text, FLOATING_POINT_DIGITS).stripTrailingZeros().toPlainString();
      default -> text;
    };
  }
}
