package io.crossdock.bench.scenario;

import static io.crossdock.bench.scenario.Executions.summarizeLatencies;

import io.crossdock.bench.cluster.TargetCluster;
import io.crossdock.bench.command.FreightWorkload;
import io.crossdock.bench.query.ClosedLoopDriver;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.OpenLoopDriver;
import io.crossdock.bench.query.OpenLoopDriver.Arrival;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import io.crossdock.bench.runtime.Progress;
import io.crossdock.bench.runtime.RunClock;
import io.crossdock.bench.runtime.Tasks;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Replays one resource group's arrivals alone and beside another group's flood, alternately. */
@Command(
    name = "team-flood",
    description = "Run analysts' queries while another resource group saturates the cluster.")
final class TeamFloodScenario extends FreightScenario {
  private static final int MIX_QUERY_COUNT = 100;
  private static final int ROUND_COUNT = 3;
  private static final double FLOOD_START_SECONDS = 5;
  private static final double MAX_SLOWDOWN = 1.5;

  @Option(names = "--query-rate", paramLabel = "F", description = "Analysts' queries per second.")
  private double queriesPerSecond;

  @Option(names = "--connections", paramLabel = "N", description = "The analysts' connections.")
  private int connectionCount;

  @Option(
      names = "--flood-connections",
      paramLabel = "N",
      description = "Connections that repeat medium and heavy queries.")
  private int floodConnectionCount;

  @Option(
      names = "--cpu-weight",
      paramLabel = "N",
      description = "The analysts' weight; the flood has 1.")
  private int cpuWeight;

  @Option(names = "--phase-seconds", paramLabel = "S", description = "Length of each replay.")
  private double phaseSeconds;

  @Override
  void configureCluster() {
    // The replays would otherwise read cached aggregates.
    clusterOptions.disableFeature("aggregate_reuse");
  }

  @Override
  List<Execution> runScenario(
      TargetCluster cluster, FreightWorkload workload, Path outputDirectory, ScenarioReport report)
      throws SQLException, InterruptedException {
    List<Arrival> arrivals = workload.drawArrivals(queriesPerSecond, phaseSeconds);
    List<Query> floodQueries =
        workload.renderQueries(MIX_QUERY_COUNT).stream()
            .filter(query -> !query.queryClass().equals("short"))
            .toList();
    Supplier<SqlClient> floodClients = createUser(cluster, "flooding");
    try (OpenLoopDriver driver =
            new OpenLoopDriver(createUser(cluster, "analyst"), connectionCount, Integer.MAX_VALUE);
        SqlClient client = cluster.createClient()) {
      client.executeSql(
          "CREATE RESOURCE GROUP analysts WITH (cpu_weight = %d)".formatted(cpuWeight));
      client.executeSql("ALTER ROLE analyst RESOURCE GROUP analysts");
      List<Execution> otherExecutions = new ArrayList<>();
      List<Execution> alone = new ArrayList<>();
      List<Execution> disturbed = new ArrayList<>();
      // Round 0 warms up the cluster.
      for (int round = 0; round <= ROUND_COUNT; round++) {
        Progress.printStep(
            "Round %d of %d: %d queries beside the flood, and alone",
            round, ROUND_COUNT, arrivals.size());
        AtomicBoolean isStopped = new AtomicBoolean();
        RunClock clock = new RunClock();
        Future<List<Execution>> flood =
            Tasks.startTask(
                "flood",
                () ->
                    ClosedLoopDriver.runQueries(
                        floodClients, floodConnectionCount, floodQueries, clock, isStopped::get));
        clock.sleepUntil(FLOOD_START_SECONDS);
        List<Execution> roundDisturbed = driver.runArrivals(arrivals, new RunClock(), phaseSeconds);
        isStopped.set(true);
        List<Execution> roundFlood = Tasks.awaitTask(flood);
        otherExecutions.addAll(roundFlood);
        if (round == 0) {
          otherExecutions.addAll(roundDisturbed);
          continue;
        }
        report.addFigure(
            "flood queries/s in round " + round, roundFlood.size() / clock.getSeconds());
        List<Execution> roundAlone = driver.runArrivals(arrivals, new RunClock(), phaseSeconds);
        report.addFigure(
            "p95 ratio in round " + round, computeP95Ratio(roundDisturbed, roundAlone));
        alone.addAll(roundAlone);
        disturbed.addAll(roundDisturbed);
      }
      report.addDistribution("alone", summarizeLatencies(alone));
      report.addDistribution("beside the flood", summarizeLatencies(disturbed));
      report.checkAtMost(
          "p95 beside the flood, against alone", computeP95Ratio(disturbed, alone), MAX_SLOWDOWN);
      return Executions.concatenate(otherExecutions, alone, disturbed);
    }
  }

  private static double computeP95Ratio(List<Execution> disturbed, List<Execution> alone) {
    return summarizeLatencies(disturbed).p95() / summarizeLatencies(alone).p95();
  }
}
