package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.metastore.catalog.MisdatedPeriod;
import io.crossdock.storage.BlobStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table has one history of committed versions, also across CREATE OR REPLACE TABLE. */
@Timeout(300)
class TimeTravelTest {
  private record Commit(String snapshotId, String time, List<String> rows) {}

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private Session session;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openSession() {
    session = cluster.openSession("master-1");
    runSql("DROP TABLE IF EXISTS t");
  }

  @AfterEach
  void closeSession() {
    session.close();
  }

  private List<String> runSql(String sql) {
    return InProcessCluster.runSql(session, sql);
  }

  @Test
  void refusesATimeWhoseSnapshotDependsOnAMisdatedCommit() {
    Commit first = commitSql("CREATE TABLE t AS SELECT 1 AS id");
    Instant start = Instant.now();
    Commit second = commitSql("INSERT INTO t VALUES (2)");
    new MisdatedPeriod(start, Instant.now(), 3_600_000).startLogging(cluster.getLog("master-1"));
    waitUntil(() -> catchThrowable(() -> readRows("FOR TIMESTAMP AS OF now()")) != null);
    assertSqlState(session, "SELECT * FROM t FOR TIMESTAMP AS OF now()", "55000");
    assertThat(readRows("FOR TIMESTAMP AS OF now() + INTERVAL '2 hours'")).isEqualTo(second.rows());
    assertRetained(first);
  }

  private Commit commitSql(String sql) {
    runSql(sql);
    return new Commit(
        runSql("SELECT snapshot_id FROM \"t$snapshots\" WHERE valid_until IS NULL").getFirst(),
        runSql("SELECT now()").getFirst(),
        readRows(""));
  }

  private List<String> readRows(String versionClause) {
    return runSql("SELECT id FROM t %s ORDER BY id".formatted(versionClause));
  }

  private static String formatRollback(Commit target) {
    return "CALL system.rollback_to_snapshot('t', %s)".formatted(target.snapshotId());
  }

  private void assertRetained(Commit commit) {
    assertThat(readRows("FOR VERSION AS OF " + commit.snapshotId())).isEqualTo(commit.rows());
    assertThat(readRows("FOR TIMESTAMP AS OF '%s'".formatted(commit.time())))
        .isEqualTo(commit.rows());
  }

  /** Asserts that exactly {@code commits} are retained, without a gap or an overlap in time. */
  private void assertHistory(List<Commit> commits) {
    assertThat(runSql("SELECT snapshot_id FROM \"t$snapshots\" ORDER BY valid_from"))
        .isEqualTo(commits.stream().map(Commit::snapshotId).toList());
    assertThat(runSql("SELECT valid_until FROM \"t$snapshots\" ORDER BY valid_from"))
        .isEqualTo(
            runSql(
                "SELECT lead(valid_from) OVER (ORDER BY valid_from) FROM \"t$snapshots\" ORDER BY valid_from"));
    commits.forEach(this::assertRetained);
  }

  private static List<Path> listFiles(String suffix) throws IOException {
    return BlobStores.create(null).list(directory.resolve("warehouse").toString()).stream()
        .filter(blob -> blob.location().endsWith(suffix))
        .map(blob -> Path.of(blob.location()))
        .toList();
  }

  /** Returns the files with {@code suffix} that {@code sql} adds to the warehouse. */
  private List<Path> writeFiles(String suffix, String sql) throws IOException {
    List<Path> earlierFiles = listFiles(suffix);
    runSql(sql);
    List<Path> files = new ArrayList<>(listFiles(suffix));
    files.removeAll(earlierFiles);
    assertThat(files).isNotEmpty();
    return files;
  }

