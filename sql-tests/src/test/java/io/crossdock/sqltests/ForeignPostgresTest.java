package io.crossdock.sqltests;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.session.Session;
import io.crossdock.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and writes a real PostgreSQL server. */
@Timeout(300)
class ForeignPostgresTest {
  @TempDir static Path directory;
  private static PostgresServer server;
  private static Connection postgres;
  private static InProcessCluster cluster;
  private static Session session;

  @BeforeAll
  static void startServers() throws IOException, SQLException {
    server = new PostgresServer();
    postgres = server.openConnection();
    cluster = new InProcessCluster(directory, 1, 2);
    session = cluster.openSession("master-1");
    runSql(session, "CREATE SECRET ops_password AS '%s'".formatted(server.getPassword()));
    createCatalog("ops", "ops_password");
    runPostgres(
        """
        CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN amount AS numeric(9, 2);
        CREATE TABLE typed (id int, b bool, s smallint, l bigint, r real, d float8, n numeric, a amount, wide numeric(50, 2), "Na""me?" text COLLATE "C",
          v varchar(5), c char(4), y bytea, u uuid, day date, t time, ts timestamp(3), tz timestamptz, i interval, j jsonb, ints int[], m mood, ip inet);
        INSERT INTO typed VALUES (1, true, -3, 9007199254740993, 0.1, 'NaN', 1.50, 12.34, 5.25, E'a\\t\\\\''b', 'Ünï', 'ab', '\\x00ff',
          'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '0044-03-15 BC', '10:00:00.5', '2026-03-15 10:00:00.123', '2026-03-15 10:00+02', '1 mon -2 days 3 s',
          '{"k": [1]}', '{1,NULL}', 'glad', '10.0.0.1');
        INSERT INTO typed (id, d, "Na""me?", c, m) VALUES (2, 1e-300, 'B', '', 'sad'), (3, NULL, NULL, NULL, NULL)
        """);
  }

  @AfterAll
  static void stopServers() throws IOException, SQLException {
    if (cluster != null) {
      session.close();
      cluster.close();
      postgres.close();
      server.close();
    }
  }

  @Test
  void copiesEachTypeInBothDirections() {
    assertRows(
        "SELECT l + 0, a * 2, wide, length(c), day::text, tz::text, j -> 'k', ints[1], m, y FROM ops.public.typed WHERE id = 1",
        "9007199254740993|24.68|5.25|2|0044-03-15 BC|2026-03-15 08:00:00+00|[1]|1|glad|\\x00ff");
    runPostgres("CREATE TABLE copied (LIKE typed)");
    runSql(session, "INSERT INTO ops.public.copied TABLE ops.public.typed");
    assertThat(runPostgres("SELECT copied::text FROM copied ORDER BY id"))
        .isEqualTo(runPostgres("SELECT typed::text FROM typed ORDER BY id"));
  }

