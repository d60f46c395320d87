package io.crossdock.faulttests.overload;

import static io.crossdock.testing.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that exceed the heap, the stack or the processors of a small master. */
@Timeout(600)
class MasterLimitsTest {
  private static final String SUCCESS = "00000";

  @AutoClose private static TestCluster cluster;
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            "master-limits",
            "--masters=1",
            "--workers=1",
            "--brokers=0",
            "--master-memory=384MB",
            "--jvm-option=-Djdk.virtualThreadScheduler.parallelism=2");
    cluster.executeSql(
        "CREATE TABLE parcels AS SELECT i AS id, i::text AS code FROM generate_series(1, 10) g(i)");
  }

  @AfterEach
  void checkMasterAnswers() throws SQLException {
    assertThat(cluster.queryRows("SELECT sum(id) FROM parcels")).containsExactly("55");
  }

  @Test
  void jobThatExpandsBeyondTheHeapFailsAlone() throws SQLException {
    String query = repeatQuery("id IN (" + joinItems(100_000, ",", String::valueOf) + ")", 200);
    assertThat(executeForSqlState(query)).isEqualTo("53200");
    cluster.executeSql("CREATE JOB expanded AS CREATE TABLE expanded AS " + query);
    assertThat(executeForSqlState("WAIT FOR JOB expanded")).isEqualTo("53200");
    cluster.executeSql("DROP JOB expanded");
  }

  /** Each result takes at least 200 MB. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lpad('x', 60000000, chr(128512))",
        "jsonb_pretty((repeat('[', 200) || repeat('1,', 300000) || '1' || repeat(']', 200))::jsonb)",
        "('[' || repeat('1e1999,', 110000) || '1]')::jsonb::text"
      })
  void jobWhoseConstantExpandsBeyondTheHeapFailsAlone(String expression) throws SQLException {
    cluster.executeSql("DROP JOB IF EXISTS constant");
    assertThat(
            executeForSqlState(
                "CREATE JOB constant AS SELECT length(%s); COMMIT; WAIT FOR JOB constant"
                    .formatted(expression)))
        .isIn("53200", "54000");
  }

  @Test
  void longChainOfJoinsIsRefused() {
    String joins = joinItems(6_000, " ", "JOIN parcels p%d USING (id)"::formatted);

    assertThat(executeForSqlState("SELECT count(*) FROM parcels " + joins)).isEqualTo("53200");
  }

  @Test
  void planThatCannotBeEncodedIsRefused() {
    String codes = joinItems(50_000, ",", "c%030d"::formatted);
    assertThat(
            executeForSqlState(
                "SELECT count(*) FROM (%s) p WHERE code = ANY ('{%s}'::text[])"
                    .formatted(
                        joinItems(
                            400,
                            " UNION ALL ",
                            "SELECT code || %d AS code FROM parcels"::formatted),
                        codes)))
        .isEqualTo("53200");
    assertThat(
            executeForSqlState(
                joinItems(500, " EXCEPT ", "SELECT id + %d FROM parcels"::formatted)))
        .isEqualTo("54001");
  }

  @Test
  void concurrentLargeInsertsSucceed() throws Exception {
    cluster.executeSql("CREATE TABLE loaded (id INTEGER, code TEXT, weight NUMERIC(10, 2))");
    String insert =
        "INSERT INTO loaded VALUES " + joinItems(30_000, ",", "(%1$d,'a%1$d',1.5)"::formatted);
    assertThat(executeConcurrently(insert, 12)).containsOnly(SUCCESS);
    assertThat(cluster.queryRows("SELECT count(*) FROM loaded")).containsExactly("360000");
  }

  @Test
  void concurrentLargeMessagesSucceedOrAreRefused() throws Exception {
    assertThat(executeConcurrently("SELECT length('" + "x".repeat(6_000_000) + "')", 60))
        .contains(SUCCESS)
        .isSubsetOf(SUCCESS, "53200");
  }

  @Test
  void cursorsBeyondTheResultMemoryAreRefused() throws SQLException {
    cluster.executeSql(
        "CREATE TABLE documents AS SELECT repeat(md5(i::text), 30) AS body FROM generate_series(1, 8000) g(i)");
    String declaration = "DECLARE c%1$d CURSOR FOR TABLE documents; FETCH c%1$d";
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      assertThatThrownBy(
              () -> statement.execute("BEGIN;" + joinItems(150, ";", declaration::formatted)))
          .hasMessageContaining("the open results of this master");
      statement.execute("ROLLBACK");
      statement.execute("BEGIN;" + joinItems(30, ";", (declaration + "; CLOSE c%1$d")::formatted));
    }
  }

  /** A block of these rows is a little larger than half of a G1 region. */
  @Test
  void openResultsOfHumongousBlocksLeaveHeapForOtherStatements() throws SQLException {
    cluster.executeSql(
        "CREATE TABLE scans AS SELECT i, md5(i::text) AS code, repeat(md5(i::text), 3) AS note FROM generate_series(1, 40000) g(i)");
    String declaration = "DECLARE c%1$d CURSOR FOR TABLE scans; FETCH c%1$d";
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      // Three regions for each of 90 results are 70% of the heap.
      assertThatThrownBy(
              () -> statement.execute("BEGIN;" + joinItems(90, ";", declaration::formatted)))
          .hasMessageContaining("the open results of this master");
    }
  }

  @Test
  void columnsOfALargeJsonObjectAreInferredWithoutItsTree() throws Exception {
    Path file = directory.resolve("routes.json");
    Files.writeString(
        file, "{\"legs\": [%s]}".formatted(joinItems(1_800_000, ",", _ -> "{\"a\":1}")));
    assertThat(executeForSqlState("EXPLAIN SELECT * FROM read_json('%s')".formatted(file)))
        .isEqualTo(SUCCESS);
  }

  @Test
  void jobHasTheStackOfASession() throws Exception {
    cluster.executeSql(
        "CREATE JOB chained AS CREATE TABLE chained AS WITH s0 AS (SELECT id AS v FROM parcels), "
            + joinItems(
                700,
                ", ",
                index ->
                    "s%d AS (SELECT CASE WHEN v > %d THEN v - 1 ELSE v + 1 END AS v FROM s%d)"
                        .formatted(index, index, index - 1))
            + " SELECT sum(v) AS total FROM s700");
    assertThat(executeForSqlState("SET statement_timeout = '3min'; WAIT FOR JOB chained"))
        .isEqualTo(SUCCESS);
    assertThat(cluster.queryRows("TABLE chained")).containsExactly("7005");
  }

  @Test
  void writesCommitWhileJobsArePlanned() throws Exception {
    String endlessQuery =
        "SELECT "
            + joinItems(
                1_000,
                ", ",
                "(WITH RECURSIVE r(n) AS (SELECT %d UNION ALL SELECT n + 1 FROM r WHERE n < 99000) SELECT n FROM r WHERE n = 99000 LIMIT 1)"
                    ::formatted);
    cluster.executeSql(
        joinItems(2, ";", index -> "CREATE JOB endless_%d AS %s".formatted(index, endlessQuery)));
    waitUntil(
        "both runs have started",
        () ->
            cluster
                .queryRows("SELECT state FROM system.job_runs WHERE job_name LIKE 'endless%'")
                .equals(List.of("running", "running")));
    cluster.executeSql("CREATE TABLE notes AS SELECT 1 AS id", "DROP JOB endless_1, endless_2");
  }

  @Test
  void definitionsBeyondTheMetadataLimitAreRefused() throws SQLException {
    String definition = " SCHEDULE '0 2 29 2 *' AS SELECT '" + "x".repeat(1 << 20) + "'";
    cluster.executeSql("CREATE TABLE existing (id INTEGER)");
    int jobCount = 0;
    while (jobCount < 30
        && executeForSqlState("CREATE JOB large_" + (jobCount + 1) + definition).equals(SUCCESS)) {
      jobCount++;
    }
    assertThat(jobCount).isBetween(20, 24);
    assertThat(executeForSqlState("CREATE JOB refused" + definition)).isEqualTo("53000");
    cluster.executeSql(
        "INSERT INTO existing VALUES (1)",
        "EXECUTE JOB large_1",
        "WAIT FOR JOB large_1",
        "DROP TABLE existing",
        "DROP JOB " + joinItems(jobCount, ",", "large_%d"::formatted),
        "CREATE JOB accepted" + definition);
  }

  /** Returns a query that reads the parcels with {@code condition} in each of its branches. */
  private static String repeatQuery(String condition, int branchCount) {
    return "WITH selected AS (SELECT * FROM parcels WHERE %s) ".formatted(condition)
        + joinItems(
            branchCount, " UNION ALL ", "SELECT count(*) FROM selected WHERE id > %d"::formatted);
  }

  private static String joinItems(int count, String separator, IntFunction<String> formatter) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(formatter)
        .collect(Collectors.joining(separator));
  }

  private static List<String> executeConcurrently(String sql, int connectionCount)
      throws InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(connectionCount)) {
      Callable<String> execution = () -> executeForSqlState(sql);
      return executor.invokeAll(Collections.nCopies(connectionCount, execution)).stream()
          .map(Future::resultNow)
          .toList();
    }
  }

  private static String executeForSqlState(String sql) {
    try (Connection connection = cluster.openConnection();
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
      return SUCCESS;
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
