package io.crossdock.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import io.crossdock.bench.cluster.CpuAssignment;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.command.DataOptions;
import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.FreightGenerator;
import io.crossdock.bench.data.FreightModel;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.data.QueryRenderer;
import io.crossdock.bench.data.ResourceWorkload;
import io.crossdock.bench.data.TpcdsGenerator;
import io.crossdock.bench.data.TpchGenerator;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.serial.ClusterEngine;
import io.crossdock.bench.serial.DuckDbEngine;
import io.crossdock.bench.serial.Engine;
import io.crossdock.bench.serial.Timings;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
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
@Command(name = "sql", description = "Time the statements of SQL workloads beside DuckDB.")
final class SqlCommand extends BenchmarkCommand {
  private static final String FREIGHT = "freight";
  private static final String NIGHTLY = "nightly";
  private static final String SHORT = "short";

  /** Returns the queries of the next round. */
  private interface QuerySource {
    List<Query> listQueries(DuckDbEngine oracle) throws IOException, SQLException;
  }

  private record Workload(String name, Dataset dataset, QuerySource source) {}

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
      paramLabel = "NAME",
      defaultValue = "freight,nightly,tpch",
      description =
          "freight, nightly, tpch (these are the default), tpcds, short, or a directory of the resource directory workloads, such as clickstream or claims.")
  private Set<String> workloadNames;

  @Option(
      names = "--workload-scale",
      paramLabel = "F",
      defaultValue = "1",
      description = "Size of the workloads from resource directories (default: 1).")
  private double workloadScale;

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

  @Option(
      names = "--reuse-aggregates",
      description = "Let a new cluster answer repeated statements from cached partial aggregates.")
  private boolean reusesAggregates;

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
    if (!reusesAggregates) {
      // Otherwise the later rounds would not measure the engine.
      clusterOptions.disableFeature("aggregate_reuse");
    }
    List<Workload> workloads = new ArrayList<>();
    for (String name : workloadNames) {
      workloads.add(openWorkload(name.toLowerCase(Locale.ROOT)));
    }
    List<Timings> timings = new ArrayList<>();
    try (Closer closer = Closer.create()) {
      DuckDbEngine oracle = startEngines(outputDirectory, closer);
      Dataset loadedDataset = null;
      for (Workload workload : workloads) {
        if (!workload.dataset().equals(loadedDataset)) {
          loadedDataset = workload.dataset();
          for (Engine engine : engines.values()) {
            engine.loadDataset(loadedDataset);
          }
        }
        timings.add(runWorkload(workload, oracle));
      }
    }
    writeStatementLog(outputDirectory, executions);
    return new Result(
        timings,
        List.of(
            Check.of("Every answer equals DuckDB's", answerCount + " compared", wrongResults),
            Check.checkNoErrors(executions)));
  }

  private Workload openWorkload(String name)
      throws IOException, SQLException, InterruptedException {
    Path dataRoot = dataOptions.getDataDirectory();
    long dataSeed = dataOptions.getFreightModel().seed();
    return switch (name) {
      case "tpch" ->
          new Workload(
              name,
              TpchGenerator.openDataset(dataRoot, tpchScale),
              _ -> TpchGenerator.listQueries(tpchScale));
      case "tpcds" ->
          new Workload(
              name, TpcdsGenerator.openDataset(dataRoot, tpcdsScale), SqlCommand::listTpcdsQueries);
      case FREIGHT, NIGHTLY, SHORT -> {
        FreightModel model =
            name.equals(SHORT)
                ? new FreightModel(shortScale, dataSeed)
                : dataOptions.getFreightModel();
        QueryRenderer renderer = new QueryRenderer(model, seed);
        yield new Workload(
            name, FreightGenerator.openDataset(dataRoot, model), _ -> renderer.renderRound());
      }
      default -> {
        ResourceWorkload resources = ResourceWorkload.readWorkload(name);
        yield new Workload(
            name,
            resources.openDataset(dataRoot, workloadScale, dataSeed),
            _ -> resources.queries());
      }
    };
  }

  private static List<Query> listTpcdsQueries(DuckDbEngine oracle)
      throws IOException, SQLException {
    List<Query> ordered = new ArrayList<>();
    for (Query query : TpcdsGenerator.listQueries()) {
      ordered.add(oracle.completeOrder(query));
    }
    return ordered;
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
    String name = workload.name();
    int factor = name.equals(SHORT) ? SHORT_ROUND_FACTOR : 1;
    int totalRoundCount = factor * (warmupRoundCount + roundCount);
    Map<Engine.Kind, List<List<Execution>>> rounds = new EnumMap<>(Engine.Kind.class);
    for (int round = 0; round < totalRoundCount; round++) {
      if (round % factor == 0) {
        Progress.printStep("%s: round %d of %d", name, round + 1, totalRoundCount);
      }
      Map<Engine.Kind, List<Execution>> results =
          name.equals(NIGHTLY)
              ? runNightlyJob(dataOptions.getNightlyJob(), oracle)
              : runQueries(listQueries(workload, oracle));
      results.forEach(
          (kind, result) -> rounds.computeIfAbsent(kind, _ -> new ArrayList<>()).add(result));
    }
    return Timings.summarizeRounds(name, rounds, factor * warmupRoundCount);
  }

  private List<Query> listQueries(Workload workload, DuckDbEngine oracle)
      throws IOException, SQLException {
    return workload.source().listQueries(oracle).stream()
        .filter(query -> !workload.name().equals(SHORT) || query.queryClass().equals(SHORT))
        .filter(query -> namePattern.matcher(query.name()).find())
        .toList();
  }

  private Map<Engine.Kind, List<Execution>> runQueries(List<Query> queries) throws SQLException {
    Map<Engine.Kind, List<Execution>> results = new EnumMap<>(Engine.Kind.class);
    for (Map.Entry<Engine.Kind, Engine> entry : engines.entrySet()) {
      List<Execution> runs = new ArrayList<>();
      for (Query query : queries) {
        runs.add(entry.getValue().runQuery(query));
      }
      results.put(entry.getKey(), runs);
    }
    List<Execution> expectedRuns = requireNonNull(results.get(Engine.Kind.DUCKDB));
    results.forEach((kind, actualRuns) -> {
      if (engines.get(kind) instanceof ClusterEngine) {
        executions.addAll(actualRuns);
        for (int i = 0; i < queries.size(); i++) {
          compareResults(kind, actualRuns.get(i), expectedRuns.get(i));
        }
      }
    });
    results
        .values()
        .forEach(runs ->
            runs.removeIf(run -> run.query().queryClass().equals(ResourceWorkload.CHECK_CLASS)));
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

  private Map<Engine.Kind, List<Execution>> runNightlyJob(
      NightlyJob nightlyJob, DuckDbEngine oracle) throws SQLException, IOException {
    Map<Engine.Kind, List<Execution>> results = new EnumMap<>(Engine.Kind.class);
    for (Map.Entry<Engine.Kind, Engine> entry : engines.entrySet()) {
      List<Execution> statements = entry.getValue().runNightlyJob(nightlyJob);
      if (entry.getValue() instanceof ClusterEngine) {
        executions.addAll(statements);
        answerCount += NightlyJob.selectChecks(statements).size();
        wrongResults.addAll(
            oracle.findWrongOutputs(nightlyJob, NightlyJob.selectChecks(statements)));
        statements = NightlyJob.selectJobRuns(statements);
      }
      results.put(entry.getKey(), statements);
    }
    return results;
  }
}