  /** The same condition on a copy in Crossdock is the oracle. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id >= 2 AND d < 1",
        "d > 1e300",
        "r = 0.1::real",
        "r = 0.1",
        "n = 1.5",
        "a IN (12.34, 12.345)",
        "a < 12.341",
        "s < 70000",
        "b",
        "NOT b",
        "id = 2 OR length(v) = 3",
        "c = 'ab  '",
        "c = ''",
        "v = 'Ünï'",
        "v > 'Z'",
        "m < 'h'",
        "m = 'none'",
        "ip = 'x'",
        "day < '0001-01-01'",
        "tz = '2026-03-15 09:00+01'",
        "ts < '2026-03-15 10:00:00.1234'",
        "u <> 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a12'",
        "l IS NULL",
        "NOT (s > 0 AND upper(v) = 'X')",
        "id IS DISTINCT FROM 2",
        "id IN (SELECT i FROM generate_series(2, 9) g(i))",
        "\"Na\"\"me?\" IN ('B', 'x'' OR ''1')"
      })
  void aConditionHasTheResultOfALocalTable(String condition) {
    runSql(session, "CREATE TABLE IF NOT EXISTS typed AS TABLE ops.public.typed");
    assertThat(runSql(session, "SELECT id FROM ops.public.typed WHERE " + condition))
        .containsExactlyInAnyOrderElementsOf(
            runSql(session, "SELECT id FROM typed WHERE " + condition));
  }

  @Test
  void postgresEvaluatesOnlyTheSelectedColumnsAndRows() {
    runPostgres("CREATE VIEW failing AS SELECT id, 6 / (id - 1) AS quotient FROM typed");
    assertRows("SELECT count(*) FROM ops.public.failing", "3");
    assertRows("SELECT quotient FROM ops.public.failing WHERE id > 1", "6", "3");
    assertSqlState(session, "TABLE ops.public.failing", "22012");
  }

  /** Each transfer keeps the total, and moves its rows to other blocks. */
  @Test
  void parallelScansOfTwoTablesReadOneSnapshot() throws Exception {
    runPostgres(
        """
        CREATE TABLE debits (id int PRIMARY KEY, amount int, padding text); CREATE TABLE credits (id int, amount int) PARTITION BY HASH (id);
        CREATE TABLE credits_0 PARTITION OF credits FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE credits_1 PARTITION OF credits FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO debits SELECT i, 0, repeat('x', 1000) FROM generate_series(1, 12000) i
        """);
    AtomicBoolean isReading = new AtomicBoolean(true);
    CompletableFuture<Void> transfers =
        CompletableFuture.runAsync(
            () -> {
              for (int id = 1; isReading.get(); id = id % 12_000 + 1) {
                runPostgres(
                    "UPDATE debits SET amount = amount - 1 WHERE id = %1$d; INSERT INTO credits VALUES (%1$d, 1)"
                        .formatted(id));
              }
            },
            Thread::startVirtualThread);
    try {
      for (int run = 0; run < 5; run++) {
        assertRows(
            "SELECT count(*), sum(amount) + (SELECT coalesce(sum(amount), 0) FROM ops.public.credits) FROM ops.public.debits",
            "12000|0");
      }
    } finally {
      isReading.set(false);
      transfers.get();
    }
    waitUntilDisconnected();
  }

  @Test
  void insertUsesTheDefaultsAndIsAtomic() {
    runPostgres("CREATE TABLE scores (id serial, hub int UNIQUE, note text DEFAULT 'none')");
    String insert =
        "INSERT INTO ops.public.scores (hub) SELECT i FROM generate_series(1, 20000) t(i)";
    runSql(session, "BEGIN; %s; ROLLBACK".formatted(insert));
    assertSqlState(session, insert + " UNION ALL SELECT 1", "23505");
    assertSqlState(session, insert + " WHERE 1 / (i - 19000) < 2", "22012");
    assertSqlState(session, insert + "; CREATE TABLE later (id int)", "25001");
    assertSqlState(session, "INSERT INTO ops.public.scores VALUES (1, 2)", "42601");
    assertSqlState(session, "INSERT INTO ops.public.scores VALUES (DEFAULT, 2, 'a')", "0A000");
    assertThat(runPostgres("SELECT count(*) FROM scores")).containsExactly("0");

    runSql(session, insert);
    assertRows("SELECT count(DISTINCT id), min(note) FROM ops.public.scores", "20000|none");
    waitUntilDisconnected();
  }

  @Test
  void readsATypeThatCrossdockLacksAsItsOutput() {
    assertRows("SELECT ip FROM ops.public.typed WHERE ip = '10.0.0.1'", "10.0.0.1");
    assertRows("SELECT id FROM ops.public.typed WHERE ip IS NULL AND m IS NULL", "3");
  }

  @Test
  void keepsThePaddingOfChar() {
    assertRows("SELECT octet_length(c), c LIKE 'ab  ' FROM ops.public.typed WHERE c = 'ab'", "4|t");
  }

