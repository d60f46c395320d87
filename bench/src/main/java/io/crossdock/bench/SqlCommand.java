package io.crossdock.bench;

import io.crossdock.bench.cluster.CpuAssignment;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.FreightGenerator;
import io.crossdock.bench.data.QueryRenderer;
import io.crossdock.bench.data.TpchGenerator;
import io.crossdock.bench.query.DuckDb;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.NightlyJob;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times serial statements on the cluster and on DuckDB, alternately and on the same CPUs. */
@Command(
    name = "sql",
    description = "Time the freight templates, the nightly join and TPC-H serially, beside DuckDB.")
final class SqlCommand extends BenchmarkCommand {
  enum Workload {
    FREIGHT,
    NIGHTLY,
    TPCH
  }

  /** The times of one statement, or the sums of a workload's medians and maximums. */
  record Timing(
      String name,
      double medianSeconds,
      double maxSeconds,
      double duckdbMedianSeconds,
      double duckdbMaxSeconds) {}

  record WorkloadTimings(Workload workload, List<Timing> statements, Timing total) {}

  record Result(List<WorkloadTimings> workloads, List<Check> checks) implements Report {
    @Override
    public void appendText(ReportText text) {
      for (WorkloadTimings timings : workloads) {
        text.addHeading(
            timings.workload().name().toLowerCase(Locale.ROOT) + " (s)",
            "median",
            "max",
            "DuckDB",
            "max",
            "ratio");
        Stream.concat(timings.statements().stream(), Stream.of(timings.total()))
            .forEach(timing ->
                text.addRow(
                    timing.name(),
                    DoubleStream.of(
                            timing.medianSeconds(),
                            timing.maxSeconds(),
                            timing.duckdbMedianSeconds(),
                            timing.duckdbMaxSeconds(),
                            timing.medianSeconds() / timing.duckdbMedianSeconds())
                        .mapToObj(ReportText::formatNumber)
                        .toList()));
      }
    }
  }

  /** One statement on both engines. */
  private record Pair(Execution actual, Execution duckDb) {}

  @Mixin private DataOptions dataOptions;

  @Option(
      names = "--workloads",
      split = ",",
      paramLabel = "freight|nightly|tpch",
      defaultValue = "freight,nightly,tpch",
      description = "Default: all three.")
  private Set<Workload> workloads;

