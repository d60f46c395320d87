package io.crossdock.master.session;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.readRows;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.master.InProcessCluster;
import io.crossdock.master.result.PreparedStatement;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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

@Timeout(120)
class SessionTest {
  private static final String ENDLESS_QUERY =
      "SELECT max(i % 1000) AS m FROM generate_series(1, 4000000000000) t(i)";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private Session session;
  private Session other;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 3, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openSessions() {
    session = cluster.openSession("master-1");
    other = cluster.openSession("master-2");
  }

  @AfterEach
  void closeSessions() {
    session.close();
    other.close();
  }

  @Test
  void writesAreVisibleOnOtherMastersAtOnce() {
    assertThat(
            runSql(
                session, "CREATE TABLE numbers AS SELECT i FROM generate_series(1, 300000) t(i)"))
        .containsExactly("SELECT 300000");
    assertThat(runSql(other, "INSERT INTO numbers VALUES (0), (NULL)"))
        .containsExactly("INSERT 0 2");
    assertThat(runSql(session, "SELECT count(*), count(i), sum(i) FROM numbers"))
        .containsExactly("300002|300001|45000150000");
    runSql(
        other,
        "INSERT OVERWRITE numbers SELECT i FROM numbers WHERE i < 3; ALTER TABLE numbers RENAME TO few");
    assertThat(runSql(session, "SELECT i FROM few ORDER BY i")).containsExactly("0", "1", "2");
    assertSqlState(session, "SELECT * FROM numbers", "42P01");
    assertSqlState(session, "CREATE TABLE few (i int)", "42P07");
    assertThat(runSql(session, "TRUNCATE few; SELECT count(*) FROM few"))
        .containsExactly("TRUNCATE TABLE", "0");
  }

  @Test
  void replaceWhereKeepsTheOtherRows() {
    runSql(
        session,
        "CREATE TABLE sales (day int, amount int); INSERT INTO sales VALUES (1, 10), (2, 20), (NULL, 30); INSERT INTO sales VALUES (3, 40)");
    runSql(session, "INSERT INTO sales REPLACE WHERE day = 2 VALUES (2, 21), (2, 22)");
    runSql(
        session,
        "INSERT INTO sales REPLACE WHERE sales.day = 9 SELECT 9, max(amount) + 1 FROM sales");
    assertThat(runSql(other, "SELECT * FROM sales ORDER BY amount"))
        .containsExactly("1|10", "2|21", "2|22", "NULL|30", "3|40", "9|41");
  }

  @Test
  void largeResultArrivesCompleteAndInOrder() {
    assertThat(
            runSql(session, "SELECT i, i::text || 'x' FROM generate_series(1, 500000) t(i)")
                .stream()
                .map(row -> Integer.parseInt(row.split("\\|")[0]))
                .toList())
        .isEqualTo(IntStream.rangeClosed(1, 500_000).boxed().toList());
  }

  @Test
  void transactionReadsItsOwnWritesAndCommitsThemTogether() {
    runSql(
        session,
        "BEGIN; CREATE TABLE staged (i int); INSERT INTO staged VALUES (1); INSERT INTO staged SELECT i + 1 FROM staged");
    assertThat(session.getTransactionStatus()).isEqualTo(TransactionStatus.IN_TRANSACTION);
    assertThat(runSql(session, "SELECT sum(i) FROM staged")).containsExactly("3");
    assertSqlState(other, "SELECT * FROM staged", "42P01");
    runSql(session, "COMMIT");

    runSql(session, "BEGIN; INSERT INTO staged VALUES (100)");
    assertSqlState(session, "SELECT 1 / (i - i) FROM staged", "22012");
    assertSqlState(session, "SELECT 1", "25P02");
    assertThat(runSql(session, "COMMIT")).containsExactly("ROLLBACK");
    assertSqlState(session, "INSERT INTO staged VALUES (100); SELECT * FROM missing", "42P01");
    assertSqlState(session, "BEGIN READ ONLY; DROP TABLE staged", "25006");
    assertThat(runSql(other, "SELECT sum(i) FROM staged")).containsExactly("3");
  }

