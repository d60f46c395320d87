package io.crossdock.bench.scenario;

import static io.crossdock.bench.scenario.Executions.computeThroughput;
import static io.crossdock.bench.scenario.Executions.selectCompleted;
import static io.crossdock.bench.scenario.Executions.selectMatching;
import static io.crossdock.bench.scenario.Executions.summarizeLatencies;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.query.ClosedLoopDriver;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.OpenLoopDriver;
import io.crossdock.bench.query.OpenLoopDriver.Arrival;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.StreamOptions;
import io.crossdock.bench.stream.StreamReport;
import io.crossdock.bench.stream.StreamWorkload;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Measures the query rate that the cluster sustains, and then exceeds it and the streams' rate at
 * once. One user causes the query overload, and another continues to submit a few queries.
 */
@Command(
    name = "overload",
    description =
        "Offer five times the sustainable query rate and twice the sustainable event rate.")
final class OverloadScenario extends FreightScenario {
  private static final int DISTINCT_QUERY_COUNT = 100;
  private static final double QUERY_OVERLOAD_FACTOR = 5;
  private static final double LIGHT_RATE_FRACTION = 0.03;
  private static final double WARM_UP_SECONDS = 60;
  private static final double CALIBRATION_SECONDS = 10;

  /** The statements of the overload, and what was observed meanwhile. */
  private record OverloadRun(
      List<Execution> flood,
      List<Execution> light,
      List<Execution> batch,
      List<String> queueReasons,
      double consumedEventsPerSecond,
      StreamReport streams) {}

  @Mixin private StreamOptions streamOptions;

  @Option(names = "--overload-seconds", paramLabel = "S", description = "Length of the overload.")
  private double overloadSeconds;

  @Option(
      names = "--max-running-queries",
      paramLabel = "N",
      description = "The masters' limit of running queries.")
  private int maxRunningQueries;

  @Option(
      names = "--max-queued-jobs",
      paramLabel = "N",
      description = "The masters' limit of queued jobs.")
  private int maxQueuedJobs;

  @Option(
      names = "--digest-repeats",
      paramLabel = "N",
      description = "Copies of the tracking code that a fourth view hashes, to make events costly.")
  private int digestRepeatCount;

  @Override
  void configureCluster() {
    if (clusterOptions.namesExistingCluster()) {
      throw new BenchmarkException("overload sets the admission limits, so it needs a new cluster");
    }
    clusterOptions.addMasterSetting("max-running-queries", maxRunningQueries);
    clusterOptions.addMasterSetting("max-queued-jobs", maxQueuedJobs);
  }

  @Override
  boolean needsBrokers() {
    return true;
  }

  @Override
  List<Execution> runScenario(
      TargetCluster cluster, FreightWorkload workload, Path outputDirectory, ScenarioReport report)
      throws SQLException, InterruptedException {
    List<Query> mix = workload.renderQueries(DISTINCT_QUERY_COUNT);
    List<Long> processIds = listProcessIds(cluster);
    Progress.printStep("Measuring the sustainable query rate");
    List<Execution> warmUp = saturateCluster(cluster, mix, WARM_UP_SECONDS);
    List<Execution> before = saturateCluster(cluster, mix, CALIBRATION_SECONDS);
    double sustainableRate = computeThroughput(before, 0, CALIBRATION_SECONDS);
    OverloadRun run = runOverload(cluster, workload, mix, sustainableRate);
    Progress.printStep("Measuring the query rate after the overload");
    List<Execution> after = saturateCluster(cluster, mix, CALIBRATION_SECONDS);

    report.addFigure("sustainable queries/s", sustainableRate);
    List<Execution> admitted = selectMatching(run.flood(), execution -> !execution.isRefused());
    checkQueries(run, admitted, report);
    checkStreamsAndBatch(run, report);
    report.checkAtLeast(
        "Query throughput after the overload, against before",
        computeThroughput(after, 0, CALIBRATION_SECONDS) / sustainableRate,
        0.8);
    report
        .checks()
        .add(
            Check.of(
                "No process dies",
                processIds.size() + " processes",
                processIds.equals(listProcessIds(cluster))));
    return Executions.concatenate(
        warmUp,
        before,
        admitted,
        selectMatching(run.light(), execution -> !execution.isRefused()),
        run.batch(),
        after);
  }

  private List<Execution> saturateCluster(
      TargetCluster cluster, List<Query> mix, double durationSeconds) throws InterruptedException {
    RunClock clock = new RunClock();
    return ClosedLoopDriver.runQueries(
        cluster::createClient,
        maxRunningQueries,
        mix,
        clock,
        () -> clock.getSeconds() >= durationSeconds);
  }

