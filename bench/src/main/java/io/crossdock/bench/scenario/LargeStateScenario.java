package io.crossdock.bench.scenario;

import io.crossdock.bench.cluster.FaultOptions;
import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.BenchmarkCommand;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.QueryResult;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.report.Distribution;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Updates two views whose state exceeds memory, beside the spilling join. A worker fails after a
 * third of the measurement, and the parallelism changes after two thirds.
 */
@Command(
    name = "large-state",
    description =
        "Update views whose state is far larger than memory, through a fault and a rescale.")
final class LargeStateScenario extends BenchmarkCommand {
  private static final double MAX_FRESHNESS_SECONDS = 30;
  private static final double JOIN_TIMEOUT_SECONDS = 900;

  @Mixin private FaultOptions faultOptions;

  @Option(names = "--shipments", paramLabel = "N", description = "Keys of each view.")
  private int shipmentCount;

  @Option(names = "--event-rate", paramLabel = "N", description = "Updates per second.")
  private double eventsPerSecond;

  @Option(names = "--measured-seconds", paramLabel = "S", description = "Duration of the updates.")
  private double measuredSeconds;

  @Option(
      names = "--build-multiple",
      paramLabel = "F",
      description = "Size of each join input, relative to the sum of the workers' memory pools.")
  private double buildMultiple;

  @Override
  protected Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException {
    ScenarioReport report = new ScenarioReport();
    try (TargetCluster cluster = TargetCluster.open(clusterOptions, outputDirectory, true);
        ShipmentScans scans = new ShipmentScans(cluster, seed, "2 seconds");
        SqlClient client = cluster.createClient();
        SqlClient joinClient = cluster.createClient()) {
      faultOptions.checkTarget(cluster);
      createViews(client);
      QueryResult workers =
          client.executeSql(
              "SELECT count(*), sum(memory_limit_bytes)::BIGINT FROM system.nodes WHERE role = 'worker'");
      report.addFigure("memory pools (MiB)", (double) (workers.getLong(0, 1) >> 20));
      RunClock loadClock = new RunClock();
      scans.loadShipments(shipmentCount);
      report.addFigure("backlog (shipments/s)", shipmentCount / loadClock.getSeconds());

      RunClock clock = new RunClock();
      SpillingJoin join = SpillingJoin.ofBuildBytes(buildMultiple * (double) workers.getLong(0, 1));
      Future<Execution> joinTask =
          Tasks.startTask("join", () -> repeatJoin(join, joinClient, clock));
      Future<QueryResult> faults =
          Tasks.startTask(
              "faults",
              () -> {
                faultOptions.injectFault(cluster, clock, measuredSeconds / 3);
                clock.sleepUntil(measuredSeconds * 2 / 3);
                long parallelism = workers.getLong(0, 0) + 2;
                Progress.printStep("Setting the parallelism to %d", parallelism);
                return client.executeSql(
                    "ALTER MATERIALIZED VIEW shipment_days SET (parallelism = %d)"
                        .formatted(parallelism));
              });
      Distribution freshness =
          scans.updateShipments(clock, (long) (measuredSeconds * eventsPerSecond), eventsPerSecond);
      Tasks.awaitTask(faults);

      report.addDistribution("oldest invisible event", freshness);
      report.checkAtMost("Append to visible, maximum (s)", freshness.max(), MAX_FRESHNESS_SECONDS);
      report.checks().add(join.checkResult(Tasks.awaitTask(joinTask)));
      report.checks().add(scans.checkTotals("shipment_days"));
      report.checks().add(scans.checkDistinctCounts("active_shipments"));
      QueryResult survivors =
          client.executeSql(
              "SELECT count(*) FROM system.nodes WHERE role = 'worker' AND state = 'running'");
      report.checkAtLeast(
          "Running workers", (double) survivors.getLong(0, 0), (double) workers.getLong(0, 0));
    }
    return report;
  }

  private static void createViews(SqlClient client) throws SQLException {
    client.executeSql(
        """
        CREATE MATERIALIZED VIEW shipment_days AS SELECT window_start, %s
        FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' DAY)), %s GROUP BY window_start, shipment_id\
        """
            .formatted(ShipmentScans.TOTALS, ShipmentScans.SOURCE, ShipmentScans.UNNEST));
    client.executeSql(
        """
        CREATE MATERIALIZED VIEW active_shipments AS SELECT window_start, count(DISTINCT shipment_id) AS shipment_count
        FROM TABLE(HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '%d seconds', INTERVAL '%d seconds')), %s GROUP BY window_start\
        """
            .formatted(
                ShipmentScans.SOURCE,
                ShipmentScans.SLIDE_SECONDS,
                ShipmentScans.SLIDE_SECONDS * ShipmentScans.SLIDES_PER_WINDOW,
                ShipmentScans.UNNEST));
  }

  /** Runs the join back to back, and returns the first run that fails or else the last one. */
  private Execution repeatJoin(SpillingJoin join, SqlClient client, RunClock clock)
      throws SQLException {
    Execution execution;
    do {
      execution = join.runJoin(client, clock, clock.getSeconds() + JOIN_TIMEOUT_SECONDS);
    } while (execution.result() != null && clock.getSeconds() < measuredSeconds);
    return execution;
  }
}
