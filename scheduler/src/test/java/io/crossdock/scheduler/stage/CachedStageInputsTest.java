package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.CachedExchange;
import io.crossdock.protocol.CachedPartitions;
import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.FileSetVersion;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.MasterMessage.StartTasks;
import io.crossdock.protocol.PartitionCacheKey;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Runs a cached stage and its consumer on three workers of two cores, by single scheduler events.
 */
final class CachedStageInputsTest {
  private static final int PARTITION_COUNT = 6;
  private static final Split BASE_FILE =
      PartitionCachePolicyTest.createSplit("base", 1000, 1, null);
  private static final PartitionCacheKey KEY =
      new PartitionCacheKey(
          "layout", PARTITION_COUNT, false, FileSetVersion.ofSplits(List.of(BASE_FILE)));
  private static final TaskMetrics METRICS = new TaskMetrics(0, 0, 0, 0, 0, 0, 0);

  private record StartedTask(
      SimulatedWorker worker, TaskAssignment assignment, CachedExchange exchange) {}

  private final QueryScheduler scheduler = new QueryScheduler(Runnable::run);
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final Map<SimulatedWorker, CachedExchange> lastExchanges = new HashMap<>();
  private WorkloadClass workloadClass = WorkloadClass.INTERACTIVE;

  @BeforeEach
  void addWorkers() {
    addWorker(4, 5);
    addWorker(0, 3);
    addWorker(1, 2);
  }

  @Test
  void skipsTheScanAndRunsEachPartitionOnItsHolder() {
    submitJob(BASE_FILE);
    assertThat(takeTasks(1))
        .extracting(task -> task.assignment().firstPartition())
        .containsExactly(4, 5, 0, 3, 1, 2);
  }

  @Test
  void skipsTheReaderOfAnEmptyStageButNotOfACachedStage() {
    submitJob(3, BASE_FILE);
    takeTasks(1).forEach(task -> finishTask(task, null));
    assertThat(takeTasks(3)).hasSize(1);
  }

