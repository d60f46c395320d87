package io.crossdock.bench;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.cluster.UsageMonitor;
import io.crossdock.bench.command.AnalystOptions;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.DataOptions;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.command.IntervalOptions;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.profile.BreakdownText;
import io.crossdock.bench.profile.ClusterProfiler;
import io.crossdock.bench.profile.TimeBreakdown;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.OpenLoopDriver;
import io.crossdock.bench.query.OpenLoopDriver.Arrival;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the latency with which that of {@code bench mixed} is compared. */
@Command(
    name = "analysts",
    description = "Run the analysts' arrivals of 'bench mixed' without streams or a fault.")
final class AnalystsCommand extends BenchmarkCommand {
  private record AnalystsReport(
      MixedReport.Latencies latency,
      MixedReport.BatchTimes batch,
      UsageMonitor.Usage usage,
      List<TimeBreakdown> timeBreakdowns,
      List<Check> checks)
      implements Report {
    @Override
    public void appendText(ReportText text) {
      latency.appendText(text);
      if (batch.loaded().count() > 0) {
        batch.appendText(text);
      }
      text.addUsage(usage);
      BreakdownText.appendText(text, timeBreakdowns);
    }
  }

  @Mixin private DataOptions dataOptions;
  @Mixin private IntervalOptions interval;
  @Mixin private AnalystOptions analysts;

  @Option(
      names = "--batch",
      description = "Also run the nightly join back to back, and then once alone.")
  private boolean runsBatchJob;

  @Option(
      names = "--max-heavy-queries",
      paramLabel = "N",
      description =
          "Queue further heavy queries in the client, for an engine that needs it (default: no limit).")
  private int maxHeavyCount = Integer.MAX_VALUE;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    analysts.checkValues(interval);
    FreightWorkload workload = new FreightWorkload(dataOptions, seed);
    double endSeconds = interval.getEndSeconds();
    List<Arrival> arrivals = workload.drawArrivals(analysts.queriesPerSecond, endSeconds);
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, false);
        SqlClient client = cluster.createClient();
        OpenLoopDriver driver =
            new OpenLoopDriver(cluster::createClient, analysts.connectionCount, maxHeavyCount)) {
      if (!analysts.reusesTables) {
        workload.loadMissingTables(cluster, client);
      }
      List<Execution> statements =
          new ArrayList<>(workload.warmUpCluster(client, analysts.jitRoundCount));
      RunClock clock = new RunClock();
      ClusterProfiler profiler = new ClusterProfiler(cluster, clock);
      Future<List<Execution>> batch =
          Tasks.startTask(
              "batch",
              () ->
                  workload
                      .getNightlyJob()
                      .runRepeatedly(client, clock, runsBatchJob ? endSeconds : 0));
      Future<List<Execution>> queries =
          Tasks.startTask("arrivals", () -> driver.runArrivals(arrivals, clock, endSeconds));
      UsageMonitor.Usage usage =
          new UsageMonitor(cluster)
              .measureUsage(clock, interval.warmupSeconds, () -> clock.getSeconds() >= endSeconds);
      statements.addAll(Tasks.awaitTask(queries));
      statements.addAll(Tasks.awaitTask(batch));
      List<TimeBreakdown> breakdowns =
          profiler.summarizeRun(
              Tasks.awaitTask(queries),
              NightlyJob.selectJobRuns(Tasks.awaitTask(batch)),
              interval.warmupSeconds,
              endSeconds,
              outputDirectory);
      List<Execution> idleStatements =
          runsBatchJob ? workload.getNightlyJob().runOnce(client) : List.of();
      statements.addAll(idleStatements);
      writeStatementLog(outputDirectory, statements);
      List<Check> checks = new ArrayList<>(workload.checkResults(statements, outputDirectory));
      checks.add(Check.checkNoErrors(statements));
      return new AnalystsReport(
          MixedReport.Latencies.of(
              interval.selectMeasured(Tasks.awaitTask(queries)),
              List.of(),
              List.of(),
              Double.POSITIVE_INFINITY),
          MixedReport.BatchTimes.of(Tasks.awaitTask(batch), idleStatements, interval),
          usage,
          breakdowns,
          checks);
    }
  }
}
