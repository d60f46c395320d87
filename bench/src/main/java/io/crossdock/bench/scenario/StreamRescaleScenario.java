package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.IntervalOptions;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.stream.CheckpointSampler;
import io.crossdock.bench.stream.StreamOptions;
import io.crossdock.bench.stream.StreamWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * Under load, and a third of the measurement apart: doubles the workers, gives each view one key
 * group per worker, and drains a worker.
 */
@Command(
    name = "stream-rescale",
    description = "Add workers, change the views' parallelism and drain a worker, under load.")
final class StreamRescaleScenario extends BenchmarkCommand {
  private static final double MIN_RELATIVE_SHARE = 0.5;
  private static final double MAX_DRAIN_SECONDS = 10;

  @Mixin private IntervalOptions interval;
  @Mixin private StreamOptions streamOptions;

  private final ScenarioReport report = new ScenarioReport();

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        SqlClient client = cluster.createClient();
        StreamWorkload streams = new StreamWorkload(cluster, streamOptions)) {
      LocalCluster nodes = cluster.getLocalCluster();
      int workerCount = 2 * nodes.listNodes("worker").size();
      RunClock clock = new RunClock();
      streams.startEvents(clock, seed, interval.getEndSeconds(), true);

      clock.sleepUntil(interval.warmupSeconds);
      Progress.printStep("Growing the cluster to %d workers", workerCount);
      nodes.startCluster(List.of("--workers=" + workerCount));
      checkShares("after adding workers", client, clock, getPhaseEndSeconds(1));

      Progress.printStep("Setting the views' parallelism to %d", workerCount);
      streams.executeForEachView(
          "ALTER MATERIALIZED VIEW %s SET (parallelism = " + workerCount + ")");
      checkShares("after changing the parallelism", client, clock, getPhaseEndSeconds(2));

      drainWorker(nodes.listNodes("worker").getFirst(), clock);
      streams.awaitCompletion();
      StreamTargets.checkCheckpoints(report, new CheckpointSampler().readNewCheckpoints(client));
      report.checkAtMost(
          "Tasks that restarted after a failure",
          (double)
              client
                  .executeSql(
                      "SELECT max(retried_task_count) FROM system.jobs WHERE kind = 'stream'")
                  .getLong(0, 0),
          0);
      StreamTargets.checkViews(
          report, streams.verifyViews(List.of(), interval.warmupSeconds, Double.POSITIVE_INFINITY));
    }
    return report;
  }

  private double getPhaseEndSeconds(int phase) {
    return interval.warmupSeconds + interval.measuredSeconds * phase / 3;
  }

  /**
   * Compares the workers' stream CPU time in the second half of the time until {@code endSeconds}.
   */
  private void checkShares(String phaseName, SqlClient client, RunClock clock, double endSeconds)
      throws SQLException, InterruptedException {
    clock.sleepUntil((clock.getSeconds() + endSeconds) / 2);
    Map<String, Double> before = StreamTargets.readStreamCpuSeconds(client);
    clock.sleepUntil(endSeconds);
    Map<String, Double> increases = new HashMap<>(StreamTargets.readStreamCpuSeconds(client));
    before.forEach((name, seconds) -> increases.merge(name, -seconds, Double::sum));
    var statistics =
        increases.values().stream().mapToDouble(Double::doubleValue).summaryStatistics();
    report.checkAtLeast(
        "Least stream CPU of a worker, relative to the mean, " + phaseName,
        statistics.getMin() / statistics.getAverage(),
        MIN_RELATIVE_SHARE);
  }

  private void drainWorker(ClusterNode worker, RunClock clock) throws InterruptedException {
    Progress.printStep("Draining %s", worker.name());
    double startSeconds = clock.getSeconds();
    LocalCluster.signalNode(worker, "TERM");
    while (worker.findProcess().flatMap(process -> process.info().command()).isPresent()) {
      clock.sleepUntil(clock.getSeconds() + 0.05);
    }
    report.checkAtMost("SIGTERM to exit (s)", clock.getSeconds() - startSeconds, MAX_DRAIN_SECONDS);
  }
}
