package io.crossdock.bench.scenario;

import static io.crossdock.bench.scenario.Executions.summarizeLatencies;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.OpenLoopDriver;
import io.crossdock.bench.query.OpenLoopDriver.Arrival;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Replays the same analysts' arrivals alone and beside each kind of runaway query. */
@Command(
    name = "runaway-query",
    description = "Run analysts' queries beside a huge cross join and a client that stops reading.")
final class RunawayQueryScenario extends FreightScenario {
  private static final String CROSS_JOIN =
      " FROM shipment_events AS runaway CROSS JOIN customers AS c";
  private static final String QUERY_CANCELED = "57014";
  private static final double START_TIMEOUT_SECONDS = 30;
  private static final double CANCELLATION_TIMEOUT_SECONDS = 30;
  private static final double POLL_INTERVAL_SECONDS = 0.01;
  private static final double MAX_SLOWDOWN = 1.5;

  private enum Runaway {
    CROSS_JOIN_AGGREGATE(
        "a cross join", "SELECT max((runaway.event_id + c.customer_id) % 1000003)" + CROSS_JOIN),
    STOPPED_READER("a stopped reader", "SELECT * FROM shipment_events AS runaway");

    final String description;
    final String sql;

    Runaway(String description, String sql) {
      this.description = description;
      this.sql = sql;
    }
  }

  @Option(names = "--query-rate", paramLabel = "F", description = "Analysts' queries per second.")
  private double queriesPerSecond;

  @Option(names = "--connections", paramLabel = "N", description = "The analysts' connections.")
  private int connectionCount;

  @Option(names = "--phase-seconds", paramLabel = "S", description = "Length of each replay.")
  private double phaseSeconds;

  @Override
  List<Execution> runScenario(
      TargetCluster cluster, FreightWorkload workload, Path outputDirectory, ScenarioReport report)
      throws SQLException, InterruptedException {
    List<Arrival> arrivals = workload.drawArrivals(queriesPerSecond, phaseSeconds);
    try (OpenLoopDriver driver =
            new OpenLoopDriver(cluster::createClient, connectionCount, Integer.MAX_VALUE);
        SqlClient client = cluster.createClient()) {
      Progress.printStep("Replaying %d queries twice on the idle cluster", arrivals.size());
      List<Execution> executions =
          new ArrayList<>(driver.runArrivals(arrivals, new RunClock(), phaseSeconds));
      List<Execution> baseline = driver.runArrivals(arrivals, new RunClock(), phaseSeconds);
      executions.addAll(baseline);
      report.addDistribution("alone", summarizeLatencies(baseline));
      for (Runaway runaway : Runaway.values()) {
        Progress.printStep("Replaying them beside %s", runaway.description);
        CountDownLatch resumption = new CountDownLatch(1);
        Future<String> sqlState =
            Tasks.startTask("runaway", () -> runRunaway(cluster, runaway, resumption));
        String jobId = waitForRunaway(client);
        List<Execution> disturbed = driver.runArrivals(arrivals, new RunClock(), phaseSeconds);
        executions.addAll(disturbed);
        report.addDistribution("beside " + runaway.description, summarizeLatencies(disturbed));
        report.checkAtMost(
            "Mean latency beside " + runaway.description + ", against alone",
            Executions.computeSlowdown(disturbed, baseline),
            MAX_SLOWDOWN);
        report.checkAtMost(
            "p95 beside " + runaway.description + ", against alone",
            summarizeLatencies(disturbed).p95() / summarizeLatencies(baseline).p95(),
            MAX_SLOWDOWN);
        report.checkAtMost(
            "Seconds to cancel " + runaway.description + " and end its tasks",
            measureCancellation(client, jobId),
            1);
        resumption.countDown();
        String outcome = Tasks.awaitTask(sqlState);
        report
            .checks()
            .add(
                Check.of(
                    "The client of " + runaway.description + " receives " + QUERY_CANCELED,
                    outcome,
                    QUERY_CANCELED.equals(outcome)));
      }
      return executions;
    }
  }

  /** Stops reading after the first row until {@code resumption}. Returns the final SQLSTATE. */
  private static String runRunaway(
      TargetCluster cluster, Runaway runaway, CountDownLatch resumption) {
    try (SqlClient client = cluster.createClient()) {
      client.streamRows(runaway.sql, _ -> Uninterruptibles.awaitUninterruptibly(resumption));
      return "no error";
    } catch (SQLException exception) {
      return String.valueOf(exception.getSQLState());
    }
  }

  private static String waitForRunaway(SqlClient client) throws SQLException, InterruptedException {
    RunClock clock = new RunClock();
    while (clock.getSeconds() < START_TIMEOUT_SECONDS) {
      List<String> jobIds =
          client.mapRows(
              "SELECT job_id FROM system.jobs WHERE state = 'running' AND sql LIKE '% AS runaway%'",
              row -> row.getString(1));
      if (!jobIds.isEmpty()) {
        return jobIds.getFirst();
      }
      clock.sleepUntil(clock.getSeconds() + POLL_INTERVAL_SECONDS);
    }
    throw new BenchmarkException("the runaway query did not start");
  }

  /** The workers' task counts arrive with their heartbeats, which adds up to 0.5 s. */
  private static double measureCancellation(SqlClient client, String jobId)
      throws SQLException, InterruptedException {
    RunClock clock = new RunClock();
    client.executeSql("CANCEL JOB \"" + jobId + "\"");
    while (clock.getSeconds() < CANCELLATION_TIMEOUT_SECONDS
        && !client
            .executeSql("SELECT name FROM system.nodes WHERE task_count > 0")
            .rows()
            .isEmpty()) {
      clock.sleepUntil(clock.getSeconds() + POLL_INTERVAL_SECONDS);
    }
    return clock.getSeconds();
  }
}
