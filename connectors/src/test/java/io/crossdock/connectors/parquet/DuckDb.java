package io.crossdock.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** An in-memory DuckDB, the independent reader and writer of the tests. */
final class DuckDb implements AutoCloseable {
  private final Connection connection;

  DuckDb() throws SQLException {
    connection = DriverManager.getConnection("jdbc:duckdb:");
    executeStatement("SET threads = 2; SET autoinstall_known_extensions = false");
  }

  void executeStatement(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the first column of the result as text. */
  List<String> queryStrings(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (result.next()) {
        values.add(result.getString(1));
      }
      return values;
    }
  }

  /** Asserts that two files have equal rows at equal positions. */
  void assertSameRows(Path actual, Path expected) throws SQLException {
    String difference =
        "SELECT t::TEXT FROM (FROM read_parquet('%s', file_row_number = true) EXCEPT ALL FROM read_parquet('%s', file_row_number = true)) t LIMIT 3";
    assertThat(queryStrings(difference.formatted(actual, expected)))
        .as("unexpected rows; missing: %s", queryStrings(difference.formatted(expected, actual)))
        .isEmpty();
    assertThat(queryStrings(difference.formatted(expected, actual))).as("missing rows").isEmpty();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
