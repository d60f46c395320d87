package io.crossdock.sqltests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.io.Resources;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Compares the SQL that PostgreSQL lacks with DuckDB, in queries and in materialized views. */
class ExtensionDifferentialTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  /** The rows, and so their elements, fill more than one batch. */
  private static final String ROWS =
      """
      SELECT i::integer AS id, nullif(i % 7, 6)::integer AS k,
        CASE i % 5 WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'é' WHEN 3 THEN '7' END AS s,
        CASE WHEN i % 11 > 0 THEN (ARRAY[i % 9, nullif(i % 4, 0), i * i % 8, 5]::integer[])[1:i % 13 % 5] END AS a,
        TIMESTAMP '2025-12-20 00:00' + nullif(i % 400, 0) * INTERVAL '50 hours 7 minutes 1.25 seconds' AS d
      FROM generate_series(1, 5000) g(i)
      """;

  private static final List<String> CHANGES =
      List.of(
          "DELETE FROM t WHERE id % 17 = 0",
          "INSERT INTO t SELECT id + 5000, k, s, a, d FROM t WHERE id % 19 = 0");

  private record Case(String sql, String referenceSql, boolean isView) {}

  @Test
  void queriesEqualDuckDb() throws IOException, SQLException {
    try (Connection connection = CLUSTER.openConnection();
        Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      SqlCluster.useNewSchema(connection);
      executeOnBoth(connection, duckDb, "CREATE TABLE t AS " + ROWS);
      List<String> differences = new ArrayList<>();
      for (Case query : readCases()) {
        compareRows(Outcome.executeSql(connection, query.sql()), duckDb, query, differences);
      }
      assertThat(differences).isEmpty();
    }
  }

  @Test
  void viewsEqualDuckDbAfterChanges() throws IOException, SQLException {
    try (Connection connection = CLUSTER.openConnection();
        Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      SqlCluster.useNewSchema(connection);
      executeOnBoth(connection, duckDb, "CREATE TABLE t AS " + ROWS);
      List<Case> views = readCases().stream().filter(Case::isView).toList();
      for (int i = 0; i < views.size(); i++) {
        Outcome.requireSuccess(
            connection, "CREATE MATERIALIZED VIEW v%d AS %s".formatted(i, views.get(i).sql()));
      }
      Outcome.requireSuccess(connection, "REFRESH MATERIALIZED VIEW v" + (views.size() - 1));
      for (String change : CHANGES) {
        executeOnBoth(connection, duckDb, change);
      }
      List<String> differences = new ArrayList<>();
      for (int i = 0; i < views.size(); i++) {
        Outcome.requireSuccess(connection, "REFRESH MATERIALIZED VIEW v" + i);
        compareRows(
            Outcome.executeSql(connection, "TABLE v" + i), duckDb, views.get(i), differences);
      }
      assertThat(differences).isEmpty();
    }
  }

  @Test
  void yearBecomesARangeOfItsArgument() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      SqlCluster.useNewSchema(connection);
      Outcome.requireSuccess(connection, "CREATE TABLE t AS " + ROWS);
      assertThat(
              Outcome.requireSuccess(connection, "EXPLAIN SELECT id FROM t WHERE year(d) = 2026")
                  .getLines(false))
          .anyMatch(line -> line.contains("d >= '2026-01-01 00:00:00'"));
    }
  }

  private static List<Case> readCases() throws IOException {
    return Resources.readLines(Resources.getResource("differential/extensions.txt"), UTF_8).stream()
        .filter(line -> !line.startsWith("#"))
        .map(line -> {
          List<String> texts = List.of(line.replaceFirst("^\\+", "").split(" ;; "));
          return new Case(texts.getFirst(), texts.getLast(), line.startsWith("+"));
        })
        .toList();
  }

  private static void executeOnBoth(Connection connection, Connection duckDb, String sql)
      throws SQLException {
    Outcome.requireSuccess(connection, sql);
    try (Statement statement = duckDb.createStatement()) {
      statement.execute(sql);
    }
  }

  private static void compareRows(
      Outcome outcome, Connection duckDb, Case query, List<String> differences)
      throws SQLException {
    Multiset<String> actual = HashMultiset.create();
    outcome.rows().forEach(row -> actual.add(formatRow(row)));
    Multiset<String> expected = HashMultiset.create();
    try (Statement statement = duckDb.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT COLUMNS(*)::varchar FROM (%s)".formatted(query.referenceSql()))) {
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(Objects.requireNonNullElse(result.getString(column), Outcome.NULL_VALUE));
        }
        expected.add(formatRow(row));
      }
    }
    if (expected.isEmpty() || !actual.equals(expected)) {
      differences.add(
          "\n%s: %s\n  only Crossdock: %s\n  only DuckDB: %s"
              .formatted(
                  query.sql(), outcome.describeError(),
                  Iterables.limit(Multisets.difference(actual, expected), 3),
                      Iterables.limit(Multisets.difference(expected, actual), 3)));
    }
  }

  /** Removes the differences between the two text formats of arrays and booleans. */
  private static String formatRow(List<String> values) {
    return String.join("|", values)
        .replace('[', '{')
        .replace(']', '}')
        .replace(", ", ",")
        .replace("true", "t")
        .replace("false", "f");
  }
}
