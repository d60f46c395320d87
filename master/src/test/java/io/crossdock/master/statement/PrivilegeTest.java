package io.crossdock.master.statement;

import static io.crossdock.master.InProcessCluster.assertSqlState;
import static io.crossdock.master.InProcessCluster.runSql;
import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.master.InProcessCluster;
import io.crossdock.master.StubKafkaBroker;
import io.crossdock.master.session.Session;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a role can do and see without the privilege for it. */
@Timeout(300)
class PrivilegeTest {
  /** The statements that use the objects of {@link #createObjects}, or need a superuser. */
  private static final List<String> DENIED_STATEMENTS =
      """
      TABLE t
      TABLE v
      TABLE s
      TABLE m
      TABLE m_errors
      TABLE "t$snapshots"
      TABLE "t$files"
      TABLE "t$partitions"
      ALTER TABLE t SET (partitioning = 'id')
      SHOW CREATE TABLE t
      CALL system.rewrite_data_files('t')
      SELECT * FROM t FOR TIMESTAMP AS OF now()
      SELECT * FROM read_csv('input.csv')
      EXPLAIN TABLE t
      EXPLAIN ANALYZE DELETE FROM t
      DECLARE c CURSOR FOR TABLE t
      ANALYZE t
      CREATE TABLE x (id int)
      CREATE TABLE x AS SELECT 1 AS id
      CREATE TEMP TABLE x AS TABLE t
      CREATE TEMP TABLE x (id int)
      CREATE TABLE pg_temp.x AS SELECT 1 AS id
      SELECT 1 AS id INTO TEMP x
      EXPLAIN ANALYZE CREATE TEMP TABLE x AS SELECT 1 AS id
      GRANT TEMPORARY ON DATABASE crossdock TO PUBLIC
      CREATE OR REPLACE TABLE t AS SELECT 2 AS id
      INSERT INTO t VALUES (2)
      INSERT OVERWRITE t VALUES (2)
      UPDATE t SET id = 2
      DELETE FROM t
      MERGE INTO t USING (VALUES (2)) n (id) ON false WHEN NOT MATCHED THEN INSERT VALUES (2)
      TRUNCATE t, t
      COPY t FROM STDIN
      COPY t FROM 'input.csv'
      COPY t TO STDOUT
      COPY t TO STDOUT (FORMAT binary)
      COPY t FROM STDIN (FORMAT binary)
      COPY (SELECT 1 AS id) TO 'output.parquet' (FORMAT parquet)
      COPY (SELECT 1) TO 'output.csv'
      CREATE VIEW x AS SELECT 1 AS id
      CREATE OR REPLACE VIEW v AS SELECT 2 AS id
      CREATE FUNCTION x() RETURNS int RETURN 1
      DROP FUNCTION f
      CREATE SCHEMA x
      DROP TABLE t
      DROP TABLE t, t CASCADE
      DROP TABLE IF EXISTS pg_temp.t, t
      DROP VIEW v, v
      DROP VIEW IF EXISTS t CASCADE
      DROP MATERIALIZED VIEW m, m CASCADE
      DROP SINK k, k
      DROP SOURCE s, s CASCADE
      DROP JOB j, j
      DROP SCHEMA public CASCADE
      DROP ROLE admin
      DROP SECRET p
      ALTER CLUSTER FINALIZE UPGRADE
      ALTER TABLE t OWNER TO admin
      ALTER MATERIALIZED VIEW m OWNER TO admin
      REFRESH MATERIALIZED VIEW m
      ALTER SCHEMA public OWNER TO admin
      ALTER DEFAULT PRIVILEGES FOR ROLE admin GRANT SELECT ON TABLES TO public
      CREATE RESOURCE GROUP x
      ALTER RESOURCE GROUP default SET (cpu_weight = 9)
      DROP RESOURCE GROUP x
      ALTER ROLE admin RESOURCE GROUP NONE
      BACKUP TO 'relative'
      ALTER CLUSTER ADD MASTER x AT 'no port'
      ALTER CLUSTER DROP MASTER x
      COMMENT ON COLUMN t.id IS 'x'
      COMMENT ON SCHEMA public IS 'x'
      ALTER TABLE t RENAME TO x
      ALTER VIEW v RENAME TO x
      ALTER SOURCE s RENAME TO x
      ALTER MATERIALIZED VIEW m RENAME TO x
      ALTER SINK k RENAME TO x
      ALTER TABLE t ADD COLUMN x int
      ALTER TABLE t RENAME id TO x
      ALTER SOURCE s ADD COLUMN x int
      ALTER TABLE t SET (snapshot_retention = '0')
      ALTER SOURCE s SET (parallelism = 2)
      ALTER MATERIALIZED VIEW m SET (parallelism = 2)
      ALTER MATERIALIZED VIEW m SWAP WITH m2 FORCE
      CREATE SOURCE x (id int) WITH (connector = 'kafka')
      CREATE MATERIALIZED VIEW x AS TABLE s
      CREATE SINK x INTO target AS TABLE s
      CREATE SINK x WITH (connector = 'kafka') AS TABLE s
      CREATE OR REPLACE SINK k INTO target AS TABLE s
      CREATE JOB x SCHEDULE '* * * * *' AS SELECT 1
      CREATE JOB x AS DROP TABLE IF EXISTS missing
      CREATE OR REPLACE JOB j AS SELECT 1
      ALTER JOB j SCHEDULE '* * * * *'
      ALTER JOB j AFTER j
      CREATE JOB x AFTER j AS SELECT 1
      CREATE JOB x AS $$ SELECT 1; DELETE FROM t $$
      PAUSE JOB j
      EXECUTE JOB j
      WAIT FOR JOB j
      CANCEL JOB j
      PAUSE JOB m
      PAUSE JOB k
      RESUME JOB m
      CALL system.expire_snapshots('t')
      CALL system.rollback_to_snapshot('t', 1)
      CALL system.add_files('t', 'input')
      CREATE ROLE x
      ALTER ROLE admin PASSWORD 'x'
      ALTER ROLE admin SET statement_timeout = 1
      CREATE SECRET x AS 'x'
      ALTER SECRET p AS 'x'
      GRANT ALL ON t, t TO PUBLIC
      GRANT ALL ON SCHEMA public TO PUBLIC
      GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC
      REVOKE ALL ON t FROM admin
      GRANT readers TO admin
      CREATE CATALOG x USING iceberg
      DROP CATALOG lake
      GRANT SELECT ON CATALOG lake TO PUBLIC
      GRANT INSERT ON lake.sales.t TO PUBLIC
      TABLE lake.sales.t
      TABLE lake.information_schema.tables
      INSERT INTO lake.sales.t VALUES (1)
      """
          .lines()
          .toList();