  /** The statement has resolved the first table, and waits for the size of the second. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE live.rates ALTER rate TYPE numeric(10, 4)",
        "ALTER SCHEMA live RENAME TO retired; ALTER SCHEMA staged RENAME TO live",
        "ALTER TABLE staged.rates INHERIT live.rates"
      })
  void aDefinitionThatChangesBeforeTheSnapshotFailsTheStatement(String change) throws SQLException {
    runPostgres(
        """
        DROP SCHEMA IF EXISTS live, staged, retired CASCADE; CREATE SCHEMA live; CREATE SCHEMA staged;
        CREATE TABLE live.rates (rate numeric(10, 2)); CREATE TABLE staged.rates (rate numeric(10, 2));
        CREATE TABLE IF NOT EXISTS locked (id int)
        """);
    try (Connection holder = server.openConnection();
        java.sql.Statement lock = holder.createStatement()) {
      lock.execute("BEGIN; LOCK locked");
      CompletableFuture<Void> query =
          CompletableFuture.runAsync(
              () ->
                  assertSqlState(
                      session, "SELECT rate FROM ops.live.rates, ops.public.locked", "40001"),
              Thread::startVirtualThread);
      waitUntil(() -> !runPostgres("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
      runPostgres(change);
      lock.execute("COMMIT");
      query.join();
    }
    waitUntilDisconnected();
  }

  @Test
  void anErrorOmitsItsDetail() {
    runPostgres(
        "CREATE TABLE bookings (during int4range, EXCLUDE USING gist (during WITH &&)); INSERT INTO bookings VALUES ('[1,987654)')");
    assertThatThrownBy(() -> runSql(session, "INSERT INTO ops.public.bookings VALUES ('[2,3)')"))
        .hasMessageContaining("violates exclusion constraint")
        .hasMessageNotContaining("987654");
    waitUntilDisconnected();
  }

  @Test
  void insertIsRefusedWhereCopyWouldDiffer() {
    runPostgres(
        """
        CREATE TABLE ruled (id int); CREATE RULE discard AS ON INSERT TO ruled DO INSTEAD NOTHING;
        CREATE TABLE numbered (id int GENERATED ALWAYS AS IDENTITY, note text)
        """);
    assertSqlState(session, "INSERT INTO ops.public.ruled VALUES (1)", "0A000");
    assertSqlState(session, "INSERT INTO ops.public.numbered VALUES (5, 'a')", "0A000");
    runSql(session, "INSERT INTO ops.public.numbered (note) VALUES ('b')");
    assertRows("TABLE ops.public.numbered", "1|b");
    waitUntilDisconnected();
  }

  @Test
  void aCancelledQueryLeavesNoConnection() {
    runPostgres("CREATE VIEW sleeping AS SELECT pg_sleep(3600)::text AS result");
    try (Session other = cluster.openSession("master-1")) {
      CompletableFuture<Void> query =
          CompletableFuture.runAsync(
              () -> assertSqlState(other, "TABLE ops.public.sleeping", "57014"),
              Thread::startVirtualThread);
      waitUntil(() ->
          !runPostgres("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'").isEmpty());
      other.cancel();
      query.join();
    }
    waitUntilDisconnected();
  }

  /** The lock on {@code gate} stops the master after it has locked {@code busy}. */
  @Test
  void aReaderDoesNotWaitBehindALockRequestThatWaitsForItsMaster() throws Exception {
    runPostgres(
        "CREATE TABLE busy AS SELECT 1 AS id; CREATE TABLE gate AS SELECT 1 AS id; CREATE VIEW gate_view AS TABLE gate");
    try (Connection gateOwner = server.openConnection();
        Connection busyOwner = server.openConnection();
        java.sql.Statement gateStatement = gateOwner.createStatement();
        java.sql.Statement busyStatement = busyOwner.createStatement();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      gateStatement.execute("BEGIN; LOCK gate");
      Future<?> query =
          executor.submit(() ->
              assertSqlState(
                  session, "SELECT * FROM ops.public.busy, ops.public.gate_view", "40001"));
      waitForLockRequest("gate");
      Future<Boolean> lock =
          executor.submit(() -> busyStatement.execute("BEGIN; LOCK busy; COMMIT"));
      waitForLockRequest("busy");
      gateStatement.execute("COMMIT");
      query.get();
      lock.get();
    }
    waitUntilDisconnected();
  }

  private static void waitForLockRequest(String tableName) {
    String sql =
        "SELECT pid FROM pg_locks WHERE NOT granted AND relation = '%s'::regclass"
            .formatted(tableName);
    waitUntil(() -> !runPostgres(sql).isEmpty());
  }

