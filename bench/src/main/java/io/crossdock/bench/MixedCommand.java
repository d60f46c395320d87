package io.crossdock.bench;

import io.crossdock.bench.cluster.CpuAssignment;
import io.crossdock.bench.cluster.FaultOptions;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.cluster.UsageMonitor;
import io.crossdock.bench.command.AnalystOptions;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.DataOptions;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.command.IntervalOptions;
import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.DuckDb;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.profile.BreakdownText;
import io.crossdock.bench.profile.ClusterProfiler;
import io.crossdock.bench.profile.TimeBreakdown;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.OpenLoopDriver;
import io.crossdock.bench.query.OpenLoopDriver.Arrival;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.CheckedSteps;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import io.crossdock.bench.stream.DashboardLoad;
import io.crossdock.bench.stream.RemoteProducer;
import io.crossdock.bench.stream.StreamOptions;
import io.crossdock.bench.stream.StreamReport;
import io.crossdock.bench.stream.StreamWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Runs the main job: analysts, streaming views and the nightly join together, with a worker kill.
 */
@Command(
    name = "mixed",
    description =
        "Run analysts' SQL, streaming views and the nightly join together, kill a worker, and verify every result.")
final class MixedCommand extends BenchmarkCommand {
  private static final int DASHBOARD_CONNECTION_COUNT = 40;
  private static final int DUCKDB_CONCURRENCY = 4;
  private static final double PROGRESS_INTERVAL_SECONDS = 10;

  /** What happened while the cluster was under load. */
  private record LoadRun(
      List<Execution> queries,
      List<Execution> dashboardQueries,
      List<Execution> batchStatements,
      double faultSeconds,
      UsageMonitor.@Nullable Usage usage,
      List<TimeBreakdown> timeBreakdowns,
      @Nullable StreamReport streams) {}

  private final CheckedSteps steps = new CheckedSteps();

  @Mixin private DataOptions dataOptions;
  @Mixin private IntervalOptions interval;
  @Mixin private StreamOptions streamOptions;
  @Mixin private FaultOptions faultOptions;
  @Mixin private AnalystOptions analysts;

  @Option(
      names = "--remote-producer",
      description = "Leave the events to 'bench produce' on another machine. Needs --start-time.")
  private boolean hasRemoteProducer;

  @Option(
      names = "--live-query-fraction",
      paramLabel = "F",
      description = "Fraction of the queries that read the views and the history table.")
  private double liveQueryFraction;

  @Option(
      names = "--dashboard-rate",
      paramLabel = "F",
      description =
          "Dashboard queries per second, over up to 30 days that end now (default: 0). Needs --history-sink.")
  private double dashboardQueriesPerSecond;

  @Option(
      names = "--idle-queries",
      paramLabel = "N",
      description = "Measured queries that are repeated serially on the idle cluster.")
  private int idleQueryCount;

  @Option(
      names = "--idle-batch-runs",
      paramLabel = "N",
      description = "Runs of the batch job on the idle cluster.")
  private int idleBatchRunCount;

  @Option(
      names = "--max-batch-slowdown",
      paramLabel = "F",
      description = "Limit of the batch job's median time under load, relative to alone.")
  private double maxBatchSlowdown;

  @Option(
      names = "--duckdb",
      description = "Also run the analysts' load on DuckDB alone, on the workers' CPUs.")
  private boolean comparesDuckDb;

