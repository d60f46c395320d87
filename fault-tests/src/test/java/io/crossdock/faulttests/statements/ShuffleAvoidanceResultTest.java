package io.crossdock.faulttests.statements;

import static io.crossdock.testing.StatementCluster.executeSql;
import static io.crossdock.testing.StatementCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StatementCluster;
import io.crossdock.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares plans on projections, cached hash tables and buckets with plans that shuffle and build.
 */
final class ShuffleAvoidanceResultTest {
  /** A limit on operator memory also bypasses the cached hash tables. */
  private static final String REFERENCE_SETTINGS =
      "SET disabled_rewrites = 'bucketed_copies, bucket_partitioning, range_partitioning'; SET operator_memory_kb = 1000000";

  private static final String FULL_JOIN =
      "SELECT count(*), count(s.id), count(p.id), sum(s.amount * p.weight) FROM scans s FULL JOIN parcels p ON s.id = p.id";

  private static final List<String> QUERIES =
      List.of(
          FULL_JOIN,
          "SELECT count(*), sum(s.amount * p.weight) FROM scans s JOIN parcels p USING (id) WHERE s.amount > 10",
          "SELECT count(*), sum(s.amount * p.weight) FROM scans s JOIN parcels p USING (id) WHERE s.amount > 45",
          "SELECT count(*), sum(s.amount * p.weight) FROM scans s JOIN parcels p USING (id) WHERE s.amount > 20 AND p.weight < 80",
          "SELECT count(*), sum(p.weight) FROM scans s LEFT JOIN parcels p ON s.id IS NOT DISTINCT FROM p.id AND s.amount > p.weight",
          "SELECT count(*), sum(amount) FROM scans s WHERE NOT EXISTS (SELECT 1 FROM parcels p WHERE p.id = s.id)",
          "SELECT count(*), count(id), max(total), sum(total % 7) FROM (SELECT id, sum(amount) AS total FROM scans GROUP BY id) t",
          "SELECT count(*), sum(total) FROM (SELECT id, sum(amount) AS total FROM scans GROUP BY id) t FULL JOIN parcels p ON t.id = p.id AND total > weight",
          "SELECT sum(r * amount) FROM (SELECT amount, rank() OVER (PARTITION BY id ORDER BY amount) AS r FROM scans) t");

  @RegisterExtension static final StatementCluster CLUSTER = new StatementCluster("--workers=3");

  @Test
  void copiesGiveTheResultsOfAShuffle() throws Exception {
    try (Connection connection = createTables("cached", "bigint", "", "")) {
      for (String query : QUERIES) {
        runUntilCached(connection, query);
      }
      executeSql(
          connection,
          "CREATE TABLE legs AS SELECT nullif(i % 331, 7) AS origin, i % 257 AS destination, i AS amount FROM generate_series(1, 450000) t(i)");
      runUntilCached(
          connection,
          "SELECT origin, destination, sum(amount) FROM legs GROUP BY 1, 2 ORDER BY 3, 1, 2 LIMIT 500");
    }
  }

  @Test
  void copiesFollowEveryChangeOfTheirTables() throws Exception {
    try (Connection connection = createTables("changed", "text", "", "")) {
      runUntilCached(connection, FULL_JOIN);
      executeSql(connection, "INSERT INTO parcels VALUES ('7', 1000), (NULL, 5), ('new', 3)");
      assertThat(queryRows(connection, FULL_JOIN))
          .isEqualTo(queryExpectedRows(connection, FULL_JOIN));
      assertThat(analyzeQuery(connection, FULL_JOIN))
          .containsPattern("Scan changed.parcels \\[id, weight]  \\(rows=3 ");
      for (String change :
          List.of(
              "DELETE FROM scans WHERE amount = 3",
              "UPDATE parcels SET weight = weight + 1",
              "INSERT OVERWRITE parcels SELECT id, 100 - weight FROM parcels")) {
        executeSql(connection, change);
        runUntilCached(connection, FULL_JOIN);
      }
      // Uncommitted files enter no projection, and hide the rows of the one that exists.
      executeSql(connection, "BEGIN; UPDATE parcels SET weight = 1");
      List<String> expectedRows = queryExpectedRows(connection, FULL_JOIN);
      for (int execution = 0; execution < 3; execution++) {
        assertThat(queryRows(connection, FULL_JOIN)).isEqualTo(expectedRows);
      }
      executeSql(connection, "ROLLBACK");
      runUntilCached(connection, FULL_JOIN);
    }
  }

  @Test
  void aHotKeyOfTheOtherInputIsStillSplit() throws Exception {
    try (Connection connection = createTables("skewed", "bigint", "", "")) {
      executeSql(
          connection, "INSERT INTO scans SELECT 9, i % 101 FROM generate_series(1, 900000) t(i)");
      // A filter that can fail keeps the probe side from being copied.
      String query =
          "SELECT count(*), sum(amount * weight) FROM scans JOIN parcels USING (id) WHERE 1000 / (amount + 1) <> 3";
      executeSql(
          connection, "INSERT INTO parcels SELECT i, 1 FROM generate_series(400000, 1100000) t(i)");
      List<String> expectedRows = queryExpectedRows(connection, query);
      runUntilCached(
          connection,
          "SELECT max(total) FROM (SELECT sum(weight) AS total FROM parcels GROUP BY id) t");
      assertThat(analyzeQuery(connection, query))
          .containsPattern("\\(bucketed copy\\)\n  Scan skewed.parcels .*rows=1000008 ");
      assertThat(queryRows(connection, query)).isEqualTo(expectedRows);
    }
  }

