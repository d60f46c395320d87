package io.crossdock.faulttests.overload;

import static io.crossdock.testing.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** All clients use one of three masters, with a cluster limit of 3 running and 6 queued queries. */
@Timeout(600)
class QueryOverloadTest {
  private static final String CROSS_JOIN =
      "SELECT count(*) FROM generate_series(1, 100000000) AS a(x), generate_series(1, 1000000) AS b(y) WHERE (x + y) % 7 = 0";
  private static final String SHORT_QUERY =
      "SELECT sum(n) FROM generate_series(1, 1000000) AS g(n)";
  private static final String SHORT_RESULT = "500000500000";
  private static final String IS_ACTIVE = "state IN ('running', 'queued')";

  private static TestCluster cluster;
  private static Process limitedMaster;
  private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start("query-overload");
    cluster.killNode("master-1");
    Path directory = cluster.getCommands().getDirectory();
    ProcessBuilder builder =
        new ProcessBuilder(
                LocalCluster.getLauncher(),
                "master",
                "--config=" + directory.resolve("conf/master-1.properties"),
                "--max-running-queries=3",
                "--max-queued-jobs=6")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("logs/master-1-limited.log").toFile());
    builder.environment().put("CROSSDOCK_JAVA_OPTS", "-Xmx1g");
    limitedMaster = builder.start();
    cluster.executeSql(
        "CREATE USER ann PASSWORD 'ann-password'", "CREATE USER bob PASSWORD 'bob-password'");
    waitUntil(
        "master-1 accepts clients",
        () -> {
          try (Connection _ = connectUser("ann")) {
            return true;
          } catch (SQLException _) {
            return false;
          }
        });
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    if (limitedMaster != null) {
      limitedMaster.destroyForcibly().waitFor();
    }
    cluster.close();
  }

  @AfterEach
  void cancelRemainingJobs() throws Exception {
    cancelJobs("state = 'queued'");
    cancelJobs(IS_ACTIVE);
    clients.close();
    waitUntil("no task runs", () -> cluster.queryRows("SELECT job_id FROM system.tasks").isEmpty());
  }

  @Test
  void queuesFairlyAndRefusesTheUserWhoFillsTheQueue() throws Exception {
    List<Future<String>> annResults = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      annResults.add(submitQuery("ann", CROSS_JOIN));
      waitForJobCount(IS_ACTIVE, i + 1);
    }
    waitForJobCount("state = 'running'", 3);
    waitForJobCount("state = 'queued'", 6);
    assertThat(cluster.queryRows("SELECT queue_reason FROM system.jobs WHERE state = 'queued'"))
        .containsOnly(
            "this master runs its limit of 3 interactive jobs; user ann has 3 running and 6 queued");
    assertThat(submitQuery("ann", SHORT_QUERY).get()).isEqualTo("53000");

    Future<String> bobResult = submitQuery("bob", SHORT_QUERY);
    waitUntil(
        "one of ann's queries is refused", () -> annResults.stream().anyMatch(Future::isDone));
    assertThat(annResults.stream().filter(Future::isDone).map(Future::resultNow))
        .containsExactly("53000");
    cancelJobs("job_id = '%s'".formatted(listJobIds("state = 'running'").getFirst()));
    assertThat(bobResult.get()).isEqualTo(SHORT_RESULT);
  }

  @Test
  void queriesRunBesideACrossJoinUntilItIsCancelled() throws Exception {
    Future<String> crossJoin = submitQuery("ann", CROSS_JOIN);
    waitUntil(
        "the cross join occupies all cores",
        () ->
            cluster.queryRows("SELECT job_id FROM system.tasks WHERE input_row_count > 0").size()
                == 4);
    for (int i = 0; i < 10; i++) {
      assertThat(submitQuery("bob", SHORT_QUERY).get()).isEqualTo(SHORT_RESULT);
    }
    cancelJobs(IS_ACTIVE);
    assertThat(crossJoin.get()).isEqualTo("57014");
  }

  @Test
  void clientsThatStopReadingHoldNoPermitsOrTasks() throws Exception {
    List<Connection> connections = new ArrayList<>();
    try {
      for (int i = 0; i < 4; i++) {
        Connection connection = connectUser("ann");
        connections.add(connection);
        connection.setAutoCommit(false);
        Statement statement = connection.createStatement();
        statement.setFetchSize(10);
        assertThat(
                statement
                    .executeQuery(
                        "SELECT n FROM generate_series(1, 1000000000) AS g(n) WHERE n % 1000 = 0")
                    .next())
            .isTrue();
      }
      waitUntil(
          "no task runs", () -> cluster.queryRows("SELECT job_id FROM system.tasks").isEmpty());
      assertThat(listJobIds("state = 'running' AND finished_task_count < task_count")).hasSize(4);
      assertThat(submitQuery("bob", SHORT_QUERY).get()).isEqualTo(SHORT_RESULT);
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void computesThePercentileOfALargeGroupInSteps() throws Exception {
    // The values are a permutation of 0 to 2,999,998.
    assertThat(
            submitQuery(
                    "ann",
                    "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n::bigint * 1000003 % 2999999) FROM generate_series(1, 2999999) AS g(n)")
                .get())
        .isEqualTo("1499999");
  }

  /** Returns the first row, or the SQLSTATE of the error. */
  private Future<String> submitQuery(String userName, String sql) {
    return clients.submit(() -> {
      try (Connection connection = connectUser(userName);
          Statement statement = connection.createStatement();
          ResultSet result = statement.executeQuery(sql)) {
        return result.next() ? TestCluster.formatRow(result) : "no row";
      } catch (SQLException e) {
        return e.getSQLState();
      }
    });
  }

  private static Connection connectUser(String userName) throws SQLException {
    Map<String, String> environment = cluster.getEnvironment();
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%s/crossdock"
            .formatted(environment.get("PGHOST"), environment.get("PGPORT")),
        userName,
        userName + "-password");
  }

  private static List<String> listJobIds(String condition) throws SQLException {
    return cluster.queryRows("SELECT job_id FROM system.jobs WHERE " + condition);
  }

  private static void waitForJobCount(String condition, int expectedCount) throws Exception {
    waitUntil(
        "%d jobs have %s".formatted(expectedCount, condition),
        () -> listJobIds(condition).size() == expectedCount);
  }

  /** Waits for each job's end, because CANCEL JOB returns earlier and rejects an ended job. */
  private static void cancelJobs(String condition) throws Exception {
    for (String jobId : listJobIds(condition + " AND sql LIKE 'SELECT count(*)%'")) {
      cluster.executeSql("CANCEL JOB \"%s\"".formatted(jobId));
      waitForJobCount("job_id = '%s' AND %s".formatted(jobId, IS_ACTIVE), 0);
    }
  }
}