  @Test
  void jobsReadAndWriteTables() {
    runSql(session, "CREATE JOB load_ids AS CREATE TABLE ids AS SELECT id FROM ops.public.typed");
    runSql(session, "WAIT FOR JOB load_ids");
    assertRows("TABLE ids", "1", "2", "3");
    runPostgres("CREATE TABLE returned (id int)");
    runSql(session, "CREATE JOB return_ids AS INSERT INTO ops.public.returned TABLE ids");
    runSql(session, "WAIT FOR JOB return_ids");
    assertThat(runPostgres("TABLE returned ORDER BY id")).containsExactly("1", "2", "3");
    waitUntilDisconnected();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE restarted AS TABLE %s",
        "INSERT INTO restarted TABLE %s",
        "MERGE INTO restarted r USING %s b ON r.id = b.id WHEN NOT MATCHED THEN INSERT VALUES (b.id)"
      })
  void aJobReadsANewSnapshotAfterItsMasterFails(String write) throws IOException {
    runSql(session, "DROP TABLE IF EXISTS restarted; CREATE TABLE restarted (id int)");
    runPostgres(
        """
        DROP TABLE IF EXISTS changing CASCADE; CREATE TABLE changing AS SELECT 1 AS id;
        CREATE VIEW blocked AS SELECT id FROM changing WHERE pg_advisory_xact_lock_shared(id) IS NOT NULL
        """);
    runPostgres("SELECT pg_advisory_lock(1)");
    runSql(session, "CREATE JOB reload AS " + write.formatted("ops.public.blocked"));
    waitUntil(() -> !runPostgres("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
    runPostgres("INSERT INTO changing VALUES (2)");

    session.close();
    cluster.restartNodes();
    session = cluster.openSession("master-1");
    runPostgres("SELECT pg_advisory_unlock(1)");
    try {
      runSql(session, "WAIT FOR JOB reload");
    } finally {
      runSql(session, "DROP JOB reload");
    }
    assertRows("TABLE restarted", "1", "2");
    waitUntilDisconnected();
  }

  @Test
  void aGrantOnTheCatalogOmitsTheSystemSchemas() {
    runSql(session, "CREATE USER analyst PASSWORD 'text'");
    runSql(session, "GRANT SELECT ON CATALOG ops TO analyst");
    try (Session analyst = cluster.openSession("master-1", "analyst")) {
      assertThat(runSql(analyst, "SELECT count(*) FROM ops.public.typed")).containsExactly("3");
      assertSqlState(analyst, "SELECT usename FROM ops.pg_catalog.pg_shadow", "42501");
      assertSqlState(analyst, "TABLE ops.information_schema.user_mapping_options", "42501");
      runSql(session, "GRANT SELECT ON ops.pg_catalog.pg_am TO analyst");
      assertThat(runSql(analyst, "SELECT amname FROM ops.pg_catalog.pg_am")).contains("btree");
    }
  }

  @Test
  void thePasswordIsInNoPlanOrError() {
    assertThat(String.join("", runSql(session, "EXPLAIN ANALYZE TABLE ops.public.typed")))
        .contains("ops.public.typed")
        .doesNotContain(server.getPassword());
    runSql(session, "CREATE SECRET wrong_password AS 'wrong-0815'");
    createCatalog("denied", "wrong_password");
    assertThatThrownBy(() -> runSql(session, "TABLE denied.public.typed"))
        .hasMessageContaining("28P01")
        .hasMessageNotContaining("0815");
    assertSqlState(
        session,
        "CREATE CATALOG injected USING postgresql WITH (host = '127.0.0.1/x?a=b', database = 'x', user = 'x')",
        "22023");
    assertSqlState(session, "TABLE ops.public.missing", "42P01");
    assertRows(
        "SELECT table_schema FROM ops.information_schema.tables WHERE table_name = 'typed'",
        "public");
  }

  private static void createCatalog(String name, String secretName) {
    runSql(
        session,
        "CREATE CATALOG %s USING postgresql WITH (host = '127.0.0.1', port = '%d', database = 'crossdock', user = 'postgres', password = SECRET %s)"
            .formatted(name, server.getPort(), secretName));
  }

  private static void waitUntilDisconnected() {
    waitUntil(() ->
        runPostgres("SELECT pid FROM pg_stat_activity WHERE application_name = 'crossdock'")
            .isEmpty());
  }

  private static void assertRows(String query, String... expectedRows) {
    assertThat(runSql(session, query)).as(query).containsExactlyInAnyOrder(expectedRows);
  }

  /** Returns the first column, if {@code sql} is a query. */
  private static List<String> runPostgres(String sql) {
    List<String> values = new ArrayList<>();
    try (java.sql.Statement statement = postgres.createStatement()) {
      if (statement.execute(sql)) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          values.add(rows.getString(1));
        }
      }
      return values;
    } catch (SQLException failure) {
      throw new AssertionError(sql, failure);
    }
  }
}
