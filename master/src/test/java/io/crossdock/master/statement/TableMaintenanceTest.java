package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class TableMaintenanceTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 2);
    session = cluster.openSession("master-1");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    session.close();
    cluster.close();
  }

  @Test
  void keepsRowsAcrossRandomLayoutsAndRewrites() {
    List<String> partitionings =
        List.of(
            "",
            "k",
            "day(ts)",
            "month(ts), k",
            "bucket(id, 4)",
            "bucket(id, 2), day(ts)",
            "truncate(id, 500)");
    Random random = new Random(1);
    runSql(
        session,
        "CREATE TABLE actual (id bigint, k int, ts timestamp); CREATE TABLE expected AS TABLE actual");
    try (Session writer = cluster.openSession("master-1")) {
      for (int step = 0; step < 25; step++) {
        String change =
            random.nextInt(4) == 0
                ? "DELETE FROM %s WHERE mod(id, 11) = " + random.nextInt(11)
                : "INSERT INTO %s SELECT i, nullif(mod(i, 3), 0), TIMESTAMP '2026-01-30' + mod(i, 4) * INTERVAL '1 day' FROM generate_series("
                    + step * 50
                    + ", "
                    + (step * 50 + 99)
                    + ") g(i)";
        // The write is planned with the earlier layout, and commits with the later one.
        runSql(
            writer, "BEGIN; " + change.formatted("actual") + "; " + change.formatted("expected"));
        runSql(
            session,
            "ALTER TABLE actual SET (partitioning = '%s', sorted_by = '%s')"
                .formatted(
                    partitionings.get(random.nextInt(partitionings.size())),
                    List.of("", "id DESC", "ts, k").get(random.nextInt(3))));
        runSql(writer, "COMMIT");
        if (random.nextInt(3) == 0) {
          runSql(
              session,
              "CALL system.rewrite_data_files('actual', %s)".formatted(random.nextBoolean()));
          assertThat(runSql(session, "SELECT count(DISTINCT spec_id) FROM \"actual$files\""))
              .containsExactly("1");
        }
        for (String query :
            List.of(
                "SELECT count(*), sum(id) FROM %s WHERE k = 1",
                "SELECT count(*) FROM %s WHERE id = " + step * 50,
                "SELECT count(*), sum(id) FROM %s WHERE ts >= '2026-02-01' AND k IS NULL",
                "SELECT count(*) FROM %1$s a JOIN %1$s b USING (id)")) {
          assertThat(runSql(session, query.formatted("actual")))
              .as("step %d: %s", step, query)
              .isEqualTo(runSql(session, query.formatted("expected")));
        }
      }
    }
  }

  @Test
  void writesToNoDirectoryThatASinkCanHave() {
    runSql(session, "CREATE TABLE shared AS SELECT 1 AS id");
    String path = runSql(session, "SELECT file_path FROM \"shared$files\"").getFirst();
    // A master named "master" gives the sinks of its first incarnation the ids master-1-N.
    String sinkId = path.replaceFirst(".*/data/(master-1-\\d+)-.*", "$1");

    assertThat(sinkId).startsWith("master-1-");
    assertThat(OutputSpec.isAppendedFile(sinkId, path)).isFalse();
    assertThat(OutputSpec.isAppendedFile(sinkId, "/data/%s-7/a.parquet".formatted(sinkId)))
        .isTrue();
  }

  @Test
  void compactionDoesNotFailARowChangeUnderRepeatableRead() {
    runSql(session, "CREATE TABLE isolated AS SELECT 1 AS id; INSERT INTO isolated VALUES (2)");
    try (Session writer = cluster.openSession("master-1")) {
      runSql(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE isolated");
      runSql(session, "CALL system.rewrite_data_files('isolated', true)");
      runSql(writer, "UPDATE isolated SET id = 3 WHERE id = 2");
      runSql(session, "INSERT INTO isolated VALUES (4)");
      assertThat(runSql(writer, "SELECT id FROM isolated ORDER BY id")).containsExactly("1", "3");
      runSql(writer, "COMMIT");
    }
    assertThat(runSql(session, "SELECT id FROM isolated ORDER BY id"))
        .containsExactly("1", "3", "4");
  }

  @Test
  void refusesFilesWhoseSpecIdAnotherTransactionHasTaken() {
    runSql(session, "CREATE TABLE raced (a int, b int)");
    try (Session writer = cluster.openSession("master-1")) {
      runSql(
          writer,
          "BEGIN; ALTER TABLE raced SET (partitioning = 'a'); INSERT INTO raced VALUES (1, 2)");
      runSql(session, "ALTER TABLE raced SET (partitioning = 'b')");

      assertThatThrownBy(() -> runSql(writer, "COMMIT"))
          .isInstanceOfSatisfying(
              QueryException.class,
              e -> assertThat(e.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    }
  }

  @Test
  void mergesSmallFilesOnRequestAndAutomatically() throws InterruptedException {
    String partitions =
        "SELECT partition, file_count, row_count FROM \"scans$partitions\" ORDER BY 1";
    runSql(session, "CREATE TABLE scans (id int, hub_id int) WITH (partitioning = 'hub_id')");
    IntStream.range(0, 3)
        .forEach(id -> runSql(session, "INSERT INTO scans VALUES (%d, 1)".formatted(id)));
    assertThat(runSql(session, partitions)).containsExactly("hub_id=1|3|3");
    runSql(session, "CALL system.rewrite_data_files('scans')");
    assertThat(runSql(session, partitions)).containsExactly("hub_id=1|1|3");

    runSql(session, "INSERT INTO scans SELECT i, 2 FROM generate_series(1, 2) g(i);".repeat(70));
    while (!runSql(session, partitions).contains("hub_id=2|1|140")) {
      Thread.sleep(500);
    }
    assertThat(runSql(session, "SELECT sum(id) FROM scans")).containsExactly("213");
  }

  @Test
  void showsADefinitionThatCreatesAnEqualTable() {
    runSql(
        session,
        "CREATE TABLE \"a'b\" (id bigint NOT NULL, \"x'y\" varchar(5), c char(2), n numeric(9, 2), m numeric, t timestamptz(3), d double precision, tags text[], r row(\"A b\" int)) WITH (partitioning = 'bucket(id, 4)', sorted_by = '\"x''y\"', snapshot_retention = '1 day')");
    String definition = runSql(session, "SHOW CREATE TABLE \"a'b\"").getFirst();
    runSql(session, "DROP TABLE \"a'b\"; " + definition);

    assertThat(definition).contains("bigint NOT NULL", "varchar(5)", "bucket(");
    assertThat(runSql(session, "SHOW CREATE TABLE public.\"a'b\"")).containsExactly(definition);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE merged SELECT id + 1 FROM merged",
        "CREATE OR REPLACE TABLE merged AS SELECT id + 1 AS id FROM merged",
        "CREATE TEMP TABLE next AS SELECT id + 1 FROM merged; TRUNCATE merged; INSERT INTO merged TABLE next"
      })
  void compactionDoesNotFailAStatementThatReplacesAllRows(String replacement) {
    runSql(session, "CREATE OR REPLACE TABLE merged AS SELECT 1 AS id");
    runSql(session, "INSERT INTO merged SELECT 2");
    try (Session writer = cluster.openSession("master-1")) {
      runSql(writer, "BEGIN; " + replacement);
      runSql(session, "CALL system.rewrite_data_files('merged')");
      runSql(writer, "COMMIT");
      assertThat(runSql(session, "TABLE merged ORDER BY 1")).containsExactly("2", "3");

      runSql(writer, "DROP TABLE IF EXISTS next");
      runSql(writer, "BEGIN; " + replacement);
      runSql(session, "INSERT INTO merged SELECT 7");
      runSql(session, "CALL system.rewrite_data_files('merged')");
      assertSqlState(writer, "COMMIT", "40001");
    }
  }

  @Test
  void dropsAFormerPartitionColumnOnceNoSnapshotUsesIt() {
    runSql(
        session,
        "CREATE TABLE parcels (id int, customer text, hub int) WITH (partitioning = 'customer')");
    runSql(session, "INSERT INTO parcels VALUES (1, 'a', 1), (2, 'b', 1)");
    String drop = "ALTER TABLE parcels DROP COLUMN customer";
    try (Session writer = cluster.openSession("master-1")) {
      runSql(writer, "BEGIN; INSERT INTO parcels SELECT 3, NULL, 2");
      for (String step :
          List.of(
              "ALTER TABLE parcels SET (partitioning = 'hub')",
              "CALL system.rewrite_data_files('parcels', true)",
              "CALL system.expire_snapshots('parcels')")) {
        assertSqlState(session, drop, "2BP01");
        runSql(session, step);
      }
      runSql(session, drop);
      runSql(writer, "COMMIT");
    }
    runSql(
        session,
        "ALTER TABLE parcels ADD COLUMN customer int; ALTER TABLE parcels SET (partitioning = 'customer')");
    runSql(session, "INSERT INTO parcels VALUES (4, 2, 9)");
    runSql(
        session,
        "ALTER TABLE parcels SET (partitioning = ''); INSERT INTO parcels VALUES (5, 2, 9)");
    assertThat(runSql(session, "SELECT id, customer FROM parcels WHERE hub = 2 ORDER BY 1"))
        .containsExactly("3|NULL", "4|9", "5|9");
    assertThat(runSql(session, "SELECT sum(row_count) FROM \"parcels$partitions\""))
        .containsExactly("5");
  }
}
