package io.crossdock.faulttests.overload;

import static io.crossdock.testing.SqlAssertions.assertSqlError;
import static io.crossdock.testing.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.CommandResult;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The CPU time, memory and storage that statements take on one small worker, and their reports. */
@Timeout(400)
class WorkerLimitsTest {
  private static final String WORKER = "worker-1";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        TestCluster.start("worker-limits", "--masters=1", "--workers=1", "--worker-memory=256MB");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** A comparison of all pairs of elements would take longer than the statement's timeout. */
  @Test
  void comparesLargeArrays() throws SQLException {
    cluster.executeSql(
        "SET statement_timeout = '120s'",
        """
        CREATE TABLE comparisons AS SELECT a && c AS overlap, a @> b AS superset, a <@ c AS subset,
          to_jsonb(a[1:100000]) @> to_jsonb(b[300001:400000]) AS json_superset
        FROM (SELECT array_agg(i ORDER BY i) AS a, array_agg(i ORDER BY -i) AS b, array_agg(-i) AS c
          FROM generate_series(1, 400000) g(i)) arrays
        """);
    assertThat(cluster.queryRows("SELECT * FROM comparisons")).containsExactly("f|t|f|t");
  }

  /** The comparison has 5 * 10^9 pairs, so it does not end during the test. */
  @Test
  void cancellationEndsComparisonOfJsonObjects() throws Exception {
    cancelQuery(
        "SELECT a @> a AS contained FROM (SELECT jsonb_agg(jsonb_build_object('k', i)) AS a FROM generate_series(1, 100000) g(i)) t",
        WorkerLimitsTest::isWorkerComparingJson);
    waitUntil("the comparison has ended", () -> !isWorkerComparingJson());
  }

  @Test
  void percentileOfUnderestimatedInputSpills() throws SQLException {
    cluster.executeSql(
        "CREATE TABLE sizes AS SELECT 20000 AS n, i FROM generate_series(1, 1000) g(i)");
    assertThat(
            cluster.queryRows(
                "SELECT round(percentile_cont(0.5) WITHIN GROUP (ORDER BY x + i / 1000::float8)) FROM sizes, generate_series(1, n) x"))
        .containsExactly("10001");
  }

  @Test
  void windowPartitionWhoseLastRowsAreWideSpills() throws SQLException {
    assertThat(
            cluster.queryRows(
                """
                SELECT sum(length(s)), sum(following_count) FROM (
                  SELECT s, count(s) OVER (ORDER BY i ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS following_count
                  FROM (SELECT i, repeat(md5(i::text), CASE WHEN i > 30000 THEN 16384 ELSE 100 END) AS s
                    FROM generate_series(1, 30400) g(i)) texts) counts
                """))
        .containsExactly((30_000L * 3_200 + 400L * 524_288) + "|" + (30_400L * 30_401 / 2));
  }

  /** The setting keeps the sort small, which shortens the wait for memory before a failure. */
  @Test
  void windowWhoseOffsetSpansThePartitionSpills() throws SQLException {
    cluster.executeSql(
        "SET operator_memory_kb = 4096",
        """
        CREATE TABLE distant_values AS SELECT count(x) FROM (
          SELECT lead(s, 1400) OVER (ORDER BY i) AS x
          FROM (SELECT i, repeat(md5(i::text), 3000) AS s FROM generate_series(1, 1500) g(i)) texts) leads
        """);
    assertThat(cluster.queryRows("TABLE distant_values")).containsExactly("100");
  }

  /** A frame has 134 MB. */
  @Test
  void spillsWindowWhoseBoundedFrameExceedsMemory() throws SQLException {
    cluster.executeSql(
        "SET operator_memory_kb = 4096",
        """
        CREATE TABLE frame_sizes AS SELECT sum(row_count) FROM (
          SELECT count(s) OVER (ORDER BY i ROWS BETWEEN CURRENT ROW AND 1400 FOLLOWING) AS row_count
          FROM (SELECT i, repeat(md5(i::text), 3000) AS s FROM generate_series(1, 1500) g(i)) texts) frames
        """);
    assertThat(cluster.queryRows("TABLE frame_sizes"))
        .containsExactly(String.valueOf(100 * 1_401 + 1_400 * 1_401 / 2));
  }

  /** Temporary tables have no quota, so only this privilege protects the warehouse. */
  @Test
  void adminCanDenyTemporaryTables() throws SQLException {
    cluster.executeSql(
        "CREATE USER guest PASSWORD 'guest'", "REVOKE TEMPORARY ON DATABASE crossdock FROM PUBLIC");
    try (SqlClient guest =
        new SqlClient(() ->
            DriverManager.getConnection(cluster.getJdbcUrl() + "&user=guest&password=guest"))) {
      assertSqlError(() -> guest.executeSql("CREATE TEMP TABLE t AS SELECT 1"), "42501", "guest");
    }
  }

