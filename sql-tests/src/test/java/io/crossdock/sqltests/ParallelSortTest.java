package io.crossdock.sqltests;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares sorts and windows over sort ranges with the same statements in one task. */
class ParallelSortTest {
  private static final List<String> ORDERS =
      List.of(
          "amount",
          "skewed DESC, label",
          "label DESC NULLS LAST, ratio",
          "ratio NULLS FIRST",
          "flag, duration DESC",
          "amount::numeric / 7",
          "constant",
          "skewed, ARRAY[amount]");

  /** Scanned twice, stored, empty, and with one row. */
  private static final List<String> SOURCES =
      List.of(
          "items",
          "(SELECT DISTINCT * FROM items) AS stored",
          "items WHERE id::text || 'x' < '10'",
          "items WHERE id + 1 > id * id");

  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static Connection connection;

  @BeforeAll
  static void createTable() throws SQLException {
    connection = CLUSTER.openConnection();
    SqlCluster.useNewSchema(connection);
    readRows(
        """
        CREATE TABLE items AS
        SELECT i AS id, 7 AS constant, 9000 / i AS skewed, nullif(i % 3, 2) = 0 AS flag,
          (nullif(i * 7919 % 1009, 5) * 0.01)::numeric(10, 2) AS amount,
          CASE WHEN i % 50 > 0 THEN repeat('ü', i % 3 * 70) || 'https://host/' || i * 31 % 997 END AS label,
          (ARRAY['NaN', '-0', '0', 'Infinity', NULL, i % 700]::float8[])[least(i % 20 + 1, 6)] AS ratio,
          CASE WHEN i % 2 = 0 THEN i % 9 * interval '1 day' ELSE i % 9 * interval '24 hours' END AS duration
        FROM generate_series(1, 9000) AS t(i)
        """);
    readRows("SET size_estimate_factor = 1000");
  }

  @AfterAll
  static void closeConnection() throws SQLException {
    connection.close();
  }

  static Stream<String> listQueries() {
    List<String> queries = new ArrayList<>();
    for (String order : ORDERS) {
      for (String source : order.equals("amount") ? SOURCES : SOURCES.subList(0, 2)) {
        queries.add("SELECT * FROM %s ORDER BY %s".formatted(source, order));
        queries.add(
            """
            SELECT id, row_number() OVER w, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w,
              cume_dist() OVER w, ntile(7) OVER w, ntile(10000) OVER w, count(label) OVER w,
              sum(amount) FILTER (WHERE id %% 997 = 0) OVER w, sum(id) OVER (w ROWS UNBOUNDED PRECEDING),
              min(label) OVER w, max(amount) OVER (w GROUPS UNBOUNDED PRECEDING),
              sum(id::bigint) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
            FROM %s WINDOW w AS (ORDER BY %s) ORDER BY id
            """
                .formatted(source, order));
      }
      queries.add("SELECT * FROM items ORDER BY %s OFFSET 8000".formatted(order));
      queries.add("SELECT * FROM items ORDER BY %s LIMIT 6000000 OFFSET 13".formatted(order));
    }
    return queries.stream();
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void returnsTheRowsOfOneTask(String query) {
    readRows("SET disabled_rewrites = 'parallel_sort'");
    assertThat(readRows("EXPLAIN " + query).toString()).doesNotContain("sort_range");
    List<List<String>> expectedRows = readRows(query);
    readRows("RESET disabled_rewrites");
    assertThat(readRows("EXPLAIN " + query).toString()).contains("by sort_range");
    assertThat(readRows(query)).isEqualTo(expectedRows);
  }

  @Test
  void writesRowsInOrder() {
    String query = "SELECT amount, id FROM items ORDER BY amount, id";
    readRows("CREATE TABLE sorted AS " + query + " LIMIT 0");
    assertThat(readRows("EXPLAIN INSERT INTO sorted " + query).toString())
        .contains("by sort_range");
    readRows("INSERT INTO sorted " + query);
    assertThat(readRows("SELECT * FROM sorted")).isEqualTo(readRows(query));
  }

  private static List<List<String>> readRows(String statement) {
    return Outcome.requireSuccess(connection, statement).rows();
  }
}
