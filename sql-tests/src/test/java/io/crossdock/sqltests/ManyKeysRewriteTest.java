package io.crossdock.sqltests;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the rewrites that need millions of keys with the plans that they replace. */
class ManyKeysRewriteTest {
  /** The key {@code skewed} has a few frequent values, and two million that occur once. */
  private static final String ROWS =
      """
      SELECT i, CASE WHEN i % 11 = 0 THEN 2200000 / i ELSE i END AS skewed, i / 2 AS uniform
      FROM generate_series(1, 2200000) AS t(i)
      """;

  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  static Stream<String> listQueries() {
    return Stream.of(
        "SELECT skewed, count(*), max(i) FROM r GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
        // The last rows tie with groups of buckets that are not seeds.
        "SELECT skewed, count(*) FROM r GROUP BY 1 ORDER BY 2 DESC, 1 DESC LIMIT 128",
        "SELECT uniform, sum(i % 1000) FROM r GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
        // The seeds' large values cancel each other, so the result is in other buckets.
        "SELECT skewed, sum(CASE WHEN i % 11 = 0 THEN 1e9 * (i / 11 % 2) - 2e9 / 3 ELSE i * 0.01 END::numeric(14, 2))"
            + " FROM r GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
        "SELECT skewed, sum(nullif(i % 700000, 1)) FROM r GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
        "SELECT skewed, sum(CASE WHEN i > 2199990 THEN -i END) FROM r GROUP BY 1"
            + " ORDER BY 2 DESC NULLS LAST, 1 LIMIT 15",
        "SELECT nullif(skewed, 2)::text, i % 2, count(*) FILTER (WHERE i % 3 = 0) FROM r GROUP BY 1, 2"
            + " ORDER BY 3 DESC, 1, 2 LIMIT 10");
  }

  @ParameterizedTest
  @MethodSource("listQueries")
  void prunesBucketsWithoutChangingTheResult(String query) throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      checkRewrite(
          connection, "WITH r AS (" + ROWS + ") " + query, "top_n_aggregation", "hash_bucket");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(CASE WHEN i % 700000 = 0 THEN 3 ELSE 0 END)",
        "sum(CASE WHEN i > 2199996 THEN 3 ELSE 0 END)",
        "sum(CASE WHEN i < 9 THEN -i ELSE 0 END)",
        "count(*) FILTER (WHERE i > 2199996)",
        "count(i) FILTER (WHERE i < 0)"
      })
  void ranksGroupsWhoseRowsAllFailTheMeasuresCondition(String measure) throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      checkRewrite(
          connection,
          "SELECT i, "
              + measure
              + " FROM generate_series(1, 2200000) AS t(i) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
          "top_n_aggregation",
          "hash_bucket");
    }
  }

  @Test
  void findsTheTopGroupsWhetherOrNotASamplePredictsThem() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      SqlCluster.useNewSchema(connection);
      // The frequent values of "spread" are in all row groups, and those of "clustered" in one
      // each.
      Outcome.requireSuccess(
          connection,
          """
          CREATE TABLE t AS
          SELECT i, CASE WHEN i % 7 = 0 THEN nullif(1000 / (i % 1000 + 1), 2) ELSE i END AS spread,
                 CASE WHEN i % 7 = 0 THEN -sqrt(i / 100)::integer ELSE i END AS clustered
          FROM generate_series(1, 300000) AS t(i)
          """);
      for (String query :
          List.of(
              "SELECT spread, count(*), avg(i), min(i::text) FILTER (WHERE i > 99) FROM t",
              "SELECT spread::text, count(*) FILTER (WHERE i % 3 = 0), sum(i * 0.5) FROM t",
              "SELECT clustered, sum(CASE WHEN i % 2 = 0 THEN i % 100 - 20 ELSE 0 END) FROM t",
              "SELECT spread, sum(nullif(i % 100000, 1)) FROM t WHERE i > 5",
              "SELECT i, sum(CASE WHEN i > 299996 THEN 3 ELSE 0 END) FROM t")) {
        Outcome.requireSuccess(connection, "RESET disabled_rewrites");
        Outcome.requireSuccess(connection, "SET size_estimate_factor = 1000");
        checkRewrite(
            connection,
            query + " GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
            "top_n_aggregation",
            "sample of");
      }
      // A write also samples, and its sample can have deleted rows.
      String query = "SELECT spread, count(*) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10";
      Outcome.requireSuccess(connection, "DELETE FROM t WHERE spread = 1 AND i % 50 > 0");
      List<List<String>> expectedRows = readRows(connection, query);
      Outcome.requireSuccess(connection, "RESET disabled_rewrites");
      String write = "CREATE TABLE top_groups AS " + query;
      assertThat(readRows(connection, "EXPLAIN " + write).toString()).contains("sample of");
      Outcome.requireSuccess(connection, write);
      assertThat(readRows(connection, "SELECT * FROM top_groups ORDER BY 2 DESC, 1"))
          .isEqualTo(expectedRows);
    }
  }

  @Test
  void partitionsDenseKeysByPage() throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      SqlCluster.useNewSchema(connection);
      Outcome.requireSuccess(
          connection,
          """
          CREATE TABLE shuffled AS
          SELECT nullif(i::bigint * 7919 % 600011 - 1000, 77) AS id, i FROM generate_series(1, 600010) AS t(i)
          """);
      checkRewrite(
          connection,
          "SELECT count(*), count(a.id), count(b.id), sum(a.i % 7 * b.i)"
              + " FROM shuffled a FULL JOIN (SELECT id, sum(i) AS i FROM shuffled GROUP BY id) b ON a.id = b.id",
          "page_partitioning",
          "by pages of");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, count(DISTINCT a), count(DISTINCT label), sum(DISTINCT a), avg(i), max(label), count(*) FROM t GROUP BY k ORDER BY k",
        "SELECT count(DISTINCT a) FILTER (WHERE i > 150000), count(DISTINCT k), stddev(i::float8) FROM t",
        "SELECT count(DISTINCT a), sum(i), count(*) FROM t WHERE i % 2 <> i % 4 % 2"
      })
  void scansOncePerDistinctArgument(String query) throws SQLException {
    try (Connection connection = CLUSTER.openConnection()) {
      SqlCluster.useNewSchema(connection);
      Outcome.requireSuccess(
          connection,
          """
          CREATE TABLE t AS
          SELECT i, nullif(i % 7, 3) AS k, CASE WHEN i % 7 > 0 THEN i % 1000 END AS a, 'label ' || nullif(i % 30, 9) AS label
          FROM generate_series(1, 800000) AS t(i)
          """);
      checkRewrite(connection, query, "distinct_splitting", "any_value");
    }
  }

  private static void checkRewrite(
      Connection connection, String query, String rewriteName, String planText) {
    assertThat(readRows(connection, "EXPLAIN " + query).toString()).contains(planText);
    List<List<String>> actualRows = readRows(connection, query);
    Outcome.requireSuccess(connection, "SET disabled_rewrites = '" + rewriteName + "'");
    assertThat(readRows(connection, "EXPLAIN " + query).toString()).doesNotContain(planText);
    assertThat(actualRows).isNotEmpty().isEqualTo(readRows(connection, query));
  }

  private static List<List<String>> readRows(Connection connection, String query) {
    return Outcome.requireSuccess(connection, query).rows();
  }
}