  @Option(names = "--tpch-scale", paramLabel = "F", description = "TPC-H scale factor.")
  private double tpchScale;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      defaultValue = "3",
      description = "Measured rounds (default: 3).")
  private int roundCount;

  @Option(
      names = "--warmup-rounds",
      paramLabel = "N",
      defaultValue = "2",
      description = "Earlier rounds that are only checked (default: 2).")
  private int warmupRoundCount;

  @Option(
      names = "--statements",
      paramLabel = "REGEX",
      defaultValue = "",
      description = "Run only the queries whose name contains a match.")
  private Pattern namePattern;

  private final List<Execution> executions = new ArrayList<>();
  private final List<String> wrongResults = new ArrayList<>();

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    if (dataOptions.getHistoryParts().partCount() > 1) {
      throw new BenchmarkException("'bench sql' needs --history-parts 1");
    }
    Map<Workload, Dataset> datasets = new EnumMap<>(Workload.class);
    for (Workload workload : workloads) {
      datasets.put(
          workload,
          workload == Workload.TPCH
              ? TpchGenerator.openDataset(dataOptions.getDataDirectory(), tpchScale)
              : FreightGenerator.openDataset(
                  dataOptions.getDataDirectory(), dataOptions.getFreightModel()));
    }
    List<WorkloadTimings> timings = new ArrayList<>();
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, false);
        SqlClient client = cluster.createClient()) {
      List<Integer> engineCpus = cluster.getCpus().engineCpus();
      CpuAssignment.pinThisProcess(engineCpus);
      Set<Dataset> loadedDatasets = new HashSet<>();
      for (Map.Entry<Workload, Dataset> entry : datasets.entrySet()) {
        if (loadedDatasets.add(entry.getValue())) {
          entry.getValue().loadTables(client, dataOptions.serverDataLocation);
        }
        try (DuckDb duckDb =
            new DuckDb(
                entry.getValue(), engineCpus.size(), outputDirectory.resolve("duckdb-spill"))) {
          timings.add(runWorkload(entry.getKey(), client, duckDb, outputDirectory));
        }
      }
    }
    writeStatementLog(outputDirectory, executions);
    long answerCount =
        executions.stream()
            .filter(execution ->
                execution.result() != null
                    && execution.query().sql().matches("(?i)(select|with).*"))
            .count();
    return new Result(
        timings,
        List.of(
            Check.of("Every answer equals DuckDB's", answerCount + " compared", wrongResults),
            Check.checkNoErrors(executions)));
  }

  private WorkloadTimings runWorkload(
      Workload workload, SqlClient client, DuckDb duckDb, Path outputDirectory)
      throws SQLException, IOException {
    QueryRenderer renderer = new QueryRenderer(dataOptions.getFreightModel(), seed);
    Map<String, List<Pair>> pairsByName = new LinkedHashMap<>();
    try (SqlClient duckDbClient = duckDb.createClient()) {
      for (int round = 0; round < warmupRoundCount + roundCount; round++) {
        Progress.printStep(
            "%s: round %d of %d",
            workload.name().toLowerCase(Locale.ROOT), round + 1, warmupRoundCount + roundCount);
        List<Pair> pairs =
            switch (workload) {
              case FREIGHT -> runQueries(renderer.renderRound(), client, duckDbClient);
              case TPCH -> runQueries(TpchGenerator.listQueries(tpchScale), client, duckDbClient);
              case NIGHTLY ->
                  runNightlyJob(client, duckDb, outputDirectory.resolve("enriched_events.parquet"));
            };
        if (round >= warmupRoundCount) {
          pairs.forEach(pair ->
              pairsByName
                  .computeIfAbsent(pair.actual().query().name(), _ -> new ArrayList<>())
                  .add(pair));
        }
      }
    }
    return summarizePairs(workload, pairsByName);
  }

  private List<Pair> runQueries(List<Query> allQueries, SqlClient client, SqlClient duckDbClient) {
    List<Query> queries =
        allQueries.stream().filter(query -> namePattern.matcher(query.name()).find()).toList();
    List<Execution> actualRuns =
        queries.stream().map(query -> Execution.runQuery(client, query)).toList();
    executions.addAll(actualRuns);
    List<Pair> pairs = new ArrayList<>();
    for (Execution actual : actualRuns) {
      Execution expected = Execution.runQuery(duckDbClient, actual.query());
      if (expected.result() == null) {
        throw new BenchmarkException(
            "DuckDB cannot run " + actual.query().name() + ": " + expected.error());
      }
      if (actual.result() != null) {
        actual
            .result()
            .findDifference(expected.result())
            .ifPresent(difference -> wrongResults.add(actual.query().name() + ": " + difference));
      }
      pairs.add(new Pair(actual, expected));
    }
    return pairs;
  }

  /** DuckDB writes the same rows to one Parquet file, without a table commit. */
  private List<Pair> runNightlyJob(SqlClient client, DuckDb duckDb, Path outputFile)
      throws SQLException, IOException {
    List<Execution> statements = NightlyJob.runOnce(client);
    executions.addAll(statements);
    wrongResults.addAll(duckDb.findWrongResults(NightlyJob.selectChecks(statements)));
    try (SqlClient duckDbClient = duckDb.createClient()) {
      Execution copy =
          Execution.runQuery(
              duckDbClient,
              new Query(
                  "nightly", "batch", DuckDb.formatCopy(NightlyJob.getSelectSql(), outputFile)));
      return NightlyJob.selectJobRuns(statements).stream()
          .map(actual -> new Pair(actual, copy))
          .toList();
    } finally {
      Files.deleteIfExists(outputFile);
    }
  }

  private static WorkloadTimings summarizePairs(
      Workload workload, Map<String, List<Pair>> pairsByName) {
    List<Timing> timings = new ArrayList<>();
    pairsByName.forEach((name, pairs) -> {
      Distribution actual = Distribution.ofLatencies(pairs.stream().map(Pair::actual));
      Distribution duckDb = Distribution.ofLatencies(pairs.stream().map(Pair::duckDb));
      timings.add(new Timing(name, actual.p50(), actual.max(), duckDb.p50(), duckDb.max()));
    });
    ToDoubleFunction<ToDoubleFunction<Timing>> sum =
        component -> timings.stream().mapToDouble(component).sum();
    return new WorkloadTimings(
        workload,
        timings,
        new Timing(
            "total",
            sum.applyAsDouble(Timing::medianSeconds),
            sum.applyAsDouble(Timing::maxSeconds),
            sum.applyAsDouble(Timing::duckdbMedianSeconds),
            sum.applyAsDouble(Timing::duckdbMaxSeconds)));
  }
}
