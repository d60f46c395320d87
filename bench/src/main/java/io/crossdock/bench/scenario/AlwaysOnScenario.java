package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.ResourceSampler;
import io.crossdock.bench.cluster.ResourceSampler.Resource;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.DataOptions;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.OpenLoopDriver;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.CheckpointSampler;
import io.crossdock.bench.stream.StreamOptions;
import io.crossdock.bench.stream.StreamReport;
import io.crossdock.bench.stream.StreamWorkload;
import io.crossdock.bench.stream.ViewProbes;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs the mixed workload over a month of event time, while one client keeps a result open, and
 * checks that the use of each resource levels off.
 */
@Command(
    name = "always-on",
    description =
        "Run the mixed workload over a month of event time, and check that nothing grows.")
final class AlwaysOnScenario extends BenchmarkCommand {
  private static final int SAMPLE_COUNT = 40;
  private static final int BATCH_RUN_COUNT = 32;
  private static final int CONNECTION_COUNT = 8;
  private static final double VIEW_QUERY_INTERVAL_SECONDS = 2;

  /** The limit of the last quarter relative to the second. Linear growth gives 2. */
  private static final double MAX_GROWTH = 1.5;

  private static final String CHECKPOINT_SERIES = "checkpoint_seconds";
  private static final String VIEW_QUERY_SERIES = "view_query_seconds";

  @Mixin private DataOptions dataOptions;
  @Mixin private StreamOptions streamOptions;

  @Option(names = "--measured-seconds", paramLabel = "S", description = "Length of the run.")
  private double durationSeconds;

  @Option(
      names = "--query-rate",
      paramLabel = "F",
      description = "Poisson arrivals of analysts' queries per second.")
  private double queriesPerSecond;

