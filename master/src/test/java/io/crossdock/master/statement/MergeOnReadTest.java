package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class MergeOnReadTest {
  private static final String MERGE_ON_READ = "update_mode = 'merge-on-read'";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static Session session;
  private static Session other;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 2);
    session = cluster.openSession("master-1");
    other = cluster.openSession("master-1");
  }

  @AfterAll
  static void stopCluster() {
    other.close();
    session.close();
    cluster.close();
  }

  @AfterEach
  void rollBackTransactions() {
    runSql(session, "ROLLBACK");
    runSql(other, "ROLLBACK");
  }

  /** The ids are 1 to {@code rowCount}, in one file. */
  private static void createTable(String name, int rowCount) {
    runSql(
        session,
        "CREATE OR REPLACE TABLE %s WITH (%s) AS SELECT i AS id, 0 AS x FROM generate_series(1, %d) g(i)"
            .formatted(name, MERGE_ON_READ, rowCount));
  }

  private static List<String> listFiles(String table) {
    return runSql(session, "SELECT file_path FROM \"%s$files\"".formatted(table));
  }

  private static String generateChange(Random random, int step) {
    String filter = "mod(id * 7, %d) = %d".formatted(2 + random.nextInt(40), random.nextInt(2));
    String source =
        "(SELECT i * %d AS key FROM generate_series(1, %d) g(i)) s"
            .formatted(1 + random.nextInt(9), 1 + random.nextInt(300));
    String newRows =
        "SELECT i, %d, 'n' || i FROM generate_series(%d, %d) g(i)"
            .formatted(step % 3, 5000 + step * 100, 5099 + step * 100);
    return switch (random.nextInt(11)) {
      case 0 -> "DELETE FROM %s WHERE " + filter;
      case 1 -> "DELETE FROM %s USING " + source + " WHERE id = key";
      case 2 -> "UPDATE %s SET label = label || 'u' WHERE " + filter;
      case 3 -> "UPDATE %s SET k = mod(key, 3) FROM " + source + " WHERE id = key";
      case 4 -> "UPDATE %1$s SET label = 'm' WHERE id IN (SELECT max(id) FROM %1$s GROUP BY k)";
      case 5 -> "UPDATE %s SET label = left(label, 4) WHERE k = " + random.nextInt(3);
      case 6 ->
          "MERGE INTO %s USING "
              + source
              + " ON id = key WHEN MATCHED AND "
              + filter
              + " THEN DELETE WHEN MATCHED THEN UPDATE SET label = 'k' || key WHEN NOT MATCHED THEN INSERT VALUES (key, 1, 'i')";
      case 7 ->
          "MERGE INTO %s USING "
              + source
              + " ON id = key WHEN NOT MATCHED BY SOURCE AND id > 4000 AND "
              + filter
              + " THEN DELETE";
      case 8 -> "INSERT INTO %s REPLACE WHERE id >= " + (4950 + step * 100) + " " + newRows;
      case 9 -> "INSERT OVERWRITE %1$s SELECT * FROM %1$s WHERE id <> " + step;
      default -> "INSERT INTO %s " + newRows.replace("SELECT i,", "SELECT -i,");
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "partitioning = ''",
        "partitioning = 'k', sorted_by = 'id'",
        "snapshot_retention = '1 hour'",
        "snapshot_retention = '0'"
      })
  void equalsCopyOnWriteAfterRandomTransactions(String options) {
    Random random = new Random(options.hashCode());
    String creation =
        "CREATE TABLE %s WITH (%s) AS SELECT i AS id, nullif(mod(i, 4), 3) AS k, 'r' || i AS label FROM generate_series(1, 3000) g(i);";
    runSql(
        session,
        "DROP TABLE IF EXISTS actual, expected;"
            + creation.formatted("actual", options + ", " + MERGE_ON_READ)
            + creation.formatted("expected", "update_mode = 'copy-on-write'"));
    for (int step = 0; step < 30; ) {
      runSql(session, "BEGIN");
      boolean isOverwritten = false;
      for (int count = 1 + random.nextInt(4); count > 0; count--) {
        String change = generateChange(random, step++);
        isOverwritten |= change.contains("OVERWRITE");
        assertThat(runSql(session, change.formatted("actual")))
            .as(change)
            .isEqualTo(runSql(session, change.formatted("expected")));
      }
      if (!isOverwritten && random.nextBoolean()) {
        // The commit then merges the transaction's writes into one version.
        runSql(
            other,
            "INSERT INTO actual SELECT -%1$d, 0, ''; INSERT INTO expected SELECT -%1$d, 0, ''"
                .formatted(step));
      }
      runSql(session, "COMMIT");
      if (random.nextInt(5) == 0) {
        runSql(session, "CALL system.expire_snapshots('actual')");
      }
      assertThat(runSql(session, "TABLE actual ORDER BY id, k, label"))
          .as("step %d", step)
          .isEqualTo(runSql(session, "TABLE expected ORDER BY id, k, label"));
    }
  }

  @Test
  void keepsTheFilesOfALargeTableByDefault() {
    runSql(
        session,
        "CREATE TABLE large AS SELECT i AS id, 0 AS x FROM generate_series(1, 400000) g(i)");
    List<String> files = listFiles("large");
    runSql(session, "DELETE FROM large WHERE mod(id, 1000) = 0");
    assertThat(listFiles("large")).containsExactlyInAnyOrderElementsOf(files);
    runSql(session, "UPDATE large SET x = 1 WHERE mod(id, 500) = 0");
    assertThat(listFiles("large")).containsAll(files);
    assertThat(runSql(session, "SELECT count(*), sum(x) FROM large")).containsExactly("399600|400");

    runSql(session, "DELETE FROM large WHERE x = 0");
    assertThat(listFiles("large")).doesNotContainAnyElementsOf(files);
  }

  @Test
  void commitsConcurrentChangesOfDifferentRowsOfOneFile() {
    createTable("shared", 6);
    runSql(session, "DELETE FROM shared WHERE id = 6");
    runSql(session, "BEGIN; UPDATE shared SET x = 1 WHERE id = 1");
    runSql(other, "UPDATE shared SET x = 2 WHERE id = 2");
    runSql(session, "DELETE FROM shared WHERE id = 3");
    runSql(other, "UPDATE shared SET x = 4 WHERE id = 4");
    runSql(session, "COMMIT");
    assertThat(runSql(session, "TABLE shared ORDER BY id"))
        .containsExactly("1|1", "2|2", "4|4", "5|0");
  }

  @Test
  void removesAFileThatConcurrentChangesHaveEmptied() {
    createTable("emptied", 2);
    runSql(session, "BEGIN; DELETE FROM emptied WHERE id = 1");
    runSql(other, "DELETE FROM emptied WHERE id = 2");
    runSql(session, "COMMIT");
    assertThat(listFiles("emptied")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE t SET x = 1 WHERE id = 1 | DELETE FROM t WHERE id = 1",
        "DELETE FROM t WHERE id <= 2 | UPDATE t SET id = 9 WHERE id = 2",
        "UPDATE t SET x = 1 | DELETE FROM t WHERE id = 1",
        "DELETE FROM t WHERE x = 5 OR id = 1 | UPDATE t SET x = 5 WHERE id = 2",
        "DELETE FROM t WHERE id = (SELECT count(*) FROM t) | DELETE FROM t WHERE id = 1",
        "MERGE INTO t USING (VALUES (1), (2)) s(key) ON id = key WHEN MATCHED AND id = 2 THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (key, 1) | DELETE FROM t WHERE id = 1",
        "DELETE FROM t WHERE id = 1 | CALL system.rewrite_data_files('t', true)",
        "DELETE FROM t WHERE id = 2; CALL system.expire_snapshots('t') | DELETE FROM t WHERE id = 1",
        "ALTER TABLE t SET (update_mode = 'copy-on-write'); DELETE FROM t WHERE id = 2 | DELETE FROM t WHERE id = 1"
      })
  void failsIfAConcurrentChangeAffectsItsResult(String first, String second) {
    createTable("t", 4);
    runSql(session, "BEGIN; " + first);
    runSql(other, second);
    List<String> rows = runSql(other, "TABLE t ORDER BY id");
    assertSqlState(session, "COMMIT", "40001");
    assertThat(runSql(session, "TABLE t ORDER BY id")).isEqualTo(rows);
  }

  /** The two vectors then have the counts of disjoint changes. */
  @Test
  void failsAfterARollbackAndADeletionOfTheSameRow() {
    createTable("restored", 4);
    String snapshotId =
        runSql(session, "SELECT snapshot_id FROM \"restored$snapshots\"").getFirst();
    runSql(session, "DELETE FROM restored WHERE id = 1");
    runSql(session, "BEGIN; UPDATE restored SET x = 1 WHERE id = 2");
    runSql(other, "CALL system.rollback_to_snapshot('restored', %s)".formatted(snapshotId));
    runSql(other, "DELETE FROM restored WHERE id = 2");
    assertSqlState(session, "COMMIT", "40001");
    assertThat(runSql(session, "SELECT id FROM restored ORDER BY id"))
        .containsExactly("1", "3", "4");
  }

  @Test
  void losesNoIncrementBesideCompactionsAndErasures() throws Exception {
    createTable("counters", 4);
    List<Callable<Integer>> clients = new ArrayList<>();
    for (String sql :
        List.of(
            "UPDATE counters SET x = x + 1 WHERE id = 1",
            "UPDATE counters SET x = x + 1 WHERE id = 2",
            "MERGE INTO counters USING (VALUES (2)) s(key) ON id = key WHEN MATCHED THEN UPDATE SET x = x + 1",
            "CALL system.rewrite_data_files('counters', true)",
            "CALL system.expire_snapshots('counters')")) {
      clients.add(() -> countCommits(sql, 15));
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> counts = executor.invokeAll(clients);
      assertThat(counts).allSatisfy(count -> assertThat(count.get()).isPositive());
      assertThat(runSql(session, "SELECT x FROM counters ORDER BY id"))
          .containsExactly(
              "" + counts.get(0).get(), "" + (counts.get(1).get() + counts.get(2).get()), "0", "0");
    }
  }

  @Test
  void reportsAConflictThatALaterInsertOfTheTransactionFinds() throws Exception {
    createTable("raced", 1);
    runSql(session, "CREATE TABLE log (id int); BEGIN; UPDATE raced SET x = 1");
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      runSql(other, "BEGIN; UPDATE raced SET x = 2");
      List<CompletableFuture<Boolean>> releases =
          Stream.of("worker-1", "worker-2").map(cluster::blockWorkerIo).toList();
      Future<?> insert =
          executor.submit(() ->
              assertSqlState(session, "INSERT INTO log SELECT generate_series(1, 2)", "40001"));
      try (Session observer = cluster.openSession("master-1")) {
        while (runSql(observer, "SELECT job_id FROM system.jobs WHERE sql LIKE 'INSERT INTO log%'")
            .isEmpty()) {
          Thread.sleep(10);
        }
        runSql(other, "COMMIT");
      } finally {
        releases.forEach(release -> release.complete(true));
      }
      insert.get();
    }
  }

  /** Continues until one execution has committed, because all of the first ones can conflict. */
  private static int countCommits(String sql, int minExecutionCount) {
    int commitCount = 0;
    try (Session client = cluster.openSession("master-1")) {
      for (int i = 0; i < minExecutionCount || commitCount == 0; i++) {
        try {
          runSql(client, sql);
          commitCount++;
        } catch (QueryException e) {
          assertThat(e.getSqlState()).as(e.toString()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        }
      }
    }
    return commitCount;
  }

  @Test
  void compactsOnlyFilesWithManyDeletedRows() throws InterruptedException {
    runSql(
        session,
        "CREATE TABLE sparse WITH (partitioning = 'k', %s) AS SELECT i / 100 AS k, i AS id FROM generate_series(0, 199) g(i)"
            .formatted(MERGE_ON_READ));
    List<String> files = listFiles("sparse");
    runSql(session, "DELETE FROM sparse WHERE id BETWEEN 70 AND 100");
    while (listFiles("sparse").containsAll(files)) {
      Thread.sleep(500);
    }
    assertThat(runSql(session, "SELECT file_path FROM \"sparse$files\" WHERE partition = 'k=1'"))
        .isSubsetOf(files);
    assertThat(runSql(session, "SELECT count(*) FROM sparse")).containsExactly("169");
  }
}
