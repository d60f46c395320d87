package io.crossdock.bench.command;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.data.Dataset;
import io.crossdock.bench.data.DuckDb;
import io.crossdock.bench.data.FreightGenerator;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.data.QueryRenderer;
import io.crossdock.bench.data.Shard;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.OpenLoopDriver;
import io.crossdock.bench.query.OpenLoopDriver.Arrival;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.runtime.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The analysts' queries and the nightly join on the freight tables, with their oracle. */
public final class FreightWorkload {
  public static final List<String> STATIC_QUERY_CLASSES = List.of("short", "medium", "heavy");

  /** The mix is rendered at this length, so that runs of any rate and duration share its start. */
  private static final int MIN_MIX_LENGTH = 2_000;

  private static final int JIT_SEED_OFFSET = 1_001;

  private final DataOptions dataOptions;
  private final int seed;
  private final Dataset dataset;

  /** Generates the data if {@code --data-directory} does not have it. */
  public FreightWorkload(DataOptions dataOptions, int seed)
      throws IOException, SQLException, InterruptedException {
    this.dataOptions = dataOptions;
    this.seed = seed;
    this.dataset =
        FreightGenerator.openDataset(dataOptions.getDataDirectory(), dataOptions.getFreightModel());
  }

  public Dataset getDataset() {
    return dataset;
  }

  public NightlyJob getNightlyJob() {
    return dataOptions.getNightlyJob();
  }

  /** Loads the tables, unless an earlier run has left the same ones in the cluster's directory. */
  public void loadMissingTables(TargetCluster cluster, SqlClient client)
      throws IOException, SQLException, InterruptedException {
    Path marker = cluster.findDatasetMarker().orElse(null);
    if (marker == null) {
      loadTables(client);
      return;
    }
    String description = dataset.directory().getFileName() + " " + dataOptions.getHistoryParts();
    if (!Files.exists(marker) || !Files.readString(marker).equals(description)) {
      Files.deleteIfExists(marker);
      loadTables(client);
      Files.writeString(marker, description);
    }
  }

  private String formatOracleQuery(Query query) {
    return dataOptions.getHistoryParts().formatOracleQuery(query, getNightlyJob());
  }

  public void loadTables(SqlClient client) throws IOException, SQLException, InterruptedException {
    dataset.loadTables(client, dataOptions.serverDataLocation);
    dataOptions
        .getHistoryParts()
        .appendParts(
            client::createSibling, dataset.getServerLocation(dataOptions.serverDataLocation));
  }

  /**
   * Stores the expected results of the warm-up rounds and the mix's first queries for later runs.
   */
  public void computeExpectedResults(
      int queryCount, int roundCount, Shard shard, Path outputDirectory)
      throws SQLException, IOException {
    List<Query> queries = new ArrayList<>(renderQueries(queryCount));
    QueryRenderer renderer = createWarmUpRenderer();
    for (int round = 0; round < roundCount; round++) {
      queries.addAll(renderer.renderRound());
    }
    queries.add(NightlyJob.CHECK_QUERY);
    Progress.printStep("Computing %d expected results with DuckDB", queries.size());
    try (DuckDb oracle = openOracle(outputDirectory)) {
      for (Query query : shard.selectItems(queries)) {
        oracle.getExpectedResult(formatOracleQuery(query));
      }
    }
  }

  public DuckDb openOracle(Path outputDirectory) throws SQLException, IOException {
    return new DuckDb(dataset, 0, outputDirectory.resolve("duckdb-spill"));
  }

  private QueryRenderer createWarmUpRenderer() {
    return new QueryRenderer(dataOptions.getFreightModel(), seed + JIT_SEED_OFFSET);
  }

  /** Returns the first {@code queryCount} queries of the analysts' mix. */
  public List<Query> renderQueries(int queryCount) {
    return new QueryRenderer(dataOptions.getFreightModel(), seed + 1)
        .renderMix(Math.max(MIN_MIX_LENGTH, queryCount))
        .subList(0, queryCount);
  }

  /** Returns Poisson arrivals of the analysts' mix before {@code endSeconds}. */
  public List<Arrival> drawArrivals(double queriesPerSecond, double endSeconds) {
    List<Double> times = OpenLoopDriver.drawArrivalTimes(seed, queriesPerSecond, endSeconds);
    List<Query> queries = renderQueries(times.size());
    return IntStream.range(0, times.size())
        .mapToObj(index -> new Arrival(times.get(index), queries.get(index)))
        .toList();
  }

  /** Runs every template and the nightly join serially, {@code roundCount} times. */
  public List<Execution> warmUpCluster(SqlClient client, int roundCount) {
    QueryRenderer renderer = createWarmUpRenderer();
    List<Execution> executions = new ArrayList<>();
    for (int round = 1; round <= roundCount; round++) {
      Progress.printStep(
          "Warming up: round %d of %d of the 16 templates and the nightly join", round, roundCount);
      renderer.renderRound().forEach(query -> executions.add(Execution.runQuery(client, query)));
      executions.addAll(getNightlyJob().runOnce(client));
    }
    return executions;
  }

  /** Compares the answers of the mix and the batch outputs in {@code statements} with DuckDB's. */
  public List<Check> checkResults(List<Execution> statements, Path outputDirectory)
      throws SQLException, IOException {
    List<Execution> answered =
        statements.stream().filter(execution -> execution.result() != null).toList();
    List<Execution> queries =
        answered.stream()
            .filter(execution -> STATIC_QUERY_CLASSES.contains(execution.query().queryClass()))
            .toList();
    List<Execution> batchChecks = NightlyJob.selectChecks(answered);
    Progress.printStep(
        "Checking %d answers and %d batch outputs against DuckDB",
        queries.size(), batchChecks.size());
    try (DuckDb oracle = openOracle(outputDirectory)) {
      return List.of(
          Check.of(
              "Every answer equals DuckDB's",
              queries.size() + " compared",
              oracle.findWrongResults(queries, this::formatOracleQuery)),
          Check.of(
              "Every batch output equals DuckDB's",
              batchChecks.size() + " compared",
              oracle.findWrongResults(batchChecks, this::formatOracleQuery)));
    }
  }
}
