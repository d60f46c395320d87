package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.runtime.RunClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the bytes that a view writes per uniformly random update, as its state grows. */
@Command(
    name = "checkpoint-cost",
    description = "Measure the bytes that checkpoints write per update, by the number of keys.")
final class CheckpointCostScenario extends BenchmarkCommand {
  private static final double MAX_GROWTH = 4;

  @Option(
      names = "--key-counts",
      split = ",",
      paramLabel = "N",
      description = "Ascending sizes of the view.")
  private int[] keyCounts;

  @Option(names = "--event-rate", paramLabel = "N", description = "Updates per second.")
  private double eventsPerSecond;

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "INTERVAL",
      description = "The source's option of that name.")
  private String checkpointInterval;

  @Option(
      names = "--updates-per-key",
      paramLabel = "F",
      description = "Length of each measurement. Below 1, it can miss the largest merges.")
  private double updatesPerKey;

  /** The workers' writes: state segments, and those together with the view's files. */
  private record WrittenBytes(long stateBytes, long blobBytes) {}

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    ScenarioReport report = new ScenarioReport();
    List<Double> stateCosts = new ArrayList<>();
    List<Double> blobCosts = new ArrayList<>();
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        ShipmentScans scans = new ShipmentScans(cluster, seed, checkpointInterval);
        SqlClient client = cluster.createClient()) {
      client.executeSql(
          "CREATE MATERIALIZED VIEW shipment_totals AS SELECT %s FROM %s, %s GROUP BY shipment_id"
              .formatted(ShipmentScans.TOTALS, ShipmentScans.SOURCE, ShipmentScans.UNNEST));
      for (int keyCount : keyCounts) {
        scans.loadShipments(keyCount);
        double updateCount = Math.ceil(updatesPerKey * keyCount);
        WrittenBytes before = measureWrites(cluster, client);
        Distribution freshness =
            scans.updateShipments(new RunClock(), (long) updateCount, eventsPerSecond);
        WrittenBytes after = measureWrites(cluster, client);
        stateCosts.add((double) (after.stateBytes() - before.stateBytes()) / updateCount);
        blobCosts.add((double) (after.blobBytes() - before.blobBytes()) / updateCount);
        report.addDistribution("lag, %,d keys".formatted(keyCount), freshness);
        report.addFigure(
            "state bytes per update, %,d keys".formatted(keyCount), stateCosts.getLast());
        report.addFigure(
            "blob bytes per update, %,d keys".formatted(keyCount), blobCosts.getLast());
      }
      report.checks().add(scans.checkTotals("shipment_totals"));
    }
    report.checkAtMost(
        "Growth of state bytes per update",
        stateCosts.getLast() / stateCosts.getFirst(),
        MAX_GROWTH);
    report.checkAtMost(
        "Growth of blob bytes per update", blobCosts.getLast() / blobCosts.getFirst(), MAX_GROWTH);
    return report;
  }

  /** Requires the local blob store, whose writes are all that the workers write beside segments. */
  private static WrittenBytes measureWrites(TargetCluster cluster, SqlClient client)
      throws IOException, SQLException {
    String prefix = "write_bytes: ";
    long diskBytes = 0;
    for (ClusterNode worker : cluster.getLocalCluster().listNodes("worker")) {
      Path counters = Path.of("/proc/%d/io".formatted(worker.findProcess().orElseThrow().pid()));
      for (String line : Files.readAllLines(counters)) {
        diskBytes += line.startsWith(prefix) ? Long.parseLong(line.substring(prefix.length())) : 0;
      }
    }
    long stateBytes =
        client
            .executeSql(
                "SELECT sum(checkpoint_written_bytes)::BIGINT FROM system.nodes WHERE role = 'worker'")
            .getLong(0, 0);
    return new WrittenBytes(stateBytes, diskBytes - stateBytes);
  }
}
