package io.crossdock.bench.scenario;

import static io.crossdock.bench.scenario.Executions.summarizeLatencies;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.data.DuckDb;
import io.crossdock.bench.data.NightlyJob;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.runtime.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Alternates the nightly join on uniform keys with one in which half of the events have one key.
 */
@Command(
    name = "skewed-join",
    description = "Compare a batch join that has half its rows on one key with a uniform one.")
final class SkewedJoinScenario extends FreightScenario {
  private static final String JOIN_CONDITION = "p.shipment_id = e.shipment_id";

  @Option(names = "--rounds", paramLabel = "N", description = "Measured runs of each join.")
  private int roundCount;

  /** One variant of the join, and its runs. The first run is a warm-up. */
  private record Variant(String name, String selectSql, List<Execution> runs) {
    /** Events whose id has {@code hotRemainder} modulo 2 join one shipment, so 2 selects none. */
    static Variant create(NightlyJob job, String name, int hotRemainder) {
      String condition =
          "p.shipment_id = CASE WHEN abs(e.event_id) %% 2 = %d THEN 1 ELSE e.shipment_id END"
              .formatted(hotRemainder);
      return new Variant(
          name, job.getSelectSql().replace(JOIN_CONDITION, condition), new ArrayList<>());
    }

    Distribution summarizeRuns() {
      return summarizeLatencies(runs.subList(1, runs.size()));
    }
  }

  @Override
  List<Execution> runScenario(
      TargetCluster cluster, FreightWorkload workload, Path outputDirectory, ScenarioReport report)
      throws IOException, SQLException {
    Variant uniform = Variant.create(workload.getNightlyJob(), "uniform", 2);
    Variant skewed = Variant.create(workload.getNightlyJob(), "half on one key", 0);
    List<String> differences = new ArrayList<>();
    try (SqlClient client = cluster.createClient();
        DuckDb oracle = workload.openOracle(outputDirectory)) {
      for (int round = 0; round <= roundCount; round++) {
        Progress.printStep("Running round %d of %d of both joins", round, roundCount);
        for (Variant variant : List.of(uniform, skewed)) {
          client.executeSql("DROP TABLE IF EXISTS enriched_events");
          String sql = "CREATE TABLE enriched_events AS " + variant.selectSql();
          variant.runs().add(Execution.runQuery(client, new Query(variant.name(), "batch", sql)));
          QueryResult expected =
              oracle.getExpectedResult(NightlyJob.formatCheckQuery(variant.selectSql()));
          client
              .executeSql(NightlyJob.CHECK_QUERY.sql())
              .findDifference(expected)
              .ifPresent(difference -> differences.add(variant.name() + ": " + difference));
        }
      }
    }
    report.addDistribution(uniform.name(), uniform.summarizeRuns());
    report.addDistribution(skewed.name(), skewed.summarizeRuns());
    report.checkAtMost(
        "Median time of the skewed join, against the uniform one",
        skewed.summarizeRuns().p50() / uniform.summarizeRuns().p50(),
        1.5);
    List<Execution> runs = Executions.concatenate(uniform.runs(), skewed.runs());
    report
        .checks()
        .add(
            Check.of("Both joins' outputs equal DuckDB's", runs.size() + " compared", differences));
    return runs;
  }
}