  /** The statements that use only their session's state. */
  private static final String SESSION_STATEMENTS =
      """
      SET timezone = 'UTC'; SHOW timezone; BEGIN; SET TRANSACTION READ ONLY; DISCARD ALL; COMMIT; ROLLBACK;
      SAVEPOINT a; RELEASE a; ROLLBACK TO a; FETCH c; CLOSE c; UNLISTEN *; PREPARE q AS SELECT 1; EXECUTE q; DEALLOCATE q
      """;

  private static final String DECLARE_ENDLESS_QUERY =
      "BEGIN; DECLARE c CURSOR FOR SELECT sum(i % 7) FROM generate_series(1, 1000000000000) g (i)";

  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static StubKafkaBroker broker;

  private static Session admin;
  private static int userCount;
  private String userName;
  private Session user;

  @BeforeAll
  static void createObjects() throws IOException {
    cluster = new InProcessCluster(directory, 1, 1);
    admin = cluster.openSession("master-1", "admin");
    broker = new StubKafkaBroker();
    runSql(
        admin,
        """
        CREATE TABLE t AS SELECT 1 AS id; CREATE TABLE target (id int); CREATE VIEW v AS TABLE t;
        CREATE FUNCTION f() RETURNS int RETURN 1;
        CREATE CATALOG lake USING iceberg WITH (uri = 'http://127.0.0.1:17099');
        CREATE ROLE readers; CREATE SECRET p AS 'x'; CREATE JOB j SCHEDULE '0 0 29 2 *' AS SELECT 1;
        CREATE SOURCE s (id int) WITH (%s);
        CREATE MATERIALIZED VIEW m AS SELECT id, count(*) FROM s GROUP BY id; PAUSE JOB m;
        CREATE MATERIALIZED VIEW m2 AS SELECT id, count(*) FROM s GROUP BY id; PAUSE JOB m2;
        CREATE SINK k INTO target AS TABLE s; PAUSE JOB k\
        """
            .formatted(broker.formatSourceOptions()));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    admin.close();
    cluster.close();
    broker.close();
  }

