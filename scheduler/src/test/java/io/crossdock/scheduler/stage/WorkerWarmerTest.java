package io.crossdock.scheduler.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.protocol.MasterMessage.StartTasks;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.scheduler.placement.Placements;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WorkerWarmerTest {
  private static final String REPLAY_ID = "replay";
  private static final String QUERY_ID = "query";

  private final Simulation simulation = new Simulation(0, Simulation.Faults.ONE_CRASH);
  private final SimulatedWorker oldWorker = new SimulatedWorker(simulation, 1, 1);
  private final SimulatedWorker newWorker = new SimulatedWorker(simulation, 2, 1);
  private final QueryScheduler scheduler = new QueryScheduler();
  private final RecentQueries recentQueries = new RecentQueries();
  private final WorkerWarmer warmer =
      new WorkerWarmer(scheduler, recentQueries, () -> REPLAY_ID, Duration.ofHours(1));

  @Test
  void newWorkerReplaysItsOwnSplitsBeforeItGetsTasks() throws InterruptedException {
    joinBusyCluster();
    PlacementMap map = Placements.createMap(List.of(oldWorker.identity, newWorker.identity));
    scheduler.setPlacementMap(map);
    TaskAssignment replayed = waitForTask(newWorker, REPLAY_ID);
    assertThat(replayed.splits().get(0))
        .isNotEmpty()
        .allMatch(split ->
            newWorker.identity.name().equals(map.findReplica(split.getPlacementHash(), _ -> true)));
    assertThat(listTasks(oldWorker, REPLAY_ID)).isEmpty();

    submitQuery();
    assertThat(listTasks(oldWorker, QUERY_ID)).isNotEmpty();
    assertThat(listTasks(newWorker, QUERY_ID)).isEmpty();

    warmer.handleReport(
        newWorker.identity,
        new TaskFailed(
            replayed.attempt(),
            FailureKind.USER_ERROR,
            SqlState.IO_ERROR,
            "the file was deleted",
            null,
            new TaskMetrics(0, 0, 0, 0, 0, 0, 0)));
    waitForTask(newWorker, QUERY_ID);
  }

  @Test
  void lossOfAnotherWorkerEndsTheWarmUp() {
    joinBusyCluster();
    warmer.onWorkerLost(oldWorker.identity);
    submitQuery();
    assertThat(listTasks(newWorker, QUERY_ID)).isNotEmpty();
  }

  @Test
  void processThatRegistersAgainGetsTasksAtOnce() {
    joinBusyCluster();
    warmer.onWorkerLost(newWorker.identity);
    warmer.onWorkerJoined(newWorker.identity);
    submitQuery();
    assertThat(listTasks(newWorker, QUERY_ID)).isNotEmpty();
  }

  @Test
  void onlyWorkerGetsTasksAtOnce() {
    recentQueries.addQuery(createPlan(40), RecentQueries.MIN_TOTAL_CPU_MILLIS);
    warmer.onWorkerJoined(newWorker.identity);
    submitQuery();
    assertThat(listTasks(newWorker, QUERY_ID)).isNotEmpty();
  }

  @Test
  void recentQueriesAreBoundedAndNeedEnoughWork() {
    recentQueries.addQuery(createPlan(1), RecentQueries.MIN_TOTAL_CPU_MILLIS - 1);
    assertThat(recentQueries.listSamples(64)).isEmpty();
    for (int i = 0; i < 2 * RecentQueries.MAX_QUERY_COUNT; i++) {
      recentQueries.addQuery(createPlan(1), 1000);
    }
    assertThat(recentQueries.listSamples(64)).hasSize(RecentQueries.MAX_QUERY_COUNT);
    recentQueries.addQuery(
        createPlan(RecentQueries.MAX_SPLIT_COUNT), RecentQueries.MIN_TOTAL_CPU_MILLIS);
    assertThat(recentQueries.listSamples(64)).hasSize(1);
  }

  @Test
  void onlyTheLastLongQueriesAreReplayedOnAPartOfTheirSplits() {
    recentQueries.addQuery(createPlan(1), 10);
    for (int i = 0; i < 10; i++) {
      recentQueries.addQuery(createPlan(40), 8000);
    }
    assertThat(recentQueries.listSamples(4))
        .extracting(RecentQueries.Sample::splitFraction)
        .containsExactly(0.1, 0.1, 0.1, 1.0);
  }

  @Test
  void recentQueriesAreBoundedInBytes() {
    JobPlan small = createPlan(1);
    String text = "x".repeat((int) (RecentQueries.MAX_TOTAL_BYTES / 10));
    JobPlan large =
        small.withPlan(
            new DistributedPlan(small.plan().stages(), new EvaluationContext(0, 0, "UTC", text)));
    for (int i = 0; i < 20; i++) {
      recentQueries.addQuery(large, RecentQueries.MIN_TOTAL_CPU_MILLIS);
    }
    assertThat(recentQueries.listSamples(64).size()).isEqualTo(9);
  }

  private void joinBusyCluster() {
    warmer.onWorkerJoined(oldWorker.identity);
    recentQueries.addQuery(createPlan(40), RecentQueries.MIN_TOTAL_CPU_MILLIS);
    warmer.onWorkerJoined(newWorker.identity);
  }

  private void submitQuery() {
    scheduler.submitJob(new JobSpec(QUERY_ID, WorkloadClass.INTERACTIVE, createPlan(40), null));
  }

  private static JobPlan createPlan(int splitCount) {
    PlanNode scan = PlanNode.TableScan.of(0, new ScanSource.ParquetFiles("files"), List.of());
    return new JobPlan(
        new DistributedPlan(
            List.of(new Stage(0, scan, List.of(), 1, false)),
            new EvaluationContext(0, 0, "UTC", "user")),
        Map.of(
            0,
            IntStream.range(0, splitCount)
                .<Split>mapToObj(
                    i -> new Split.File(FileSplit.ofFile("file-" + i, 100, 1_000_000, null)))
                .toList()),
        Map.of(),
        1);
  }

  private static List<TaskAssignment> listTasks(SimulatedWorker worker, String jobId) {
    return worker.inbox.stream()
        .filter(StartTasks.class::isInstance)
        .flatMap(message -> ((StartTasks) message).tasks().stream())
        .filter(task -> task.attempt().jobId().equals(jobId))
        .toList();
  }

  private static TaskAssignment waitForTask(SimulatedWorker worker, String jobId)
      throws InterruptedException {
    while (listTasks(worker, jobId).isEmpty()) {
      Thread.sleep(1);
    }
    return listTasks(worker, jobId).getFirst();
  }
}
