package io.crossdock.master.history;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.catalog.ExternalCatalog;
import io.crossdock.master.session.Session;
import io.crossdock.storage.BlobStores;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClusterHistoryTest {
  record Note(int id, String text) {}

  @TempDir Path directory;

  @Test
  void keepsQueriesAndDefinitionsWithoutCredentialsAcrossARestart() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 1)) {
      try (Session admin = cluster.openSession("master-1")) {
        runSql(
            admin,
            "CREATE USER ana /* hunter2 */ PASSWORD $$hunter2$$; CREATE SECRET token AS E'hunter2'");
        runSql(admin, "CREATE TABLE t AS SELECT 1 AS id");
        runSql(admin, "BEGIN; CREATE ROLE kept; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; COMMIT");
        assertThatThrownBy(
                () -> runSql(admin, "CREATE SOURCE s (id int) WITH (sasl_password = hunter2)"))
            .isInstanceOf(QueryException.class);
      }
      try (Session ana = cluster.openSession("master-2", "ana")) {
        assertSqlState(ana, "TABLE t", "42501");
        assertSqlState(ana, "TABLE system.audit_log", "42501");
        assertThat(runSql(ana, "SELECT user_name, sql FROM system.query_history"))
            .containsExactlyInAnyOrder(
                "admin|<insufficient privilege>", "ana|TABLE t", "ana|TABLE system.audit_log");
      }
      cluster.restartNodes();
      try (Session admin = cluster.openSession("master-3")) {
        assertThat(runSql(admin, "SELECT state, sql, task_count > 0 FROM system.query_history"))
            .contains("succeeded|CREATE TABLE t AS SELECT 1 AS id|t");
        assertThat(
                runSql(
                    admin,
                    "SELECT user_name, sql, outcome, sql_state FROM system.audit_log ORDER BY occurred_at"))
            .noneMatch(row -> row.contains("hunter2"))
            .containsSubsequence(
                "admin|CREATE USER ana PASSWORD '...'|succeeded|NULL",
                "admin|CREATE TABLE t AS SELECT '...' AS id|succeeded|NULL",
                "admin|DROP TABLE t|failed|57014",
                "admin|CREATE ROLE kept|succeeded|NULL",
                "ana|TABLE t|failed|42501");
        assertThat(
                runSql(
                    admin,
                    "SELECT count(*) FROM read_json('%s/warehouse/_history/audit_log/*.gz', columns => 'occurred_at timestamptz, user_name text, sql text') WHERE user_name = 'ana'"
                        .formatted(directory)))
            .containsExactly("2");
      }
    }
  }

  @Test
  void auditsJobsAndDeniedInsertsWithoutCommentsOrValues() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session admin = cluster.openSession("master-1")) {
      runSql(
          admin,
          "CREATE USER ana PASSWORD 'x'; GRANT CREATE ON SCHEMA public TO ana; CREATE TABLE t (name text)");
      try (Session ana = cluster.openSession("master-1", "ana");
          ExternalCatalog catalog =
              cluster
                  .getMaster("master-1")
                  .getSessionFactory()
                  .openExternalCatalog(Duration.ZERO)) {
        runSql(
            ana,
            "CREATE JOB script AS $$ CREATE TABLE u AS SELECT 'hunter2' AS n; DROP TABLE u; TABLE t $$");
        assertSqlState(ana, "WAIT FOR JOB script", "42501");
        assertSqlState(ana, "INSERT INTO t VALUES ('hunter2')", "42501");
        assertThatThrownBy(() ->
                catalog.loadTable(
                    new ExternalCatalog.Client("ana", "127.0.0.1", null), "public", "t", false))
            .isInstanceOf(QueryException.class);
      }
      Path file = directory.resolve("export.csv");
      runSql(
          admin,
          "COPY (SELECT * FROM t WHERE name = 'hunter2') /* hunter2 */ TO '%s'".formatted(file));
      runSql(admin, "CALL system.expire_snapshots(/* hunter2 */ 't')");
      runSql(admin, "SELECT pg_cancel_backend(0)");
      runSql(admin, "GRANT SELECT ON %s t TO ana".formatted("t, ".repeat(2000)));
      for (String sql :
          List.of(
              "ALTER USER ana SET password = hunter2",
              "ALTER USER ana SET password TO hunter2",
              "CREATE SOURCE s (id int) WITH (sasl_password = SECRET hunter2)",
              "CREATE SINK s INTO t WITH (sasl_password = hunter2) AS TABLE t")) {
        assertThatThrownBy(() -> runSql(admin, sql)).isInstanceOf(QueryException.class);
      }
      assertThat(runSql(admin, "SELECT user_name, sql, sql_state FROM system.audit_log"))
          .noneMatch(row -> row.contains("hunter2"))
          .anyMatch(row -> row.endsWith("t, t TO ana|NULL"))
          .contains(
              "ana|/* Job script */ CREATE TABLE u AS SELECT '...' AS n|NULL",
              "ana|/* Job script */ DROP TABLE u|NULL",
              "ana|/* Job script */ TABLE t|42501",
              "ana|INSERT INTO t VALUES ('...')|42501",
              "ana|/* Iceberg REST */ load \"public\".\"t\"|42501",
              "admin|COPY (SELECT * FROM t WHERE name = '...') TO '%s'|NULL".formatted(file),
              "admin|CALL system.expire_snapshots( 't')|NULL",
              "admin|SELECT pg_cancel_backend(0)|NULL");
    }
  }

  @Test
  void auditsTheNumbersOfSettingsButNotThoseOfRows() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session admin = cluster.openSession("master-1")) {
      for (String sql :
          List.of(
              "CREATE USER ana PASSWORD 'x' CONNECTION LIMIT 5",
              "CREATE TABLE t (phone numeric(15))",
              "CREATE OR REPLACE TABLE t AS SELECT * FROM t WHERE phone <> 491715550123",
              "CREATE VIEW v AS SELECT * FROM t WHERE phone = 491715550123",
              "EXPLAIN ANALYZE CREATE TABLE u AS SELECT -491715550123.0 AS phone",
              "COPY (SELECT * FROM t WHERE phone = 491715550123) TO '%s/a.csv'"
                  .formatted(directory))) {
        runSql(admin, sql);
      }
      try (Session ana = cluster.openSession("master-1", "ana")) {
        assertSqlState(ana, "SELECT * FROM t WHERE phone = 491715550123", "42501");
        assertSqlState(ana, "DELETE FROM t WHERE phone = 491715550123", "42501");
      }
      assertThat(runSql(admin, "SELECT sql FROM system.audit_log"))
          .noneMatch(sql -> sql.contains("491715550123"))
          .contains(
              "CREATE USER ana PASSWORD '...' CONNECTION LIMIT 5",
              "CREATE TABLE t (phone numeric(15))",
              "DELETE FROM t WHERE phone = '...'");
    }
  }

  /** A master that cannot write the history before it stops loses what a crash would lose. */
  @Test
  void committedChangesHaveOneAuditRowAfterTheLossOfUnwrittenRows() throws IOException {
    Path logDirectory = directory.resolve("warehouse/_history/audit_log");
    try (InProcessCluster cluster = new InProcessCluster(directory, 3, 1)) {
      Files.createDirectories(logDirectory.getParent());
      Files.createFile(logDirectory);
      try (Session admin = cluster.openSession("master-2");
          ExternalCatalog catalog =
              cluster
                  .getMaster("master-2")
                  .getSessionFactory()
                  .openExternalCatalog(Duration.ZERO)) {
        runSql(admin, "CREATE ROLE ana; CREATE TABLE t (id int)");
        runSql(admin, "BEGIN; GRANT SELECT ON t TO ana; GRANT SELECT ON t TO ana; COMMIT");
        runSql(admin, "CREATE JOB script AS $$ TABLE t; DROP TABLE t $$; WAIT FOR JOB script");
        catalog.createSchema(new ExternalCatalog.Client("admin", "127.0.0.1", null), "rest");
      }
      cluster.stopMaster("master-2");
      Files.delete(logDirectory);

      try (Session admin = cluster.openSession("master-1")) {
        String filter =
            " WHERE sql IS NOT NULL AND sql NOT LIKE 'CREATE JOB%' ORDER BY occurred_at";
        List<String> expected =
            List.of(
                "CREATE ROLE ana",
                "CREATE TABLE t (id int)",
                "GRANT SELECT ON t TO ana",
                "GRANT SELECT ON t TO ana",
                "/* Job script */ DROP TABLE t",
                "/* Iceberg REST */ CREATE SCHEMA \"rest\"");
        assertThat(runSql(admin, "SELECT sql FROM system.audit_log" + filter)).isEqualTo(expected);
        waitUntil(
            () -> cluster.getLog("master-1").readSnapshot().list(AuditEvent.KEYSPACE).isEmpty());
        assertThat(
                runSql(
                    admin,
                    "SELECT sql FROM read_json('%s/*.gz', columns => 'occurred_at timestamptz, sql text')"
                            .formatted(logDirectory)
                        + filter))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void truncatesLongErrorMessages() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1);
        Session session = cluster.openSession("master-1")) {
      assertThatThrownBy(() -> runSql(session, "SELECT date_trunc(repeat('x', 1000000), now())"))
          .isInstanceOfSatisfying(
              QueryException.class,
              error -> assertThat(error.getMessage().length()).isBetween(9_000, 10_000));
      for (String table : List.of("system.jobs", "system.query_history")) {
        assertThat(runSql(session, "SELECT max(length(error)) FROM " + table))
            .containsExactly("2000");
      }
    }
  }

  @Test
  void damagedFileDoesNotStopTheRedactionOfLaterFiles() throws IOException {
    AtomicBoolean isErased = new AtomicBoolean();
    EventLog<Note> log =
        new EventLog<>(
            Note.class,
            BlobStores.create(null),
            directory.toString(),
            Duration.ofDays(2),
            InstantSource.system(),
            "master-1",
            note -> isErased.get() ? new Note(note.id(), "erased") : note);
    Path damagedFile = Files.writeString(directory.resolve("1000000000000-a.jsonl.gz"), "damaged");
    log.addRow(new Note(1, "value"));
    log.flushRows();
    isErased.set(true);
    log.redactFiles(_ -> true);
    isErased.set(false);
    Files.delete(damagedFile);
    assertThat(log.readRows()).containsExactly(new Note(1, "erased"));
  }

  @Test
  void oversizedRowHidesNoOtherRow() throws IOException {
    EventLog<Note> log =
        new EventLog<>(
            Note.class,
            BlobStores.create(null),
            directory.toString(),
            Duration.ofDays(2),
            InstantSource.system(),
            "master-1",
            note -> note);
    log.addRow(new Note(1, "before"));
    log.addRow(new Note(2, "x".repeat((int) (Runtime.getRuntime().maxMemory() / 128))));
    log.addRow(new Note(3, "after"));
    log.flushRows();
    assertThat(log.readRows()).extracting(Note::id).containsExactly(1, 3);
  }

  @Test
  void keepsRowsAfterAFailedWriteAndDeletesExpiredFiles() throws IOException {
    AtomicReference<Instant> now = new AtomicReference<>(Instant.parse("2026-01-01T00:00:00Z"));
    Path logDirectory = directory.resolve("log");
    EventLog<Note> log =
        new EventLog<>(
            Note.class,
            BlobStores.create(null),
            logDirectory.toString(),
            Duration.ofDays(2),
            now::get,
            "master-1",
            note -> note);
    List<Note> notes =
        IntStream.range(0, 1000).mapToObj(id -> new Note(id, "line\n".repeat(100))).toList();
    notes.forEach(log::addRow);
    Files.createFile(logDirectory);
    assertThatThrownBy(log::flushRows).isInstanceOf(IOException.class);
    Files.delete(logDirectory);
    log.flushRows();
    assertThat(log.readRows()).isEqualTo(notes);

    now.set(now.get().plus(Duration.ofDays(2)));
    log.addRow(notes.getFirst());
    log.flushRows();
    assertThat(log.readRows()).hasSize(1001);
    now.set(now.get().plus(Duration.ofHours(2)));
    log.deleteExpiredFiles(now.get());
    assertThat(log.readRows()).containsExactly(notes.getFirst());
    assertThat(logDirectory.toFile().list()).hasSize(1);
  }
}
