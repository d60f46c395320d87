package io.crossdock.faulttests.statements;

import static io.crossdock.testing.StatementCluster.assertSqlState;
import static io.crossdock.testing.StatementCluster.executeSql;
import static io.crossdock.testing.StatementCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.testing.ExpectedFailure;
import io.crossdock.testing.StatementCluster;
import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Roles, grants and secrets, through pgjdbc and psql. */
class AccessControlTest {
  @RegisterExtension static final StatementCluster CLUSTER = new StatementCluster("--workers=1");
  private static final String DENIED = "42501";

  private static Connection createUser(Connection admin, String name) throws SQLException {
    executeSql(admin, "CREATE USER %s PASSWORD 'password of %s'".formatted(name, name));
    return CLUSTER.connectUser(name, "password of " + name);
  }

  @Test
  void loginFollowsTheRole() throws SQLException {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "ana")) {
      executeSql(user, "ALTER USER ana PASSWORD 'second'");
      assertThatThrownBy(() -> CLUSTER.connectUser("ana", "password of ana"))
          .hasMessageContaining("authentication failed");
      CLUSTER.connectUser("ana", "second").close();
      assertSqlState(user, "ALTER USER ana SUPERUSER", DENIED);
      executeSql(admin, "ALTER ROLE ana NOLOGIN");
      assertThatThrownBy(() -> CLUSTER.connectUser("ana", "second"))
          .hasMessageContaining("authentication failed");
      assertThat(
              queryRows(admin, "SELECT rolcanlogin, rolsuper FROM pg_roles WHERE rolname = 'ana'"))
          .containsExactly("f|f");
      assertSqlState(admin, "CREATE USER ana", "42710");
      assertSqlState(
          admin, "ALTER ROLE %s NOSUPERUSER".formatted(admin.getMetaData().getUserName()), "55006");
    }
  }

  @Test
  void droppedRoleCannotResumePortal() throws SQLException {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "pager");
        Statement statement = user.createStatement()) {
      user.setAutoCommit(false);
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery("SELECT generate_series(1, 9)");
      assertThat(rows.next()).isTrue();
      executeSql(admin, "DROP ROLE pager");
      assertThatThrownBy(rows::next).hasMessageContaining("was dropped");
    }
  }

  @Test
  void acceptsAVerifierThatTheClientComputed() throws SQLException {
    try (Connection admin = CLUSTER.connectAdmin()) {
      executeSql(admin, "CREATE USER hashed");
      admin
          .unwrap(PGConnection.class)
          .alterUserPassword("hashed", "client side".toCharArray(), null);
      CLUSTER.connectUser("hashed", "client side").close();
    }
  }

  @Test
  void privilegesComeFromGrantsGroupsAndViews() throws SQLException {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "ben")) {
      executeSql(
          admin,
          "CREATE SCHEMA hr; CREATE TABLE hr.pay AS SELECT 1 AS id, 900 AS amount; CREATE VIEW staff AS SELECT id FROM hr.pay");
      assertSqlState(user, "SELECT * FROM staff", DENIED);
      executeSql(
          admin, "CREATE ROLE readers; GRANT readers TO ben; GRANT SELECT ON staff TO readers");
      assertThat(queryRows(user, "SELECT * FROM staff")).containsExactly("1");
      executeSql(admin, "GRANT SELECT, INSERT ON ALL TABLES IN SCHEMA hr TO ben");
      assertSqlState(user, "SELECT * FROM hr.pay", DENIED);
      assertSqlState(user, "SELECT * FROM hr.pay FOR TIMESTAMP AS OF now()", DENIED);
      assertSqlState(user, "SELECT * FROM hr.\"pay$snapshots\"", DENIED);
      executeSql(admin, "GRANT USAGE ON SCHEMA hr TO ben; ALTER TABLE hr.pay RENAME TO wages");
      executeSql(user, "INSERT INTO hr.wages SELECT id + 1, amount FROM hr.wages");
      for (String sql :
          List.of(
              "UPDATE hr.wages SET amount = 0",
              "DELETE FROM hr.wages",
              "TRUNCATE hr.wages",
              "ALTER TABLE hr.wages RENAME id TO key",
              "ALTER TABLE hr.wages SET (snapshot_retention = '0')",
              "CALL system.expire_snapshots('hr.wages')",
              "CALL system.rollback_to_snapshot('hr.wages', 1)",
              "INSERT OVERWRITE hr.wages VALUES (1, 1)",
              "EXPLAIN ANALYZE DELETE FROM hr.wages",
              "CREATE JOB erase AS TRUNCATE hr.wages",
              "DROP TABLE hr.wages",
              "ALTER TABLE hr.wages ADD COLUMN note text",
              "GRANT ALL ON hr.wages TO ben",
              "CREATE TABLE hr.mine (i int)",
              "CREATE TABLE mine (i int)",
              "DROP SCHEMA hr CASCADE")) {
        assertSqlState(user, sql, DENIED);
      }
      executeSql(admin, "GRANT CREATE ON SCHEMA hr TO ben; REVOKE SELECT ON hr.wages FROM ben");
      assertSqlState(user, "CREATE VIEW hr.leak AS SELECT * FROM hr.wages", DENIED);
      assertSqlState(user, "CREATE OR REPLACE TABLE hr.wages AS SELECT 1 AS id", DENIED);
      executeSql(user, "CREATE TABLE hr.mine (i int)");
      assertSqlState(admin, "GRANT ben TO readers", "0LP01");
      assertSqlState(admin, "DROP ROLE ben", "2BP01");
      executeSql(admin, "DROP TABLE hr.mine; DROP ROLE ben; CREATE ROLE ben");
      assertSqlState(user, "INSERT INTO hr.wages VALUES (3, 3)", DENIED);
    }
  }

  @Test
  void viewsHideTheirRows() throws SQLException {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "view_reader")) {
      // The code of the hidden row 7 is no integer, so a cast of it fails.
      executeSql(
          admin,
"""
CREATE TABLE codes AS SELECT i AS id, CASE i WHEN 7 THEN 'hidden' ELSE i::text END AS code FROM generate_series(1, 7) t(i);
CREATE TABLE blocked AS SELECT generate_series(7, 5000) AS id;
CREATE TABLE allowed AS SELECT generate_series(-5000, 6) AS id
""");
      for (String definition :
          List.of(
              "FROM codes WHERE id < 7",
              "FROM codes WHERE 7 / id > 1 OR id % 7 > 0",
              "FROM codes c WHERE NOT EXISTS (SELECT FROM blocked b WHERE b.id = c.id)",
              "FROM codes JOIN allowed a (key) ON id + 1 = key + 1",
              "FROM codes JOIN allowed USING (id)",
              "FROM codes GROUP BY id, code HAVING max(id) < 7",
              "FROM (SELECT * FROM codes ORDER BY id LIMIT 6) c",
              "FROM codes, generate_series(1, least(7 - id, 1))",
              "FROM codes WHERE id + random() / 2 < 7")) {
        executeSql(
            admin,
            "CREATE OR REPLACE VIEW visible AS SELECT id, code, code::int AS number %s; GRANT SELECT ON visible TO view_reader"
                .formatted(definition));
        for (String clauses :
            List.of(
                "WHERE code::int = 1",
                "WHERE id IN (1, 7) AND code::int = 1",
                "WHERE number = 1",
                "JOIN (VALUES (1), (0)) v (i) ON code::int = i",
                "JOIN (VALUES (1), (0)) v (i) ON number = i",
                "JOIN (VALUES (1), (7)) v (i) ON id = i AND code::int <= i",
                "WHERE code::int IN (SELECT generate_series(0, 1))",
                "WHERE (SELECT count(*) FROM generate_series(1, 9) g (i) WHERE i <= code::int) = 1")) {
          assertThat(queryRows(user, "SELECT id FROM visible " + clauses))
              .as("%s; %s", definition, clauses)
              .containsExactly("1");
        }
      }
      executeSql(
          admin,
          "CREATE VIEW joined AS SELECT * FROM codes JOIN allowed USING (id); GRANT SELECT ON joined TO view_reader");
      String explain =
          "EXPLAIN ANALYZE SELECT * FROM joined WHERE code = 'hidden' AND code::int = 1";
      assertThat(queryRows(user, explain))
          .anyMatch(line -> line.contains("Scan public.codes") && line.contains("'hidden'"))
          .noneMatch(line -> line.contains("rows"));
      assertThat(queryRows(admin, explain)).anyMatch(line -> line.contains("rows=1 "));
    }
  }

  @Test
  void conditionOfViewSkipsRowsThatPrecedingSubqueryHides() throws SQLException {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "account_reader")) {
      executeSql(
          admin,
"""
CREATE TABLE accounts (id, code) AS VALUES (1, 'hidden'), (2, '7');
CREATE TABLE restricted AS SELECT 1 AS id;
CREATE VIEW open_accounts AS SELECT id FROM accounts a
  WHERE NOT EXISTS (SELECT FROM restricted r WHERE r.id = a.id) AND code::int > 0;
GRANT SELECT ON open_accounts TO account_reader
""");
      assertThat(queryRows(user, "TABLE open_accounts")).containsExactly("2");
    }
  }

  @Test
  void errorOfViewExpressionQuotesNoValueToReader() throws SQLException {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "redaction_reader")) {
      executeSql(
          admin,
          "CREATE TABLE raw_codes (id, code) AS VALUES (1, 'hidden'), (2, '7'); CREATE TABLE visible_ids AS SELECT 2 AS id");
      for (String query :
          List.of(
              "SELECT id FROM raw_codes WHERE code::int > 0 AND 2 / id = 1",
              "SELECT v.id FROM raw_codes c JOIN visible_ids v ON c.code::int = v.id",
              "SELECT id FROM raw_codes GROUP BY id HAVING sum(code::int) > 0",
              "WITH RECURSIVE r AS (TABLE raw_codes UNION SELECT code::int, code FROM r) SELECT id FROM r",
              "SELECT id FROM visible_ids LIMIT (SELECT max(code::int) FROM raw_codes)")) {
        executeSql(
            admin,
            "CREATE OR REPLACE VIEW valid_codes AS "
                + query
                + "; GRANT SELECT ON valid_codes TO redaction_reader");
        assertThatThrownBy(() -> queryRows(admin, "TABLE valid_codes"))
            .hasMessageContaining("hidden");
        assertThatThrownBy(() -> queryRows(user, "TABLE valid_codes"))
            .hasMessageContaining("an expression of a view failed")
            .hasMessageNotContaining("hidden");
      }
    }
  }

  @Test
  void errorOfFileInViewQuotesNoValueToReader(@TempDir Path directory) throws Exception {
    String validText = "id,code\n" + "1,7\n".repeat(5);
    Path file = directory.resolve("codes.csv");
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "file_view_reader")) {
      // Without declared columns, the master fails while it infers the types.
      for (String options : List.of("", ", columns => 'id int, code int'")) {
        Files.writeString(file, validText);
        executeSql(
            admin,
            "CREATE OR REPLACE VIEW file_codes AS SELECT * FROM read_csv('%s'%s) WHERE id = 1; GRANT SELECT ON file_codes TO file_view_reader"
                .formatted(file, options));
        assertThat(queryRows(user, "TABLE file_codes")).hasSize(5);
        Files.writeString(file, validText + "2,hidden\n");
        assertThatThrownBy(() -> queryRows(admin, "TABLE file_codes"))
            .hasMessageContaining("hidden");
        assertThatThrownBy(() -> queryRows(user, "TABLE file_codes"))
            .hasMessageContaining("an expression of a view failed")
            .hasMessageNotContaining("hidden");
      }
      executeSql(admin, "DROP VIEW file_codes");
    }
  }

  @Test
  void workerCountersExcludeTasksOnHiddenRows() throws Exception {
    String taskCounts =
        "SELECT name FROM system.worker_counters WHERE name LIKE '%_task_count' AND total > 0";
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "counter_reader")) {
      executeSql(
          admin,
          "CREATE TABLE counted_rows AS SELECT generate_series(1, 100) AS id; CREATE VIEW counted_part AS SELECT id FROM counted_rows WHERE id % 2 = 0; GRANT SELECT ON counted_part TO counter_reader");
      assertThat(queryRows(user, "TABLE counted_part")).hasSize(50);
      executeSql(admin, "DROP VIEW counted_part; DROP TABLE counted_rows");
      TestCluster.waitUntil(
          "the worker reports its tasks", () -> !queryRows(admin, taskCounts).isEmpty());
      assertThat(queryRows(user, taskCounts)).as("totals that include hidden rows").isEmpty();
    }
  }

  @Test
  @ExpectedFailure("expired or was dropped while the role")
  void snapshotKeepsEarlierVersionsUntilFirstGrant() throws Exception {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "late_reader")) {
      // Another test grants a view to PUBLIC.
      executeSql(admin, "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM PUBLIC");
      executeSql(
          admin, "CREATE TABLE late_rows AS SELECT 1 AS id; CREATE TABLE deletion_marker (id int)");
      String snapshotId =
          queryRows(admin, "SELECT snapshot_id FROM \"late_rows$snapshots\"").getFirst();
      Path metadataFile =
          Path.of(
              queryRows(
                      admin,
                      "SELECT metadata_location FROM system.tables WHERE name = 'deletion_marker'")
                  .getFirst()
                  .replaceFirst("^file:", ""));
      assertThat(metadataFile).exists();
      executeSql(admin, "INSERT OVERWRITE late_rows VALUES (2)");
      executeSql(user, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      executeSql(admin, "CALL system.expire_snapshots('late_rows')");
      executeSql(admin, "DROP TABLE deletion_marker");
      TestCluster.waitUntil("the garbage collector has run", () -> !Files.exists(metadataFile));
      executeSql(admin, "GRANT SELECT ON late_rows TO late_reader");
      assertThat(queryRows(user, "SELECT id FROM late_rows FOR VERSION AS OF " + snapshotId))
          .containsExactly("1");
    }
  }

  @Test
  void viewDefinitionRequiresSelect() throws SQLException {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "definition_reader")) {
      executeSql(admin, "CREATE VIEW salted AS SELECT md5('pepper') AS digest");
      String sql =
"""
SELECT definition FROM system.tables WHERE name = 'salted'
UNION ALL SELECT definition FROM pg_views WHERE viewname = 'salted'
UNION ALL SELECT view_definition FROM information_schema.views WHERE table_name = 'salted'
UNION ALL SELECT pg_get_viewdef(oid) FROM pg_class WHERE relname = 'salted'
""";
      assertThat(queryRows(user, sql)).hasSize(4).noneMatch(text -> text.contains("pepper"));
      executeSql(admin, "GRANT SELECT ON salted TO definition_reader");
      assertThat(queryRows(user, sql)).hasSize(4).allMatch(text -> text.contains("pepper"));
    }
  }

  @Test
  void administrationRequiresASuperuser(@TempDir Path directory) throws SQLException {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "cem")) {
      for (String sql :
          List.of(
              "SELECT * FROM read_parquet('%s')".formatted(directory),
              "SELECT * FROM read_csv('%s')".formatted(directory),
              "CREATE SOURCE s (i int) WITH (connector = 'kafka')",
              "CREATE USER other",
              "CREATE SECRET s AS 'x'",
              "DROP SECRET s",
              "CREATE SCHEMA mine",
              "CALL system.add_files('t', '%s')".formatted(directory))) {
        assertSqlState(user, sql, DENIED);
      }
    }
  }

  @Test
  void jobsOfOtherUsersArePrivate() throws Exception {
    try (Connection admin = CLUSTER.connectAdmin();
        Connection user = createUser(admin, "dee")) {
      executeSql(
          admin,
          "CREATE JOB yearly SCHEDULE '0 0 1 1 *' AS SELECT 'confidential'; CREATE VIEW all_jobs AS SELECT * FROM system.jobs; GRANT SELECT ON all_jobs TO PUBLIC");
      queryRows(admin, "SELECT count(*), 'confidential' FROM generate_series(1, 10)");
      queryRows(user, "SELECT count(*), 'mine' FROM generate_series(1, 10)");
      assertThat(queryRows(user, "SELECT sql FROM system.jobs UNION ALL SELECT sql FROM all_jobs"))
          .anyMatch(sql -> sql.contains("mine"))
          .noneMatch(sql -> sql.contains("confidential"));
      for (String command : List.of("EXECUTE", "CANCEL", "WAIT FOR", "DROP")) {
        assertSqlState(user, command + " JOB yearly", DENIED);
      }
      try (Connection busy = CLUSTER.connectAdmin();
          ExecutorService executor = Executors.newSingleThreadExecutor()) {
        Future<?> query =
            executor.submit(() ->
                assertSqlState(
                    busy,
                    "SELECT sum(i % 7) FROM generate_series(1, 1000000000000) t(i)",
                    "57014"));
        String findJob = "SELECT job_id FROM system.jobs WHERE state = 'running'";
        TestCluster.waitUntil("the query runs", () -> !queryRows(user, findJob).isEmpty());
        String cancel = "CANCEL JOB \"%s\"".formatted(queryRows(user, findJob).getFirst());
        try {
          assertSqlState(user, cancel, "42704");
        } finally {
          executeSql(admin, cancel);
        }
        query.get();
      }
    }
  }

  @Test
  void credentialsAreNeverShown() throws Exception {
    try (Connection admin = CLUSTER.connectAdmin()) {
      executeSql(admin, "CREATE SECRET broker AS 'hunter2'; CREATE USER eva PASSWORD 'hunter2'");
      String source = "CREATE SOURCE s (i int) WITH (connector = 'kafka', %s)";
      Map.of(
              "CREATE SECRET broker AS 'hunter2'",
              "42710",
              "ALTER SECRET missing AS 'hunter2'",
              "42704",
              "CREATE SECRET other 'hunter2'",
              "42601",
              "CREATE USER fay 'hunter2'",
              "42601",
              "CREATE USER fay PASSWORD hunter2",
              "42601",
              "CREATE JOB j AS CREATE USER fay PASSWORD 'hunter2'",
              "0A000",
              source.formatted("sasl_password = 'hunter2'"),
              "22023",
              source.formatted("topic = SECRET broker"),
              "22023",
              source.formatted("sasl_password = SECRET missing"),
              "42704")
          .forEach(
              (sql, state) -> assertSqlState(admin, sql, state).hasMessageNotContaining("hunter2"));
      for (String sql :
          List.of(
              "CREATE SECRET 'hunter2'", source.formatted("sasl_password = SECRET 'hunter2'"))) {
        assertSqlState(admin, sql, "42601").hasMessageNotContaining("hunter2");
      }
      assertThat(queryRows(admin, "SELECT * FROM system.jobs"))
          .noneMatch(row -> row.contains("hunter2"));
      executeSql(admin, "DROP SECRET broker");
      assertSqlState(admin, "DROP SECRET broker", "42704");
    }
  }
}
