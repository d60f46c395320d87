package io.crossdock.scheduler.stage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;

/**
 * Prints the figures of journal/timed-simulation.md. Not a test: run its main method with the names
 * of the tables.
 */
final class TimedSimulationReport {
  private static final List<Long> SEEDS = List.of(1L, 2L, 3L);

  private TimedSimulationReport() {}

  public static void main(String[] arguments) {
    for (String name : arguments) {
      switch (name) {
        case "wide" -> printMix("200 x 1", 200, 1, 34_000_000, 1);
        case "cluster" -> printMix("40 x 1", 40, 1, 170_000_000, 0.1);
        case "thousand" -> printMix("1000 x 1", 1000, 1, 7_000_000, 2);
        case "cores" -> printMix("200 x 32", 200, 32, 10_000_000, 1);
        case "thousand-cores" -> printMix("1000 x 32", 1000, 32, 2_000_000, 1);
        case "trial" -> printMainJob(8, 1, 1);
        case "faster" -> printMainJob(8, 0.5, 1);
        case "cold" -> printMainJob(8, 1, 3.5);
        case "trial-40" -> printMainJob(40, 1, 1);
        case "master" -> printMasterCosts();
        case "slow" -> {
          for (int slowCount : List.of(1, 25)) {
            printSlowWorkers(200, 1, 20_000_000, slowCount);
            printSlowWorkers(200, 32, 4_000_000, slowCount);
            printSlowWorkers(200, 1, 170_000_000, slowCount);
          }
        }
        default -> throw new IllegalArgumentException("unknown table " + name);
      }
    }
  }

  /** Runs the freight mix beside checkpoints and the nightly join. */
  private static void printMainJob(int workerCount, double costFactor, double joinFactor) {
    List<TimedQuery> queries = new ArrayList<>();
    List<TimedQuery> batchRuns = new ArrayList<>();
    for (long seed = 1; seed <= 160 / workerCount; seed++) {
      TimedCluster cluster = new TimedCluster(seed, workerCount, 1, 170_000_000, 1 << 20);
      cluster.useSharedMachines();
      cluster.startCheckpoints(0.6);
      cluster.limitMemory(800 << 20);
      cluster.repeatBatchJob(QueryModel.NIGHTLY_JOIN, batchRuns);
      queries.addAll(
          cluster.runMix(
              random -> QueryModel.drawFromFreightMix(random, costFactor, joinFactor), 0.5, 600));
    }
    System.out.printf(
        "%d workers, costs x %.1f, joins x %.1f:", workerCount, costFactor, joinFactor);
    for (String prefix : List.of("", "short", "medium", "heavy")) {
      List<TimedQuery> selected =
          queries.stream().filter(query -> query.model.name().startsWith(prefix)).toList();
      System.out.printf(
          " %s p50 %.2f, p95 %.2f;",
          prefix,
          TimedCluster.findLatency(selected, 0.5),
          TimedCluster.findLatency(selected, 0.95));
    }
    System.out.printf(
        " nightly join %.0f s%n",
        TimedCluster.findLatency(batchRuns.stream().filter(TimedQuery::isFinished).toList(), 0.5));
  }

  /** Scans 260,000 splits on 200 workers of 32 cores. */
  private static void printMasterCosts() {
    TimedCluster cluster = new TimedCluster(1, 200, 32, 170_000_000, 1 << 22);
    cluster.measuresMaster = true;
    for (int run = 0; run < 16; run++) {
      cluster.masterCpuNanos = 0;
      cluster.masterMessageBytes = 0;
      TimedQuery query = cluster.runQuery(new QueryModel("scan", 1, 10, 0));
      System.out.printf(
          "scan %d: %.1f ms of master CPU, %.1f MB sent, %.2f s, %.0f%% of the rows moved%n",
          run,
          cluster.masterCpuNanos / 1e6,
          cluster.masterMessageBytes / 1e6,
          query.latency,
          100.0 * query.movedRowCount / query.expectedRowCount);
    }
  }

  private static void printMix(
      String name, int workerCount, int coreCount, long rowsPerCore, double queriesPerSecond) {
    List<TimedQuery> queries = new ArrayList<>();
    double busyFraction = 0;
    for (long seed : SEEDS) {
      TimedCluster cluster = new TimedCluster(seed, workerCount, coreCount, rowsPerCore, 1 << 20);
      cluster.useSharedMachines();

      queries.addAll(cluster.runMix(queriesPerSecond, 300 / queriesPerSecond));
      busyFraction +=
          cluster.workers.stream().mapToDouble(worker -> worker.busySeconds).sum()
              / cluster.events.getSeconds()
              / workerCount
              / coreCount
              / SEEDS.size();
    }
    System.out.printf(
        "%s: p50 %.2f s, p95 %.2f s, p99 %.2f s, busy %.0f%%, %.0f requests per query, %.0f%% of the rows moved%n",
        name,
        TimedCluster.findLatency(queries, 0.5),
        TimedCluster.findLatency(queries, 0.95),
        TimedCluster.findLatency(queries, 0.99),
        100 * busyFraction,
        queries.stream().mapToLong(query -> query.requestCount).average().orElseThrow(),
        100.0
            * queries.stream().mapToLong(query -> query.movedRowCount).sum()
            / queries.stream().mapToLong(query -> query.expectedRowCount).sum());
    queries.stream()
        .collect(
            Collectors.groupingBy(query -> query.model.name(), TreeMap::new, Collectors.toList()))
        .forEach(TimedSimulationReport::printFirstStage);
  }

  private static void printFirstStage(String name, List<TimedQuery> queries) {
    DoubleUnaryOperator medianEndTime =
        fraction ->
            TimedQuery.findQuantile(
                queries.stream()
                    .map(query ->
                        query.findEndTime(
                            Collections.min(query.endTimesByStage.keySet()), fraction)),
                0.5);
    System.out.printf(
        "  %-6s job %.2f s; first stage: 50%% %.2f, 90%% %.2f, last %.2f s%n",
        name,
        TimedCluster.findLatency(queries, 0.5),
        medianEndTime.applyAsDouble(0.5),
        medianEndTime.applyAsDouble(0.9),
        medianEndTime.applyAsDouble(1));
  }

  private static void printSlowWorkers(
      int workerCount, int coreCount, long rowsPerCore, int slowCount) {
    double[] latencies = new double[2];
    for (long seed : SEEDS) {
      for (int run = 0; run < latencies.length; run++) {
        TimedCluster cluster = new TimedCluster(seed, workerCount, coreCount, rowsPerCore, 1 << 17);
        cluster.workers.subList(0, run * slowCount).forEach(worker -> worker.processorSpeed = 0.2);
        latencies[run] += cluster.runQuery(QueryModel.JOIN).latency / SEEDS.size();
      }
    }
    System.out.printf(
        "%d x %d, %d rows per core: healthy %.3f s (limit %.3f); %d slow: %.3f s, %.2f times%n",
        workerCount,
        coreCount,
        rowsPerCore,
        latencies[0],
        rowsPerCore * QueryModel.JOIN.nanosPerRow() / 1e9,
        slowCount,
        latencies[1],
        latencies[1] / latencies[0]);
  }
}
