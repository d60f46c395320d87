package io.crossdock.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import io.crossdock.bench.cluster.CpuAssignment;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.FreightGenerator;
import io.crossdock.bench.data.FreightModel;
import io.crossdock.bench.data.QueryRenderer;
import io.crossdock.bench.data.TpcdsGenerator;
import io.crossdock.bench.data.TpchGenerator;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.NightlyJob;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import io.crossdock.bench.serial.ClusterEngine;
import io.crossdock.bench.serial.DuckDbEngine;
import io.crossdock.bench.serial.Engine;
import io.crossdock.bench.serial.Timings;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times serial statements on clusters and on DuckDB, alternately and on the same CPUs. */
@Command(
    name = "sql",
    description = "Time the freight queries, the nightly join, TPC-H and TPC-DS beside DuckDB.")
final class SqlCommand extends BenchmarkCommand {
  enum Workload {
    FREIGHT,
    NIGHTLY,
    TPCH,
    TPCDS,
    SHORT
  }

  /** Short queries vary more with their parameters, and cost little. */
  private static final int SHORT_ROUND_FACTOR = 10;

  record Result(List<Timings> workloads, List<Check> checks) implements Report {
    @Override
    public void appendText(ReportText text) {
      workloads.forEach(timings -> timings.appendText(text));
    }
  }

  @Mixin private DataOptions dataOptions;

  @Option(
      names = "--workloads",
      split = ",",
      paramLabel = "freight|nightly|tpch|tpcds|short",
      defaultValue = "freight,nightly,tpch",
      description = "Default: freight,nightly,tpch.")
  private Set<Workload> workloads;

  @Option(names = "--tpch-scale", paramLabel = "F", description = "TPC-H scale factor.")
  private double tpchScale;

  @Option(
      names = "--tpcds-scale",
      paramLabel = "F",
      defaultValue = "1",
      description = "TPC-DS scale factor (default: 1).")
  private double tpcdsScale;

  @Option(
      names = "--short-scale",
      paramLabel = "F",
      defaultValue = "5",
      description = "Size of the freight data of the workload 'short' (default: 5).")
  private double shortScale;

  @Option(names = "--uncached", description = "Also time a cluster without the column cache.")
  private boolean includesUncached;

  @Option(names = "--duckdb-native", description = "Also time DuckDB on its own storage format.")
  private boolean includesNative;

  @Option(
      names = "--baseline",
      paramLabel = "DIRECTORY",
      description = "Also time a cluster of this other checkout of Crossdock.")
  private @Nullable Path baselineDirectory;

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

