package io.crossdock.faulttests.table;

import static io.crossdock.testing.SqlAssertions.assertSqlError;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Retained snapshots, and changes of columns, also beside sinks and views. */
class TableEvolutionTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StreamFixture("table-evolution", "--masters=1");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  private static void assertSqlState(String expectedState, String... statements) {
    for (String sql : statements) {
      assertSqlError(() -> fixture.executeSql(sql), expectedState, sql);
    }
  }

  private static String findSnapshotId(String table, String operation) throws SQLException {
    return fixture
        .queryRows(
            "SELECT snapshot_id FROM \"%s$snapshots\" WHERE replaced_by = '%s' ORDER BY valid_from"
                .formatted(table, operation))
        .getFirst();
  }

  private static void waitForDataFileCount(List<Path> directories, int expectedCount)
      throws Exception {
    TestCluster.waitUntil(
        "there are %d data files".formatted(expectedCount),
        () -> StreamFixture.countFiles(directories, ".parquet") == expectedCount);
  }

  private static void waitForDeletion(List<Path> directories) throws Exception {
    TestCluster.waitUntil(
        "%s are deleted".formatted(directories),
        () -> directories.stream().noneMatch(Files::exists));
  }

  @Test
  void listsReadsAndRestoresReplacedSnapshots() throws Exception {
    fixture.executeSql(
        "CREATE TABLE rates AS SELECT 1 AS id",
        "INSERT INTO rates VALUES (2)",
        "BEGIN; INSERT INTO rates VALUES (3); DELETE FROM rates WHERE id = 1; COMMIT");
    String time = fixture.queryRows("SELECT now()").getFirst();
    fixture.executeSql("INSERT OVERWRITE rates VALUES (99)");
    assertThat(
            fixture.queryRows(
                "SELECT replaced_by, row_count FROM public.\"rates$snapshots\" ORDER BY valid_from"))
        .containsExactly("append|1", "row_change|2", "overwrite|2", "null|1");
    fixture.assertRows("SELECT * FROM rates FOR TIMESTAMP AS OF '%s'".formatted(time), "2", "3");
    fixture.assertRows("SELECT * FROM rates FOR TIMESTAMP AS OF now() + INTERVAL '1 s'", "99");
    fixture.assertRows(
        "SELECT old.id, rates.id FROM rates FOR VERSION AS OF %s AS old, rates"
            .formatted(findSnapshotId("rates", "append")),
        "1|99");
    assertSqlState(
        "42704",
        "SELECT * FROM rates FOR TIMESTAMP AS OF DATE '2000-01-01'",
        "SELECT * FROM rates FOR VERSION AS OF 7",
        "CALL system.rollback_to_snapshot('rates', 7)");

    String rollback =
        "CALL system.rollback_to_snapshot('rates', %s)"
            .formatted(findSnapshotId("rates", "overwrite"));
    fixture.executeSql("BEGIN; %s; ROLLBACK".formatted(rollback));
    fixture.assertRows("TABLE rates", "99");
    fixture.executeSql(rollback, "INSERT INTO rates VALUES (4)");
    fixture.assertRows("TABLE rates", "2", "3", "4");
    fixture.assertRows(
        "SELECT * FROM rates FOR VERSION AS OF " + findSnapshotId("rates", "rollback"), "99");
  }

  @Test
  void restoresAReplacedTableAndDeletesItsPredecessorsWithIt() throws Exception {
    List<Path> directories =
        fixture.createTables(
            "BEGIN; CREATE TABLE nightly AS SELECT 1 AS id; COMMIT; CREATE OR REPLACE TABLE nightly AS SELECT 'bad' AS code");
    String snapshotId = findSnapshotId("nightly", "replace");
    fixture.assertRows("SELECT id FROM nightly FOR VERSION AS OF " + snapshotId, "1");
    fixture.executeSql(
        "ALTER TABLE nightly RENAME TO daily",
        "CALL system.rollback_to_snapshot('daily', %s)".formatted(snapshotId));
    fixture.assertRows("SELECT id FROM daily", "1");
    List<String> snapshotIds =
        fixture.queryRows(
            "SELECT snapshot_id FROM \"daily$snapshots\" WHERE replaced_by = 'replace' ORDER BY valid_from");
    assertThat(snapshotIds).hasSize(2).startsWith(snapshotId);
    fixture.assertRows("SELECT code FROM daily FOR VERSION AS OF " + snapshotIds.getLast(), "bad");
    waitForDataFileCount(directories, 2);
    fixture.executeSql("DROP TABLE daily");
    waitForDeletion(directories);
  }

  @Test
  void deletesReplacedFilesOnRequestOrAfterTheRetention() throws Exception {
    List<Path> directories =
        fixture.createTables(
            "CREATE TABLE customers WITH (partitioning = 'id') AS SELECT generate_series(1, 1200) AS id");
    fixture.executeSql("DELETE FROM customers WHERE id > 2");
    String snapshotId = findSnapshotId("customers", "row_change");
    fixture.executeSql("CALL system.expire_snapshots('customers', '2000-01-01')");
    fixture.assertRows("SELECT sum(id) FROM customers FOR VERSION AS OF " + snapshotId, "720600");
    fixture.executeSql("CALL system.expire_snapshots('customers')");
    assertSqlState("42704", "SELECT * FROM customers FOR VERSION AS OF " + snapshotId);
    waitForDataFileCount(directories, 2);

    fixture.executeSql(
        "ALTER TABLE customers SET (snapshot_retention = '1 second')",
        "DELETE FROM customers WHERE id = 2");
    waitForDataFileCount(directories, 1);
    fixture.assertRows("TABLE customers", "1");
    fixture.executeSql("CREATE OR REPLACE TABLE customers AS SELECT 5 AS id");
    waitForDeletion(directories);
    assertSqlState("22023", "ALTER TABLE customers SET (snapshot_retention = '-1 day')");
    assertSqlState("42703", "ALTER TABLE customers SET (partitioning = 'missing')");
  }

  @Test
  void keepsASnapshotThroughSinkCommitsAndProtectsTheSinksRows() throws Exception {
    fixture.createSource("scans", 1, "id INTEGER");
    fixture.executeSql(
        "CREATE TABLE scanned AS SELECT -1 AS id",
        "CREATE SINK ingest INTO scanned AS SELECT id FROM scans",
        "TRUNCATE scanned");
    for (int id = 0; id < 22; id++) {
      fixture.sendEvents("scans", 0, "{'ts': '2026-03-15 10:00:00', 'id': %d}".formatted(id));
      fixture.waitUntilCommitted("ingest");
    }
    fixture.assertRows("SELECT row_count FROM \"scanned$snapshots\"", "1", "22");
    String snapshotId = findSnapshotId("scanned", "overwrite");
    assertSqlState(
        "55006", "CALL system.rollback_to_snapshot('scanned', %s)".formatted(snapshotId));
    assertSqlState(
        "0A000",
        "CREATE MATERIALIZED VIEW joined AS SELECT count(*) FROM scans JOIN scanned FOR VERSION AS OF %s USING (id)"
            .formatted(snapshotId));
    fixture.executeSql("INSERT INTO scanned SELECT * FROM scanned FOR VERSION AS OF " + snapshotId);
    fixture.assertRows("SELECT count(*), min(id) FROM scanned", "23|-1");

    // Only a rollback that discards the sink's rows needs the third argument.
    String sinkSnapshotId = findSnapshotId("scanned", "append");
    fixture.executeSql(
        "CALL system.rollback_to_snapshot('scanned', %s, true)".formatted(snapshotId),
        "INSERT INTO scanned VALUES (-2)",
        "CALL system.rollback_to_snapshot('scanned', %s)".formatted(snapshotId),
        "CALL system.rollback_to_snapshot('scanned', %s)".formatted(sinkSnapshotId));
    fixture.assertRows("SELECT count(*) FROM scanned", "22");
    assertSqlState(
        "55006", "CALL system.rollback_to_snapshot('scanned', %s)".formatted(snapshotId));

    fixture.executeSql(
        "CALL system.rollback_to_snapshot('scanned', %s, true)".formatted(snapshotId),
        "CALL system.expire_snapshots('scanned')",
        "CALL system.expire_snapshots('ingest_errors')");
    fixture.sendEvents("scans", 0, "{'ts': '2026-03-15 10:00:00', 'id': 100}");
    fixture.waitUntilCommitted("ingest");
    fixture.assertRows("TABLE scanned", "-1", "100");
  }

  @Test
  void protectsASinksRowsFromARollbackToAReplacedTable() throws Exception {
    fixture.createSource("arrivals", 1, "id INTEGER");
    fixture.executeSql(
        "CREATE TABLE arrived AS SELECT 1 AS id",
        "CREATE OR REPLACE TABLE arrived AS TABLE arrived",
        "CREATE SINK arrive INTO arrived AS SELECT id FROM arrivals");
    String firstId = findSnapshotId("arrived", "replace");
    fixture.sendEvents("arrivals", 0, "{'ts': '2026-03-15 10:00:00', 'id': 7}");
    fixture.waitUntilCommitted("arrive");
    fixture.executeSql("DROP SINK arrive");
    String sinkId =
        fixture
            .queryRows("SELECT snapshot_id FROM \"arrived$snapshots\" WHERE valid_until IS NULL")
            .getFirst();
    String rollback = "CALL system.rollback_to_snapshot('arrived', %s)";

    assertSqlState("55006", rollback.formatted(firstId));
    fixture.executeSql("CREATE OR REPLACE TABLE arrived AS SELECT id + 1 AS id FROM arrived");
    assertSqlState("55006", rollback.formatted(firstId));
    fixture.executeSql(rollback.formatted(sinkId));
    fixture.assertRows("TABLE arrived", "1", "7");
    assertSqlState("55006", rollback.formatted(firstId));
    fixture.executeSql(rollback.formatted(firstId + ", true"));
    fixture.assertRows("TABLE arrived", "1");
  }

  @Test
  void changesColumnsWithoutARewrite() throws Exception {
    List<Path> directories =
        fixture.createTables(
            """
            CREATE TABLE parcels (id int NOT NULL, hub smallint, weight real, charge numeric(6, 2), code varchar(2), total numeric, note text)
            WITH (partitioning = 'hub, bucket(id, 4)', sorted_by = 'charge');
            INSERT INTO parcels VALUES (34, 1, 0.5, -1.25, 'ab', 1.50, 'old')
            """);
    fixture.assertRows(
        "SELECT * FROM parcels WHERE id = 34 AND charge < 0", "34|1|0.5|-1.25|ab|1.50|old");
    fixture.executeSql(
        """
        ALTER TABLE parcels ALTER id TYPE bigint, ALTER id DROP NOT NULL, ALTER COLUMN hub SET DATA TYPE bigint,
          ALTER weight TYPE float8, ALTER charge TYPE numeric(30, 2), ALTER code TYPE varchar(3),
          DROP note, DROP COLUMN IF EXISTS note, ADD note int
        """,
        "ALTER TABLE parcels RENAME hub TO hub_id",
        "ALTER TABLE parcels RENAME COLUMN total TO \"Total.EUR\"");
    assertThat(StreamFixture.countFiles(directories, ".parquet")).isEqualTo(1);
    fixture.executeSql("INSERT INTO parcels VALUES (NULL, 5000000000, 0.1, 1e20, 'abc', 2, 7)");
    fixture.assertRows(
        "SELECT * FROM parcels WHERE id = 34 AND hub_id = 1 AND weight = 0.5 AND charge < 0 AND \"Total.EUR\" > 1",
        "34|1|0.5|-1.25|ab|1.50|null");
    fixture.assertRows(
        "SELECT hub, note FROM parcels FOR VERSION AS OF " + findSnapshotId("parcels", "alter"),
        "1|old");
    fixture.executeSql(
        "UPDATE parcels SET id = id * 1000000000 WHERE hub_id = 1",
        "ALTER TABLE parcels DROP \"Total.EUR\"");
    fixture.assertRows(
        "TABLE parcels",
        "34000000000|1|0.5|-1.25|ab|null",
        "null|5000000000|0.1|100000000000000000000.00|abc|7");
    assertSqlState("22001", "INSERT INTO parcels (code) VALUES ('abcd')");
    assertSqlState(
        "0A000",
        "ALTER TABLE parcels ALTER id TYPE int",
        "ALTER TABLE parcels ALTER id TYPE text",
        "ALTER TABLE parcels ALTER code TYPE varchar(2)",
        "ALTER TABLE parcels ALTER code TYPE char(9)",
        "ALTER TABLE parcels ALTER code TYPE bpchar",
        "ALTER TABLE parcels ALTER charge TYPE numeric(31, 3)",
        "ALTER TABLE parcels ALTER id SET NOT NULL");
    assertSqlState("2BP01", "ALTER TABLE parcels DROP hub_id", "ALTER TABLE parcels DROP charge");
    assertSqlState("42701", "ALTER TABLE parcels RENAME id TO code");
    assertSqlState("42703", "ALTER TABLE parcels DROP missing");
  }

  @Test
  void refusesOnlyTheColumnChangesThatAffectAViewOrAStream() throws Exception {
    fixture.createSource("visits", 1, "id INTEGER");
    fixture.executeSql(
        "CREATE TABLE hubs AS SELECT 0 AS spare, 1 AS id, 'north' AS region, 2 AS size, 3 AS unused",
        "CREATE TABLE visited (id int NOT NULL, region text)",
        "CREATE SINK enrich INTO visited AS SELECT id, region FROM visits JOIN hubs USING (id)",
        "CREATE VIEW sizes AS SELECT (SELECT size + extra FROM hubs) AS total FROM (VALUES (10, 20)) v(size, extra)",
        "CREATE VIEW second_column AS SELECT b FROM hubs AS h(a, b)");
    assertSqlState(
        "2BP01",
        "ALTER TABLE hubs RENAME region TO area",
        "ALTER TABLE hubs DROP size",
        "ALTER TABLE hubs ALTER size TYPE bigint",
        "ALTER TABLE hubs RENAME unused TO other; ALTER TABLE hubs DROP spare",
        "ALTER TABLE visited DROP region",
        "ALTER TABLE visited ALTER id TYPE bigint",
        "ALTER TABLE visited ALTER id DROP NOT NULL");
    fixture.executeSql("ALTER TABLE hubs RENAME unused TO extra");
    fixture.assertRows("SELECT * FROM sizes, second_column", "22|1");
    fixture.executeSql("ALTER TABLE hubs DROP extra", "ALTER TABLE visited RENAME region TO area");
    fixture.sendEvents("visits", 0, "{'ts': '2026-03-15 10:00:00', 'id': 1}");
    fixture.waitUntilCommitted("enrich");

    fixture.executeSql(
        "DROP SINK enrich",
        "ALTER TABLE visited ALTER id TYPE bigint",
        "CREATE SINK enrich INTO visited WITH (startup_mode = 'resume') AS SELECT id * 5000000000 AS id, 'south' AS area FROM visits");
    fixture.sendEvents("visits", 0, "{'ts': '2026-03-15 10:00:00', 'id': 1}");
    fixture.waitUntilCommitted("enrich");
    fixture.assertRows("SELECT id, area FROM visited", "1|north", "5000000000|south");
  }
}
