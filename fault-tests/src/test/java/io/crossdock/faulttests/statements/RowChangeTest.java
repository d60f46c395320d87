package io.crossdock.faulttests.statements;

import static io.crossdock.testing.StatementCluster.assertSqlState;
import static io.crossdock.testing.StatementCluster.executeSql;
import static io.crossdock.testing.StatementCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.ExpectedFailure;
import io.crossdock.testing.StatementCluster;
import io.crossdock.testing.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** UPDATE, DELETE, MERGE and ADD COLUMN. */
class RowChangeTest {
  @RegisterExtension static final StatementCluster CLUSTER = new StatementCluster("--brokers=1");

  private static void createParcels(Connection connection, String name) throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE %s (id int NOT NULL, hub text, due date) WITH (partitioning = 'hub')"
            .formatted(name));
    executeSql(
        connection,
        "INSERT INTO %s (id, hub) VALUES (1, 'a'), (2, 'a'), (3, 'b'), (4, NULL)".formatted(name));
  }

  private static void assertRows(Connection connection, String table, String... expectedRows)
      throws SQLException {
    assertThat(queryRows(connection, "SELECT * FROM " + table))
        .containsExactlyInAnyOrder(expectedRows);
  }

  @Test
  void erasesADroppedColumnBesideARowChangeUnderRepeatableRead() throws SQLException {
    try (Connection eraser = CLUSTER.connectAdmin();
        Connection writer = CLUSTER.connectAdmin()) {
      executeSql(writer, "CREATE TABLE narrowed AS SELECT generate_series(1, 2) AS id, 7 AS pin");
      executeSql(writer, "ALTER TABLE narrowed DROP COLUMN pin");
      executeSql(eraser, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      executeSql(eraser, "CALL system.expire_snapshots('narrowed')");
      executeSql(writer, "UPDATE narrowed SET id = 3 WHERE id = 2");
      executeSql(eraser, "COMMIT");
      assertRows(writer, "narrowed", "1", "3");
    }
  }

  @Test
  @ExpectedFailure("another write changed the rows")
  void updatesUnderRepeatableReadAfterAnAppendAndACompaction() throws SQLException {
    try (Connection updater = CLUSTER.connectAdmin();
        Connection writer = CLUSTER.connectAdmin()) {
      executeSql(writer, "CREATE TABLE compacted AS SELECT 1 AS id");
      executeSql(updater, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      executeSql(writer, "INSERT INTO compacted VALUES (2)");
      executeSql(writer, "CALL system.rewrite_data_files('compacted', true)");
      executeSql(updater, "UPDATE compacted SET id = 3; COMMIT");
      assertRows(writer, "compacted", "2", "3");
    }
  }

  @Test
  void updatesAndDeletesMatchingRows() throws SQLException {
    try (Connection connection = CLUSTER.connectAdmin()) {
      createParcels(connection, "plain");
      assertThat(
              executeSql(
                  connection,
                  "UPDATE plain p SET due = '2026-03-15', (id, hub) = (id * 10, 'c') WHERE p.hub <> 'a' OR id = 1"))
          .isEqualTo(2);
      assertRows(
          connection, "plain", "10|c|2026-03-15", "2|a|null", "30|c|2026-03-15", "4|null|null");
      assertThat(executeSql(connection, "UPDATE plain SET due = DEFAULT WHERE id < 0")).isZero();
      assertThat(
              executeSql(
                  connection,
                  "DELETE FROM plain WHERE id = (SELECT max(id) FROM plain) OR hub = 'a'"))
          .isEqualTo(2);
      try (PreparedStatement update =
          connection.prepareStatement("UPDATE plain SET due = ? WHERE id = ?")) {
        update.setObject(1, LocalDate.of(2026, 1, 2));
        update.setInt(2, 4);
        assertThat(update.executeUpdate()).isEqualTo(1);
      }
      assertSqlState(connection, "UPDATE plain SET id = NULL", "23502");
      assertSqlState(connection, "UPDATE plain SET missing = 1", "42703");
      assertSqlState(connection, "UPDATE plain SET id = max(id), hub = NULL, due = NULL", "42803");
      assertSqlState(connection, "UPDATE plain SET id = 1 + row_number() OVER ()", "42P20");
      assertSqlState(connection, "UPDATE plain SET id = generate_series(1, 2)", "0A000");
      assertThat(executeSql(connection, "DELETE FROM plain WHERE plain IS NULL")).isZero();
      assertRows(connection, "plain", "10|c|2026-03-15", "4|null|2026-01-02");
      executeSql(connection, "UPDATE plain SET hub = gen_random_uuid()");
      executeSql(connection, "CREATE JOB purge AS DELETE FROM plain; WAIT FOR JOB purge");
      assertRows(connection, "plain");
    }
  }

  @Test
  void joinsChangeEachRowOnce() throws SQLException {
    try (Connection connection = CLUSTER.connectAdmin()) {
      createParcels(connection, "joined");
      executeSql(connection, "INSERT INTO joined VALUES (1, 'a')");
      assertThat(
              executeSql(
                  connection,
                  "UPDATE joined SET hub = name, due = '2026-03-15' FROM (VALUES (1, 'x'), (1, 'x'), (9, 'y')) v(k, name) WHERE id = k"))
          .isEqualTo(2);
      assertThat(
              executeSql(
                  connection,
                  "WITH gone AS (SELECT * FROM (VALUES (2), (2), (4)) v(k)) DELETE FROM joined USING gone WHERE id = k"))
          .isEqualTo(2);
      assertThat(
              executeSql(
                  connection,
                  "UPDATE joined j SET id = (SELECT count(*) FROM joined o WHERE o.id < j.id) WHERE hub = 'b'"))
          .isEqualTo(1);
      assertRows(connection, "joined", "1|x|2026-03-15", "1|x|2026-03-15", "2|b|null");
    }
  }

  @Test
  void mergeAppliesTheFirstApplicableClause() throws SQLException {
    try (Connection connection = CLUSTER.connectAdmin()) {
      createParcels(connection, "merged");
      assertThat(
              executeSql(
                  connection,
                  """
                  MERGE INTO merged t
                  USING (VALUES (1, 'drop'), (2, 'z'), (3, 'keep'), (5, 'new'), (6, NULL)) s(id, hub) ON t.id = s.id
                  WHEN MATCHED AND s.hub = 'drop' THEN DELETE
                  WHEN MATCHED AND s.hub = 'keep' THEN DO NOTHING
                  WHEN MATCHED THEN UPDATE SET hub = t.hub || s.hub
                  WHEN NOT MATCHED AND hub <> '' THEN INSERT (hub, id, due) VALUES (hub, s.id, '2026-03-15')
                  WHEN NOT MATCHED BY SOURCE THEN UPDATE SET hub = 'lost'
                  """))
          .isEqualTo(4);
      assertRows(connection, "merged", "2|az|null", "3|b|null", "4|lost|null", "5|new|2026-03-15");
      assertSqlState(
          connection,
          "MERGE INTO merged USING (VALUES (2), (2)) s(k) ON id = k WHEN MATCHED THEN DELETE",
          "21000");
    }
  }

  @Test
  void volatileConditionCountsTheRowsThatItChanges() throws SQLException {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "CREATE TABLE sampled AS SELECT generate_series(1, 300000) AS id");
      int updatedCount = executeSql(connection, "UPDATE sampled SET id = -id WHERE random() < 0.5");
      assertThat(
              queryRows(
                  connection,
                  "SELECT count(*), count(DISTINCT abs(id)), count(*) FILTER (WHERE id < 0) FROM sampled"))
          .containsExactly("300000|300000|" + updatedCount);
    }
  }

  @Test
  void manyChangesAreNotBroadcast() throws SQLException {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection,
          "CREATE TABLE bulk AS SELECT generate_series(1, 1000) AS id; SET size_estimate_factor = 1000000");
      for (String change :
          List.of(
              "UPDATE bulk SET id = k FROM bulk v(k) WHERE id = k",
              "MERGE INTO bulk USING bulk v(k) ON id = k WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (k)")) {
        assertThat(queryRows(connection, "EXPLAIN " + change))
            .filteredOn(line -> line.contains("_pos = _pos"))
            .singleElement()
            .asString()
            .doesNotContain("broadcast");
      }
    }
  }

  @Test
  void replaceWhereRefusesRowsOutsideItsCondition() throws SQLException {
    try (Connection connection = CLUSTER.connectAdmin()) {
      createParcels(connection, "replaced");
      String insert = "INSERT INTO replaced (hub, id) REPLACE WHERE ";
      assertSqlState(connection, insert + "hub = 'a' VALUES ('a', 5), ('b', 6)", "23514");
      assertSqlState(connection, insert + "hub = 'a' VALUES (NULL, 5)", "23514");
      assertSqlState(connection, insert + "random() < 2 VALUES ('a', 5)", "0A000");
      assertThat(
              executeSql(
                  connection,
                  insert
                      + "hub IN (SELECT min(hub) FROM replaced) SELECT hub, id + 10 FROM replaced JOIN (VALUES (1)) v(id) USING (id)"))
          .isEqualTo(1);
      assertRows(connection, "replaced", "11|a|null", "3|b|null", "4|null|null");
    }
  }

  @Test
  void rewritesOnlyAffectedFilesAndKeepsRowLineage() throws SQLException {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "CREATE TABLE tracked (id int)");
      executeSql(connection, "INSERT INTO tracked VALUES (0), (1), (2), (3)");
      executeSql(connection, "INSERT INTO tracked VALUES (4), (5), (6), (7)");
      executeSql(connection, "DELETE FROM tracked WHERE id % 100 = 4");
      executeSql(connection, "ALTER TABLE tracked ADD COLUMN note text");
      executeSql(
          connection, "UPDATE tracked SET note = 'new' FROM (VALUES (6)) v(k) WHERE id % 100 = k");
      String directory =
          queryRows(
                  connection,
                  "SELECT regexp_replace(metadata_location, '/metadata/[^/]*$', '') FROM system.tables WHERE name = 'tracked'")
              .getFirst();
      assertThat(
              queryRows(
                  connection,
                  "SELECT DISTINCT id, _row_id, _last_updated_sequence_number FROM read_parquet('%s/data/*/*.parquet') WHERE _row_id IS NOT NULL AND (id <> 6 OR note = 'new')"
                      .formatted(directory)))
          .containsExactlyInAnyOrder("5|5|2", "6|6|null", "7|7|2");
    }
  }

  @Test
  void addedColumnIsNullInExistingRows() throws SQLException {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(connection, "CREATE TABLE widened AS SELECT 1 AS id");
      executeSql(
          connection,
          "BEGIN; ALTER TABLE widened ADD COLUMN size smallint; ALTER TABLE widened ADD tags text[]; INSERT INTO widened VALUES (2, 7, '{a}'); UPDATE widened SET id = id + size WHERE size > 0; COMMIT");
      assertRows(connection, "widened", "1|null|null", "9|7|{a}");
      assertThat(queryRows(connection, "SELECT id FROM widened WHERE size IS NULL"))
          .containsExactly("1");
      assertSqlState(connection, "ALTER TABLE widened ADD COLUMN size int", "42701");
    }
  }

  @Test
  void rewritesConflictWithEachOtherButNotWithAppends() throws SQLException {
    try (Connection first = CLUSTER.connectAdmin();
        Connection second = CLUSTER.connectAdmin()) {
      executeSql(first, "CREATE TABLE contended AS SELECT 1 AS id");
      executeSql(first, "BEGIN; UPDATE contended SET id = id + 10");
      executeSql(second, "INSERT INTO contended VALUES (2)");
      executeSql(first, "COMMIT");
      String upsert =
          "MERGE INTO contended USING (SELECT 3 AS k) s ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k)";
      executeSql(first, "BEGIN; " + upsert);
      executeSql(second, upsert);
      assertSqlState(first, "COMMIT", "40001");
      assertRows(first, "contended", "11", "2", "3");
    }
  }

  private static String formatBackfill(int day) {
    return "INSERT INTO days REPLACE WHERE date_trunc('day', ts) = '2026-03-0%1$d' VALUES ('2026-03-0%1$d 12:00', 0)"
        .formatted(day);
  }

  /**
   * Commits {@code second} while the transaction of {@code first} is open. Returns the SQLSTATE of
   * its commit.
   */
  private static String commitOverlapping(String first, String second) throws SQLException {
    try (Connection connection = CLUSTER.connectAdmin()) {
      executeSql(
          connection,
          "CREATE OR REPLACE TABLE days WITH (partitioning = 'day(ts)') AS SELECT TIMESTAMP '2026-02-28' + v * INTERVAL '1 day' AS ts, v FROM generate_series(1, 3) g(v)");
      executeSql(connection, "BEGIN; " + first);
      CLUSTER.getCluster().executeSql(second);
      try {
        executeSql(connection, "COMMIT");
        return "00000";
      } catch (SQLException error) {
        return error.getSQLState();
      }
    }
  }

  @Test
  void rewritesOfDifferentPartitionsDoNotConflict() throws SQLException {
    assertThat(
            commitOverlapping(
                formatBackfill(1) + "; " + formatBackfill(4),
                formatBackfill(5) + "; DELETE FROM days WHERE ts::date = '2026-03-02'"))
        .isEqualTo("00000");
    assertThat(
            CLUSTER.getCluster().queryRows("SELECT extract(day FROM ts), v FROM days ORDER BY 1"))
        .containsExactly("1|0", "3|3", "4|0", "5|0");

    CLUSTER
        .getCluster()
        .executeSql(
            IntStream.rangeClosed(1, 8)
                .mapToObj(day -> "CREATE JOB day_%d AS %s".formatted(day, formatBackfill(day)))
                .collect(Collectors.joining("; ")));
    CLUSTER
        .getCluster()
        .executeSql(
            IntStream.rangeClosed(1, 8)
                .mapToObj(day -> "WAIT FOR JOB day_" + day)
                .toArray(String[]::new));
    assertThat(
            CLUSTER.getCluster().queryRows("SELECT count(*), count(DISTINCT ts), sum(v) FROM days"))
        .containsExactly("8|8|0");
  }

  @Test
  void rewriteConflictsWithAChangeOfWhatItRead() throws SQLException {
    String deleteIfOtherExists =
        "DELETE FROM days WHERE v = %d AND EXISTS (SELECT FROM days WHERE v = %d)";
    for (List<String> statements :
        List.of(
            List.of(formatBackfill(1), formatBackfill(1)),
            List.of(formatBackfill(4), formatBackfill(4)),
            List.of(formatBackfill(1) + "; " + formatBackfill(4), formatBackfill(4)),
            List.of(formatBackfill(4), "UPDATE days SET ts = '2026-03-04' WHERE v = 1"),
            List.of(formatBackfill(4), "INSERT OVERWRITE days VALUES ('2026-03-04', 1)"),
            List.of(deleteIfOtherExists.formatted(1, 2), deleteIfOtherExists.formatted(2, 1)),
            List.of(
                "SELECT count(*) FROM days; DELETE FROM days WHERE v = 1",
                "DELETE FROM days WHERE v = 2"),
            List.of(
                "DELETE FROM days WHERE v = 1 AND EXISTS (WITH RECURSIVE r AS (SELECT v FROM days WHERE v = 2 UNION SELECT v FROM r) TABLE r)",
                "DELETE FROM days WHERE v = 2"))) {
      assertThat(commitOverlapping(statements.getFirst(), statements.getLast()))
          .as("%s", statements)
          .isEqualTo("40001");
    }
  }

  @Test
  void concurrentUpdatesLoseNoIncrement() throws Exception {
    CLUSTER.getCluster().executeSql("CREATE TABLE counter AS SELECT 0 AS total");
    Callable<Integer> increment =
        () -> {
          try (Connection connection = CLUSTER.connectAdmin()) {
            return executeSql(connection, "UPDATE counter SET total = total + 1");
          } catch (SQLException error) {
            assertThat(error.getSQLState()).isEqualTo("40001");
            return 0;
          }
        };
    int successCount = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      for (Future<Integer> result : executor.invokeAll(Collections.nCopies(15, increment))) {
        successCount += result.get();
      }
    }
    assertThat(successCount).isPositive();
    assertThat(CLUSTER.getCluster().queryRows("SELECT total FROM counter"))
        .containsExactly("" + successCount);
  }

  @Test
  void rewritesBesideASinkKeepEachRowOnce() throws Exception {
    String servers = CLUSTER.getCluster().getBootstrapServers();
    try (Connection connection = CLUSTER.connectAdmin();
        Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", servers),
                new StringSerializer(),
                new StringSerializer())) {
      admin.createTopics(List.of(new NewTopic("scans", 1, (short) 1))).all().get();
      executeSql(
          connection,
          """
          CREATE SOURCE scans (id int) WITH (connector = 'kafka', bootstrap_servers = '%s', topic = 'scans',
            checkpoint_interval = '100 milliseconds');
          CREATE TABLE scanned (id int);
          CREATE SINK ingest INTO scanned AS SELECT id FROM scans;
          ALTER TABLE scanned ADD COLUMN visits int
          """
              .formatted(servers));
      int sentCount = 0;
      int updatedCount = 0;
      for (int round = 0; round < 3; round++) {
        // The open transaction spans enough checkpoints for a compaction of the files that it
        // replaces.
        for (int file = 0; file < 30; file++) {
          if (file == 10) {
            connection.setAutoCommit(false);
            updatedCount +=
                executeSql(connection, "UPDATE scanned SET visits = coalesce(visits, 0) + 1");
          }
          producer.send(new ProducerRecord<>("scans", "{\"id\": %d}".formatted(++sentCount))).get();
          List<String> expected = List.of("" + sentCount);
          TestCluster.waitUntil(
              "the sink has event " + sentCount,
              () -> queryRows(connection, "SELECT count(*) FROM scanned").equals(expected));
        }
        connection.setAutoCommit(true);
      }
      assertThat(
              queryRows(
                  connection, "SELECT count(*), count(DISTINCT id), sum(visits) FROM scanned"))
          .containsExactly(sentCount + "|" + sentCount + "|" + updatedCount);
    }
  }
}