  @BeforeEach
  void createUser() {
    userName = "user_" + ++userCount;
    user = openNewUser(userName);
  }

  @AfterEach
  void closeSession() {
    user.close();
  }

  private static Session openNewUser(String name) {
    runSql(admin, "CREATE USER %s PASSWORD 'x'".formatted(name));
    return cluster.openSession("master-1", name);
  }

  /** Returns the SQLSTATE of {@code sql}, and ends the user's transaction. */
  private String tryStatement(String sql) {
    try {
      runSql(user, sql);
      return "00000";
    } catch (QueryException e) {
      return e.getSqlState().getCode();
    } finally {
      runSql(user, "ROLLBACK");
    }
  }

  @Test
  void coversEveryKindOfStatement() {
    assertThat(
            Stream.concat(DENIED_STATEMENTS.stream(), Stream.of(SESSION_STATEMENTS))
                .flatMap(sql -> user.parse(sql).stream())
                .<Class<?>>map(parsed -> parsed.statement().getClass()))
        .contains(Statement.class.getPermittedSubclasses());
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void deniesEveryStatementToRoleWithoutGrants(String level) {
    assertThat(
            DENIED_STATEMENTS.stream()
                .map(sql ->
                    tryStatement("BEGIN ISOLATION LEVEL %s; %s".formatted(level, sql)) + " " + sql))
        .filteredOn(outcome -> !outcome.startsWith("42501"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void temporaryTablesGiveNoAccessToShadowedObjects(String level) {
    runSql(admin, "GRANT TEMPORARY ON DATABASE crossdock TO " + userName);
    List<String> expectedState = readPermanentState();
    for (String sql : DENIED_STATEMENTS) {
      for (String name : List.of("t", "v", "s", "m", "m2", "k", "m_errors", "k_errors", "target")) {
        runSql(user, "CREATE TEMP TABLE IF NOT EXISTS %s (id int)".formatted(name));
      }
      assertThat(tryStatement("BEGIN ISOLATION LEVEL %s; %s; COMMIT".formatted(level, sql)))
          .as(sql)
          .isNotEqualTo("XX000");
      assertThat(readPermanentState()).as(sql).containsExactlyInAnyOrderElementsOf(expectedState);
      runSql(user, "DROP TABLE IF EXISTS pg_temp.x");
    }
  }

  private static List<String> readPermanentState() {
    return Stream.of(
            "SELECT name, owner_name, definition FROM system.tables WHERE schema_name = 'public' OR kind <> 'table'",
            "SELECT metadata_location FROM system.tables WHERE schema_name = 'public' AND name = 't'",
            "SELECT * FROM information_schema.table_privileges WHERE table_schema = 'public'",
            "SELECT name, state FROM system.streams")
        .flatMap(sql -> runSql(admin, sql).stream())
        .toList();
  }

  @Test
  void deniesStreamThatIsNewerThanSnapshot() {
    List<String> sqlStates = new ArrayList<>();
    for (String sql : List.of("PAUSE JOB late", "RESUME JOB late", "DROP SINK late")) {
      runSql(admin, "CREATE TABLE late_target (id int)");
      runSql(user, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      runSql(admin, "CREATE SINK late INTO late_target AS TABLE s; PAUSE JOB late");
      sqlStates.add(tryStatement(sql));
      runSql(admin, "DROP SINK late; DROP TABLE late_target");
    }
    assertThat(sqlStates).containsOnly("42501");
  }

  @Test
  void jobRequiresSomePrivilege() {
    assertSqlState(user, "CREATE JOB mine AS SELECT 1", "42501");
    runSql(admin, "GRANT SELECT ON t TO " + userName);
    runSql(user, "CREATE JOB mine AS SELECT sum(id) FROM t; WAIT FOR JOB mine");
    String sql = "SELECT count(task_count) FROM system.job_runs WHERE job_name = 'mine'";
    assertThat(runSql(user, sql)).containsExactly("1");
    try (Session other = openNewUser(userName + "_other")) {
      assertThat(runSql(other, sql)).containsExactly("0");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH RECURSIVE r (id) AS (TABLE t UNION SELECT id + 1 FROM r WHERE id < 3) TABLE r",
        "SELECT generate_series(1, 9) AS id LIMIT (SELECT max(id) FROM t)",
        "SELECT row_count AS id FROM \"t$snapshots\""
      })
  void hidesPlanAndStagesOfRowsThatWereReadDuringPlanning(String query) {
    runSql(
        admin,
        "CREATE OR REPLACE VIEW planned AS %s; GRANT SELECT ON planned TO %s"
            .formatted(query, userName));
    runSql(admin, "GRANT TEMPORARY ON DATABASE crossdock TO " + userName);
    String sql = "SELECT sum(id) FROM planned";
    for (String prefix :
        List.of("EXPLAIN ", "EXPLAIN ANALYZE ", "EXPLAIN ANALYZE CREATE TEMP TABLE x AS ")) {
      assertThat(runSql(user, prefix + sql))
          .as(prefix)
          .filteredOn(line -> !line.contains(" Time: "))
          .singleElement()
          .asString()
          .contains("requires SELECT");
    }
    runSql(user, sql);
    assertThat(runSql(user, "TABLE system.finished_stages")).isEmpty();
    assertThat(runSql(user, "TABLE system.stage_workers")).isEmpty();

    runSql(admin, "GRANT SELECT ON t TO " + userName);
    assertThat(runSql(user, "EXPLAIN ANALYZE " + sql)).anyMatch(line -> line.contains("rows="));
    waitUntil(() -> !runSql(user, "TABLE system.finished_stages").isEmpty());
    assertThat(runSql(user, "SELECT job_id FROM system.stage_workers WHERE task_count > 0"))
        .isNotEmpty()
        .isSubsetOf(runSql(user, "SELECT job_id FROM system.finished_stages"));
  }

  @Test
  void hidesTasksAndCountersOfOtherUsers() {
    runSql(user, DECLARE_ENDLESS_QUERY);
    waitUntil(() -> !runSql(user, "TABLE system.tasks").isEmpty());
    try (Session other = openNewUser(userName + "_other")) {
      assertThat(runSql(other, "TABLE system.tasks")).isEmpty();
      assertThat(runSql(other, "SELECT job_id FROM system.jobs WHERE shuffled_bytes IS NOT NULL"))
          .isEmpty();
    }
  }

  @Test
  void hidesTasksThatScanTableBehindView() {
    runSql(admin, "GRANT SELECT ON v TO " + userName);
    runSql(user, DECLARE_ENDLESS_QUERY + ", v WHERE i > id");
    String jobId =
        runSql(user, "SELECT job_id FROM system.jobs WHERE user_name = current_user").getFirst();
    waitUntil(() -> runSql(admin, "SELECT job_id FROM system.tasks").contains(jobId));
    assertThat(runSql(user, "TABLE system.tasks")).isEmpty();
  }

  @Test
  void hidesQueueReasonThatQuotesError() throws IOException {
    // A gzip header without a body is an I/O error, after which the run waits for a retry.
    Path file =
        Files.write(
            directory.resolve("private.csv.gz"), HexFormat.of().parseHex("1f8b0800000000000003"));
    runSql(admin, "CREATE JOB retried AS COPY t FROM '%s' (FORMAT csv)".formatted(file));
    String sql =
        "SELECT queue_reason FROM system.jobs WHERE name = 'retried' AND queue_reason IS NOT NULL";
    List<String> reasons = new ArrayList<>();
    waitUntil(() -> {
      if (runSql(admin, "SELECT state FROM system.jobs WHERE name = 'retried'")
          .contains("failed")) {
        runSql(admin, "EXECUTE JOB retried");
      }
      return reasons.addAll(runSql(user, sql));
    });
    runSql(admin, "DROP JOB retried");
    assertThat(reasons).containsExactly("<insufficient privilege>");
    assertThat(runSql(user, "SELECT queue_reason FROM system.jobs WHERE name = 'j'"))
        .singleElement()
        .asString()
        .startsWith("first due at");
  }

  @Test
  void reusedRoleNameGivesNoAccessToJobs() {
    runSql(user, "SELECT sum(i) FROM generate_series(1, 9) g (i)");
    runSql(user, DECLARE_ENDLESS_QUERY);
    runSql(admin, "DROP ROLE " + userName);
    try (Session successor = openNewUser(userName)) {
      String ownJobs = " FROM system.jobs WHERE user_name = current_user";
      assertThat(runSql(successor, "SELECT sql" + ownJobs))
          .hasSize(2)
          .containsOnly("<insufficient privilege>");
      assertThat(runSql(successor, "TABLE system.stages")).isEmpty();
      assertThat(runSql(successor, "TABLE system.finished_stages")).isEmpty();
      String jobId =
          runSql(successor, "SELECT job_id" + ownJobs + " AND state = 'running'").getFirst();
      assertSqlState(successor, "CANCEL JOB \"%s\"".formatted(jobId), "42704");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TEMP ON DATABASE crossdock",
        "ALL ON DATABASE crossdock",
        "CREATE ON SCHEMA public"
      })
  void temporaryTablesRequireGrant(String grant) {
    runSql(admin, "GRANT %s TO %s".formatted(grant, userName));
    runSql(user, "CREATE TEMP TABLE first AS SELECT 1 AS id");
    assertSqlState(user, "CREATE TEMP TABLE copied AS TABLE t", "42501");
    assertThat(
            runSql(
                user,
                "SELECT privilege_type FROM pg_catalog.crossdock_grants WHERE grantee = current_user"))
        .containsExactly(grant.startsWith("CREATE") ? "CREATE" : "TEMPORARY");
    runSql(admin, "REVOKE %s FROM %s".formatted(grant, userName));
    assertSqlState(user, "CREATE TEMP TABLE second (id int)", "42501");
    assertSqlState(
        user, "SET search_path = pg_temp; CREATE TABLE pg_temp.second (id int)", "42501");
    assertSqlState(admin, "GRANT TEMP ON DATABASE other TO PUBLIC", "3D000");
  }

  @Test
  void definitionOfViewRequiresUsageOfSchema() {
    runSql(
        admin,
        "CREATE SCHEMA closed; CREATE VIEW closed.limits AS SELECT 4711 AS n; GRANT SELECT ON closed.limits TO "
            + userName);
    String sql =
        "SELECT definition FROM system.tables WHERE definition LIKE '%4711%' UNION ALL SELECT view_definition FROM information_schema.views WHERE view_definition LIKE '%4711%'";
    assertThat(runSql(user, sql)).isEmpty();
    runSql(admin, "GRANT USAGE ON SCHEMA closed TO " + userName);
    assertThat(runSql(user, sql)).hasSize(2);
  }

  @Test
  void swapKeepsOwnerOfEachName() {
    runSql(
        admin,
        "CREATE SCHEMA mart AUTHORIZATION %1$s; GRANT SELECT ON s TO %1$s".formatted(userName));
    runSql(
        user,
        "CREATE MATERIALIZED VIEW mart.deployed AS SELECT count(*) FROM s; PAUSE JOB mart.deployed");
    runSql(
        admin,
        "CREATE MATERIALIZED VIEW mart.candidate AS SELECT max(id) FROM s JOIN t USING (id); PAUSE JOB mart.candidate");
    String swap = "ALTER MATERIALIZED VIEW mart.deployed SWAP WITH mart.candidate FORCE";
    assertSqlState(admin, swap, "42501");
    runSql(admin, "GRANT SELECT ON t TO %s; %s".formatted(userName, swap));
    runSql(user, "SELECT max FROM mart.deployed; TABLE mart.deployed_errors");
    assertSqlState(user, "TABLE mart.candidate", "42501");
    runSql(user, "DROP MATERIALIZED VIEW mart.deployed");
    runSql(admin, "DROP MATERIALIZED VIEW mart.candidate");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1",
        "BEGIN; DECLARE c CURSOR FOR SELECT 1"
      })
  void roleWithoutGrantsCannotStopDeletionOfFiles(String sql) {
    runSql(admin, "CREATE TABLE erased AS SELECT 1 AS id");
    Path metadataFile = getMetadataFile("erased");
    runSql(user, sql);
    assertThat(metadataFile).exists();
    runSql(admin, "DROP TABLE erased");
    waitUntil(() -> !Files.exists(metadataFile));
  }

  @Test
  void totalsOfNodesExcludeTheWorkOnHiddenRows() {
    String busyNodes = "SELECT name FROM system.nodes WHERE interactive_cpu_ms > 0";
    runSql(admin, "CREATE TABLE counted AS SELECT generate_series(1, 100000) AS id");
    runSql(admin, "CREATE VIEW counted_part AS SELECT id FROM counted WHERE md5(id::text) = ''");
    try {
      runSql(admin, "GRANT SELECT ON counted_part TO " + userName);
      assertThat(runSql(user, "TABLE counted_part")).isEmpty();
      waitUntil(() -> !runSql(admin, busyNodes).isEmpty());
      assertThat(runSql(user, busyNodes)).as("the CPU time that includes hidden rows").isEmpty();
      assertThat(
              runSql(
                  user,
                  "SELECT DISTINCT state, coalesce(memory_used_bytes, cache_bytes, query_written_bytes, -1) FROM system.nodes"))
          .containsExactly("running|-1");
    } finally {
      runSql(admin, "DROP TABLE counted CASCADE");
    }
  }

  @Test
  void stagedTableDoesNotCommitAfterRevokeCreate() {
    runSql(admin, "CREATE SCHEMA staged; GRANT USAGE, CREATE ON SCHEMA staged TO " + userName);
    try {
      runSql(user, "BEGIN; CREATE TABLE staged.copied AS SELECT 1 AS id");
      runSql(admin, "REVOKE CREATE ON SCHEMA staged FROM " + userName);
      assertThat(tryStatement("COMMIT")).as("the commit after REVOKE CREATE").isEqualTo("42501");
    } finally {
      runSql(admin, "DROP SCHEMA staged CASCADE");
    }
  }

  @Test
  void stagedTableCommitsAfterAnUnrelatedChangeOfMemberships() {
    runSql(admin, "CREATE SCHEMA loaded; GRANT USAGE, CREATE ON SCHEMA loaded TO " + userName);
    try {
      runSql(user, "BEGIN; CREATE TABLE loaded.copied AS SELECT 1 AS id");
      runSql(admin, "CREATE ROLE loaders; GRANT loaders TO " + userName);
      runSql(user, "COMMIT");
    } finally {
      runSql(admin, "DROP SCHEMA loaded CASCADE");
    }
  }

  @Test
  void snapshotIsReadableAfterLaterGrant() {
    runSql(admin, "CREATE TABLE kept AS SELECT 7 AS id; CREATE TABLE marker AS SELECT 1 AS id");
    Path markerFile = getMetadataFile("marker");
    runSql(user, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    runSql(admin, "INSERT OVERWRITE kept VALUES (8)");
    runSql(admin, "CALL system.expire_snapshots('kept')");
    runSql(admin, "DROP TABLE marker");
    waitUntil(() -> !Files.exists(markerFile));
    runSql(admin, "GRANT SELECT ON kept TO " + userName);
    assertThat(runSql(user, "TABLE kept")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT OVERWRITE %s", "CREATE OR REPLACE TABLE %s AS"})
  void versionThatExpiredBeforeFirstGrantIsSerializationFailure(String overwriteFormat) {
    String tableName = userName + "_versions";
    runSql(admin, "CREATE TABLE %s AS SELECT 1 AS id".formatted(tableName));
    String listing = "SELECT snapshot_id FROM \"%s$snapshots\"".formatted(tableName);
    String firstId = runSql(admin, listing).getFirst();
    Path firstFile = getMetadataFile(tableName);
    runSql(admin, overwriteFormat.formatted(tableName) + " SELECT 2 AS id");
    runSql(user, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT initial_state");
    runSql(admin, "CALL system.expire_snapshots('%s')".formatted(tableName));
    waitUntil(() -> !Files.exists(firstFile));
    runSql(admin, "GRANT SELECT ON %s TO %s".formatted(tableName, userName));
    for (String sql :
        List.of("SELECT id FROM %s FOR VERSION AS OF %s".formatted(tableName, firstId), listing)) {
      assertSqlState(user, sql, "40001");
      runSql(user, "ROLLBACK TO initial_state");
    }
    assertThat(runSql(user, "TABLE " + tableName)).containsExactly("2");
  }

  @Test
  void tableThatWasDroppedBeforeFirstGrantIsSerializationFailure() {
    runSql(admin, "CREATE TABLE released AS SELECT 1 AS id");
    Path metadataFile = getMetadataFile("released");
    runSql(user, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    runSql(admin, "DROP TABLE released");
    waitUntil(() -> !Files.exists(metadataFile));
    assertThat(runSql(user, "SELECT table_name FROM information_schema.columns")).contains("t");
    runSql(admin, "GRANT admin TO " + userName);
    assertSqlState(user, "TABLE released", "40001");
  }

  private static Path getMetadataFile(String tableName) {
    String sql = "SELECT metadata_location FROM system.tables WHERE name = '" + tableName + "'";
    return Path.of(runSql(admin, sql).getFirst().replaceFirst("^file:", ""));
  }

  @Test
  void swapTransfersOnlyDirectDependencies() {
    runSql(
        admin,
        "CREATE SCHEMA layered AUTHORIZATION %1$s; CREATE VIEW layered.part AS SELECT id FROM s JOIN t USING (id); GRANT SELECT ON layered.part TO %1$s"
            .formatted(userName));
    String create =
        "CREATE MATERIALIZED VIEW layered.%1$s AS SELECT count(*) FROM layered.part %2$s; PAUSE JOB layered.%1$s";
    runSql(user, create.formatted("deployed", ""));
    runSql(admin, create.formatted("candidate", ""));
    runSql(admin, create.formatted("joined", "JOIN t USING (id)"));
    String swap = "ALTER MATERIALIZED VIEW layered.deployed SWAP WITH layered.%s FORCE";
    runSql(admin, swap.formatted("candidate"));
    runSql(admin, swap.formatted("candidate"));
    assertSqlState(admin, swap.formatted("joined"), "42501");
  }

  @Test
  void swapRefusesNewOwnerOfQueryWithCurrentUser() {
    runSql(
        admin,
        "CREATE SCHEMA personal AUTHORIZATION %1$s; CREATE VIEW personal.part AS SELECT id FROM s WHERE id::text = current_user; GRANT SELECT ON s, personal.part TO %1$s"
            .formatted(userName));
    String create =
        "CREATE MATERIALIZED VIEW personal.%1$s AS SELECT count(*) AS user FROM %2$s; PAUSE JOB personal.%1$s";
    runSql(user, create.formatted("deployed", "s"));
    runSql(admin, create.formatted("filtered", "personal.part"));
    runSql(admin, create.formatted("unfiltered", "s"));
    String swap = "ALTER MATERIALIZED VIEW personal.%s SWAP WITH personal.%s FORCE";
    assertSqlState(admin, swap.formatted("deployed", "filtered"), "0A000");
    runSql(admin, swap.formatted("deployed", "unfiltered"));
    runSql(admin, swap.formatted("filtered", "unfiltered"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"USAGE ON SCHEMA vault", "SELECT ON vault.pay"})
  void hidesCountersOfJobsThatScanTableBehindView(String partialGrant) {
    runSql(
        admin,
        """
        CREATE SCHEMA IF NOT EXISTS vault; CREATE TABLE IF NOT EXISTS vault.pay AS SELECT 1 AS id;
        CREATE OR REPLACE VIEW staff AS SELECT id FROM vault.pay WHERE id > 1;
        GRANT SELECT ON staff TO %1$s; GRANT INSERT ON target TO %1$s; GRANT %2$s TO %1$s\
        """
            .formatted(userName, partialGrant));
    String query = "SELECT id FROM staff GROUP BY id";
    runSql(user, query);
    runSql(user, "CREATE JOB %1$s_read AS %2$s; WAIT FOR JOB %1$s_read".formatted(userName, query));
    runSql(
        user,
        "CREATE JOB %1$s_write AS INSERT INTO target %2$s; WAIT FOR JOB %1$s_write"
            .formatted(userName, query));
    String counters =
        """
        SELECT task_count FROM system.jobs WHERE user_name = '%1$s' AND shuffled_bytes IS NOT NULL UNION ALL
        SELECT task_count FROM system.job_runs WHERE job_name IN ('%1$s_read', '%1$s_write') AND cpu_ms IS NOT NULL\
        """
            .formatted(userName);
    assertThat(runSql(admin, counters)).hasSize(5);
    assertThat(runSql(user, counters)).isEmpty();
    assertThat(runSql(user, "SELECT sql FROM system.jobs")).contains(query);
    assertThat(runSql(user, "SELECT table_names FROM system.finished_stages"))
        .doesNotContain("vault.pay");
    assertThat(runSql(user, "EXPLAIN ANALYZE " + query)).noneMatch(line -> line.contains("rows="));

    runSql(
        admin,
        "GRANT USAGE ON SCHEMA vault TO %1$s; GRANT SELECT ON vault.pay TO %1$s"
            .formatted(userName));
    runSql(user, query);
    assertThat(runSql(user, "SELECT sql FROM system.jobs WHERE shuffled_bytes IS NOT NULL"))
        .containsOnlyOnce(query);
  }

  @Test
  void droppedRoleCannotFetch() {
    runSql(user, "BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 9); FETCH c");
    runSql(admin, "DROP ROLE " + userName);
    assertSqlState(user, "FETCH c", "42501");
  }
}