  private final ScenarioReport report = new ScenarioReport();
  private final TimeSeries series = new TimeSeries();

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    FreightWorkload workload = new FreightWorkload(dataOptions, seed);
    List<Execution> statements = new ArrayList<>();
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        SqlClient client = cluster.createClient()) {
      ResourceSampler resources = new ResourceSampler(cluster.getLocalCluster());
      workload.loadTables(client);
      statements.addAll(workload.warmUpCluster(client, 1));
      statements.addAll(runLoad(cluster, workload, resources));
    }
    series.writeTable(outputDirectory.resolve("samples.tsv"));
    writeStatementLog(outputDirectory, statements);
    report.checks().addAll(workload.checkResults(statements, outputDirectory));
    report.checks().add(Check.checkNoErrors(statements));
    for (Resource resource : Resource.values()) {
      // The views and the history table keep every event, so their size must grow.
      compareQuarters(
          getSeriesName(resource),
          Distribution::max,
          resource == Resource.BLOB_MB ? Double.POSITIVE_INFINITY : MAX_GROWTH);
    }
    compareQuarters(CHECKPOINT_SERIES, Distribution::p50, MAX_GROWTH);
    compareQuarters(VIEW_QUERY_SERIES, Distribution::p50, MAX_GROWTH);
    report.addDistribution("checkpoints", series.summarize(CHECKPOINT_SERIES, 0, durationSeconds));
    return report;
  }

  private List<Execution> runLoad(
      TargetCluster cluster, FreightWorkload workload, ResourceSampler resources)
      throws IOException, SQLException, InterruptedException {
    try (StreamWorkload streams = new StreamWorkload(cluster, streamOptions);
        OpenLoopDriver driver =
            new OpenLoopDriver(cluster::createClient, CONNECTION_COUNT, Integer.MAX_VALUE)) {
      List<OpenLoopDriver.Arrival> arrivals =
          workload.drawArrivals(queriesPerSecond, durationSeconds);
      RunClock clock = new RunClock();
      streams.startEvents(clock, seed, durationSeconds, true);
      ViewProbes probes = streams.getProbes();
      List<Future<List<Execution>>> clients =
          List.of(
              Tasks.startTask(
                  "arrivals", () -> driver.runArrivals(arrivals, clock, durationSeconds)),
              Tasks.startTask("batch", () -> runBatchJobs(cluster, workload, clock)),
              Tasks.startTask("view-queries", () -> runViewQueries(cluster, probes, clock)),
              Tasks.startTask("open-result", () -> holdOpenResult(cluster, probes, clock)));
      sampleCluster(cluster, resources, clock);
      List<Execution> statements = new ArrayList<>();
      for (Future<List<Execution>> client : clients) {
        statements.addAll(Tasks.awaitTask(client));
      }
      streams.awaitCompletion();
      StreamReport views = streams.verifyViews(List.of(), 0, Double.POSITIVE_INFINITY);
      report.addDistribution("append to visible", views.freshness());
      report.checks().add(views.checkExactlyOnce());
      report.checks().addAll(views.checkTimeliness());
      report.checkAtLeast(
          "Late events that changed an existing window",
          (double) probes.countLateEventsAfterStart(views.eventCount()),
          1);
      return statements;
    }
  }

  private List<Execution> runBatchJobs(
      TargetCluster cluster, FreightWorkload workload, RunClock clock) throws InterruptedException {
    List<Execution> executions = new ArrayList<>();
    try (SqlClient client = cluster.createClient()) {
      for (int run = 0; run < BATCH_RUN_COUNT; run++) {
        clock.sleepUntil(durationSeconds * run / BATCH_RUN_COUNT);
        executions.addAll(
            workload.getNightlyJob().runOnce(client, clock, Double.POSITIVE_INFINITY));
      }
    }
    return executions;
  }

  private List<Execution> runViewQueries(TargetCluster cluster, ViewProbes probes, RunClock clock)
      throws InterruptedException {
    List<Execution> executions = new ArrayList<>();
    try (SqlClient client = cluster.createClient()) {
      while (clock.getSeconds() < durationSeconds) {
        executions.addAll(probes.queryRecentWindows(client));
        clock.sleepUntil(clock.getSeconds() + VIEW_QUERY_INTERVAL_SECONDS);
      }
    }
    executions.forEach(execution ->
        series.addValue(
            VIEW_QUERY_SERIES, execution.startSeconds(), execution.getLatencySeconds()));
    return executions;
  }

  private List<Execution> holdOpenResult(TargetCluster cluster, ViewProbes probes, RunClock clock)
      throws SQLException, InterruptedException {
    clock.sleepUntil(durationSeconds / 8);
    try (SqlClient client = cluster.createClient()) {
      probes.holdOpenResult(client, durationSeconds);
    }
    return List.of();
  }

  private void sampleCluster(TargetCluster cluster, ResourceSampler resources, RunClock clock)
      throws IOException, SQLException, InterruptedException {
    CheckpointSampler checkpoints = new CheckpointSampler();
    long abortedCount = 0;
    try (SqlClient client = cluster.createClient()) {
      for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        double seconds = durationSeconds * (sample + 0.5) / SAMPLE_COUNT;
        clock.sleepUntil(seconds);
        StringBuilder line = new StringBuilder();
        resources
            .sampleResources(client)
            .forEach((resource, value) -> {
              series.addValue(getSeriesName(resource), seconds, value);
              line.append(" %s=%.1f".formatted(getSeriesName(resource), value));
            });
        List<CheckpointSampler.Sample> ended = checkpoints.readNewCheckpoints(client);
        abortedCount += ended.stream().filter(checkpoint -> !checkpoint.isCompleted()).count();
        DoubleStream durations =
            ended.stream()
                .mapToDouble(CheckpointSampler.Sample::durationSeconds)
                .peek(duration -> series.addValue(CHECKPOINT_SERIES, seconds, duration));
        Progress.printStep(
            "%.0f s:%s %s=%.2f",
            seconds, line, CHECKPOINT_SERIES, Distribution.of(durations).p50());
      }
    }
    report.checkAtMost("Aborted checkpoints", (double) abortedCount, 0);
  }

  private void compareQuarters(
      String name, Function<Distribution, Double> statistic, double maxGrowth) {
    double quarterSeconds = durationSeconds / 4;
    double second = statistic.apply(series.summarize(name, quarterSeconds, 2 * quarterSeconds));
    double last = statistic.apply(series.summarize(name, 3 * quarterSeconds, durationSeconds));
    report.addFigure(name + ", second quarter", second);
    report.addFigure(name + ", last quarter", last);
    if (Double.isFinite(maxGrowth)) {
      report.checkAtMost("Growth of " + name, last / second, maxGrowth);
    }
  }

  private static String getSeriesName(Resource resource) {
    return resource.name().toLowerCase(Locale.ROOT);
  }
}