  private OverloadRun runOverload(
      TargetCluster cluster, FreightWorkload workload, List<Query> mix, double sustainableRate)
      throws SQLException, InterruptedException {
    // With more connections than running and queued queries, the masters refuse the excess.
    int connectionCount = 2 * (maxRunningQueries + maxQueuedJobs);
    try (SqlClient client = cluster.createClient();
        SqlClient batchClient = cluster.createClient();
        StreamWorkload streams = new StreamWorkload(cluster, streamOptions);
        OpenLoopDriver floodDriver = createUserDriver(cluster, "flooding", connectionCount);
        OpenLoopDriver lightDriver = createUserDriver(cluster, "light", maxQueuedJobs)) {
      createCostlyView(client);
      Progress.printStep("Overloading the cluster for %.0f s", overloadSeconds);
      RunClock clock = new RunClock();
      streams.startEvents(clock, seed, overloadSeconds, true);
      Future<List<Execution>> flood =
          startArrivals(floodDriver, mix, QUERY_OVERLOAD_FACTOR * sustainableRate, clock);
      Future<List<Execution>> light =
          startArrivals(lightDriver, mix, LIGHT_RATE_FRACTION * sustainableRate, clock);
      Future<List<Execution>> batch =
          Tasks.startTask(
              "batch",
              () -> workload.getNightlyJob().runRepeatedly(batchClient, clock, overloadSeconds));
      clock.sleepUntil(overloadSeconds * 0.9);
      List<String> queueReasons =
          client.mapRows(
              "SELECT queue_reason FROM system.jobs WHERE queue_reason IS NOT NULL",
              row -> row.getString(1));
      clock.sleepUntil(overloadSeconds);
      double consumedRate = streams.getVisibleEventCount() / overloadSeconds;
      Progress.printStep("Waiting until the queues and the streams' backlog are empty");
      streams.awaitCompletion();
      OverloadRun run =
          new OverloadRun(
              Tasks.awaitTask(flood),
              Tasks.awaitTask(light),
              Tasks.awaitTask(batch),
              queueReasons,
              consumedRate,
              streams.verifyViews(List.of(), 0, Double.POSITIVE_INFINITY));
      client.executeSql("DROP MATERIALIZED VIEW tracking_digests");
      return run;
    }
  }

  /**
   * The view shares the job of the other views, and lowers their rate to one that a producer
   * exceeds.
   */
  private void createCostlyView(SqlClient client) throws SQLException {
    client.executeSql(
        """
        CREATE MATERIALIZED VIEW tracking_digests AS
        SELECT window_start, window_end, max(md5(repeat(tracking_code, %d))) AS max_digest
        FROM TABLE(TUMBLE(TABLE shipment_stream, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
        GROUP BY window_start, window_end
        """
            .formatted(digestRepeatCount));
  }

  private static OpenLoopDriver createUserDriver(
      TargetCluster cluster, String userName, int connectionCount) throws SQLException {
    return new OpenLoopDriver(createUser(cluster, userName), connectionCount, Integer.MAX_VALUE);
  }

  private Future<List<Execution>> startArrivals(
      OpenLoopDriver driver, List<Query> mix, double queriesPerSecond, RunClock clock) {
    List<Double> times = OpenLoopDriver.drawArrivalTimes(seed, queriesPerSecond, overloadSeconds);
    List<Arrival> arrivals =
        IntStream.range(0, times.size())
            .mapToObj(index -> new Arrival(times.get(index), mix.get(index % mix.size())))
            .toList();
    // The queue may take as long to drain as it had to fill.
    return Tasks.startTask(
        "arrivals", () -> driver.runArrivals(arrivals, clock, 2 * overloadSeconds));
  }

  private void checkQueries(OverloadRun run, List<Execution> admitted, ScenarioReport report) {
    List<Execution> admittedLight = selectMatching(run.light(), query -> !query.isRefused());
    report.addDistribution("flooding user, admitted", summarizeLatencies(admitted));
    report.addDistribution("light user, admitted", summarizeLatencies(admittedLight));
    report.addFigure("queries/s in the overload", computeThroughput(admitted, 0, overloadSeconds));
    report.checkAtLeast(
        "Queries of the flooding user refused with 53000", run.flood().size() - admitted.size(), 1);
    report.checkAtMost(
        "Queries of the light user refused", run.light().size() - admittedLight.size(), 0);
    report.checkAtMost(
        "Median latency of the light user, against the flooding one",
        summarizeLatencies(admittedLight).p50() / summarizeLatencies(admitted).p50(),
        0.25);
    List<String> reasons = run.queueReasons();
    report
        .checks()
        .add(
            Check.of(
                "Queued queries show their reason",
                "%d, such as: %s"
                    .formatted(reasons.size(), reasons.stream().findFirst().orElse("")),
                reasons.size() >= maxQueuedJobs / 2));
    report.addFigure(
        "seconds to empty the queue",
        admitted.stream().mapToDouble(Execution::endSeconds).max().orElse(Double.NaN)
            - overloadSeconds);
  }

  private void checkStreamsAndBatch(OverloadRun run, ScenarioReport report) {
    StreamReport streams = run.streams();
    report.addDistribution("append to visible", streams.freshness());
    report.addFigure("events/s made visible", run.consumedEventsPerSecond());
    report.checkAtLeast(
        "Events offered in the overload, against those made visible",
        streams.eventCount()
            / (overloadSeconds + streams.producerLagSeconds())
            / run.consumedEventsPerSecond(),
        2);
    report.checkAtMost(
        "Seconds from the end of the overload until every event is visible",
        streams.allVisibleSeconds() - overloadSeconds,
        3 * overloadSeconds);
    report.checks().add(streams.checkExactlyOnce());
    List<Execution> batchRuns = NightlyJob.selectJobRuns(run.batch());
    report.addDistribution("batch", summarizeLatencies(batchRuns));
    report.checkAtLeast(
        "Batch runs completed in the second half of the overload",
        selectCompleted(batchRuns, overloadSeconds / 2, overloadSeconds).size(),
        1);
  }

  private static List<Long> listProcessIds(TargetCluster cluster) {
    return cluster.findLocalCluster().map(LocalCluster::listNodes).orElse(List.of()).stream()
        .map(ClusterNode::findProcess)
        .map(process -> process.map(ProcessHandle::pid).orElse(0L))
        .toList();
  }
}
