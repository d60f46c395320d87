package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.BucketedCopy;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.CopyPart;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.MasterMessage.StartTasks;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.protocol.derived.CopyExchange;
import io.crossdock.protocol.derived.CopyReport;
import io.crossdock.scheduler.placement.Placements;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Runs a stage with a bucketed copy and its consumer on three workers of two cores, by single
 * scheduler events.
 */
final class CopyInputsTest {
  private static final int PARTITION_COUNT = 6;
  private static final Split BASE_FILE = createSplit("base");
  private static final Split OTHER_FILE = createSplit("other");
  private static final List<CopyPart> PARTS = List.of(createPart("base"), createPart("other"));
  private static final TaskMetrics METRICS = new TaskMetrics(0, 0, 0, 0, 0, 0, 0);

  private record StartedTask(
      SimulatedWorker worker, TaskAssignment assignment, CopyExchange exchange) {
    List<Set<Integer>> listShuffledBuckets() {
      return exchange.parts().stream().map(CopyExchange.PartTasks::shuffledBuckets).toList();
    }
  }

  private final QueryScheduler scheduler = new QueryScheduler(Runnable::run);
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final Map<SimulatedWorker, CopyExchange> lastExchanges = new HashMap<>();
  private JobSpec.@Nullable Durability durability;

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
  void skipsTheReaderOfAnEmptyStageButNotOfACopy() {
    submitJob(3, BASE_FILE);
    takeTasks(1).forEach(task -> finishTask(task, null));
    assertThat(takeTasks(3)).hasSize(1);
  }

  @Test
  void scansAFileWhoseContentVersionDiffersFromThatOfItsPart() {
    Split overwrittenFile =
        new Split.File(new FileSplit("base", 1000, -7, 0, 1000, 1000, null, null));
    submitJob(overwrittenFile);
    assertThat(takeOnlyTask(0).assignment().splits().get(0)).containsExactly(overwrittenFile);
  }

