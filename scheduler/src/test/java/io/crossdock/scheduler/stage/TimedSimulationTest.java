package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the scheduler's policy on wide clusters. All times are simulated, so runs are exact. */
final class TimedSimulationTest {
  private static final int WORKER_COUNT = 200;
  private static final long ROWS_PER_CORE = 20_000_000;
  private static final long ROWS_PER_SPLIT = 1 << 17;

  private static TimedCluster createCluster(long seed, int workerCount) {
    return new TimedCluster(seed, workerCount, 1, ROWS_PER_CORE, ROWS_PER_SPLIT);
  }

  private static void killWorkers(TimedCluster cluster, int count) {
    cluster.workers.subList(0, count).forEach(cluster::killWorker);
  }

  @ParameterizedTest
  @CsvSource({"11, 1, 1.2", "12, 1, 1.2", "13, 25, 1.6"})
  void workersThatAreFiveTimesSlowerClaimLess(long seed, int slowCount, double maxRatio) {
    TimedCluster cluster = createCluster(seed, WORKER_COUNT);
    double healthyLatency = cluster.runQuery(QueryModel.JOIN).latency;
    cluster.workers.subList(0, slowCount).forEach(worker -> worker.processorSpeed = 0.2);

    assertThat(healthyLatency)
        .isLessThan(1.15 * ROWS_PER_CORE * QueryModel.JOIN.nanosPerRow() / 1e9);
    assertThat(cluster.runQuery(QueryModel.JOIN).latency).isLessThan(maxRatio * healthyLatency);
  }

  @Test
  void repeatsTheTaskOfAWorkerThatSlowsDownInTheMiddleOfAGrant() {
    TimedCluster cluster = createCluster(14, WORKER_COUNT);
    double healthyLatency = cluster.runQuery(QueryModel.AGGREGATION).latency;
    cluster.events.scheduleAfter(0.5, () -> cluster.workers.getFirst().processorSpeed = 0.01);
    TimedQuery query =
        cluster.runQuery(new QueryModel("scan", 1, QueryModel.AGGREGATION.nanosPerRow(), 0));

    assertThat(query.counters.retriedTaskCount()).isOne();
    assertThat(query.latency).isLessThan(healthyLatency);
  }

  @Test
  void lastWorkerOfAHeavyStageEndsSoonAfterTheMedianOne() {
    TimedCluster cluster = createCluster(15, WORKER_COUNT);
    cluster.useSharedMachines();
    Stream<Double> ratios =
        cluster.runMix(1, 60).stream()
            .filter(query -> query.model.tableFraction() == 1)
            .map(query -> query.findEndTime(0, 1) / query.findEndTime(0, 0.5));

    assertThat(TimedQuery.findQuantile(ratios, 0.5)).isLessThan(1.3);
  }

  @Test
  void lossOfARackAtPeakDelaysQueriesByLittleMoreThanItsCapacity() {
    double[] latencies = new double[2];
    for (int run = 0; run < latencies.length; run++) {
      TimedCluster cluster = createCluster(16, WORKER_COUNT);
      int lostCount = run * WORKER_COUNT / 10;
      cluster.events.scheduleAfter(5, () -> killWorkers(cluster, lostCount));
      latencies[run] = TimedCluster.findLatency(cluster.runMix(4, 20), 0.95);
    }
    assertThat(latencies[1]).isLessThan(1.5 * latencies[0]);
  }

  @Test
  void resizeDoesNotSlowQueriesAndTheNewWorkersGetTheirShare() {
    TimedCluster cluster = createCluster(17, 40);
    double initialLatency = cluster.runQuery(QueryModel.JOIN).latency;
    cluster.addWorkers(160);
    assertThat(cluster.runQuery(QueryModel.JOIN).latency).isLessThan(1.05 * initialLatency);

    cluster.events.scheduleAfter(initialLatency / 2, cluster::updatePlacement);
    // The running stage keeps its map, whose replicas lose most of their shards at once.
    assertThat(cluster.runQuery(QueryModel.JOIN).latency).isLessThan(1.5 * initialLatency);
    assertThat(cluster.runQuery(QueryModel.JOIN).latency).isLessThan(initialLatency / 3.5);
  }

  @Test
  void lossOfFivePercentOfAShuffleUnderFortyQueriesRepeatsOnlyWhatWasLost() {
    TimedCluster cluster = createCluster(18, WORKER_COUNT);
    List<TimedQuery> queries = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      cluster.events.scheduleAfter(
          0.1 * index, () -> queries.add(cluster.submitQuery(QueryModel.MEDIUM)));
    }
    cluster.events.runUntil(
        () -> queries.size() == 40 && queries.getFirst().endTimesByStage.containsKey(1), 60);
    killWorkers(cluster, WORKER_COUNT / 20);
    cluster.awaitQueries();

    assertThat(queries.stream().mapToLong(query -> query.counters.retriedTaskCount()).sum())
        .isPositive();
    assertThat((double) queries.stream().mapToLong(query -> query.scannedRowCount).sum())
        .isLessThan(
            1.06 * (double) queries.stream().mapToLong(query -> query.expectedRowCount).sum());
  }

  @Test
  void heavyQueriesThatArriveTogetherEndInTurnAndMediumOnesPassThem() {
    TimedCluster cluster = createCluster(20, 8);
    QueryModel heavy = new QueryModel("heavy", 1, 150, 0);
    double heavyLatency = cluster.runQuery(heavy).latency;
    double mediumLatency = cluster.runQuery(QueryModel.MEDIUM).latency;
    List<TimedQuery> queries = Stream.generate(() -> cluster.submitQuery(heavy)).limit(5).toList();
    cluster.events.runUntil(() -> false, 2 * heavyLatency);
    TimedQuery medium = cluster.runQuery(QueryModel.MEDIUM);

    // With equal shares of the cores, each would take five times as long as alone.
    assertThat(TimedCluster.findLatency(queries, 0.2)).isLessThan(1.6 * heavyLatency);
    assertThat(TimedCluster.findLatency(queries, 0.5)).isLessThan(3.5 * heavyLatency);
    assertThat(medium.latency).isLessThan(2 * mediumLatency);
  }

  @Test
  void busyReplicasTakeTheFixedTasksOfSlowWorker() {
    double[] latencies = new double[2];
    for (int run = 0; run < latencies.length; run++) {
      TimedCluster cluster = new TimedCluster(21, 12, 1, 60_000_000, 1 << 20);
      cluster.workers.getFirst().processorSpeed = run == 0 ? 1 : 0.2;
      // The long job keeps every worker busy, so none takes a task whose splits it lacks.
      cluster.repeatBatchJob(new QueryModel("long", 1, 5000, 0), new ArrayList<>());
      List<TimedQuery> runs = new ArrayList<>();
      cluster.repeatBatchJob(new QueryModel("measured", 1, 100, 0), runs);
      cluster.events.runUntil(() -> runs.getFirst().isFinished(), 600);
      latencies[run] = runs.getFirst().latency;
    }
    assertThat(latencies[1]).isLessThan(1.6 * latencies[0]);
  }

  @Test
  void secondScanSendsNoSplits() {
    TimedCluster cluster = new TimedCluster(19, 20, 8, ROWS_PER_CORE, ROWS_PER_SPLIT);
    cluster.measuresMaster = true;
    cluster.runQuery(QueryModel.JOIN);
    long firstBytes = cluster.masterMessageBytes;
    cluster.runQuery(QueryModel.JOIN);

    assertThat(cluster.masterMessageBytes - firstBytes).isLessThan(firstBytes / 20);
  }
}