  private final Map<Engine.Kind, Engine> engines = new EnumMap<>(Engine.Kind.class);
  private final List<Execution> executions = new ArrayList<>();
  private final List<String> wrongResults = new ArrayList<>();
  private int answerCount;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    if (dataOptions.getHistoryParts().partCount() > 1) {
      throw new BenchmarkException("'bench sql' needs --history-parts 1");
    }
    if (roundCount < 1) {
      throw new BenchmarkException("--rounds is %d, but must be at least 1".formatted(roundCount));
    }
    Map<Workload, Dataset> datasets = new EnumMap<>(Workload.class);
    for (Workload workload : EnumSet.copyOf(workloads)) {
      datasets.put(workload, openDataset(workload));
    }
    List<Timings> timings = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      DuckDbEngine oracle = startEngines(outputDirectory, closer);
      Dataset loadedDataset = null;
      for (Map.Entry<Workload, Dataset> entry : datasets.entrySet()) {
        if (!entry.getValue().equals(loadedDataset)) {
          loadedDataset = entry.getValue();
          for (Engine engine : engines.values()) {
            engine.loadDataset(loadedDataset);
          }
        }
        timings.add(runWorkload(entry.getKey(), oracle));
      }
    }
    writeStatementLog(outputDirectory, executions);
    return new Result(
        timings,
        List.of(
            Check.of("Every answer equals DuckDB's", answerCount + " compared", wrongResults),
            Check.checkNoErrors(executions)));
  }

  private Dataset openDataset(Workload workload)
      throws IOException, SQLException, InterruptedException {
    Path dataRoot = dataOptions.getDataDirectory();
    return switch (workload) {
      case TPCH -> TpchGenerator.openDataset(dataRoot, tpchScale);
      case TPCDS -> TpcdsGenerator.openDataset(dataRoot, tpcdsScale);
      case FREIGHT, NIGHTLY, SHORT -> FreightGenerator.openDataset(dataRoot, getModel(workload));
    };
  }

  private FreightModel getModel(Workload workload) {
    FreightModel model = dataOptions.getFreightModel();
    return workload == Workload.SHORT ? new FreightModel(shortScale, model.seed()) : model;
  }

  /** Returns the oracle. All clusters run at once, on the same CPUs, and one at a time is busy. */
  private DuckDbEngine startEngines(Path outputDirectory, Closer closer)
      throws IOException, SQLException {
    TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, false);
    addCluster(Engine.Kind.CACHED, cluster, closer);
    if (includesUncached) {
      addCluster(
          Engine.Kind.UNCACHED,
          TargetCluster.startVariant(
              clusterOptions, outputDirectory.resolve("uncached-cluster"), false, null),
          closer);
    }
    if (baselineDirectory != null) {
      addCluster(
          Engine.Kind.BASELINE,
          TargetCluster.startVariant(
              clusterOptions, outputDirectory.resolve("baseline-cluster"), true, baselineDirectory),
          closer);
    }
    List<Integer> engineCpus = cluster.getCpus().engineCpus();
    CpuAssignment.pinThisProcess(engineCpus);
    DuckDbEngine oracle =
        closer.register(
            new DuckDbEngine(false, engineCpus.size(), outputDirectory.resolve("duckdb")));
    engines.put(Engine.Kind.DUCKDB, oracle);
    if (includesNative) {
      engines.put(
          Engine.Kind.NATIVE,
          closer.register(
              new DuckDbEngine(true, engineCpus.size(), outputDirectory.resolve("duckdb-native"))));
    }
    return oracle;
  }

  private void addCluster(Engine.Kind kind, TargetCluster cluster, Closer closer) {
    engines.put(kind, closer.register(new ClusterEngine(cluster, dataOptions.serverDataLocation)));
  }

  private Timings runWorkload(Workload workload, DuckDbEngine oracle)
      throws SQLException, IOException {
    String name = workload.name().toLowerCase(Locale.ROOT);
    QueryRenderer renderer = new QueryRenderer(getModel(workload), seed);
    int factor = workload == Workload.SHORT ? SHORT_ROUND_FACTOR : 1;
    int totalRoundCount = factor * (warmupRoundCount + roundCount);
    Map<Engine.Kind, List<List<Execution>>> rounds = new EnumMap<>(Engine.Kind.class);
    for (int round = 0; round < totalRoundCount; round++) {
      if (round % factor == 0) {
        Progress.printStep("%s: round %d of %d", name, round + 1, totalRoundCount);
      }
      Map<Engine.Kind, List<Execution>> results =
          workload == Workload.NIGHTLY
              ? runNightlyJob(oracle)
              : runQueries(listQueries(workload, renderer, oracle));
      if (round >= factor * warmupRoundCount) {
        results.forEach(
            (kind, result) -> rounds.computeIfAbsent(kind, _ -> new ArrayList<>()).add(result));
      }
    }
    return Timings.summarizeRounds(name, rounds);
  }

  private List<Query> listQueries(Workload workload, QueryRenderer renderer, DuckDbEngine oracle)
      throws IOException, SQLException {
    List<Query> queries =
        switch (workload) {
          case TPCH -> TpchGenerator.listQueries(tpchScale);
          case TPCDS -> {
            List<Query> ordered = new ArrayList<>();
            for (Query query : TpcdsGenerator.listQueries()) {
              ordered.add(oracle.completeOrder(query));
            }
            yield ordered;
          }
          case FREIGHT, SHORT, NIGHTLY -> renderer.renderRound();
        };
    return queries.stream()
        .filter(query -> workload != Workload.SHORT || query.queryClass().equals("short"))
        .filter(query -> namePattern.matcher(query.name()).find())
        .toList();
  }

  private Map<Engine.Kind, List<Execution>> runQueries(List<Query> queries) {
    Map<Engine.Kind, List<Execution>> results = new EnumMap<>(Engine.Kind.class);
    engines.forEach(
        (kind, engine) -> results.put(kind, queries.stream().map(engine::runQuery).toList()));
    List<Execution> expectedRuns = requireNonNull(results.get(Engine.Kind.DUCKDB));
    results.forEach((kind, actualRuns) -> {
      if (engines.get(kind) instanceof ClusterEngine) {
        executions.addAll(actualRuns);
        for (int i = 0; i < queries.size(); i++) {
          compareResults(kind, actualRuns.get(i), expectedRuns.get(i));
        }
      }
    });
    return results;
  }

  private void compareResults(Engine.Kind kind, Execution actual, Execution expected) {
    String name = actual.query().name();
    if (expected.result() == null) {
      throw new BenchmarkException("DuckDB cannot run " + name + ": " + expected.error());
    }
    if (actual.result() != null) {
      answerCount++;
      actual
          .result()
          .findDifference(expected.result())
          .ifPresent(
              difference -> wrongResults.add("%s, %s: %s".formatted(name, kind, difference)));
    }
  }

  private Map<Engine.Kind, List<Execution>> runNightlyJob(DuckDbEngine oracle)
      throws SQLException, IOException {
    Map<Engine.Kind, List<Execution>> results = new EnumMap<>(Engine.Kind.class);
    for (Map.Entry<Engine.Kind, Engine> entry : engines.entrySet()) {
      List<Execution> statements = entry.getValue().runNightlyJob();
      if (entry.getValue() instanceof ClusterEngine) {
        executions.addAll(statements);
        answerCount += NightlyJob.selectChecks(statements).size();
        wrongResults.addAll(oracle.findWrongResults(NightlyJob.selectChecks(statements)));
        statements = NightlyJob.selectJobRuns(statements);
      }
      results.put(entry.getKey(), statements);
    }
    return results;
  }
}