  @Test
  void cancelledJobKeepsCpuTimeOfItsTasks() throws Exception {
    String sql = "SELECT max(md5(i::text)) FROM generate_series(1, 1000000000000) g(i)";
    Callable<Long> cpuMillis =
        () -> Long.valueOf(readWorkerColumn("interactive_cpu_ms + batch_cpu_ms"));
    waitUntil(
        "the worker has sent a heartbeat", () -> !readWorkerColumn("disk_limit_bytes").equals("0"));
    cancelQuery(
        sql,
        () -> {
          waitUntil(
              "the tasks have used 3 s",
              () ->
                  cluster.queryRows("SELECT busy_ms FROM system.tasks").stream()
                          .mapToLong(Long::parseLong)
                          .sum()
                      > 3_000);
          // The first heartbeat can have been sent before that, and the last can be partly applied.
          for (int i = 0; i < 3; i++) {
            long previousMillis = cpuMillis.call();
            waitUntil("the worker sends a heartbeat", () -> cpuMillis.call() > previousMillis);
          }
          return true;
        });
    assertThat(
            cluster.queryRows("SELECT cpu_ms > 1000 FROM system.jobs WHERE sql = $$" + sql + "$$"))
        .as("CPU time of the cancelled job")
        .containsExactly("t");
  }

  @Test
  void failedRunCountsAsOneJob() throws SQLException {
    cluster.executeSql(
        "CREATE JOB failing AS SELECT sum(1 / (i - 500)) AS failing_sum FROM generate_series(1, 1000) g(i)");
    assertSqlError(() -> cluster.executeSql("WAIT FOR JOB failing"), "22012", "the run");
    assertThat(
            cluster.queryRows(
                "SELECT job_id FROM system.jobs WHERE state = 'failed' AND sql LIKE '%failing_sum%'"))
        .as("jobs of one failed run")
        .hasSize(1);
  }

  /** Both inputs of the join would fail, and the first error ends the job. */
  @Test
  void onlyTheStageWithTheErrorIsFailed() throws SQLException {
    String sql =
        """
        SELECT a.n + b.n AS stage_probe
        FROM (SELECT i % 9 AS k, min(2 / (i - i)) AS n FROM generate_series(1, 1000000000000) g(i) GROUP BY 1) a
        JOIN (SELECT i % 9 AS k, max(1 / (i - i)) AS n FROM generate_series(2, 1000000000000) g(i) GROUP BY 1) b USING (k)
        """;
    assertSqlError(() -> cluster.executeSql(sql), "22012", sql);
    assertThat(
            cluster.queryRows(
                "SELECT s.state FROM system.finished_stages s JOIN system.jobs j USING (job_id) WHERE j.sql LIKE '%stage_probe%'"))
        .containsOnlyOnce("failed");
  }

  @Test
  void workerThatIsKilledWhileItDrainsIsNotDrained() throws Exception {
    ClusterNode worker = cluster.getCommands().getNode(WORKER);
    try {
      cancelQuery(
          "SELECT min(md5(i::text)) FROM generate_series(1, 1000000000000) g(i)",
          () -> {
            LocalCluster.signalNode(worker, "TERM");
            waitUntil("the worker drains", () -> readWorkerColumn("is_draining").equals("t"));
            LocalCluster.killNode(worker);
            return true;
          });
      waitUntil("the worker is lost", () -> readWorkerColumn("state").equals("lost"));
      assertThat(readWorkerColumn("is_draining"))
          .as("is_draining of the killed worker")
          .isEqualTo("f");
    } finally {
      cluster.startNodes(WORKER);
    }
  }

  @Test
  void workerThatEndsItsDrainIsDrained() throws Exception {
    try {
      waitUntil("the worker runs", () -> readWorkerColumn("state").equals("running"));
      cluster.signalNode(WORKER, "TERM");
      cluster.waitUntilStopped(WORKER);
      waitUntil("the worker has left", () -> readWorkerColumn("state").equals("lost"));
      assertThat(readWorkerColumn("is_draining")).isEqualTo("t");
    } finally {
      cluster.startNodes(WORKER);
    }
  }

  /** Starts a query, cancels it once {@code condition} holds, and waits for its error. */
  private static void cancelQuery(String sql, Callable<Boolean> condition) throws Exception {
    FutureTask<?> query =
        new FutureTask<>(() -> assertSqlError(() -> cluster.executeSql(sql), "57014", sql));
    Thread.startVirtualThread(query);
    String jobQuery = "SELECT job_id FROM system.jobs WHERE sql = $$" + sql + "$$";
    waitUntil("the job is listed", () -> !cluster.queryRows(jobQuery).isEmpty());
    String jobId = cluster.queryRows(jobQuery).getFirst();
    waitUntil(
        "the job has a task",
        () -> cluster.queryRows("SELECT job_id FROM system.tasks").contains(jobId));
    waitUntil("the query can be cancelled", condition);
    cluster.executeSql("CANCEL JOB \"%s\"".formatted(jobId));
    query.get();
  }

  private static boolean isWorkerComparingJson() {
    return CommandResult.readOutput(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                String.valueOf(cluster.getCommands().getNode(WORKER).pid()),
                "Thread.print"))
        .contains("JsonFunctions.containsValue");
  }

  private static String readWorkerColumn(String columnName) throws SQLException {
    return cluster
        .queryRows("SELECT %s FROM system.nodes WHERE name = '%s'".formatted(columnName, WORKER))
        .getFirst();
  }
}
