package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.ProcessThrottle;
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
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Slows one worker from the end of the warm-up on. Its stream tasks must have moved by the middle
 * of the measurement, from which the freshness target applies.
 */
@Command(name = "slow-consumer", description = "Slow one worker of the streaming views 20 times.")
final class SlowConsumerScenario extends BenchmarkCommand {
  @Mixin private IntervalOptions interval;
  @Mixin private StreamOptions streamOptions;

  @Option(names = "--slowdown", paramLabel = "F", description = "The worker runs 1/F of the time.")
  private double slowdown;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    ScenarioReport report = new ScenarioReport();
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        SqlClient client = cluster.createClient();
        StreamWorkload streams = new StreamWorkload(cluster, streamOptions)) {
      ClusterNode worker = cluster.getLocalCluster().listNodes("worker").getLast();
      CheckpointSampler sampler = new CheckpointSampler();
      RunClock clock = new RunClock();
      streams.startEvents(clock, seed, interval.getEndSeconds(), true);
      clock.sleepUntil(interval.warmupSeconds);
      sampler.readNewCheckpoints(client);
      Progress.printStep("Slowing %s %.0f times", worker.name(), slowdown);
      double lastActiveSeconds;
      try (ProcessThrottle _ = new ProcessThrottle(worker, slowdown)) {
        lastActiveSeconds = findLastStreamActivity(client, worker, clock);
      }
      streams.awaitCompletion();
      StreamTargets.checkCheckpoints(report, sampler.readNewCheckpoints(client));
      report.checkAtMost(
          "Time until the slow worker has no stream task (s)",
          lastActiveSeconds - interval.warmupSeconds,
          interval.measuredSeconds / 2);
      StreamTargets.checkViews(
          report,
          streams.verifyViews(List.of(), interval.getFaultSeconds(), Double.POSITIVE_INFINITY));
    }
    return report;
  }

  /** Polls until the end of the run, and returns the last time at which stream tasks used CPU. */
  private double findLastStreamActivity(SqlClient client, ClusterNode worker, RunClock clock)
      throws SQLException, InterruptedException {
    double lastActiveSeconds = Double.NaN;
    double previousCpuSeconds = -1;
    while (clock.getSeconds() < interval.getEndSeconds()) {
      double cpuSeconds =
          StreamTargets.readStreamCpuSeconds(client).getOrDefault(worker.name(), 0.0);
      if (cpuSeconds != previousCpuSeconds) {
        lastActiveSeconds = clock.getSeconds();
      }
      previousCpuSeconds = cpuSeconds;
      clock.sleepUntil(clock.getSeconds() + 0.5);
    }
    return lastActiveSeconds;
  }
}
