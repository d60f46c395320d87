package io.crossdock.master.session;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metastore.catalog.TemporarySchema;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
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

/** A staged statement keeps the objects that it resolved, or its transaction fails. */
@Timeout(300)
class TransactionConflictTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static int schemaCount;
  private String schemaName;
  private String userName;
  private Session session;
  private Session other;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openSessions() {
    schemaName = "schema_" + ++schemaCount;
    userName = "user_" + schemaCount;
    session = openSession("admin");
    other = openSession("admin");
    runSql(session, "CREATE SCHEMA " + schemaName);
  }

  @AfterEach
  void closeSessions() {
    session.close();
    other.close();
  }

  private Session openSession(String roleName) {
    Session opened = cluster.openSession("master-1", roleName);
    runSql(opened, "SET search_path = " + schemaName);
    return opened;
  }

  private Session openUserSession() {
    runSql(session, "CREATE USER %s PASSWORD 'x'".formatted(userName));
    return openSession(userName);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t, t", "pg_temp.t, t", "IF EXISTS t, t CASCADE"})
  void repeatedNameInDropTableMeansOneTable(String names) {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
    try (Session user = openUserSession()) {
      runSql(user, "CREATE TEMP TABLE t (id int); DROP TABLE " + names);
      assertSqlState(user, "TABLE pg_temp.t", "42P01");
    }
    assertThat(runSql(session, "TABLE t")).containsExactly("1");
  }

  @Test
  void repeatedNameInDropViewMeansOneView() {
    try (Session user = openUserSession()) {
      runSql(
          session,
          "CREATE VIEW v AS SELECT 1 AS id; CREATE SCHEMA %1$s AUTHORIZATION %1$s"
              .formatted(userName));
      runSql(
          user,
          "SET search_path = %s, %s; CREATE VIEW v AS SELECT 2 AS id; DROP VIEW v, v"
              .formatted(userName, schemaName));
    }
    assertThat(runSql(session, "TABLE v")).containsExactly("1");
  }

  /** Runs {@code sql} like messages that no Sync follows, so an implicit transaction stays open. */
  private void executeWithoutSync(String sql) {
    session.parse(sql).forEach(statement -> session.execute(statement).close());
  }

  private void assertSyncFails(String expectedState) {
    assertSqlState(session, "", expectedState);
  }

  private void bufferInsert(String sql, int value) {
    session.execute(
        session.prepare(session.parse(sql).getFirst(), List.of(DataType.INTEGER)),
        List.of(Expression.Literal.ofLong(DataType.INTEGER, value)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO t USING staging s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id); TRUNCATE staging",
        "UPDATE t SET id = s.id FROM staging s; DROP TABLE staging",
        "DELETE FROM t USING staging s WHERE t.id = s.id; INSERT OVERWRITE staging VALUES (0)",
        "INSERT INTO t REPLACE WHERE id > 0 TABLE staging; CREATE OR REPLACE TABLE staging AS SELECT 0 AS id",
        "CREATE OR REPLACE TABLE staging AS WITH RECURSIVE r AS (TABLE staging UNION TABLE r) TABLE r",
        "CREATE VIEW v AS WITH RECURSIVE r AS (TABLE staging UNION TABLE r) TABLE r; COMMIT; BEGIN; CREATE OR REPLACE TABLE staging AS TABLE v",
        "CREATE OR REPLACE TABLE staging AS SELECT 0 AS id LIMIT (SELECT count(*) FROM staging)"
      })
  void discardAfterAReadConflictsWithAnInsert(String statements) {
    runSql(session, "CREATE TABLE staging AS SELECT 1 AS id; CREATE TABLE t AS SELECT 0 AS id");
    runSql(session, "BEGIN; " + statements);
    runSql(other, "INSERT INTO staging VALUES (2)");
    assertSqlState(session, "COMMIT", "40001");
    assertThat(runSql(session, "TABLE staging")).containsExactlyInAnyOrder("1", "2");
  }

  /** With this many files, the table's metadata answers {@code count(*)}. */
  @ParameterizedTest
  @ValueSource(strings = {"INSERT OVERWRITE t", "CREATE OR REPLACE TABLE t AS"})
  void replacementAfterAMetadataCountConflictsWithAnInsert(String write) {
    runSql(
        session,
        "CREATE TABLE t WITH (partitioning = 'id') AS SELECT id FROM generate_series(1, 600) g(id)");
    runSql(session, "BEGIN; " + write + " SELECT 1 AS id LIMIT (SELECT count(*) FROM t)");
    runSql(other, "INSERT INTO t VALUES (-1)");
    assertSqlState(session, "COMMIT", "40001");
    assertThat(runSql(session, "SELECT id FROM t WHERE id < 0")).containsExactly("-1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t",
        "TRUNCATE t",
        "INSERT OVERWRITE t TABLE copied",
        "CREATE OR REPLACE TABLE t AS TABLE copied",
        "ALTER TABLE t RENAME TO old; DROP TABLE old"
      })
  void discardAfterAReadConflictsWithAReplacement(String statements) {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
    runSql(session, "BEGIN; CREATE TABLE copied AS TABLE t");
    runSql(other, "CREATE OR REPLACE TABLE t AS TABLE t; INSERT INTO t VALUES (2)");
    assertSqlState(session, statements + "; COMMIT", "40001");
    assertThat(runSql(other, "TABLE t")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void lastStatementDoesNotDiscardATableThatAnotherTransactionCreatedFirst() {
    executeWithoutSync(
        "CREATE TABLE IF NOT EXISTS t (id int); CREATE TABLE copied AS TABLE t; TRUNCATE t");
    runSql(other, "CREATE TABLE t AS SELECT 1 AS id");
    assertSyncFails("40001");
    assertThat(runSql(other, "TABLE t")).containsExactly("1");
  }

  @Test
  void singleStatementIsOrderedAfterAReplacement() {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
    executeWithoutSync("TRUNCATE t");
    runSql(other, "CREATE OR REPLACE TABLE t AS SELECT 2 AS id");
    session.sync();
    assertThat(runSql(other, "TABLE t")).isEmpty();
  }

  @Test
  void creationOfATemporaryTableKeepsTheBindingsOfThePreviousStatement() {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
    runSql(session, "BEGIN; ALTER TABLE t RENAME TO renamed");
    runSql(other, "ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 2 AS id");
    assertSqlState(session, "CREATE TEMP TABLE scratch (id int); COMMIT", "40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE t ADD c int; UPDATE t SET c = 3 | ALTER TABLE t ADD d int | 1,2,NULL
          ALTER TABLE t ADD c int; INSERT INTO t VALUES (4, 5, 6) | ALTER TABLE t ADD d text | 1,2,NULL
          ALTER TABLE t DROP a | ALTER TABLE t RENAME a TO old, RENAME b TO a | 1,2
          ALTER TABLE t RENAME a TO c | ALTER TABLE t RENAME a TO old, RENAME b TO a | 1,2
          ALTER TABLE t ALTER a TYPE bigint | ALTER TABLE t DROP a, ADD a int | 2,NULL
          ALTER TABLE t DROP IF EXISTS c; INSERT INTO t VALUES (3, 4) | ALTER TABLE t RENAME b TO c | 1,2
          UPDATE t SET b = a; ALTER TABLE t DROP a | INSERT INTO t (a) VALUES (3) | 1,2 3,NULL
          INSERT INTO t (a) VALUES (3) | UPDATE t SET b = a; ALTER TABLE t DROP a | 1
          UPDATE t SET a = 3 | CREATE TABLE u AS SELECT a FROM t; ALTER TABLE t DROP a | 2
          """)
  void stagedStatementConflictsWithAChangeOfItsColumns(
      String staged, String concurrent, String expectedRows) {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS a, 2 AS b");
    runSql(session, "BEGIN; " + staged);
    runSql(other, concurrent);
    assertSqlState(session, "COMMIT", "40001");
    assertRows(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO t (b) VALUES (3) | ALTER TABLE t DROP a | 2 3
          INSERT INTO t VALUES (3, 4) | ALTER TABLE t RENAME a TO c, ALTER b TYPE bigint, ADD d int | 1,2,NULL 3,4,NULL
          ALTER TABLE t ADD c int; ALTER TABLE t DROP a | INSERT INTO t VALUES (3, 4) | 2,NULL 4,NULL
          ALTER TABLE t DROP a | ALTER TABLE t RENAME b TO c | 2
          INSERT INTO t VALUES (3, 4); INSERT INTO t VALUES (5, 6); INSERT OVERWRITE t SELECT b, a FROM t; SAVEPOINT s; ROLLBACK TO s | CREATE TABLE u (a int) | 2,1 4,3 6,5
          """)
  void stagedStatementCommitsBesideAnIndependentChange(
      String staged, String concurrent, String expectedRows) {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS a, 2 AS b");
    runSql(session, "BEGIN; " + staged);
    runSql(other, concurrent);
    runSql(session, "COMMIT");
    assertRows(expectedRows);
  }

  /** In {@code expectedRows}, commas separate values and spaces separate rows. */
  private void assertRows(String expectedRows) {
    assertThat(runSql(other, "TABLE t"))
        .containsExactlyInAnyOrder(expectedRows.replace(',', '|').split(" "));
  }

  @Test
  void bufferedInsertFollowsColumnChangesThatLoseNoValue() {
    runSql(session, "CREATE TABLE t (a int, b int, c numeric(5, 1))");
    bufferInsert("INSERT INTO t (b, c) VALUES ($1, -1.5)", 7);
    runSql(
        other,
        "ALTER TABLE t DROP a, ALTER b TYPE bigint, ALTER c TYPE numeric(30, 1), ADD d numeric");
    session.sync();
    bufferInsert("INSERT INTO t (b) VALUES ($1)", 8);
    assertRows("7,-1.5,NULL");
    runSql(other, "ALTER TABLE t DROP b");
    assertSyncFails("40001");
  }

  @Test
  void bufferedInsertReportsANumberThatTheTableCannotStore() {
    runSql(session, "CREATE TABLE t (price numeric)");
    assertThatThrownBy(() -> bufferInsert("INSERT INTO t VALUES ($1 * 10000000000000000000)", 1))
        .isInstanceOfSatisfying(
            QueryException.class,
            error ->
                assertThat(error.getSqlState()).isEqualTo(SqlState.NUMERIC_VALUE_OUT_OF_RANGE));
  }

  @Test
  void savepointRecoversFromABufferedInsertWithAnInvalidPartitionValue() {
    runSql(
        session,
        "CREATE TABLE t (price numeric, id int) WITH (partitioning = 'truncate(id, 10), price')");
    runSql(session, "BEGIN");
    String insert = "INSERT INTO t (id, price) VALUES ($1, 1.5)";
    bufferInsert(insert, 1);
    runSql(session, "SAVEPOINT s");
    assertThatThrownBy(() -> bufferInsert(insert, Integer.MIN_VALUE))
        .hasMessageContaining("truncate(-2147483648, 10) is out of range");
    runSql(session, "ROLLBACK TO s; COMMIT");
    assertRows("1.5,1");
  }

  /**
   * Drivers send these statements by themselves, and ignore their errors or return to a savepoint.
   */
  @ParameterizedTest
  @ValueSource(strings = {"SAVEPOINT s", "RELEASE s", "DEALLOCATE ALL"})
  void failedWriteOfAcknowledgedRowsFailsTheCommit(String driverStatement) {
    runSql(session, "CREATE TABLE t (id int); CREATE TABLE u (id int)");
    runSql(session, "BEGIN; INSERT INTO u VALUES (1); SAVEPOINT s");
    bufferInsert("INSERT INTO t VALUES ($1)", 1);
    runSql(other, "CREATE OR REPLACE TABLE t AS TABLE t");
    assertSqlState(session, driverStatement, "40001");
    assertSqlState(session, "ROLLBACK TO s", "40001");
    assertSqlState(session, "COMMIT", "40001");
    assertThat(runSql(session, "BEGIN; TABLE u; COMMIT")).containsExactly("BEGIN", "COMMIT");
  }

  @Test
  void createIfNotExistsThatReportedRowsConflictsWithACreation() {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
    runSql(session, "BEGIN; CREATE TABLE IF NOT EXISTS archive AS TABLE t; DROP TABLE t");
    runSql(other, "CREATE TABLE archive (id int)");
    assertSqlState(session, "COMMIT", "40001");
    executeWithoutSync("CREATE TABLE IF NOT EXISTS copied AS TABLE t");
    runSql(other, "CREATE TABLE copied (id int)");
    assertSyncFails("40001");
  }

  @Test
  void repeatableReadKeepsTheDefinitionOfAView() {
    String query = "SELECT count(*) FROM t WHERE time < '2026-01-01 05:00'";
    runSql(
        other,
        "CREATE TABLE t AS SELECT TIMESTAMPTZ '2026-01-01 00:00Z' AS time; SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW v AS "
            + query);
    assertThat(runSql(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE v")).endsWith("0");
    runSql(other, "SET TIME ZONE 'UTC'; CREATE OR REPLACE VIEW v AS " + query);
    assertThat(runSql(session, "TABLE v")).containsExactly("0");
    runSql(other, "DROP VIEW v");
    assertThat(runSql(session, "TABLE v")).containsExactly("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          REVOKE SELECT ON t FROM public; DROP TABLE t | false
          REVOKE SELECT ON t FROM public; CREATE OR REPLACE TABLE t AS TABLE t | false
          CREATE OR REPLACE TABLE t AS TABLE t; REVOKE SELECT ON t FROM public | false
          CREATE OR REPLACE TABLE t AS SELECT 2 AS id | true
          DROP TABLE t; CREATE TABLE t (id int); GRANT SELECT ON t TO public | true
          ALTER TABLE t RENAME TO renamed | true
          """)
  void repeatableReadUsesCurrentPrivileges(String concurrent, boolean isReadable) {
    runSql(
        session,
        "CREATE TABLE t AS SELECT 1 AS id; GRANT SELECT ON t TO public; GRANT USAGE ON SCHEMA %s TO public"
            .formatted(schemaName));
    try (Session user = openUserSession()) {
      runSql(user, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      runSql(other, concurrent);
      if (isReadable) {
        assertThat(runSql(user, "TABLE t")).containsExactly("1");
      } else {
        assertSqlState(user, "TABLE t", "42501");
      }
    }
  }

  @Test
  void ownTableOfTheSameNameRestoresNoPrivilege() {
    runSql(
        session,
        "CREATE TABLE t AS SELECT 1 AS id; GRANT SELECT ON t TO public; GRANT USAGE, CREATE ON SCHEMA %s TO public"
            .formatted(schemaName));
    try (Session user = openUserSession();
        Session sameUser = openSession(userName)) {
      runSql(user, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      runSql(other, "REVOKE SELECT ON t FROM public; DROP TABLE t");
      runSql(sameUser, "CREATE TABLE t (id int); GRANT SELECT ON t TO public");
      assertSqlState(user, "TABLE t", "42501");
    }
  }

  @Test
  void concurrentCommitDoesNotMultiplyTheFilesOfStagedWrites() {
    int roundCount = 20;
    runSql(session, "CREATE TABLE t (id int, total int); CREATE TABLE u (id int)");
    File metadataDirectory =
        new File(
                runSql(
                        session,
                        "SELECT metadata_location FROM system.tables WHERE name = 't' AND schema_name = '%s'"
                            .formatted(schemaName))
                    .getFirst())
            .getParentFile();
    runSql(session, "BEGIN");
    for (int round = 1; round <= roundCount; round++) {
      runSql(
          session,
          "INSERT INTO t VALUES (%1$d, 0); SAVEPOINT s%1$d; INSERT INTO u VALUES (1); UPDATE t SET total = 1 WHERE id = %1$d"
              .formatted(round));
    }
    int fileCount = countEntries(metadataDirectory);
    runSql(other, "INSERT INTO t VALUES (0, 0)");
    assertThat(runSql(session, "SELECT count(*), sum(total) FROM t")).containsExactly("21|20");
    assertThat(countEntries(metadataDirectory) - fileCount).isLessThan(roundCount);

    runSql(session, "ROLLBACK TO s10; DELETE FROM t WHERE id = 1");
    runSql(other, "INSERT INTO t VALUES (0, 0)");
    runSql(session, "COMMIT");
    waitUntil(() -> countEntries(metadataDirectory) < roundCount);
    File dataDirectory = new File(metadataDirectory.getParentFile(), "data");
    waitUntil(() ->
        Stream.of(requireNonNull(dataDirectory.listFiles()))
                .mapToInt(TransactionConflictTest::countEntries)
                .sum()
            == 11);
    assertThat(
            runSql(other, "SELECT count(*), sum(id), sum(total), (SELECT count(*) FROM u) FROM t"))
        .containsExactly("11|54|8|9");
  }

  private static int countEntries(File parentDirectory) {
    String[] names = parentDirectory.list();
    return names == null ? 0 : names.length;
  }

  @Test
  void rewriteThatConflictsAtItsImplicitCommitStartsAgain() {
    runSql(session, "CREATE TABLE t AS SELECT 0 AS total");
    executeWithoutSync("UPDATE t SET total = total + 1");
    runSql(other, "UPDATE t SET total = total + 10");
    session.sync();
    assertRows("11");

    // The client has received "UPDATE 1", which another attempt would contradict.
    executeWithoutSync("UPDATE t SET total = 1 WHERE total = 11");
    runSql(other, "UPDATE t SET total = 2 WHERE total = 11");
    assertSyncFails("40001");
    assertRows("2");
  }

  @Test
  void waitForJobCommitsNoOtherWrite() {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
    assertSqlState(session, "TRUNCATE t; WAIT FOR JOB missing; INSERT INTO t VALUES (2)", "25001");
    assertSqlState(session, "DELETE FROM t; CREATE JOB j AS SELECT 1; WAIT FOR JOB j", "25001");
    assertRows("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(id int)", "AS SELECT 1 AS id"})
  void jobCannotCreateATemporaryTable(String definition) {
    assertSqlState(
        session,
        "CREATE JOB %s AS CREATE TEMP TABLE t %s".formatted(schemaName, definition),
        "0A000");
  }

  @Test
  void cancelledWriteDoesNotCommit() {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS id");
    runSql(session, "BEGIN; DELETE FROM t");
    cancelRunningDelete();
    assertSqlState(session, "COMMIT", "57014");
    runSql(session, "BEGIN; INSERT INTO t VALUES (2); SAVEPOINT s; DELETE FROM t");
    cancelRunningDelete();
    runSql(session, "ROLLBACK TO s; COMMIT");
    assertRows("1 2");
  }

  private void cancelRunningDelete() {
    runSql(
        other,
        "CANCEL JOB \"%s\""
            .formatted(
                runSql(
                        other,
                        "SELECT job_id FROM system.jobs WHERE state = 'running' AND sql = 'DELETE FROM t'")
                    .getFirst()));
  }

  @Test
  void explainAnalyzeHidesTheMetricsOfAScanWithoutACurrentRelation() {
    runSql(session, "CREATE TABLE old AS SELECT 1 AS id");
    String snapshotId = runSql(session, "SELECT snapshot_id FROM \"old$snapshots\"").getFirst();
    runSql(
        session,
        "CREATE OR REPLACE TABLE old AS TABLE old; ALTER TABLE old RENAME TO t; CREATE VIEW v AS SELECT id FROM t FOR VERSION AS OF %s; GRANT SELECT ON v TO public; GRANT USAGE ON SCHEMA %s TO public"
            .formatted(snapshotId, schemaName));
    try (Session user = openUserSession()) {
      assertThat(runSql(user, "EXPLAIN ANALYZE TABLE v"))
          .noneMatch(line -> line.contains("input_rows"));
    }
  }

  @Test
  void dropOfALostTemporaryTableKeepsThePermanentOne() {
    runSql(session, "CREATE TABLE t AS SELECT 1 AS id; CREATE TEMP TABLE t (id int)");
    executeWithoutSync("DROP TABLE t");
    // The leader commits this entry after it has fenced the session's master.
    FieldSupport.EXTRACTION
        .fieldValue("services", StatementServices.class, session)
        .context()
        .log()
        .update(entry ->
            entry
                .list(TemporarySchema.KEYSPACE)
                .values()
                .forEach(schema -> schema.dropSchema(entry)));
    assertSyncFails("55000");
    assertRows("1");
  }
}