  @Test
  void scansOnlyAppendedFiles() {
    Split appendedFile = PartitionCachePolicyTest.createSplit("appended", 10, 2, null);
    submitJob(appendedFile, BASE_FILE);
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.assignment().splits().get(0)).containsExactly(appendedFile);
    finishTask(scan);
    assertThat(takeTasks(1))
        .extracting(StartedTask::exchange)
        .containsOnly(new CachedExchange(KEY, List.of(), List.of(), 1));
  }

  @Test
  void shufflesOnlyThePartitionsOfAWorkerThatWasLostEarlier() {
    scheduler.onWorkerLost(workers.get(1).identity);
    submitJob(BASE_FILE);
    assertThat(takeOnlyTask(0).exchange().shuffledPartitions()).containsExactly(0, 3);
  }

  @Test
  void onlyABatchJobMovesSurplusPartitionsToANewWorker() {
    scheduler.onWorkerLost(workers.get(1).identity);
    reportPartitions(workers.get(0), 0, 4, 5);
    reportPartitions(workers.get(2), 1, 2, 3);
    addWorker();
    submitJob(BASE_FILE);
    assertThat(takeTasks(1)).extracting(StartedTask::worker).doesNotContain(workers.getLast());
    workloadClass = WorkloadClass.BATCH;
    submitJob(BASE_FILE);
    assertThat(takeOnlyTask(0).exchange().shuffledPartitions()).containsExactly(3, 5);
  }

  @Test
  void oneMissRefillsAllPartitionsOfAWorkerThatIsLostDuringTheStage() {
    submitJob(BASE_FILE);
    takeTasks(1).subList(0, 4).forEach(this::finishTask);
    scheduler.onWorkerLost(workers.get(2).identity);
    takeTasks(1).forEach(this::reportMiss);
    StartedTask scan = takeOnlyTask(0);
    finishTask(scan);
    assertThat(takeTasks(1))
        .hasSize(2)
        .extracting(StartedTask::exchange)
        .containsOnly(new CachedExchange(KEY, List.of(), List.of(1, 2), 1));
  }

  @Test
  void eachEvictionAfterTheHeartbeatRestartsTheFill() {
    RunningJob job = submitJob(BASE_FILE);
    List<StartedTask> readers = takeTasks(1);
    readers.subList(2, PARTITION_COUNT).forEach(this::finishTask);
    reportMiss(readers.get(0));
    takeTasks(0).forEach(this::finishTask);
    takeTasks(1).forEach(this::finishTask);
    reportMiss(readers.get(1));
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.exchange().shuffledPartitions()).containsExactly(4, 5);
    finishTask(scan);
    finishTask(takeOnlyTask(1));
    assertThat(job.getCompletion()).isCompleted();
  }

  private void addWorker(Integer... partitions) {
    SimulatedWorker worker =
        new SimulatedWorker(new Simulation(0, Simulation.Faults.ONE_CRASH), workers.size(), 2);
    workers.add(worker);
    scheduler.onWorkerJoined(worker.identity);
    reportPartitions(worker, partitions);
  }

  private void reportPartitions(SimulatedWorker worker, Integer... partitions) {
    CachedPartitions cached = new CachedPartitions(KEY, Maps.toMap(List.of(partitions), _ -> 100L));
    scheduler.handleReport(
        worker.identity,
        new Heartbeat(
            0, 0, 0, 0, ClassUsage.NONE, 0, false, List.of(), List.of(cached), List.of()));
  }

  private RunningJob submitJob(Split... splits) {
    return submitJob(1, splits);
  }

  private RunningJob submitJob(int rootStageId, Split... splits) {
    PlanNode scan =
        PlanNode.TableScan.of(0, new ScanSource.IcebergTable("parcels", "metadata"), List.of());
    List<Stage> stages = new ArrayList<>();
    stages.add(
        new Stage(0, scan, List.of(), PARTITION_COUNT, false, null, false, KEY.cacheLayout()));
    for (int id = 1; id <= rootStageId; id++) {
      stages.add(
          new Stage(id, new PlanNode.ExchangeRead(id - 1, List.of(), false), List.of(), 1, false));
    }
    JobPlan plan =
        new JobPlan(
            new DistributedPlan(stages, new EvaluationContext(0, 0, "UTC", "user")),
            Map.of(0, List.of(splits)),
            Map.of(),
            1);
    return scheduler.submitJob(new JobSpec("query", workloadClass, plan, null));
  }

  /**
   * Returns the tasks that started since the last call, in worker order. All must be of {@code
   * expectedStageId}.
   */
  private List<StartedTask> takeTasks(int expectedStageId) {
    List<StartedTask> tasks = new ArrayList<>();
    for (SimulatedWorker worker : workers) {
      for (MasterMessage message = worker.inbox.poll();
          message != null;
          message = worker.inbox.poll()) {
        if (message instanceof StartStage stage && stage.cachedExchanges().containsKey(0)) {
          lastExchanges.put(worker, requireNonNull(stage.cachedExchanges().get(0)));
        } else if (message instanceof StartTasks start) {
          start
              .tasks()
              .forEach(task ->
                  tasks.add(
                      new StartedTask(worker, task, requireNonNull(lastExchanges.get(worker)))));
        }
      }
    }
    assertThat(tasks)
        .extracting(task -> task.assignment().attempt().stageId())
        .containsOnly(expectedStageId);
    return tasks;
  }

  private void finishTask(StartedTask task) {
    finishTask(
        task,
        SegmentRef.of(
            task.assignment().attempt().getOutputSegmentId(),
            List.of(task.worker().identity.address())));
  }

  private void finishTask(StartedTask task, @Nullable SegmentRef output) {
    AttemptId attempt = task.assignment().attempt();
    scheduler.handleReport(
        task.worker().identity,
        new TaskFinished(
            attempt, output, PartitionSizes.EMPTY, WriteResult.combineResults(List.of()), METRICS));
  }

  private StartedTask takeOnlyTask(int expectedStageId) {
    List<StartedTask> tasks = takeTasks(expectedStageId);
    assertThat(tasks).hasSize(1);
    return tasks.getFirst();
  }

  private void reportMiss(StartedTask task) {
    scheduler.handleReport(
        task.worker().identity,
        new TaskFailed(
            task.assignment().attempt(),
            FailureKind.LOST_INPUT,
            SqlState.IO_ERROR,
            "not cached",
            new SegmentId("query", CachedExchange.MISSING_SEGMENT_NAME),
            METRICS));
  }
}