  @Test
  void scansOnlyAppendedFiles() {
    Split appendedFile = createSplit("appended");
    submitJob(appendedFile, BASE_FILE);
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.assignment().splits().get(0)).containsExactly(appendedFile);
    finishTask(scan);
    assertThat(takeTasks(1))
        .extracting(StartedTask::listShuffledBuckets)
        .containsOnly(List.of(Set.of(), Set.of()));
  }

  @Test
  void shufflesOnlyThePartitionsOfAWorkerThatWasLostEarlier() {
    scheduler.onWorkerLost(workers.get(1).identity);
    submitJob(BASE_FILE);
    assertThat(takeOnlyTask(0).listShuffledBuckets()).containsOnly(Set.of(0, 3));
  }

  @Test
  void aTaskMovesToTheReplicaOnlyWhenItsOwnerIsLost() {
    reportBuckets(workers.get(0), Set.of(1, 2), 1, 2, 4, 5);
    submitJob(BASE_FILE);
    List<StartedTask> readers = takeTasks(1);
    assertThat(readers)
        .extracting(task -> task.assignment().firstPartition())
        .containsExactly(4, 5, 0, 3, 1, 2);
    readers.subList(0, 4).forEach(this::finishTask);
    scheduler.onWorkerLost(workers.get(2).identity);
    assertThat(takeTasks(1))
        .hasSize(2)
        .extracting(StartedTask::worker)
        .containsOnly(workers.get(0));
  }

  @Test
  void anIdleWorkerTakesOnlyAPendingTaskWhoseReplicaItHas() {
    reportPartitions(workers.get(0), 3, 4, 5);
    reportPartitions(workers.get(1), 0);
    reportBuckets(workers.get(2), Set.of(5), 1, 2, 5);
    submitJob(BASE_FILE);
    takeTasks(1).subList(2, 5).forEach(this::finishTask);
    scheduler.handleTick();
    assertThat(takeOnlyTask(1).worker()).isSameAs(workers.get(2));
  }

  @Test
  void oneScanSuppliesAllBucketsOfAWorkerThatIsLostDuringTheStage() {
    submitJob(BASE_FILE);
    takeTasks(1).subList(0, 4).forEach(this::finishTask);
    scheduler.onWorkerLost(workers.get(2).identity);

    StartedTask scan = takeOnlyTask(0);
    finishTask(scan);
    assertThat(takeTasks(1))
        .hasSize(2)
        .extracting(StartedTask::listShuffledBuckets)
        .containsOnly(List.of(Set.of(1, 2), Set.of(1, 2)));
  }

  @Test
  void anEvictedPartIsShuffledWithoutTheOthers() {
    RunningJob job = submitJob(BASE_FILE, OTHER_FILE);
    List<StartedTask> readers = takeTasks(1);
    readers.subList(2, PARTITION_COUNT).forEach(this::finishTask);
    reportMiss(readers.get(0), "base");
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.assignment().splits().get(0)).containsExactly(BASE_FILE);
    finishTask(scan);
    finishTask(takeOnlyTask(1));
    reportMiss(readers.get(1), "base");
    StartedTask retry = takeOnlyTask(1);
    assertThat(retry.worker()).isSameAs(readers.get(1).worker());
    assertThat(retry.listShuffledBuckets().getLast()).isEmpty();
    finishTask(retry);
    assertThat(job.getCompletion()).isCompleted();
  }

  @Test
  void aTaskWaitsForItsBusyHolderUntilThatDrains() {
    reportPartitions(workers.get(0), 3, 4, 5);
    reportPartitions(workers.get(1), 0);
    submitJob(BASE_FILE);
    assertThat(takeTasks(1)).hasSize(5);
    for (int tick = 0; tick < 100; tick++) {
      workers.forEach(worker -> sendHeartbeat(worker, ClassUsage.NONE));
      scheduler.handleTick();
    }
    assertThat(workers.get(1).inbox).noneMatch(StartTasks.class::isInstance);
    scheduler.onWorkerDraining(workers.get(0).identity);
    scheduler.handleTick();
    assertThat(takeOnlyTask(0).listShuffledBuckets()).containsOnly(Set.of(5));
  }

  @Test
  void aSlowWorkerKeepsItsBucketsAndRunsOnlyThoseWithoutAnotherHolder() {
    addWorker();
    reportBuckets(workers.get(3), Set.of(5), 5);
    slowDownFirstWorker();
    submitJob(BASE_FILE);
    assertThat(takeTasks(1))
        .hasSize(PARTITION_COUNT)
        .filteredOn(task -> task.worker() == workers.getFirst())
        .extracting(task -> task.assignment().firstPartition())
        .containsExactly(4);
    assertThat(scheduler.listBucketHolders()).contains(workers.getFirst().identity);
  }

  @Test
  void aSlowHolderGetsItsTasksWhenItsSuspicionEnds() {
    addWorker();
    slowDownFirstWorker();
    suspectFirstWorker();
    submitJob(BASE_FILE);
    assertThat(takeTasks(1)).hasSize(4);
    sendHeartbeat(workers.getFirst(), ClassUsage.NONE);
    scheduler.handleTick();
    assertThat(takeTasks(1)).hasSize(2).allMatch(task -> task.worker() == workers.getFirst());
  }

  @Test
  void thePendingTasksOfASuspectWaitForTheirBusyReplica() {
    addWorker();
    reportBuckets(workers.get(2), Set.of(4, 5), 1, 2, 4, 5);
    suspectFirstWorker();
    submitJob(BASE_FILE);
    List<StartedTask> readers = takeTasks(1);
    runTicksWithoutFirstWorker(2);
    readers.forEach(this::finishTask);
    assertThat(takeTasks(1)).hasSize(2).allMatch(task -> task.worker() == workers.get(2));
  }

  @Test
  void aScanRestartsOnlyOnceForConsecutiveLosses() {
    reportPartitions(workers.get(0), 4);
    reportPartitions(workers.get(1), 0);
    addWorker(3);
    addWorker(5);
    // The worker of the scan gets no further task of a lost bucket.
    scheduler.setPlacementMap(Placements.createMap(List.of(workers.get(1).identity)));
    submitJob(BASE_FILE);
    finishTask(takeTasks(1).getFirst());
    scheduler.onWorkerLost(workers.get(4).identity);
    assertThat(takeOnlyTask(0).listShuffledBuckets()).containsOnly(Set.of(5));
    scheduler.onWorkerLost(workers.get(3).identity);
    finishTask(takeOnlyTask(0), null);
    takeTasks(1).forEach(this::finishTask);
    scheduler.onWorkerLost(workers.get(1).identity);
    assertThat(takeOnlyTask(1).listShuffledBuckets()).containsOnly(Set.of(0, 1, 2, 3, 5));
  }

  @Test
  void theFirstScanForLostBucketsIsNoRecomputation() {
    RunningJob job = submitJob(BASE_FILE);
    takeTasks(1).subList(0, 4).forEach(this::finishTask);
    scheduler.onWorkerLost(workers.get(2).identity);
    finishTask(takeOnlyTask(0));
    assertThat(job.getCounters().recomputedTaskCount()).isZero();
  }

  @Test
  void aMissingPartDoesNotRestartTheScanOfAnother() {
    submitJob(BASE_FILE, OTHER_FILE);
    List<StartedTask> readers = takeTasks(1);
    reportMiss(readers.get(0), "base");
    assertThat(takeOnlyTask(0).assignment().splits().get(0)).containsExactly(BASE_FILE);
    reportMiss(readers.get(1), "other");
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.assignment().splits().get(0)).containsExactly(OTHER_FILE);
    assertThat(scan.listShuffledBuckets()).allMatch(buckets -> buckets.size() == PARTITION_COUNT);
  }

  @Test
  void aTaskThatCannotReadAShuffleRestartsOnItsHolderOnce() {
    submitJob(createSplit("appended"), BASE_FILE);
    StartedTask scan = takeOnlyTask(0);
    finishTask(scan);
    List<StartedTask> readers = takeTasks(1);
    readers.subList(1, PARTITION_COUNT).forEach(this::finishTask);
    SegmentId segment = scan.assignment().attempt().getOutputSegmentId();

    reportFailure(readers.getFirst(), FailureKind.LOST_INPUT, segment);
    StartedTask retry = takeOnlyTask(1);
    assertThat(retry.worker()).isSameAs(workers.getFirst());
    reportFailure(retry, FailureKind.LOST_INPUT, segment);
    assertThat(takeOnlyTask(1).worker()).isNotSameAs(workers.getFirst());
  }

  @Test
  void aFailedTaskWaitsForItsBusyReplica() {
    reportBuckets(workers.get(2), Set.of(4), 1, 2, 4);
    submitJob(BASE_FILE);
    List<StartedTask> readers = takeTasks(1);
    readers.subList(1, 4).forEach(this::finishTask);
    reportFailure(readers.getFirst(), FailureKind.WORKER_ERROR, null);
    finishTask(readers.getLast());
    assertThat(takeOnlyTask(1).worker()).isSameAs(workers.get(2));
  }

  @Test
  void aFailedTaskLeavesAReplicaThatDrains() {
    addWorker();
    reportBuckets(workers.get(2), Set.of(4), 1, 2, 4);
    submitJob(BASE_FILE);
    reportFailure(takeTasks(1).getFirst(), FailureKind.WORKER_ERROR, null);
    scheduler.onWorkerDraining(workers.get(2).identity);
    assertThat(takeOnlyTask(1).worker()).isSameAs(workers.get(3));
  }

  @Test
  void oneScanSuppliesAllBucketsOfASuspect() {
    submitJob(BASE_FILE);
    takeTasks(1).subList(2, PARTITION_COUNT).forEach(this::finishTask);
    runTicksWithoutFirstWorker(5);
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.listShuffledBuckets()).containsOnly(Set.of(4, 5));
    finishTask(scan);
    assertThat(takeTasks(1)).hasSize(2).noneMatch(task -> task.worker() == workers.getFirst());
  }

  @Test
  void anAdoptedJobShufflesAllRowsAgain() {
    Map<Integer, StageLayout> layouts = new HashMap<>();
    JobSpec.LayoutStore store =
        (stageId, layout) -> CompletableFuture.completedFuture(layouts.put(stageId, layout));
    durability = new JobSpec.Durability(1, store, Map.of(), Map.of());
    reportPartitions(workers.get(1), 0);
    submitJob(BASE_FILE);
    StartedTask partialScan = takeOnlyTask(0);
    finishTask(partialScan);
    assertThat(takeTasks(1)).hasSize(PARTITION_COUNT);

    TaskFinished report =
        new TaskFinished(
            partialScan.assignment().attempt(),
            null,
            PartitionSizes.EMPTY,
            WriteResult.combineResults(List.of()),
            METRICS);
    durability =
        new JobSpec.Durability(
            2,
            store,
            Map.copyOf(layouts),
            Map.of(
                partialScan.worker().identity.address(),
                new MasterMessage.JobInventory(List.of(report), List.of())));
    submitJob(BASE_FILE);
    assertThat(
            workers.stream()
                .flatMap(worker -> worker.inbox.stream())
                .filter(StartStage.class::isInstance)
                .map(StartStage.class::cast))
        .anyMatch(start -> start.stage().id() == 0)
        .allMatch(start -> start.copyExchanges().isEmpty());
  }

  private void sendHeartbeat(SimulatedWorker worker, ClassUsage usage) {
    scheduler.handleReport(
        worker.identity, new Heartbeat(0, 0, 0, 0, usage, 0, false, List.of(), List.of(), 0));
  }

  /** Requires four workers. */
  private void slowDownFirstWorker() {
    long elapsedNanos = 10_000_000_000L;
    for (SimulatedWorker worker : workers) {
      long cpuNanos = worker == workers.getFirst() ? elapsedNanos / 5 : elapsedNanos;
      sendHeartbeat(
          worker,
          new ClassUsage(
              Map.of(WorkloadClass.BATCH, cpuNanos),
              elapsedNanos,
              Map.of(),
              Map.of(),
              Map.of(),
              Map.of()));
    }
    scheduler.handleTick();
  }

  /** Only a running query probes workers. */
  private void suspectFirstWorker() {
    RunningJob job = submitJob(BASE_FILE);
    runTicksWithoutFirstWorker(4);
    job.release();
    workers.forEach(worker -> worker.inbox.clear());
  }

  private void runTicksWithoutFirstWorker(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      workers.stream().skip(1).forEach(worker -> sendHeartbeat(worker, ClassUsage.NONE));
      scheduler.handleTick();
    }
  }

  private static Split createSplit(String path) {
    return new Split.File(FileSplit.ofFile(path, 1000, 1000, null));
  }

  private static CopyPart createPart(String path) {
    return new CopyPart(
        path,
        0,
        List.of(),
        List.of(),
        null,
        PARTITION_COUNT,
        List.of(FileIds.computeId(((Split.File) createSplit(path)).file())),
        Set.of(),
        1000);
  }

  private void addWorker(Integer... partitions) {
    SimulatedWorker worker =
        new SimulatedWorker(new Simulation(0, Simulation.Faults.ONE_CRASH), workers.size(), 2);
    workers.add(worker);
    scheduler.onWorkerJoined(worker.identity);
    reportPartitions(worker, partitions);
  }

  private void reportPartitions(SimulatedWorker worker, Integer... partitions) {
    reportBuckets(worker, Set.of(), partitions);
  }

  private void reportBuckets(
      SimulatedWorker worker, Set<Integer> replicaBuckets, Integer... partitions) {
    Map<Integer, Long> rowCounts = Maps.toMap(List.of(partitions), _ -> 100L);
    scheduler
        .getCopyInventory()
        .applyReport(
            worker.identity.connection(),
            new CopyReport(
                Map.of("base", rowCounts, "other", rowCounts), PARTS, replicaBuckets, 0));
  }

  private RunningJob submitJob(Split... splits) {
    return submitJob(1, splits);
  }

  private RunningJob submitJob(int rootStageId, Split... splits) {
    PlanNode scan =
        PlanNode.TableScan.of(0, new ScanSource.IcebergTable("parcels", "metadata"), List.of());
    List<Stage> stages = new ArrayList<>();
    stages.add(
        new Stage(
            0,
            scan,
            List.of(),
            PARTITION_COUNT,
            false,
            null,
            false,
            new BucketedCopy(PARTITION_COUNT, List.of("base", "other"), null)));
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
    return scheduler.submitJob(new JobSpec("query", WorkloadClass.INTERACTIVE, plan, durability));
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
        if (message instanceof StartStage stage && stage.copyExchanges().containsKey(0)) {
          lastExchanges.put(worker, requireNonNull(stage.copyExchanges().get(0)));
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

  private void reportMiss(StartedTask task, String partId) {
    reportFailure(
        task,
        FailureKind.LOST_INPUT,
        new SegmentId("query", CopyExchange.MISSING_SEGMENT_PREFIX + partId));
  }

  private void reportFailure(StartedTask task, FailureKind kind, @Nullable SegmentId lostInput) {
    scheduler.handleReport(
        task.worker().identity,
        new TaskFailed(
            task.assignment().attempt(), kind, SqlState.IO_ERROR, "failed", lostInput, METRICS));
  }
}