  @Test
  void savepointKeepsEarlierChangesAndDiscardsLaterOnes() {
    assertSqlState(session, "SAVEPOINT a", "25P01");
    runSql(session, "CREATE TABLE saved (i int)");
    runSql(session, "BEGIN; INSERT INTO saved VALUES (1); SAVEPOINT a; SET TIME ZONE 'Asia/Tokyo'");
    // The first INSERT must prepare its metadata files again, after the savepoint.
    runSql(other, "INSERT INTO saved VALUES (2)");
    runSql(session, "UPDATE saved SET i = 9; SAVEPOINT b; CREATE TABLE unsaved AS SELECT 1 AS i");
    assertSqlState(session, "INSERT INTO saved SELECT 1 / (i - 9) FROM saved", "22012");
    assertSqlState(session, "RELEASE b", "25P02");
    runSql(session, "ROLLBACK TO a");
    assertSqlState(session, "ROLLBACK TO b", "3B001");
    assertThat(runSql(session, "ROLLBACK TO a; SHOW timezone")).containsExactly("ROLLBACK", "UTC");
    runSql(
        session,
        "INSERT INTO saved VALUES (3); RELEASE a; SAVEPOINT c; DELETE FROM saved; ROLLBACK TO c; COMMIT");
    assertThat(runSql(other, "SELECT i FROM saved ORDER BY i")).containsExactly("1", "2", "3");
    assertSqlState(other, "SELECT * FROM unsaved", "42P01");

    assertSqlState(session, "BEGIN; TRUNCATE saved; SAVEPOINT a; SELECT 1 / 0", "22012");
    assertThat(runSql(session, "COMMIT; SELECT count(*) FROM saved"))
        .containsExactly("ROLLBACK", "3");
  }

