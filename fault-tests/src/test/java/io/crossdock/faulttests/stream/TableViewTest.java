package io.crossdock.faulttests.stream;

import static io.crossdock.testing.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Views and sinks that read the changes of tables. */
class TableViewTest {
  private static StreamFixture fixture;

  private final Map<String, String> queries = new LinkedHashMap<>();

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StreamFixture("table-views", "--masters=1", "--workers=2");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void refreshWaitsForEarlierCommitsAlsoUnderANewOwner() throws Exception {
    String refresh = "BEGIN; REFRESH MATERIALIZED VIEW dock_total; COMMIT";
    fixture.executeSql(
        "CREATE TABLE docks AS SELECT 1 AS width",
        "CREATE MATERIALIZED VIEW dock_widths AS SELECT DISTINCT width FROM docks",
        "CREATE MATERIALIZED VIEW dock_total AS SELECT sum(width) FROM dock_widths JOIN docks USING (width)",
        refresh);
    fixture.assertRows("TABLE dock_total", "1");
    fixture.assertRefused(
        "INSERT INTO docks VALUES (9); REFRESH MATERIALIZED VIEW dock_total", "25001");

    fixture.executeSql("CREATE ROLE dock_owner");
    String ownerChange = "ALTER MATERIALIZED VIEW dock_widths OWNER TO dock_owner";
    fixture.assertRefused(ownerChange, "42501");
    fixture.executeSql(
        "GRANT SELECT ON docks TO dock_owner",
        ownerChange,
        "INSERT INTO docks VALUES (1), (20)",
        refresh);
    fixture.assertRows("TABLE dock_total", "22");
    fixture.assertRefused("DROP ROLE dock_owner", "2BP01");

    fixture.executeSql("PAUSE JOB dock_widths");
    fixture.assertRefused("REFRESH MATERIALIZED VIEW dock_total", "55000");
    fixture.executeSql("DROP MATERIALIZED VIEW dock_widths CASCADE");
  }

  @Test
  void viewsFollowEveryKindOfTableChange() throws Exception {
    fixture.createSource("live", 2, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE history AS SELECT v FROM generate_series(1, 1000) t (v)",
        "CREATE TABLE labels AS SELECT k, 'label ' || k AS label FROM generate_series(0, 3) t (k)");
    createView(
        "united",
        "SELECT v % 5 AS k, count(*) AS n, max(v) FROM (SELECT v FROM history WHERE v < 2000 UNION ALL SELECT v FROM live) u GROUP BY 1");
    createView(
        "labelled",
        "SELECT label, n FROM (SELECT v % 5 AS k, count(*) AS n FROM live GROUP BY 1) g LEFT JOIN labels USING (k)");
    createView(
        "unmatched", "SELECT label FROM labels WHERE NOT EXISTS (SELECT FROM live WHERE v = k)");
    createView("chained", "SELECT label, n FROM united JOIN labels USING (k)");
    createView("events", "SELECT v FROM live");
    createView("mixed", "SELECT n FROM united UNION ALL SELECT v FROM live");
    fixture.executeSql(
        "CREATE TABLE looked_up (v INTEGER)",
        "CREATE TABLE evens AS SELECT 2 * n AS v FROM generate_series(0, 9) t (n)",
        "CREATE SINK lookup INTO looked_up AS SELECT v FROM events JOIN evens USING (v)");
    int value = 0;
    for (String sql :
        List.of(
            "INSERT INTO history VALUES (1500), (2500), (NULL); INSERT INTO labels VALUES (4, 'new'), (4, 'new')",
            "DELETE FROM history WHERE v = 7; UPDATE labels SET label = 'changed' WHERE k = 1",
            "UPDATE history SET v = v + 1 WHERE v = 8; ALTER TABLE labels ADD COLUMN other INTEGER",
            "DELETE FROM history WHERE v IN (9, 999)",
            "CREATE OR REPLACE TABLE labels AS SELECT 'replaced' AS label, 1 AS k",
            "PAUSE JOB united; INSERT OVERWRITE history VALUES (3), (4)",
            "TRUNCATE history")) {
      fixture.sendValues("live", value++);
      fixture.executeSql(sql.split("; "));
      if (sql.startsWith("PAUSE")) {
        fixture.assertRefused("CALL system.expire_snapshots('history')", "55006");
        fixture.executeSql("RESUME JOB united");
      }
      waitForEqualRows();
    }
    fixture.waitForRows("TABLE looked_up", "0", "2", "4", "6");
    fixture.assertRefused("ALTER TABLE labels RENAME COLUMN label TO name", "2BP01");
    fixture.assertRefused("CREATE SINK copy INTO history AS SELECT k FROM labels", "0A000");
  }