  @Option(
      names = "--duckdb-serial",
      arity = "1",
      paramLabel = "true|false",
      description =
          "With --duckdb, run the measured queries one at a time instead of at their arrival times.")
  private boolean isDuckDbSerial;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    analysts.checkValues(interval);
    if (comparesDuckDb && dataOptions.getHistoryParts().partCount() > 1) {
      throw new BenchmarkException("--duckdb needs --history-parts 1");
    }
    if (!(dashboardQueriesPerSecond >= 0 && Double.isFinite(dashboardQueriesPerSecond))) {
      throw new BenchmarkException(
          "--dashboard-rate is %s, but must be finite and not negative"
              .formatted(dashboardQueriesPerSecond));
    }
    if (dashboardQueriesPerSecond > 0
        && (!streamOptions.hasHistorySink || dataOptions.getHistoryParts().partCount() > 1)) {
      throw new BenchmarkException(
          "--dashboard-rate needs --history-sink true and --history-parts 1");
    }
    FreightWorkload workload = new FreightWorkload(dataOptions, seed);
    List<Arrival> arrivals =
        workload.drawArrivals(analysts.queriesPerSecond, interval.getEndSeconds());
    DashboardLoad dashboards =
        new DashboardLoad(seed, dashboardQueriesPerSecond, interval.getEndSeconds());
    if (dashboardQueriesPerSecond > 0) {
      Progress.printStep("Computing the dashboards' totals with DuckDB");
      try (DuckDb oracle = workload.openOracle(outputDirectory)) {
        dashboards.computeHistoryTotals(oracle);
      }
    }
    List<Execution> setupStatements;
    List<Execution> idleStatements;
    LoadRun run;
    CpuAssignment cpus;
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        SqlClient client = cluster.createClient()) {
      faultOptions.checkTarget(cluster);
      cpus = cluster.getCpus();
      if (!analysts.reusesTables) {
        workload.loadMissingTables(cluster, client);
      }
      setupStatements = workload.warmUpCluster(client, analysts.jitRoundCount);
      run = runLoad(cluster, workload, arrivals, dashboards, outputDirectory);
      idleStatements = runOnIdleCluster(client, workload, run.queries());
    }
    List<Execution> statements =
        Stream.of(
                run.queries(),
                run.dashboardQueries(),
                run.batchStatements(),
                setupStatements,
                idleStatements)
            .flatMap(List::stream)
            .toList();
    writeStatementLog(outputDirectory, statements);
    List<Execution> duckDbQueries =
        comparesDuckDb
            ? steps
                .runStep(
                    "DuckDB runs the analysts' load",
                    () ->
                        runOnDuckDb(
                            workload.getDataset(),
                            arrivals,
                            interval.selectMeasured(run.queries()),
                            cpus,
                            outputDirectory))
                .orElse(List.of())
            : List.of();

    MixedReport.BatchTimes batch =
        MixedReport.BatchTimes.of(run.batchStatements(), idleStatements, interval);
    List<Check> checks =
        new ArrayList<>(
            steps
                .runStep(
                    "The results are compared with DuckDB's",
                    () -> workload.checkResults(statements, outputDirectory))
                .orElse(List.of()));
    checks.add(Check.checkNoErrors(statements));
    StreamReport streams = run.streams();
    if (streams != null) {
      checks.add(streams.checkExactlyOnce());
      checks.addAll(streams.checkTimeliness());
    }
    checks.add(batch.checkProgress(maxBatchSlowdown));
    checks.addAll(steps.listFailedChecks());
    return new MixedReport(
        MixedReport.Latencies.of(
            interval.selectMeasured(run.queries()),
            idleStatements,
            duckDbQueries,
            run.faultSeconds()),
        Distribution.ofLatencies(interval.selectMeasured(run.dashboardQueries()).stream()),
        batch,
        streams,
        run.usage(),
        run.timeBreakdowns(),
        checks);
  }

  private LoadRun runLoad(
      TargetCluster cluster,
      FreightWorkload workload,
      List<Arrival> staticArrivals,
      DashboardLoad dashboards,
      Path outputDirectory)
      throws SQLException, InterruptedException {
    StreamWorkload streams =
        new StreamWorkload(
            cluster,
            streamOptions,
            hasRemoteProducer
                ? new RemoteProducer(cluster.getBootstrapServers(), faultOptions.requireStartTime())
                : null);
    try (OpenLoopDriver driver =
            new OpenLoopDriver(cluster::createClient, analysts.connectionCount, Integer.MAX_VALUE);
        OpenLoopDriver dashboardDriver =
            new OpenLoopDriver(
                cluster::createClient,
                dashboardQueriesPerSecond > 0 ? DASHBOARD_CONNECTION_COUNT : 0,
                Integer.MAX_VALUE);
        SqlClient batchClient = cluster.createClient()) {
      Progress.printStep(
          "Running the load: %.0f s of warm-up, then %.0f s measured",
          interval.warmupSeconds, interval.measuredSeconds);
      CpuAssignment.pinThisProcess(cluster.getCpus().driverCpus());
      faultOptions.waitForStartTime();
      RunClock clock = new RunClock();
      ClusterProfiler profiler = new ClusterProfiler(cluster, clock);
      double endSeconds = interval.getEndSeconds();
      streams.startEvents(clock, seed, endSeconds, true);
      List<Arrival> arrivals = insertLiveQueries(staticArrivals, streams);
      Future<List<Execution>> queries =
          Tasks.startTask("arrivals", () -> driver.runArrivals(arrivals, clock, endSeconds));
      Future<List<Execution>> refreshes =
          Tasks.startTask(
              "dashboards",
              () -> dashboardDriver.runArrivals(dashboards.getArrivals(), clock, endSeconds));
      Future<List<Execution>> batch =
          Tasks.startTask(
              "batch",
              () -> workload.getNightlyJob().runRepeatedly(batchClient, clock, endSeconds));
      Future<Double> fault =
          Tasks.startTask(
              "fault", () -> faultOptions.injectFault(cluster, clock, interval.getFaultSeconds()));
      Future<UsageMonitor.Usage> usage =
          Tasks.startTask(
              "usage",
              () ->
                  new UsageMonitor(cluster)
                      .measureUsage(
                          clock, interval.warmupSeconds, () -> clock.getSeconds() >= endSeconds));
      for (double seconds = PROGRESS_INTERVAL_SECONDS;
          seconds < endSeconds;
          seconds += PROGRESS_INTERVAL_SECONDS) {
        clock.sleepUntil(seconds);
        Progress.printStep(
            "%3.0f of %.0f s: %d of %d queries done, %,d events visible",
            seconds,
            endSeconds,
            driver.getCompletedCount(),
            arrivals.size(),
            streams.getVisibleEventCount());
      }
      List<Execution> executions = Tasks.awaitTask(queries);
      List<Execution> dashboardQueries = Tasks.awaitTask(refreshes);
      List<Execution> batchStatements = Tasks.awaitTask(batch);
      List<TimeBreakdown> breakdowns =
          steps
              .runStep(
                  "The system tables show where the time goes",
                  () -> summarizeProfile(profiler, executions, batchStatements, outputDirectory))
              .orElse(List.of());
      double faultSeconds =
          steps
              .runStep("The fault is injected and repaired", () -> Tasks.awaitTask(fault))
              .orElse(interval.getFaultSeconds());
      StreamReport streamReport =
          steps
              .runStep(
                  "The producer finishes, and the views are compared with its events",
                  () -> {
                    streams.awaitCompletion();
                    CpuAssignment.pinThisProcess(cluster.getCpus().allCpus());
                    streams.addDashboardChecks(dashboards, dashboardQueries);
                    return streams.verifyViews(executions, interval.warmupSeconds, faultSeconds);
                  })
              .orElse(null);
      return new LoadRun(
          executions,
          dashboardQueries,
          batchStatements,
          faultSeconds,
          steps.runStep("The usage is measured", () -> Tasks.awaitTask(usage)).orElse(null),
          breakdowns,
          streamReport);
    } finally {
      steps.runStep(
          "The views and the topic are dropped",
          () -> {
            streams.close();
            return true;
          });
    }
  }

  /** Also writes the tables to a file, which survives an interruption of the checks. */
  private List<TimeBreakdown> summarizeProfile(
      ClusterProfiler profiler,
      List<Execution> queries,
      List<Execution> batchStatements,
      Path outputDirectory)
      throws IOException, InterruptedException {
    List<TimeBreakdown> breakdowns =
        profiler.summarizeRun(
            queries,
            NightlyJob.selectJobRuns(batchStatements),
            interval.warmupSeconds,
            interval.getEndSeconds(),
            outputDirectory);
    ReportText text = new ReportText();
    BreakdownText.appendText(text, breakdowns);
    Files.writeString(outputDirectory.resolve("time-breakdown.txt"), text.toString());
    return breakdowns;
  }

  /** Replaces evenly spaced arrivals, so that the other queries are those of a run without any. */
  private List<Arrival> insertLiveQueries(List<Arrival> arrivals, StreamWorkload streams) {
    List<Arrival> result = new ArrayList<>();
    for (Arrival arrival : arrivals) {
      boolean isLive =
          (int) ((result.size() + 1) * liveQueryFraction)
              > (int) (result.size() * liveQueryFraction);
      result.add(
          isLive
              ? new Arrival(arrival.seconds(), streams.renderLiveQuery(arrival.seconds()))
              : arrival);
    }
    return result;
  }

  /** Repeats queries from the fault onwards first, because those are compared one by one. */
  private List<Execution> runOnIdleCluster(
      SqlClient client, FreightWorkload workload, List<Execution> queries) {
    Progress.printStep("Repeating queries and the nightly join on the idle cluster");
    List<Execution> executions = new ArrayList<>();
    interval.selectMeasured(queries).stream()
        .sorted(
            Comparator.comparing(
                execution -> execution.startSeconds() < interval.getFaultSeconds()))
        .map(Execution::query)
        .filter(query -> !query.queryClass().equals(StreamWorkload.LIVE_QUERY_CLASS))
        .limit(idleQueryCount)
        .forEachOrdered(query -> executions.add(Execution.runQuery(client, query)));
    for (int index = 0; index < idleBatchRunCount; index++) {
      executions.addAll(workload.getNightlyJob().runOnce(client));
    }
    return executions;
  }

  /** DuckDB's best configuration for this load is 4 concurrent queries, of which 1 is heavy. */
  private List<Execution> runOnDuckDb(
      Dataset dataset,
      List<Arrival> arrivals,
      List<Execution> measuredQueries,
      CpuAssignment cpus,
      Path outputDirectory)
      throws SQLException, IOException, InterruptedException {
    Progress.printStep("Running the analysts' load on DuckDB alone");
    CpuAssignment.pinThisProcess(cpus.engineCpus());
    try (DuckDb duckDb =
            new DuckDb(dataset, cpus.engineCpus().size(), outputDirectory.resolve("duckdb-spill"));
        OpenLoopDriver driver = new OpenLoopDriver(duckDb::createClient, DUCKDB_CONCURRENCY, 1)) {
      if (!isDuckDbSerial) {
        return interval.selectMeasured(
            driver.runArrivals(arrivals, new RunClock(), interval.getEndSeconds()));
      }
      try (SqlClient client = duckDb.createClient()) {
        return measuredQueries.stream()
            .map(Execution::query)
            .filter(query -> !query.queryClass().equals(StreamWorkload.LIVE_QUERY_CLASS))
            .map(query -> Execution.runQuery(client, query))
            .toList();
      }
    } finally {
      CpuAssignment.pinThisProcess(cpus.allCpus());
    }
  }
}
