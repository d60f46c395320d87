package io.crossdock.bench;

import io.crossdock.bench.cluster.CpuAssignment;
import io.crossdock.bench.cluster.FaultOptions;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.cluster.UsageMonitor;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.IntervalOptions;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.CheckpointSampler;
import io.crossdock.bench.stream.StreamOptions;
import io.crossdock.bench.stream.StreamReport;
import io.crossdock.bench.stream.StreamWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the streaming views alone. */
@Command(
    name = "stream",
    description = "Run the streaming views alone: freshness, recovery and events per CPU-second.")
final class StreamCommand extends BenchmarkCommand {
  /** {@code eventsPerCpuSecond} divides by the CPU time of the master and worker processes. */
  record Result(
      StreamReport streams,
      Distribution checkpoints,
      Map<String, Distribution> viewQueries,
      UsageMonitor.Usage usage,
      double eventsPerSecond,
      double eventsPerCpuSecond,
      List<Check> checks)
      implements Report {
    @Override
    public void appendText(ReportText text) {
      streams.appendText(text);
      text.addDistributionHeader("Durations (s)");
      text.addDistribution("checkpoints", checkpoints);
      viewQueries.forEach((view, latencies) -> text.addDistribution("scan of " + view, latencies));
      text.addHeading("Throughput");
      text.addValue("events per second", "%,.0f".formatted(eventsPerSecond));
      text.addValue("events per CPU-second", "%,.0f".formatted(eventsPerCpuSecond));
      text.addUsage(usage);
      text.addCounters(usage);
    }
  }

  @Mixin private IntervalOptions interval;
  @Mixin private StreamOptions streamOptions;
  @Mixin private FaultOptions faultOptions;

  @Option(
      names = "--unthrottled",
      description =
          "Write the same events as fast as possible, with no fault and no freshness check.")
  private boolean isUnthrottled;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        StreamWorkload streams = new StreamWorkload(cluster, streamOptions)) {
      if (!isUnthrottled) {
        faultOptions.checkTarget(cluster);
      }
      Progress.printStep("Writing %.0f s of events", interval.getEndSeconds());
      CpuAssignment.pinThisProcess(cluster.getCpus().driverCpus());
      faultOptions.waitForStartTime();
      RunClock clock = new RunClock();
      double beginSeconds = isUnthrottled ? 0 : interval.warmupSeconds;
      streams.startEvents(clock, seed, interval.getEndSeconds(), !isUnthrottled);
      Future<Double> fault =
          Tasks.startTask(
              "fault",
              () ->
                  isUnthrottled
                      ? Double.POSITIVE_INFINITY
                      : faultOptions.injectFault(cluster, clock, interval.getFaultSeconds()));
      AtomicBoolean isComplete = new AtomicBoolean();
      Future<UsageMonitor.Usage> usageFuture =
          Tasks.startTask(
              "usage",
              () -> new UsageMonitor(cluster).measureUsage(clock, beginSeconds, isComplete::get));
      streams.awaitCompletion();
      isComplete.set(true);
      UsageMonitor.Usage usage = Tasks.awaitTask(usageFuture);
      double faultSeconds = Tasks.awaitTask(fault);
      CpuAssignment.pinThisProcess(cluster.getCpus().allCpus());
      StreamReport report = streams.verifyViews(List.of(), beginSeconds, faultSeconds);

      List<Check> checks = new ArrayList<>(List.of(report.checkExactlyOnce()));
      if (!isUnthrottled) {
        checks.addAll(report.checkTimeliness());
      }
      double measuredEventCount =
          (double) report.eventCount() * (1 - beginSeconds / interval.getEndSeconds());
      double cpuSeconds =
          Stream.of("master", "worker")
              .mapToDouble(role -> usage.cpuSecondsByRole().getOrDefault(role, Double.NaN))
              .sum();
      return new Result(
          report,
          measureCheckpoints(cluster),
          streams.getProbes().summarizeLatencies(beginSeconds),
          usage,
          (double) report.eventCount() / report.allVisibleSeconds(),
          measuredEventCount / cpuSeconds,
          checks);
    }
  }

  private static Distribution measureCheckpoints(TargetCluster cluster) throws SQLException {
    try (SqlClient client = cluster.createClient()) {
      return Distribution.of(
          new CheckpointSampler()
              .readNewCheckpoints(client).stream()
                  .filter(CheckpointSampler.Sample::isCompleted)
                  .mapToDouble(CheckpointSampler.Sample::durationSeconds));
    }
  }
}