  @Test
  void jobWithoutSourceSurvivesTheDropOfItsFirstView() throws Exception {
    fixture.executeSql("CREATE TABLE numbers AS SELECT v FROM generate_series(1, 9) t (v)");
    createView("total", "SELECT sum(v) AS v FROM numbers");
    createView("quotients", "SELECT 100 / v AS v FROM numbers");
    createView("combined", "SELECT v FROM total UNION ALL SELECT v FROM quotients");
    waitForEqualRows();

    fixture.executeSql(
        "DROP MATERIALIZED VIEW total CASCADE", "UPDATE numbers SET v = 0 WHERE v = 1");
    fixture.waitForRows("SELECT payload, reason FROM quotients_errors", "v=0|division by zero");
    fixture.assertRows("SELECT count(*), max(v) FROM quotients", "8|50");
    fixture.executeSql("DROP MATERIALIZED VIEW quotients", "DROP TABLE numbers");
  }

  @Test
  void largeHistoryIsScannedBesideTheCheckpoints() throws Exception {
    fixture.createSource("recent", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE archive AS SELECT v, md5(v::text) AS padding FROM generate_series(1, 800000) t (v)");
    createView("recent_count", "SELECT count(*) FROM recent");
    createView(
        "all_count",
        "SELECT count(*), sum(v) FROM (SELECT v FROM archive UNION ALL SELECT v FROM recent) u");
    for (int i = 0; i < 10; i++) {
      fixture.sendValues("recent", i);
      fixture.executeSql(
          "INSERT INTO archive VALUES (%d)".formatted(i),
          "DELETE FROM archive WHERE v = " + (100 + 70_000 * i));
      fixture.waitForCheckpoints("recent_count", 1);
    }
    waitForEqualRows();

    String snapshotId =
        fixture
            .queryRows("SELECT snapshot_id FROM \"archive$snapshots\" ORDER BY valid_from")
            .get(2);
    fixture.executeSql("CALL system.rollback_to_snapshot('archive', %s)".formatted(snapshotId));
    waitForEqualRows();
  }

  @Test
  void privilegesAndErasureApplyToTheTable() throws Exception {
    fixture.createSource("visits", 1, "v INTEGER");
    List<Path> directories = fixture.createTables("CREATE TABLE patients AS SELECT 1 AS v");
    fixture.executeSql(
        "CREATE ROLE analyst LOGIN PASSWORD 'analyst'",
        "GRANT CREATE ON SCHEMA public TO analyst",
        "GRANT SELECT ON visits TO analyst");
    String create =
        "CREATE MATERIALIZED VIEW people AS SELECT v FROM patients UNION ALL SELECT v FROM visits";
    assertSqlError(() -> fixture.executeAsRole("analyst", create), "42501", create);
    fixture.executeSql("GRANT SELECT ON patients TO analyst");
    fixture.executeAsRole("analyst", create);
    fixture.waitForRows("TABLE people", "1");

    fixture.executeSql("DELETE FROM patients", "CALL system.expire_snapshots('patients')");
    fixture.waitForRows("TABLE people");
    TestCluster.waitUntil(
        "the erased file is deleted", () -> StreamFixture.countFiles(directories, ".parquet") == 0);

    fixture.executeSql("REVOKE SELECT ON patients FROM analyst", "INSERT INTO patients VALUES (2)");
    assertThat(fixture.waitForFailure("people")).contains("permission denied");
    fixture.assertRows("TABLE people");
    assertSqlError(
        () -> fixture.executeAsRole("analyst", "TABLE people_errors"), "42501", "the error table");
  }

  @Test
  void failsIfTheLengthOfACharChanges() throws Exception {
    fixture.executeSql(
        "CREATE TABLE codes AS SELECT 'KI'::char(3) AS code",
        "CREATE MATERIALIZED VIEW records AS SELECT concat(code, '|') FROM codes",
        "CREATE OR REPLACE TABLE codes AS SELECT 'HH'::char(3) AS code",
        "REFRESH MATERIALIZED VIEW records",
        "CREATE OR REPLACE TABLE codes AS SELECT 'UL'::char(5) AS code");
    assertThat(fixture.waitForFailure("records")).contains("code", "length");
    fixture.assertRows("TABLE records", "HH |");
  }

  @Test
  void anEventThatFailsInOneScanHasNoEffectInAnother() throws Exception {
    fixture.createSource("divisors", 1, "v INTEGER");
    fixture.sendValues("divisors", 0, 2, 5, 3);
    fixture.executeSql(
        """
        CREATE MATERIALIZED VIEW both_quotients AS SELECT 10 / v FROM divisors
        UNION ALL SELECT v FROM divisors UNION ALL SELECT 30 / (v - 5) FROM divisors\
        """);
    fixture.waitUntilCommitted("both_quotients");
    fixture.waitForRows("TABLE both_quotients", "5", "2", "-10", "3", "3", "-15");
    fixture.waitForRows("SELECT \"offset\" FROM both_quotients_errors", "0", "2");
  }

  @Test
  void theErrorOfADeletedRowLeavesTheErrorTable() throws Exception {
    fixture.executeSql(
        "CREATE TABLE rates AS SELECT 0 AS v",
        "CREATE MATERIALIZED VIEW inverses AS SELECT 100 / v FROM rates",
        "REFRESH MATERIALIZED VIEW inverses",
        "DELETE FROM rates",
        "REFRESH MATERIALIZED VIEW inverses");
    fixture.assertRows("SELECT payload FROM inverses_errors");
  }

  @Test
  void errorTablesHaveTheFailuresOfTheCurrentRows() throws Exception {
    fixture.executeSql(
        "CREATE TABLE parts AS SELECT id, id % 3 AS v FROM generate_series(1, 9000) t (id)",
        "CREATE TABLE lots AS SELECT 0 AS v, 0 AS size",
        "CREATE MATERIALIZED VIEW per_part AS SELECT id, 100 / v FROM parts",
        "CREATE MATERIALIZED VIEW per_lot AS SELECT 100 / (size + v) FROM parts JOIN lots USING (v)",
        "CREATE MATERIALIZED VIEW per_key AS SELECT max(ratio) FROM (SELECT count(*) / min(v) AS ratio FROM parts GROUP BY id % 30) g");
    for (String change :
        List.of(
            "SELECT 1",
            "DELETE FROM parts WHERE id % 30 = 3; UPDATE parts SET v = 0 WHERE id = 4",
            "UPDATE lots SET size = 1; INSERT OVERWRITE parts SELECT id, sign(id % 90)::int FROM parts")) {
      fixture.executeSql("BEGIN; " + change + "; COMMIT");
      for (String view : List.of("per_part", "per_lot", "per_key")) {
        fixture.executeSql("REFRESH MATERIALIZED VIEW " + view);
      }
      assertSameRows(
          "SELECT payload FROM per_part_errors",
          "SELECT format('id=%s, v=0', id) FROM parts WHERE v = 0");
      assertSameRows(
          "SELECT coalesce(sum(coalesce(substring(reason FROM '^[0-9]+')::int, 1)), 0) FROM per_lot_errors",
          "SELECT count(*) FROM parts JOIN lots USING (v) WHERE size = 0");
      assertSameRows(
          "SELECT count(*) FROM per_key_errors",
          "SELECT count(DISTINCT id % 30) FROM parts WHERE v = 0");
    }
    fixture.executeSql("DROP MATERIALIZED VIEW per_part, per_lot, per_key");
  }

  @Test
  void largeFirstScanCommitsWithItsReaders() throws Exception {
    fixture.createSource("pings", 1, "v INTEGER");
    fixture.executeSql(
        "CREATE TABLE digests AS SELECT v, md5(v::text) || md5((-v)::text) AS digest FROM generate_series(1, 400000) t (v)",
        "CREATE MATERIALIZED VIEW ping_count AS SELECT count(*) FROM pings",
        """
        BEGIN;
        CREATE MATERIALIZED VIEW digest_total AS SELECT count(*) FILTER (WHERE digest LIKE '_%') AS n
        FROM (SELECT digest FROM digests UNION ALL SELECT v::text FROM pings) u;
        CREATE MATERIALIZED VIEW digest_copy AS TABLE digest_total;
        CREATE MATERIALIZED VIEW digest_report AS SELECT max(n) AS n FROM digest_copy;
        COMMIT\
        """);
    String counts =
        "SELECT (SELECT max(n) FROM digest_total), (SELECT max(n) FROM digest_copy), (SELECT max(n) FROM digest_report)";
    Set<String> observed = new HashSet<>();
    TestCluster.waitUntil(
        "the readers have the scanned rows",
        () -> {
          observed.addAll(fixture.queryRows(counts));
          return observed.contains("400000|400000|400000");
        });
    assertThat(observed).allMatch(row -> Set.copyOf(List.of(row.split("\\|", -1))).size() == 1);
    fixture.sendValues("pings", 1);
    fixture.waitForRows(counts, "400001|400001|400001");
    fixture.executeSql("DROP SOURCE pings CASCADE");
  }

  @Test
  void failsInsteadOfOmittingARowWhoseCopiesOverflowASum() throws Exception {
    fixture.executeSql(
        "CREATE TABLE masses AS SELECT 1 AS k, 2000000000 AS v FROM generate_series(1, 2000)",
        "CREATE MATERIALIZED VIEW mass AS SELECT sum(a.v) FROM masses a JOIN masses b USING (k) JOIN masses c USING (k)");
    assertThat(fixture.waitForFailure("mass")).contains("8000000000 copies");
    fixture.executeSql("DROP MATERIALIZED VIEW mass");
  }

  private static void assertSameRows(String sql, String expectedSql) throws Exception {
    fixture.assertRows(sql, fixture.queryRows(expectedSql).toArray(String[]::new));
  }

  private void createView(String name, String query) throws Exception {
    fixture.executeSql("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, query));
    queries.put(name, query);
  }

  private void waitForEqualRows() throws Exception {
    for (Map.Entry<String, String> view : queries.entrySet()) {
      fixture.waitForRows(
          "TABLE " + view.getKey(), fixture.queryRows(view.getValue()).toArray(String[]::new));
    }
  }
}