  @Test
  void keepsTheLastSnapshotOfAReplacedTableThroughARollback() {
    Commit first = commitSql("CREATE TABLE t AS SELECT 1 AS id");
    Commit second = commitSql("INSERT INTO t VALUES (2)");
    assertHistory(
        List.of(
            first,
            second,
            commitSql("CREATE OR REPLACE TABLE t AS SELECT 9 AS id"),
            commitSql(formatRollback(first)),
            commitSql(formatRollback(second))));
    assertThat(readRows("")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t; INSERT INTO t VALUES (2)",
        "UPDATE t SET id = 2; CREATE OR REPLACE TABLE t AS SELECT id + 1 AS id FROM t",
        "CREATE OR REPLACE TABLE t AS SELECT 2 AS id; CREATE OR REPLACE TABLE t AS SELECT 3 AS id",
        "CREATE OR REPLACE TABLE t AS SELECT 2 AS id; INSERT INTO t VALUES (3)"
      })
  void recordsOneVersionForATransaction(String statements) {
    Commit first = commitSql("CREATE TABLE t AS SELECT 1 AS id");
    Commit second = commitSql("BEGIN; %s; COMMIT".formatted(statements));
    assertHistory(List.of(first, second));
    assertHistory(List.of(first, second, commitSql(formatRollback(first))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT generate_series(2, 3)",
        "DELETE FROM t; ALTER TABLE t SET (compression = 'lz4')",
        "UPDATE t SET id = 2; CREATE OR REPLACE TABLE t AS SELECT 3 AS id",
        "CREATE OR REPLACE TABLE t AS SELECT 2 AS id WHERE false"
      })
  void datesTheVersionsOfATransactionByItsCommit(String statements) {
    runSql("CREATE TABLE t AS SELECT 1 AS id");
    runSql("BEGIN; %s; CREATE OR REPLACE TABLE sibling AS SELECT 1".formatted(statements));
    String time;
    try (Session other = cluster.openSession("master-1")) {
      time = InProcessCluster.runSql(other, "SELECT now()").getFirst();
    }
    runSql("COMMIT");
    assertThat(readRows("FOR TIMESTAMP AS OF '%s'".formatted(time))).containsExactly("1");
    assertThat(runSql("SELECT valid_until FROM \"t$snapshots\" WHERE valid_until IS NOT NULL"))
        .isEqualTo(runSql("SELECT max(valid_from) FROM \"sibling$snapshots\""));
  }

  @Test
  void acceptsATypedLiteralAsTheCutoffAndRefusesExpressions() {
    Commit first = commitSql("CREATE TABLE t AS SELECT 1 AS id");
    Commit second = commitSql("INSERT INTO t VALUES (2)");
    String call = "CALL system.expire_snapshots('t', %s)";
    for (String cutoff : List.of("now() - INTERVAL '1 day'", "'2020-01-01'::date", "$1")) {
      assertSqlState(session, call.formatted(cutoff), "0A000");
    }
    for (String type : List.of("TIMESTAMP", "TIMESTAMP WITH TIME ZONE")) {
      runSql(call.formatted(type + " '2020-01-01 00:00'"));
    }
    assertHistory(List.of(first, second));
    runSql(call.formatted("TIMESTAMPTZ '%s'".formatted(second.time())));
    assertHistory(List.of(second));
  }

  @Test
  void acceptsATypeNameAsTheUnquotedTableOfACall() {
    assertSqlState(session, "CALL system.expire_snapshots(timestamp)", "42P01");
  }

  @Test
  void keepsTheCurrentSnapshotIdThroughAnExpiry() {
    Commit first = commitSql("CREATE TABLE t AS SELECT generate_series(1, 2) AS id");
    Commit second = commitSql("UPDATE t SET id = 3 WHERE id = 2");
    runSql("CALL system.expire_snapshots('t', '2020-01-01')");
    assertHistory(
        List.of(first, second, commitSql("DELETE FROM t"), commitSql(formatRollback(second))));
    assertThat(readRows("")).containsExactly("1", "3");
  }

  @Test
  void expiresTheSnapshotsOfAReplacedTableUpToTheCutoff() throws IOException {
    List<Path> erasedFiles =
        writeFiles(".parquet", "CREATE TABLE t AS SELECT generate_series(41, 42) AS id");
    Commit erased = commitSql("SELECT 1");
    Commit deletion = commitSql("DELETE FROM t WHERE id = 42");
    Commit replacement = commitSql("CREATE OR REPLACE TABLE t AS TABLE t");
    runSql("CALL system.expire_snapshots('t', '%s')".formatted(deletion.time()));

    assertSqlState(session, "SELECT * FROM t FOR VERSION AS OF " + erased.snapshotId(), "42704");
    waitUntil(() -> erasedFiles.stream().noneMatch(Files::exists));
    assertHistory(List.of(deletion, replacement));
  }

  @Test
  void erasesADroppedColumnBesideARowChange() throws IOException {
    List<Path> erasedFiles =
        writeFiles(
            ".parquet",
            "CREATE TABLE t WITH (partitioning = 'id') AS SELECT generate_series(1, 2) AS id, 7 AS pin");
    runSql("ALTER TABLE t DROP COLUMN pin");
    runSql("BEGIN; CALL system.expire_snapshots('t')");
    try (Session other = cluster.openSession("master-1")) {
      InProcessCluster.runSql(other, "UPDATE t SET id = 3 WHERE id = 2");
    }
    runSql("COMMIT");
    assertThat(readRows("")).containsExactly("1", "3");
    waitUntil(() -> erasedFiles.stream().noneMatch(Files::exists));
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void erasesADroppedColumnBesideARowChangeAfterItsOwnInsert(String isolation) throws IOException {
    List<Path> erasedFiles =
        writeFiles(
            ".parquet",
            "CREATE TABLE t WITH (partitioning = 'id') AS SELECT generate_series(1, 2) AS id, 7 AS pin");
    runSql("ALTER TABLE t DROP COLUMN pin");
    runSql("BEGIN ISOLATION LEVEL " + isolation);
    runSql("INSERT INTO t VALUES (4); CALL system.expire_snapshots('t')");
    try (Session other = cluster.openSession("master-1")) {
      InProcessCluster.runSql(other, "UPDATE t SET id = 3 WHERE id = 2");
    }
    assertThatCode(() -> runSql("COMMIT"))
        .as("the commit of the erasure")
        .doesNotThrowAnyException();
    assertThat(readRows("")).containsExactly("1", "3", "4");
    waitUntil(() -> erasedFiles.stream().noneMatch(Files::exists));
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void erasesADroppedColumnBetweenItsOwnRowChanges(String isolation) throws IOException {
    List<Path> erasedFiles =
        writeFiles(
            ".parquet",
            "CREATE TABLE t WITH (partitioning = 'id') AS SELECT generate_series(1, 3) AS id, 7 AS pin");
    runSql("ALTER TABLE t DROP COLUMN pin");
    runSql("BEGIN ISOLATION LEVEL " + isolation);
    runSql("DELETE FROM t WHERE id = 1; CALL system.expire_snapshots('t')");
    runSql("UPDATE t SET id = 4 WHERE id = 2; COMMIT");
    assertThat(readRows("")).containsExactly("3", "4");
    waitUntil(() -> erasedFiles.stream().noneMatch(Files::exists));
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, ADD COLUMN note text, t",
    "READ COMMITTED, RENAME TO renamed, renamed",
    "REPEATABLE READ, ALTER id TYPE bigint, t",
    "REPEATABLE READ, RENAME id TO code, t",
    "REPEATABLE READ, RENAME TO renamed, renamed"
  })
  void erasesADroppedColumnBesideARowChangeAfterItsOwnAlteration(
      String isolation, String action, String tableName) throws IOException {
    List<Path> erasedFiles =
        writeFiles(".parquet", "CREATE TABLE t AS SELECT generate_series(1, 2) AS id, 7 AS pin");
    runSql("ALTER TABLE t DROP COLUMN pin");
    runSql("BEGIN ISOLATION LEVEL %s; ALTER TABLE t %s".formatted(isolation, action));
    runSql("CALL system.expire_snapshots('%s')".formatted(tableName));
    try (Session other = cluster.openSession("master-1")) {
      InProcessCluster.runSql(other, "UPDATE t SET id = 3 WHERE id = 2");
    }
    runSql("COMMIT");
    assertThat(runSql("SELECT a FROM %s r(a)".formatted(tableName)))
        .containsExactlyInAnyOrder("1", "3");
    waitUntil(() -> erasedFiles.stream().noneMatch(Files::exists));
    runSql("DROP TABLE " + tableName);
  }

  @Test
  void erasesADroppedColumnOfATemporaryTableThatItHasRenamed() throws IOException {
    List<Path> erasedFiles =
        writeFiles(".parquet", "CREATE TEMPORARY TABLE t AS SELECT 1 AS id, 7 AS pin");
    runSql("ALTER TABLE t DROP COLUMN pin");
    runSql("ALTER TABLE t RENAME TO renamed; CALL system.expire_snapshots('renamed')");
    assertThat(runSql("TABLE renamed")).containsExactly("1");
    waitUntil(() -> erasedFiles.stream().noneMatch(Files::exists));
  }

  /** The row change writes the values of the column to a file that the erasure has not seen. */
  @Test
  void erasureOfItsOwnDroppedColumnConflictsWithARowChange() {
    runSql("CREATE TABLE t AS SELECT generate_series(1, 2) AS id, 7 AS pin");
    runSql("BEGIN; ALTER TABLE t DROP COLUMN pin; CALL system.expire_snapshots('t')");
    try (Session other = cluster.openSession("master-1")) {
      InProcessCluster.runSql(other, "UPDATE t SET id = 3 WHERE id = 2");
    }
    assertSqlState(session, "COMMIT", "40001");
    assertThat(runSql("TABLE t")).containsExactlyInAnyOrder("1|7", "3|7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void erasesADroppedColumnInTheFilesOfItsOwnRollback(String isolation) throws IOException {
    List<Path> erasedFiles = writeFiles(".parquet", "CREATE TABLE t AS SELECT 1 AS id, 7 AS pin");
    Commit narrowed = commitSql("ALTER TABLE t DROP COLUMN pin");
    runSql("INSERT INTO t VALUES (2)");
    runSql("BEGIN ISOLATION LEVEL %s; %s".formatted(isolation, formatRollback(narrowed)));
    runSql("CALL system.expire_snapshots('t'); COMMIT");
    assertThat(readRows("")).containsExactly("1");
    waitUntil(() -> erasedFiles.stream().noneMatch(Files::exists));
  }

  @Test
  void erasureOfAColumnDoesNotConflictWithItsOwnTransaction() throws IOException {
    runSql("CREATE TABLE t AS SELECT 1 AS id, 7 AS pin, 8 AS tan; ALTER TABLE t DROP COLUMN pin");
    List<Path> erasedFiles =
        writeFiles(
            ".parquet", "CALL system.expire_snapshots('t'); INSERT OVERWRITE t VALUES (2, 9)");
    runSql("ALTER TABLE t DROP COLUMN tan; CALL system.expire_snapshots('t')");
    assertThat(readRows("")).containsExactly("2");
    waitUntil(() -> erasedFiles.stream().noneMatch(Files::exists));
  }

  @Test
  @Timeout(120)
  void appliesTheRetentionBesideADamagedTable() throws IOException {
    List<Path> manifests = writeFiles(".avro", "CREATE TABLE damaged AS SELECT 1 AS id");
    runSql("INSERT OVERWRITE damaged VALUES (2)");
    List<Path> overwrittenFiles = writeFiles(".parquet", "CREATE TABLE t AS SELECT 1 AS id");
    runSql("ALTER TABLE damaged SET (snapshot_retention = '2 seconds')");
    session.close();
    cluster.close();
    for (Path manifest : manifests) {
      Files.write(manifest, new byte[0]);
    }
    cluster.restartNodes();
    session = cluster.openSession("master-1");

    runSql("ALTER TABLE t SET (snapshot_retention = '2 seconds'); TRUNCATE t");
    waitUntil(() -> overwrittenFiles.stream().noneMatch(Files::exists));
    runSql("DROP TABLE damaged");
  }

  @Test
  void commitsNoVersionWithAFileThatTheMasterDoesNotSee() throws IOException {
    runSql("CREATE TABLE t (id int)");
    for (Path file : writeFiles(".parquet", "BEGIN; INSERT INTO t SELECT generate_series(1, 2)")) {
      Files.delete(file);
    }
    // The concurrent write makes the commit prepare its version again.
    try (Session other = cluster.openSession("master-1")) {
      InProcessCluster.runSql(other, "INSERT INTO t VALUES (3)");
    }
    assertSqlState(session, "COMMIT", "58030");
    assertThat(readRows("")).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void retainsEveryCommitOfRandomTransactions(int seed) {
    Random random = new Random(seed);
    List<Commit> commits = new ArrayList<>(List.of(commitSql("CREATE TABLE t AS SELECT 0 AS id")));
    for (int step = 1; step <= 16; step++) {
      runSql("BEGIN ISOLATION LEVEL " + (step % 2 == 0 ? "REPEATABLE READ" : "READ COMMITTED"));
      for (int remainingCount = random.nextInt(3); remainingCount >= 0; remainingCount--) {
        runSql(
            switch (random.nextInt(6)) {
              case 0 -> "INSERT INTO t VALUES (%d)".formatted(step);
              case 1 -> "UPDATE t SET id = id + 100";
              case 2, 3 -> "CREATE OR REPLACE TABLE t AS SELECT id + 1000 AS id FROM t";
              default -> formatRollback(commits.get(random.nextInt(commits.size())));
            });
        if (random.nextInt(4) == 0) {
          runSql("CALL system.expire_snapshots('t', '%s')".formatted(commits.getFirst().time()));
        }
      }
      commits.add(commitSql("COMMIT"));
      assertHistory(commits);
    }
  }
}