  @Test
  void cursorReadsItsSnapshotUntilTheTransactionEnds() {
    assertSqlState(session, "DECLARE c CURSOR FOR SELECT 1", "25P01");
    runSql(session, "CREATE TABLE fetched AS SELECT i FROM generate_series(1, 10000) t(i)");
    runSql(
        session, "BEGIN; DECLARE c CURSOR FOR SELECT i FROM fetched ORDER BY i; TRUNCATE fetched");
    assertThat(runSql(session, "FETCH c; FETCH 2 FROM c; MOVE FORWARD 9996 IN c"))
        .containsExactly("1", "2", "3", "MOVE 9996");
    assertSqlState(
        session, "SAVEPOINT a; DECLARE d CURSOR FOR SELECT 1; ROLLBACK TO a; FETCH d", "34000");
    assertThat(runSql(session, "ROLLBACK TO a; FETCH ALL c; FETCH c; COMMIT"))
        .containsExactly("ROLLBACK", "10000", "COMMIT");
    assertSqlState(session, "CLOSE c", "34000");
    assertSqlState(session, "FETCH BACKWARD 1 c", "0A000");
    assertSqlState(session, "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "0A000");
  }

  @Test
  void temporaryTableHidesAPermanentOneInItsSessionOnly() {
    runSql(session, "SELECT 1 AS i INTO shadowed; CREATE VIEW unshadowed AS TABLE shadowed");
    runSql(
        session,
        "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE shadowed; CREATE TEMP TABLE shadowed (i int); ROLLBACK");
    runSql(session, "SELECT i + 1 AS i INTO TEMP shadowed FROM shadowed");
    runSql(
        session, "UPDATE shadowed SET i = i * 10; ANALYZE shadowed; CREATE INDEX ON shadowed (i)");
    assertThat(
            runSql(
                session,
                "TABLE shadowed; TABLE pg_temp.shadowed; TABLE public.shadowed; TABLE unshadowed"))
        .containsExactly("20", "20", "1", "1");
    assertThat(runSql(other, "TABLE shadowed")).containsExactly("1");
    assertSqlState(session, "CREATE VIEW leaked AS TABLE shadowed", "0A000");
    assertSqlState(
        session, "CREATE JOB leaked AS INSERT INTO public.shadowed TABLE shadowed", "0A000");
    assertSqlState(session, "CREATE TEMP TABLE t (i int) ON COMMIT DROP", "0A000");
    assertSqlState(session, "CREATE INDEX ON shadowed (missing)", "42703");
    assertSqlState(session, "ANALYZE missing", "42P01");
    assertThat(runSql(session, "DISCARD ALL; TABLE shadowed")).containsExactly("DISCARD ALL", "1");
    runSql(session, "CREATE TEMP TABLE shadowed (i int); DROP TABLE shadowed");
    assertThat(runSql(session, "TABLE shadowed")).containsExactly("1");
  }

  @Test
  void setDefinesACustomParameter() {
    assertSqlState(session, "SHOW report.day", "42704");
    assertThat(
            runSql(
                session,
                "SET report.day = '2024-01-01'; SELECT current_setting('report.day')::date + 1"))
        .containsExactly("SET", "2024-01-02");
    assertSqlState(other, "SELECT current_setting('report.day')", "42704");
  }

  @Test
  void concurrentAppendsMergeAndLostUpdatesConflict() {
    runSql(session, "CREATE TABLE contended (i int)");
    runSql(session, "BEGIN; INSERT INTO contended VALUES (1)");
    runSql(other, "INSERT INTO contended VALUES (2)");
    runSql(session, "COMMIT");

    runSql(session, "BEGIN; INSERT OVERWRITE contended SELECT i * 10 FROM contended");
    runSql(other, "INSERT INTO contended VALUES (4)");
    assertSqlState(session, "COMMIT", "40001");
    assertThat(runSql(session, "SELECT sum(i) FROM contended")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE bound.t",
        "TRUNCATE bound.t",
        "GRANT SELECT ON bound.t TO public",
        "REVOKE SELECT ON bound.t FROM public",
        "GRANT SELECT ON ALL TABLES IN SCHEMA bound TO public",
        "ALTER TABLE bound.t ADD COLUMN j int",
        "ALTER TABLE bound.t RENAME TO u",
        "CREATE OR REPLACE TABLE bound.t AS SELECT 3 AS i",
        "CREATE TABLE bound.u (i int); DROP TABLE IF EXISTS bound.old",
        "DROP SCHEMA bound CASCADE"
      })
  void stagedChangeIsNotAppliedToAnotherTableOfTheSameName(String statement) {
    runSql(
        session,
        "DROP SCHEMA IF EXISTS bound CASCADE; CREATE SCHEMA bound; CREATE TABLE bound.t AS SELECT 1 AS i");
    runSql(session, "BEGIN; " + statement);
    runSql(other, "ALTER TABLE bound.t RENAME TO old; CREATE TABLE bound.t AS SELECT 2 AS i");
    assertSqlState(session, "COMMIT", "40001");
    assertThat(runSql(session, "SELECT * FROM bound.old, bound.t")).containsExactly("1|2");
  }

  @ParameterizedTest
  @CsvSource({"ROLE, ''", "SCHEMA, ''", "JOB, AS SELECT 1"})
  void stagedDropIsNotAppliedToAnotherObjectOfTheSameName(String kind, String definition) {
    String create = "CREATE %s recreated %s;".formatted(kind, definition);
    String drop = "DROP %s recreated;".formatted(kind);
    runSql(session, create);
    runSql(session, "BEGIN;" + drop);
    runSql(other, drop + create);
    assertSqlState(session, "COMMIT", "40001");
    runSql(session, drop);
  }

  @Test
  void unrelatedChangesDoNotConflictWithStagedChanges() {
    runSql(session, "CREATE TABLE extended (i int)");
    runSql(
        session,
        "BEGIN; CREATE TABLE IF NOT EXISTS raced (i int); ALTER TABLE extended ADD COLUMN j int; INSERT INTO extended VALUES (1, 1); CREATE VIEW extended_view AS SELECT i FROM extended; GRANT SELECT ON extended_view TO public");
    runSql(other, "CREATE TABLE raced AS SELECT 5 AS i; INSERT INTO extended VALUES (2)");
    runSql(session, "COMMIT");
    assertThat(runSql(other, "SELECT * FROM extended, raced ORDER BY 1"))
        .containsExactly("1|1|5", "2|NULL|5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE copied AS SELECT i::bigint AS i FROM copied",
        "CREATE TABLE archive AS SELECT * FROM copied; TRUNCATE copied",
        "CREATE TABLE archive AS SELECT * FROM copied; INSERT OVERWRITE copied SELECT * FROM archive",
        "CREATE TABLE archive AS SELECT * FROM copied; ALTER TABLE copied RENAME TO old; DROP TABLE old"
      })
  void discardingACopiedTableLosesNoConcurrentInsert(String statements) {
    runSql(session, "DROP TABLE IF EXISTS copied; CREATE TABLE copied (i int)");
    runSql(session, "BEGIN; " + statements);
    runSql(other, "INSERT INTO copied VALUES (2)");
    assertSqlState(session, "COMMIT", "40001");
    assertThat(runSql(session, "SELECT i FROM copied")).containsExactly("2");
  }

  @Test
  void sessionOfADroppedRoleHasNoRightsOfItsSuccessor() {
    runSql(session, "CREATE USER temporary_user SUPERUSER PASSWORD 'x'");
    try (Session idle = cluster.openSession("master-2", "temporary_user");
        Session creating = cluster.openSession("master-3", "temporary_user")) {
      runSql(creating, "BEGIN; CREATE TABLE ownerless AS SELECT 1 AS i");
      runSql(
          session, "DROP ROLE temporary_user; CREATE USER temporary_user SUPERUSER PASSWORD 'y'");
      assertSqlState(idle, "ALTER USER temporary_user PASSWORD 'z'", "42501");
      assertSqlState(creating, "COMMIT", "42501");
    }
    assertSqlState(session, "SELECT * FROM ownerless", "42P01");
  }

  @Test
  void replacedTableKeepsItsOwnerGrantsAndOptions() throws IOException {
    runSql(
        session,
        "CREATE USER loader PASSWORD 'x'; CREATE USER reader PASSWORD 'x'; GRANT CREATE ON SCHEMA public TO loader");
    try (Session loader = cluster.openSession("master-2", "loader");
        Session reader = cluster.openSession("master-3", "reader")) {
      runSql(
          loader,
          "CREATE TABLE nightly WITH (partitioning = 'bucket(4, i), day(d), i', sorted_by = 'd DESC', compression = 'lz4') AS SELECT 1 AS i, current_date AS d; GRANT SELECT ON nightly TO reader");
      runSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      runSql(session, "CREATE OR REPLACE TABLE nightly AS SELECT d, i + 1 AS i FROM nightly");
      assertThat(runSql(reader, "SELECT i FROM nightly; COMMIT; SELECT i FROM nightly"))
          .containsExactly("1", "COMMIT", "2");
      assertThat(Files.readString(getMetadataFile("nightly")))
          .contains("bucket[4]", "\"day\"", "\"desc\"", "lz4");
      assertSqlState(loader, "CREATE OR REPLACE TABLE nightly AS SELECT 1 AS j", "42703");
      runSql(
          loader,
          "CREATE OR REPLACE TABLE nightly WITH (partitioning = '', sorted_by = '') AS SELECT 1 AS j");

      runSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT j FROM nightly");
      runSql(loader, "REVOKE SELECT ON nightly FROM reader");
      assertSqlState(reader, "SELECT j FROM nightly", "42501");
    }
  }

  @Test
  void repeatableReadKeepsOneSnapshotAndItsFiles() {
    runSql(
        session, "CREATE TABLE growing AS SELECT 1 AS i; CREATE TABLE vanishing AS SELECT 7 AS i");
    Path metadataFile = getMetadataFile("vanishing");
    runSql(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    runSql(other, "INSERT INTO growing VALUES (10); DROP TABLE vanishing");
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
    assertThat(metadataFile).exists();
    runSql(session, "INSERT INTO growing SELECT i FROM vanishing; UPDATE growing SET i = i * 100");
    assertThat(runSql(session, "SELECT sum(i) FROM growing; COMMIT; SELECT sum(i) FROM growing"))
        .containsExactly("800", "COMMIT", "810");
    waitUntil(() -> !Files.exists(metadataFile));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE balance SET i = 5",
        "DELETE FROM balance",
        "TRUNCATE balance",
        "INSERT OVERWRITE balance VALUES (5)"
      })
  void repeatableReadLosesNoUpdate(String statement) {
    runSql(session, "CREATE OR REPLACE TABLE balance AS SELECT 1 AS i");
    runSql(session, "BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    runSql(other, "UPDATE balance SET i = i + 1");
    assertSqlState(session, statement + "; COMMIT", "40001");
    assertThat(runSql(other, "SELECT i FROM balance")).containsExactly("2");
  }

  @Test
  void appliesEveryTransactionMode() {
    String write = "DROP TABLE IF EXISTS missing";
    runSql(session, "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY");
    runSql(session, "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ");
    assertThat(
            runSql(
                session,
                "SHOW transaction_isolation; SELECT current_setting('transaction_read_only')"))
        .containsExactly("repeatable read", "on");
    assertSqlState(session, write, "25006");
    assertSqlState(session, "RESET ALL; " + write, "25006");
    assertSqlState(session, "SELECT 1; SET TRANSACTION READ WRITE", "25001");
    assertSqlState(session, "SELECT 1; SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "25001");
    assertSqlState(session, "SET default_transaction_isolation = 'serializable'", "0A000");
    assertSqlState(session, "BEGIN; DISCARD ALL", "25001");
    runSql(session, "ROLLBACK");
    runSql(session, "BEGIN READ WRITE; " + write + "; COMMIT; DISCARD ALL");
    runSql(session, "SET client_min_messages = warning; " + write);
    assertThat(session.drainNotices()).isEmpty();
    assertSqlState(session, "BEGIN; SET TRANSACTION READ ONLY; " + write, "25006");
  }

  @Test
  void onlyATransactionThatHoldsResourcesHasAnIdleTimeoutByDefault() {
    runSql(session, "BEGIN; SELECT 1");
    assertThat(session.getIdleTimeout()).isZero();
    runSql(session, "CREATE TABLE abandoned AS SELECT 1 AS i");
    assertThat(session.getIdleTimeout()).hasMinutes(10);
    runSql(session, "ROLLBACK; SET idle_in_transaction_session_timeout = '2s'");
    assertThat(session.getIdleTimeout()).isZero();
    runSql(session, "BEGIN");
    assertThat(session.getIdleTimeout()).hasSeconds(2);
  }

  @Test
  void rollbackDeletesThePreparedMetadataFiles() {
    runSql(session, "CREATE TABLE unchanged AS SELECT 1 AS i");
    File metadataDirectory = getMetadataFile("unchanged").getParent().toFile();
    Set<String> expectedNames = Set.of(metadataDirectory.list());
    runSql(
        session,
        "BEGIN; INSERT INTO unchanged VALUES (2); ALTER TABLE unchanged ADD COLUMN j int; DELETE FROM unchanged WHERE i = 1; TRUNCATE unchanged; ROLLBACK");
    waitUntil(() -> Set.of(metadataDirectory.list()).equals(expectedNames));
    assertThat(runSql(other, "SELECT * FROM unchanged")).containsExactly("1");
  }

  private Path getMetadataFile(String tableName) {
    return Path.of(
        runSql(
                session,
                "SELECT metadata_location FROM system.tables WHERE name = '%s'"
                    .formatted(tableName))
            .getFirst());
  }

  @Test
  void filesOfAnOpenResultOutliveTheDrop() {
    runSql(session, "CREATE TABLE pinned AS SELECT i FROM generate_series(1, 1000) t(i)");
    String location =
        runSql(session, "SELECT metadata_location FROM system.tables WHERE name = 'pinned'")
            .getFirst();
    try (StatementResult result =
        session.execute(session.parse("SELECT i FROM pinned").getFirst())) {
      runSql(other, "DROP TABLE pinned");
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
      assertThat(Path.of(location)).exists();
      assertThat(readRows(result)).hasSize(1000);
    }
    waitUntil(() -> !Files.exists(Path.of(location)));
  }

  @Test
  void describesAndBindsParameters() {
    PreparedStatement prepared =
        session.prepare(
            session
                .parse("SELECT count(*) AS n FROM generate_series(1, 10) t(i) WHERE i > $1")
                .getFirst(),
            List.of());
    assertThat(prepared.parameterTypes()).containsExactly(DataType.INTEGER);
    assertThat(prepared.resultColumns()).containsExactly(new ResultColumn("n", DataType.BIGINT));
    assertThat(
            readRows(
                session.execute(prepared, List.of(Expression.Literal.ofLong(DataType.INTEGER, 7)))))
        .containsExactly("3");
  }

  @Test
  void preparedQuerySeesAWriteThatFollowsItsDescription() {
    runSql(session, "CREATE TABLE described (i int)");
    PreparedStatement prepared =
        session.prepare(session.parse("SELECT count(*) FROM described").getFirst(), List.of());
    runSql(other, "INSERT INTO described VALUES (1)");
    assertThat(readRows(session.execute(prepared, List.of()))).containsExactly("1");
  }

  @Test
  void cancelAndTimeoutStopTheTasks() {
    CompletableFuture<Void> query =
        CompletableFuture.runAsync(
            () -> assertSqlState(session, ENDLESS_QUERY, "57014"), Thread::startVirtualThread);
    waitUntil(() ->
        !runSql(
                other,
                "SELECT job_id FROM system.jobs WHERE state = 'running' AND task_count > 100")
            .isEmpty());
    session.cancel();
    query.join();
    query =
        CompletableFuture.runAsync(
            () -> assertSqlState(session, ENDLESS_QUERY, "57014"), Thread::startVirtualThread);
    String runningJobs = "SELECT job_id FROM system.jobs WHERE state = 'running'";
    waitUntil(() -> !runSql(other, runningJobs).isEmpty());
    runSql(other, "CANCEL JOB \"%s\"".formatted(runSql(other, runningJobs).getFirst()));
    query.join();
    assertSqlState(session, "SET statement_timeout = '100ms'; " + ENDLESS_QUERY, "57014");
    waitUntil(() -> runSql(other, "SELECT count(*) FROM system.tasks").equals(List.of("0")));
  }

  @Test
  void sizeEstimateFactorDistributesSmallInputs() {
    runSql(session, "CREATE TABLE small (i int)");
    // A file's random name selects its worker, so a few files can all be on one.
    for (int first = 1; first <= 100; first += 4) {
      runSql(
          session, "INSERT INTO small SELECT generate_series(%d, %d)".formatted(first, first + 3));
    }
    // The second execution would read a projection instead of scanning.
    runSql(session, "SET disabled_rewrites = 'bucketed_copies'");
    String query = "SELECT count(*) FROM small a JOIN small b ON a.i = b.i + 50";
    assertThat(runSql(session, "SET size_estimate_factor = 1000000; " + query))
        .containsExactly("SET", "50");
    // In one execution, a worker can be suspected, or the others can claim its shards.
    waitUntil(() ->
        runSql(session, "EXPLAIN ANALYZE " + query).stream()
                .filter(line -> line.matches("Stage \\d+: tasks=(?!1 ).*"))
                .count()
            > 2);
  }

  @Test
  void settingsFollowTheTransaction() {
    runSql(
        session,
        "BEGIN; SET application_name = 'kept'; SET LOCAL workload_class = 'batch'; COMMIT");
    runSql(session, "BEGIN; SET application_name = 'discarded'; ROLLBACK");
    assertThat(runSql(session, "SHOW application_name; SHOW workload_class"))
        .containsExactly("kept", "auto");
    assertThat(runSql(session, "SET TIME ZONE 'europe/berlin'; SHOW timezone"))
        .containsExactly("SET", "Europe/Berlin");
    assertSqlState(session, "SET workload_class = 'stream'", "22023");
    assertSqlState(session, "SHOW no_such_setting", "42704");
  }

  @Test
  void resolvesViewsAndSchemas() {
    runSql(
        session,
        "CREATE SCHEMA freight; SET search_path = freight; CREATE TABLE hubs AS SELECT 7 AS id; CREATE VIEW hub_ids AS SELECT id FROM hubs");
    runSql(other, "CREATE TABLE hubs AS SELECT 8 AS id");
    assertThat(runSql(other, "SELECT * FROM freight.hub_ids")).containsExactly("7");
    runSql(other, "CREATE TABLE routes AS SELECT 1 AS id");
    runSql(
        session,
        "SET search_path = freight, public; CREATE VIEW route_ids AS TABLE routes; CREATE TABLE routes AS SELECT 2 AS id");
    assertThat(runSql(session, "TABLE route_ids")).containsExactly("1");
    assertSqlState(session, "DROP TABLE hub_ids", "42809");
    assertSqlState(session, "DROP SCHEMA freight", "2BP01");
    runSql(session, "DROP SCHEMA freight CASCADE; DROP TABLE IF EXISTS freight.hubs");
    assertThat(session.drainNotices())
        .containsExactly("table \"freight.hubs\" does not exist, skipping");
  }

  @Test
  void runsBackfillsAndCancelsJobs() {
    runSql(
        session,
        "CREATE TABLE days (day timestamptz); CREATE JOB daily SCHEDULE '0 2 29 2 *' AS INSERT INTO days SELECT scheduled_time()");
    assertSqlState(other, "CREATE JOB daily AS SELECT 1", "42710");
    runSql(
        other,
        "EXECUTE JOB daily FOR TIMESTAMP '2026-03-15 02:00'; EXECUTE JOB daily FOR TIMESTAMP '2026-03-16 02:00'; WAIT FOR JOB daily");
    assertThat(runSql(other, "SELECT day FROM days ORDER BY day"))
        .containsExactly("2026-03-15 02:00:00+00", "2026-03-16 02:00:00+00");
    assertThat(
            runSql(other, "SELECT run_number, state FROM system.job_runs WHERE job_name = 'daily'"))
        .containsExactly("1|succeeded", "2|succeeded");

    runSql(
        session,
        "CREATE JOB broken AS CREATE TABLE never AS SELECT 1 / (i - 5) AS x FROM generate_series(1, 9) t(i)");
    assertSqlState(other, "WAIT FOR JOB broken", "22012");
    runSql(session, "CREATE JOB endless AS CREATE TABLE never AS " + ENDLESS_QUERY);
    waitUntil(() ->
        runSql(other, "SELECT state FROM system.jobs WHERE name = 'endless' AND task_count > 0")
            .equals(List.of("running")));
    assertThat(runSql(other, "SELECT input_stage_ids, state FROM system.stages"))
        .containsExactly("|running", "0|queued");
    runSql(other, "CANCEL JOB endless");
    assertSqlState(session, "WAIT FOR JOB endless", "57014");
    assertSqlState(session, "SELECT * FROM never", "42P01");
    assertSqlState(session, "CREATE JOB invalid SCHEDULE '61 * * * *' AS SELECT 1", "22023");
    runSql(session, "DROP JOB daily, broken, endless");
    waitUntil(() -> runSql(other, "SELECT count(*) FROM system.tasks").equals(List.of("0")));
  }

  @Test
  void jobRunsInTheTimeZoneOfItsSchedule() {
    runSql(
        session,
        "CREATE JOB midnight SCHEDULE '0 0 29 2 *' TIME ZONE 'Europe/Berlin' AS CREATE TABLE local_day AS SELECT scheduled_time()::date AS d");
    runSql(other, "EXECUTE JOB midnight FOR TIMESTAMP '2026-12-10 00:00'; WAIT FOR JOB midnight");
    assertThat(runSql(other, "SELECT d FROM local_day")).containsExactly("2026-12-10");

    runSql(session, "DROP JOB midnight");
  }

  @Test
  void failedRunOfABackfillIsReportedUntilItIsRepeatedOrCancelled() {
    runSql(
        session,
        "CREATE TABLE divisors AS SELECT 2 AS d; CREATE JOB ratios SCHEDULE '0 0 29 2 *' AS SELECT 1 / (d - extract(day FROM scheduled_time())) FROM divisors");
    String failingRun = "EXECUTE JOB ratios FOR TIMESTAMP '2026-03-02';";
    String lastRun = "EXECUTE JOB ratios FOR TIMESTAMP '2026-03-03'; WAIT FOR JOB ratios";
    String stateQuery = "SELECT state FROM system.jobs WHERE name = 'ratios'";
    assertSqlState(session, failingRun + lastRun, "22012");
    assertThat(runSql(other, stateQuery)).containsExactly("failed");
    runSql(session, "CANCEL JOB ratios; WAIT FOR JOB ratios");

    assertSqlState(session, failingRun + lastRun, "22012");
    runSql(session, "UPDATE divisors SET d = 0");
    runSql(session, failingRun + "WAIT FOR JOB ratios");
    assertThat(runSql(other, stateQuery)).containsExactly("succeeded");
    runSql(session, "DROP JOB ratios");
  }

  @Test
  void reportsNodesAndAnalyzesPlans() {
    assertThat(
            runSql(
                session,
                "SELECT role, count(*), count(*) FILTER (WHERE is_leader) FROM system.nodes WHERE state = 'running' GROUP BY role ORDER BY role"))
        .containsExactly("master|3|1", "worker|2|0");
    assertThat(runSql(session, "EXPLAIN ANALYZE SELECT sum(i) FROM generate_series(1, 1000) t(i)"))
        .anyMatch(line -> line.contains("input_rows=1000"));
  }
}
