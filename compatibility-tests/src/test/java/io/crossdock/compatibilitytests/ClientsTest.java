package io.crossdock.compatibilitytests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.data.SqlResources;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.testing.Prerequisites;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.util.PGInterval;

/** psql, pgjdbc, psycopg and the SQL shell against one real cluster. */
@Timeout(300)
class ClientsTest {
  private static final String ENDLESS_QUERY =
      "SELECT sum(x % 7) FROM generate_series(1, 1000000000000) g(x)";
  private static final String ALL_TYPES_QUERY =
      """
      SELECT true, CAST(-2 AS SMALLINT), 3, 40000000000, CAST(1.5 AS REAL), CAST(-2.25 AS DOUBLE PRECISION),
        CAST(-10000.05 AS NUMERIC(12, 3)), CAST(0 AS NUMERIC(30, 2)), 'é', CAST('\\x00ff' AS BYTEA),
        CAST('80000000-0000-0000-0000-000000000001' AS UUID), DATE '1999-12-31', TIME '01:02:03.5',
        TIMESTAMP '1969-12-31 23:59:59.000001', CAST(NULL AS INTEGER)\
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.start("clients");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"preferQueryMode=simple", "binaryTransfer=false", "prepareThreshold=-1"})
  void readsEveryTypeInEachProtocolMode(String setting) throws SQLException {
    try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl() + "&" + setting);
        PreparedStatement statement = connection.prepareStatement(ALL_TYPES_QUERY);
        ResultSet row = statement.executeQuery()) {
      assertThat(row.next()).isTrue();
      List<Object> values = new ArrayList<>();
      for (int column = 1; column <= 11; column++) {
        values.add(row.getObject(column));
      }
      assertThat(values.toArray())
          .isEqualTo(
              new Object[] {
                true,
                -2,
                3,
                40_000_000_000L,
                1.5f,
                -2.25,
                new BigDecimal("-10000.050"),
                new BigDecimal("0.00"),
                "é",
                new byte[] {0, -1},
                new UUID(Long.MIN_VALUE, 1)
              });
      assertThat(row.getObject(12, LocalDate.class)).isEqualTo("1999-12-31");
      assertThat(row.getObject(13, LocalTime.class)).isEqualTo("01:02:03.5");
      assertThat(row.getObject(14, LocalDateTime.class)).isEqualTo("1969-12-31T23:59:59.000001");
      assertThat(row.getObject(15)).isNull();
      assertThat(row.getMetaData().getPrecision(7)).isEqualTo(12);
      assertThat(row.getMetaData().getScale(7)).isEqualTo(3);
    }
  }

  @Test
  void cachedDescriptionDoesNotRoundNumbers() throws SQLException {
    String create =
        "CREATE OR REPLACE TABLE scaled_prices AS SELECT 19.9912::numeric(10, %d) AS price";
    cluster.executeSql(create.formatted(2));
    try (Connection connection =
            DriverManager.getConnection(cluster.getJdbcUrl() + "&prepareThreshold=1");
        PreparedStatement product =
            connection.prepareStatement("SELECT price * ?, price FROM scaled_prices");
        PreparedStatement sum =
            connection.prepareStatement("SELECT price + 1 FROM scaled_prices")) {
      for (String factor : List.of("2", "2", "0.0045")) {
        product.setBigDecimal(1, new BigDecimal(factor));
        assertThat(readFirstValue(product))
            .isEqualTo(new BigDecimal("19.99").multiply(new BigDecimal(factor)));
        assertThat(readFirstValue(sum)).isEqualTo(new BigDecimal("20.99"));
      }
      assertThat(product.getMetaData().getScale(2)).isEqualTo(2);
      cluster.executeSql(create.formatted(4));
      assertThat(readFirstValue(sum)).isEqualTo(new BigDecimal("20.9912"));
    }
  }

  @Test
  void bindsPgInterval() throws SQLException {
    try (Connection connection = cluster.openConnection();
        PreparedStatement statement = connection.prepareStatement("SELECT ?::text")) {
      statement.setObject(1, new PGInterval("1 day"));
      assertThat(readFirstValue(statement)).isEqualTo("1 day");
    }
  }

  private static Object readFirstValue(PreparedStatement statement) throws SQLException {
    try (ResultSet row = statement.executeQuery()) {
      assertThat(row.next()).isTrue();
      return row.getObject(1);
    }
  }

  @Test
  void psqlDescribesResultColumnsInOrder() {
    CommandResult result =
        cluster.runClient(
            "SELECT 1 a, 'x' b, true c, 2 d \\gdesc\n", requireCurrentClient("psql"), "-XAt");
    assertThat(result.output().lines())
        .containsExactly("a|integer", "b|text", "c|boolean", "d|integer");
  }

  @Test
  void idleTransactionIsRolledBackAndDisconnected() throws Exception {
    String sql = "CREATE TABLE abandoned AS SELECT 1 AS id";
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET idle_in_transaction_session_timeout = '500ms'; BEGIN; " + sql);
      waitForJobState(sql, "cancelled");
      assertSqlState(() -> statement.execute("COMMIT"), "25P03");
    }
  }

  @Test
  void pipelinedStatementsStopWhenTheClientHasGone() throws Exception {
    String sql = "INSERT INTO pipelined SELECT max(x % 7) FROM generate_series(1, 20000000) g(x);";
    String stateQuery =
        "SELECT DISTINCT state FROM system.jobs WHERE sql LIKE 'INSERT INTO pipelined%'";
    cluster.executeSql("CREATE TABLE pipelined (id int)");
    try (Connection connection = cluster.openConnection()) {
      Tasks.startTask("pipeline", () -> connection.createStatement().execute(sql.repeat(200)));
      TestCluster.waitUntil(
          "the pipeline has started", () -> !cluster.queryRows(stateQuery).isEmpty());
      connection.abort(Runnable::run);
    }
    TestCluster.waitUntil(
        "the pipeline is rolled back",
        () -> cluster.queryRows(stateQuery).equals(List.of("cancelled")));
    assertThat(cluster.queryRows("SELECT count(*) FROM pipelined")).containsExactly("0");
  }

  @Test
  void bindsParametersWithoutRoundingThem() throws SQLException {
    cluster.executeSql(
        "CREATE TABLE charges (id BIGINT, charge NUMERIC(12, 2), charged_at TIMESTAMP, note TEXT)");
    LocalDateTime time = LocalDateTime.parse("2026-03-15T01:02:03");
    try (Connection connection = cluster.openConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO charges VALUES (?, ?, ?, ?)");
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT id, note FROM charges WHERE charge > ? AND charged_at = ? ORDER BY id")) {
      for (int id = 0; id < 3; id++) {
        insert.setLong(1, id);
        insert.setBigDecimal(2, BigDecimal.valueOf(100 + id, 2));
        insert.setObject(3, time);
        insert.setString(4, id == 1 ? null : "'; DROP TABLE charges; --");
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsExactly(1, 1, 1);
      // From the fifth run on, pgjdbc uses a named statement and binary results.
      for (int run = 0; run < 7; run++) {
        query.setBigDecimal(1, new BigDecimal("1.009"));
        query.setTimestamp(2, Timestamp.valueOf(time));
        assertThat(readRows(query.executeQuery()))
            .containsExactly("1|null", "2|'; DROP TABLE charges; --");
      }
    }
  }

  @Test
  void bufferedInsertsFollowRollbacksAndConcurrentChanges() throws SQLException {
    cluster.executeSql(
        "CREATE TABLE buffered (id int NOT NULL)", "CREATE TABLE buffered_other (id int)");
    try (Connection connection = cluster.openConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO buffered VALUES (12 / ?)");
        PreparedStatement other =
            connection.prepareStatement("INSERT INTO buffered_other VALUES (?)")) {
      connection.setAutoCommit(false);
      insertValue(insert, 1);
      assertSqlState(() -> insertValue(insert, 0), "22012");
      connection.rollback();
      insertValue(insert, 2);
      insertValue(other, 7);
      insertValue(insert, 3);
      connection.commit();
      assertThat(cluster.queryRows("SELECT id FROM buffered ORDER BY id"))
          .containsExactly("4", "6");
      assertThat(cluster.queryRows("SELECT id FROM buffered_other")).containsExactly("7");

      insertValue(insert, 4);
      cluster.executeSql("DROP TABLE buffered", "CREATE TABLE buffered (id int NOT NULL)");
      assertSqlState(connection::commit, "40001");
      assertThat(cluster.queryRows("SELECT id FROM buffered")).isEmpty();
    }
  }

  private static void insertValue(PreparedStatement insert, int value) throws SQLException {
    insert.setInt(1, value);
    assertThat(insert.executeUpdate()).isOne();
  }

  @Test
  void fetchesFromTwoPortalsAlternately() throws SQLException {
    try (Connection connection = cluster.openConnection();
        Statement first = connection.createStatement();
        Statement second = connection.createStatement()) {
      connection.setAutoCommit(false);
      first.setFetchSize(700);
      second.setFetchSize(5_000);
      ResultSet ascending =
          first.executeQuery("SELECT x FROM generate_series(1, 10000) g(x) ORDER BY x");
      ResultSet descending =
          second.executeQuery("SELECT x FROM generate_series(1, 10000) g(x) ORDER BY x DESC");
      for (int value = 1; value <= 10_000; value++) {
        assertThat(ascending.next() && descending.next()).isTrue();
        assertThat(List.of(ascending.getInt(1), descending.getInt(1)))
            .containsExactly(value, 10_001 - value);
      }
      assertThat(ascending.next() || descending.next()).isFalse();
    }
  }

  @Test
  void keepsOnlyThePortalsThatPrecedeTheSavepointOfAnError() throws SQLException {
    try (Connection connection = cluster.openConnection()) {
      ResultSet earlier = openPortal(connection, "SELECT generate_series(1, 3)");
      Savepoint savepoint = connection.setSavepoint();
      ResultSet later = openPortal(connection, "SELECT generate_series(1, 3)");
      assertThatThrownBy(() -> openPortal(connection, "SELECT 1 / 0"))
          .hasMessageContaining("division by zero");
      assertThatThrownBy(earlier::next).hasMessageContaining("current transaction is aborted");
      connection.rollback(savepoint);
      assertThat(earlier.next()).isTrue();
      assertThat(earlier.getInt(1)).isEqualTo(2);
      assertThatThrownBy(later::next).hasMessageContaining("does not exist");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT; BEGIN", "ROLLBACK; BEGIN", "ROLLBACK TO before_portal"})
  void closesPortalsWithTheirTransaction(String sql) throws SQLException {
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("SAVEPOINT before_portal");
      ResultSet rows = openPortal(connection, "SELECT generate_series(1, 3)");
      statement.execute(sql);
      assertThatThrownBy(rows::next).hasMessageContaining("does not exist");
    }
  }

  @Test
  void ignoresCancelRequestOfIdleConnection() throws SQLException {
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 3000000); FETCH c");
      // This returns after the server has handled the request and closed its socket.
      connection.unwrap(PGConnection.class).cancelQuery();
      assertThat(statement.executeUpdate("MOVE ALL c")).isEqualTo(2_999_999);
    }
  }

  /** Returns a result at its first row, which fetches each further row with its own request. */
  private static ResultSet openPortal(Connection connection, String sql) throws SQLException {
    connection.setAutoCommit(false);
    PreparedStatement statement = connection.prepareStatement(sql);
    statement.setFetchSize(1);
    ResultSet rows = statement.executeQuery();
    assertThat(rows.next()).isTrue();
    return rows;
  }

  @Test
  void cancelsAJobWhoseClientDoesNotRead() throws Exception {
    String sql = "SELECT x AS unread FROM generate_series(1, 1000000) g(x)";
    try (Connection connection = cluster.openConnection()) {
      ResultSet rows = openPortal(connection, sql);
      waitForJobState(sql, "running");
      String jobId =
          cluster
              .queryRows("SELECT job_id FROM system.jobs WHERE sql = '%s'".formatted(sql))
              .getFirst();
      cluster.executeSql("CANCEL JOB \"%s\"".formatted(jobId));
      waitForJobState(sql, "cancelled");
      assertSqlState(() -> readRows(rows), "57014");
    }
  }

  @Test
  void cancelsTheQueryOfAClientThatSendsTerminate() throws Exception {
    String sql = ENDLESS_QUERY + " WHERE x <> 19";
    try (Connection connection = cluster.openConnection()) {
      Tasks.startTask("query", () -> connection.createStatement().execute(sql));
      waitForJobState(sql, "running");
    }
    waitForJobState(sql, "cancelled");
  }

  @Test
  void reportsSqlStatesAndKeepsTheConnection() throws SQLException {
    try (SqlClient client = new SqlClient(cluster::openConnection)) {
      Connection connection = client.getConnection();
      Map.of(
              "SELEC 1",
              "42601",
              "SELECT * FROM missing",
              "42P01",
              "SELECT 1 / (x - 1) FROM generate_series(1, 2) g(x)",
              "22012")
          .forEach((sql, state) -> assertSqlState(() -> client.executeSql(sql), state));
      connection.setAutoCommit(false);
      assertSqlState(() -> client.executeSql("SELECT * FROM missing"), "42P01");
      assertSqlState(() -> client.executeSql("SELECT 1"), "25P02");
      connection.rollback();
      assertThat(client.executeSql("SELECT 1").getLong(0, 0)).isOne();
      assertThat(client.getConnection()).isSameAs(connection);
    }
  }

  @Test
  void preparesAgainAfterAColumnTypeChanges() throws SQLException {
    cluster.executeSql("CREATE TABLE retyped AS SELECT 1 AS value");
    try (Connection connection =
            DriverManager.getConnection(cluster.getJdbcUrl() + "&prepareThreshold=1");
        PreparedStatement query = connection.prepareStatement("SELECT * FROM retyped")) {
      for (int run = 0; run < 3; run++) {
        assertThat(readRows(query.executeQuery())).containsExactly("1");
      }
      cluster.executeSql("DROP TABLE retyped", "CREATE TABLE retyped AS SELECT 'text' AS value");
      assertThat(readRows(query.executeQuery())).containsExactly("text");
    }
  }

  @Test
  void refusesAWrongPasswordAndAnUnknownUserAlike() {
    assertSqlState(() -> DriverManager.getConnection(cluster.getJdbcUrl() + "x").close(), "28P01");
    assertSqlState(
        () ->
            DriverManager.getConnection(cluster.getJdbcUrl().replace("user=admin", "user=nobody"))
                .close(),
        "28P01");
  }

  @Test
  void cancelsARunningQuery() throws Exception {
    String sql = ENDLESS_QUERY + " WHERE x <> 1";
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      Future<?> execution = Tasks.startTask("query", () -> statement.execute(sql));
      waitForJobState(sql, "running");
      statement.cancel();
      assertSqlState(
          () -> {
            try {
              execution.get();
            } catch (ExecutionException exception) {
              throw exception.getCause();
            }
          },
          "57014");
      waitForJobState(sql, "cancelled");
      assertThat(readRows(statement.executeQuery("SELECT 1"))).containsExactly("1");
    }
  }

  @Test
  void cancelsTheQueryOfALostClient() throws Exception {
    String sql = ENDLESS_QUERY + " WHERE x <> 2";
    try (Connection connection = cluster.openConnection()) {
      Tasks.startTask("query", () -> connection.createStatement().execute(sql));
      waitForJobState(sql, "running");
      connection.abort(Runnable::run);
      waitForJobState(sql, "cancelled");
    }
  }

  @Test
  void dropsTemporaryTablesWithTheirConnection() throws Exception {
    String schemaQuery = "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'pg_temp%'";
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TEMP TABLE private_rows AS SELECT 1 AS private_id");
      String schemaName = cluster.queryRows(schemaQuery).getFirst();
      try (SqlClient other = new SqlClient(cluster::openConnection)) {
        assertSqlState(() -> other.executeSql("TABLE " + schemaName + ".private_rows"), "42P01");
      }
      String columnQuery = "SELECT count(*) FROM pg_attribute WHERE attname = 'private_id'";
      assertThat(cluster.queryRows(columnQuery)).containsExactly("0");
      assertThat(readRows(statement.executeQuery(columnQuery))).containsExactly("1");
      assertThat(cluster.queryRows("TABLE system.tables"))
          .anyMatch(row -> row.contains("private_rows"));
    }
    TestCluster.waitUntil("the schema is dropped", () -> cluster.queryRows(schemaQuery).isEmpty());
    assertThat(cluster.queryRows("TABLE system.tables"))
        .noneMatch(row -> row.contains("private_rows"));
  }

  @Test
  void servesPsql() {
    Prerequisites.requireProgram("psql --version", "postgresql-client");
    String script =
        """
        CREATE TABLE psql_rows AS SELECT x, x * 0.5 AS half FROM generate_series(1, 2) g(x);
        SELECT * FROM psql_rows ORDER BY x \\; SELECT 'second';
        SELECT 1 / 0;
        \\echo :SQLSTATE
        DROP TABLE IF EXISTS missing;
        """;
    CommandResult result =
        cluster.runClient(script, "psql", "--no-psqlrc", "--no-align", "--tuples-only");
    assertThat(result.output().lines())
        .containsSubsequence("SELECT 2", "second", "22012", "DROP TABLE");
    assertThat(result.errorOutput()).contains("division by zero", "NOTICE");
  }

  @Test
  void servesPsycopg() {
    Prerequisites.requireProgram("/usr/bin/python3 -c 'import psycopg'", "python3-psycopg");
    CommandResult result =
        cluster.runClient(
            SqlResources.readText("clients/psycopg_client.py"), "/usr/bin/python3", "-");
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  @Test
  void servesSqlAlchemyAndPandas() {
    Prerequisites.requireProgram(
        "/usr/bin/python3 -c 'import sqlalchemy, pandas, psycopg2'",
        "python3-sqlalchemy, python3-pandas and python3-psycopg2");
    CommandResult result =
        cluster.runClient(
            SqlResources.readText("clients/sqlalchemy_client.py"), "/usr/bin/python3", "-");
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sqlalchemy2_client.py", "asyncpg_client.py", "session_client.py"})
  void servesCurrentPythonClients(String scriptName) {
    CommandResult result =
        cluster.runClient(
            SqlResources.readText("clients/" + scriptName), requireCurrentClient("python"), "-");
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  @Test
  void transfersRowsByBinaryCopyAndAsParquet() {
    Prerequisites.requireProgram("test -x \"${CROSSDOCK_ADBC_PYTHON:?}\"", "ADBC as .ci/run does");
    CommandResult result =
        cluster.runClient(
            SqlResources.readText("clients/adbc_client.py"),
            System.getenv("CROSSDOCK_ADBC_PYTHON"),
            "-");
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  @Test
  void servesSuperset() {
    Prerequisites.requireProgram(
        "test -x \"${CROSSDOCK_SUPERSET_PYTHON:?}\"", "Superset as .ci/run does");
    CommandResult result =
        cluster.runClient(
            SqlResources.readText("clients/superset_client.py"),
            System.getenv("CROSSDOCK_SUPERSET_PYTHON"),
            "-");
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  @Test
  void servesPsqlOdbc() {
    Prerequisites.requireProgram(
        "/usr/bin/python3 -c 'import pyodbc; assert \"PostgreSQL Unicode\" in pyodbc.drivers()'",
        "python3-pyodbc and odbc-postgresql");
    CommandResult result =
        cluster.runClient(SqlResources.readText("clients/odbc_client.py"), "/usr/bin/python3", "-");
    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
  }

  @Test
  void psql18DescribesTablesAndListsGrants() {
    String script =
        """
        CREATE TABLE described (id int NOT NULL);
        \\d described
        CREATE ROLE readers;
        CREATE ROLE reader IN ROLE readers;
        GRANT SELECT ON described TO readers;
        \\drg reader
        SELECT table_name, privilege_type FROM information_schema.table_privileges WHERE grantee = 'readers';
        """;
    CommandResult result =
        cluster.runClient(
            script, requireCurrentClient("psql"), "--no-psqlrc", "--no-align", "--quiet");
    assertThat(result.errorOutput()).isEmpty();
    assertThat(result.output().lines())
        .containsSubsequence(
            "id|integer||not null|", "reader|readers|INHERIT|", "described|SELECT");
  }

  @Test
  void appliesTheLimitsOfARole() throws Exception {
    cluster.executeSql(
        "CREATE USER limited PASSWORD 'secret' CONNECTION LIMIT 1",
        "ALTER ROLE limited SET statement_timeout = '200ms'");
    // The limit applies to each master, so the URL lists only the first.
    String url =
        cluster.getJdbcUrl().replaceFirst(",[^/]*/", "/") + "&user=limited&password=secret";
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("RESET ALL");
      assertSqlState(() -> statement.execute(ENDLESS_QUERY), "57014");
      statement.execute("SET statement_timeout = 0");
      assertSqlState(() -> statement.execute("ALTER ROLE limited RESET ALL"), "42501");
      assertSqlState(() -> statement.execute("ALTER ROLE limited CONNECTION LIMIT 2"), "42501");
      assertSqlState(() -> DriverManager.getConnection(url).close(), "53300");
    }
    TestCluster.waitUntil(
        "the closed connection no longer counts",
        () -> {
          try (Connection _ = DriverManager.getConnection(url)) {
            return true;
          } catch (SQLException error) {
            assertThat(error.getSQLState()).isEqualTo("53300");
            return false;
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"preferQueryMode=simple", "prepareThreshold=-1"})
  void executesStatementsOfPrepare(String setting) throws SQLException {
    try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl() + "&" + setting);
        Statement statement = connection.createStatement()) {
      statement.execute("PREPARE p(int, numeric) AS SELECT $1 + 1, $2::text, upper($3)");
      assertThat(readRows(statement.executeQuery("EXECUTE p(1 + 1, 1.005, 'é''s')")))
          .containsExactly("3|1.005|É'S");
      assertThat(readRows(statement.executeQuery("EXECUTE p(NULL, 2, '')")))
          .containsExactly("null|2|");
      assertSqlState(() -> statement.execute("EXECUTE p(1)"), "42601");
      assertSqlState(() -> statement.execute("PREPARE p AS SELECT 1"), "42P05");
      statement.execute("DEALLOCATE p");
      assertSqlState(() -> statement.execute("EXECUTE p"), "26000");
    }
  }

  @Test
  void printsTheVersion() {
    assertThat(cluster.runClient("", LocalCluster.getLauncher(), "--version").output())
        .containsPattern("^crossdock [0-9]+\\.[0-9]+");
  }

  @Test
  void runsAScriptUpToItsFirstError() {
    String script =
        "SELECT 'a;b' AS text, NULL AS missing, '' AS blank; -- comment;\nSELECT 1 / 0; SELECT 'unreached'";
    CommandResult result =
        cluster.runClient(script, LocalCluster.getLauncher(), "sql", "--format", "csv");
    assertThat(result.output().lines()).containsExactly("text,missing,blank", "a;b,,\"\"");
    assertThat(result.errorOutput()).contains("ERROR 22012");
    assertThat(result.exitCode()).isOne();
  }

  private static String requireCurrentClient(String programName) {
    Prerequisites.requireProgram(
        "test -x \"${CROSSDOCK_CLIENTS_PREFIX:?}/bin/%s\"".formatted(programName),
        "the current clients as .ci/run does");
    return System.getenv("CROSSDOCK_CLIENTS_PREFIX") + "/bin/" + programName;
  }

  private static void waitForJobState(String sql, String state) throws Exception {
    String query = "SELECT state FROM system.jobs WHERE sql = " + SqlResources.quoteLiteral(sql);
    TestCluster.waitUntil(
        "the job is " + state, () -> cluster.queryRows(query).equals(List.of(state)));
  }

  private static void assertSqlState(
      ThrowableAssert.ThrowingCallable action, String expectedState) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expectedState));
  }

  private static List<String> readRows(ResultSet result) throws SQLException {
    try (result) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(TestCluster.formatRow(result));
      }
      return rows;
    }
  }
}