  @Test
  void aLostWorkerCostsOnlyItsBuckets() throws Exception {
    try (Connection connection = createTables("lost", "bigint", "", "");
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      runUntilCached(connection, FULL_JOIN);
      List<String> expectedRows = queryExpectedRows(connection, FULL_JOIN);
      Future<?> kill =
          executor.submit(() -> {
            CLUSTER.getCluster().destroyNode("worker-2");
            return null;
          });
      do {
        assertThat(queryRows(connection, FULL_JOIN)).isEqualTo(expectedRows);
      } while (!kill.isDone());
      kill.get();
      assertThat(queryRows(connection, FULL_JOIN)).isEqualTo(expectedRows);
      assertThat(analyzeQuery(connection, FULL_JOIN)).contains("(bucketed copy)");
      CLUSTER.getCluster().startNodes("worker-2");
      runUntilCached(connection, FULL_JOIN);
    }
  }

  @Test
  void broadcastJoinsShareAHashTableOnlyForEqualRowsAndColumns() throws Exception {
    try (Connection connection = createTables("broadcast", "bigint", "", "")) {
      executeSql(
          connection,
          "CREATE TABLE depots AS SELECT nullif(i, 5)::bigint AS id, i % 7 AS zone, i % 3 AS tier FROM generate_series(1, 20000) t(i)");
      for (String change :
          List.of(
              "SELECT 1",
              "INSERT INTO depots VALUES (9, 100, 100)",
              "DELETE FROM depots WHERE id IS NULL OR id < 100")) {
        executeSql(connection, change);
        for (String query :
            List.of(
                "SELECT sum(zone * amount) FROM scans JOIN depots USING (id)",
                "SELECT sum(weight * zone) FROM depots JOIN parcels USING (id)",
                "SELECT sum(tier * amount) FROM scans JOIN depots USING (id)",
                "SELECT sum(tier * amount) FROM scans JOIN depots USING (id) WHERE zone > 1",
                "SELECT sum(tier * amount) FROM scans JOIN depots USING (id) WHERE zone > 2",
                "SELECT sum(coalesce(zone, amount)) FROM scans LEFT JOIN depots USING (id)",
                "SELECT count(*) FROM scans WHERE id NOT IN (SELECT id FROM depots)")) {
          assertThat(queryRows(connection, query))
              .as(query)
              .isEqualTo(queryRows(connection, query))
              .isEqualTo(queryExpectedRows(connection, query));
          assertThat(analyzeQuery(connection, query)).contains("(all splits)\n");
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"bigint", "text"})
  void bucketsGiveTheResultsOfAShuffle(String keyType) throws SQLException {
    try (Connection connection =
        createTables(
            "bucketed_" + keyType,
            keyType,
            "WITH (partitioning = 'bucket(id, 12)')",
            "WITH (partitioning = 'bucket(id, 8)')")) {
      executeSql(
          connection,
          "DELETE FROM scans WHERE amount = 3; INSERT INTO parcels VALUES ('7', 1000), (NULL, 5)");
      for (String query : QUERIES) {
        assertThat(analyzeQuery(connection, query))
            .contains("bucket ranges of id")
            .doesNotContain("partitions by");
        assertThat(queryRows(connection, query))
            .as(query)
            .isEqualTo(queryExpectedRows(connection, query));
      }
      // The NULL keys of one bucket affect the rows of all others.
      assertThat(
              queryRows(
                  connection,
                  "SELECT count(*) FROM scans WHERE id NOT IN (SELECT id FROM parcels)"))
          .containsExactly("0");
    }
  }

  /**
   * Returns a connection in a new schema. Both tables have NULL keys, and keys that the other
   * lacks.
   */
  private static Connection createTables(
      String schemaName, String keyType, String scanOptions, String parcelOptions)
      throws SQLException {
    Connection connection = CLUSTER.connectAdmin();
    executeSql(
        connection,
        """
        CREATE SCHEMA %1$s; SET search_path = %1$s;
        CREATE TABLE scans (id %2$s, amount int) %3$s;
        CREATE TABLE parcels (id %2$s, weight int) %4$s;
        INSERT INTO scans SELECT nullif(i::bigint * 7919 %% 200003, 77)::%2$s, i %% 101 FROM generate_series(1, 450000) t(i);
        INSERT INTO parcels SELECT nullif(i::bigint * 104729 %% 300007 + 5, 88)::%2$s, i %% 97 FROM generate_series(1, 300007) t(i)
        """
            .formatted(schemaName, keyType, scanOptions, parcelOptions));
    return connection;
  }

  /**
   * Checks the result of each execution, until no execution scans more than a few appended rows.
   */
  private static void runUntilCached(Connection connection, String query) throws Exception {
    List<String> expectedRows = queryExpectedRows(connection, query);
    Pattern largeScan = Pattern.compile("Scan .*rows=\\d\\d");
    TestCluster.waitUntil(
        "the inputs are cached for " + query,
        () -> {
          String plan = analyzeQuery(connection, query);
          assertThat(queryRows(connection, query)).as(plan).isEqualTo(expectedRows);
          return !largeScan.matcher(plan).find();
        });
  }

  private static String analyzeQuery(Connection connection, String query) throws SQLException {
    return String.join("\n", queryRows(connection, "EXPLAIN ANALYZE " + query));
  }

  private static List<String> queryExpectedRows(Connection connection, String query)
      throws SQLException {
    executeSql(connection, REFERENCE_SETTINGS);
    List<String> rows = queryRows(connection, query);
    executeSql(connection, "RESET disabled_rewrites; RESET operator_memory_kb");
    return rows;
  }
}
