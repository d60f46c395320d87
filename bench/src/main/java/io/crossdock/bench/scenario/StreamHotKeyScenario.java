package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.IntervalOptions;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.stream.CheckpointSampler;
import io.crossdock.bench.stream.StreamOptions;
import io.crossdock.bench.stream.StreamReport;
import io.crossdock.bench.stream.StreamWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Compares the views' throughput with and without a hot key, by the time that they take to read a
 * backlog, and then measures their freshness with the hot key at a constant rate.
 */
@Command(name = "stream-hot-key", description = "Give one key half of all events.")
final class StreamHotKeyScenario extends BenchmarkCommand {
  private static final double MIN_THROUGHPUT_RATIO = 0.8;

  @Mixin private IntervalOptions interval;
  @Mixin private StreamOptions streamOptions;

  @Option(
      names = "--backlog-seconds",
      paramLabel = "S",
      description = "The size of a backlog, as a time at --event-rate.")
  private double backlogSeconds;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Measured pairs of backlogs, after one pair of warm-up.")
  private int roundCount;

  private final ScenarioReport report = new ScenarioReport();
  private final CheckpointSampler sampler = new CheckpointSampler();
  private final List<CheckpointSampler.Sample> checkpoints = new ArrayList<>();
  private final List<String> wrongResults = new ArrayList<>();

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    double hotKeyFraction = streamOptions.hotKeyFraction;
    double[] ratios = new double[roundCount];
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        SqlClient client = cluster.createClient()) {
      for (int round = 0; round <= roundCount; round++) {
        double uniformRate = measureThroughput(cluster, client, 0);
        double hotRate = measureThroughput(cluster, client, hotKeyFraction);
        if (round > 0) {
          report.addFigure("round %d, uniform (events/s)".formatted(round), uniformRate);
          report.addFigure("round %d, hot key (events/s)".formatted(round), hotRate);
          ratios[round - 1] = hotRate / uniformRate;
        }
      }
      report
          .checks()
          .add(
              Check.of(
                  "Each event of the backlogs is counted exactly once",
                  "%d backlogs".formatted(2 * roundCount + 2),
                  wrongResults));
      measureFreshness(cluster, client);
    }
    report.checkAtLeast(
        "Throughput with the hot key, relative to uniform (median)",
        Distribution.of(Arrays.stream(ratios)).p50(),
        MIN_THROUGHPUT_RATIO);
    StreamTargets.checkCheckpoints(report, checkpoints);
    return report;
  }

  /** Returns events per second. */
  private double measureThroughput(TargetCluster cluster, SqlClient client, double hotKeyFraction)
      throws SQLException, InterruptedException {
    streamOptions.hotKeyFraction = hotKeyFraction;
    try (StreamWorkload streams = new StreamWorkload(cluster, streamOptions)) {
      RunClock clock = new RunClock();
      double resumeSeconds = streams.writeBacklog(clock, seed, backlogSeconds);
      streams.awaitCompletion();
      checkpoints.addAll(sampler.readNewCheckpoints(client));
      StreamReport views = streams.verifyViews(List.of(), 0, Double.POSITIVE_INFINITY);
      wrongResults.addAll(views.failures());
      double rate = (double) views.eventCount() / (views.allVisibleSeconds() - resumeSeconds);
      Progress.printStep("Hot key fraction %.1f: %,.0f events/s", hotKeyFraction, rate);
      return rate;
    }
  }

  private void measureFreshness(TargetCluster cluster, SqlClient client)
      throws SQLException, InterruptedException {
    try (StreamWorkload streams = new StreamWorkload(cluster, streamOptions)) {
      streams.startEvents(new RunClock(), seed, interval.getEndSeconds(), true);
      streams.awaitCompletion();
      checkpoints.addAll(sampler.readNewCheckpoints(client));
      StreamTargets.checkViews(
          report, streams.verifyViews(List.of(), interval.warmupSeconds, Double.POSITIVE_INFINITY));
    }
  }
}
