package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.StageProjection;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.table.FileId;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.MasterMessage.StartTasks;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.protocol.derived.BucketReport;
import io.crossdock.protocol.derived.ProjectionExchange;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a stage with a projection and its consumer on four workers, by single scheduler events.
 * Worker {@code w} is the first replica of the buckets {@code w} and {@code w + 4}, and the next
 * worker is the second.
 */
final class ProjectionInputsTest {
  private static final int WORKER_COUNT = 4;
  private static final int PARTITION_COUNT = 8;
  private static final Split BASE_FILE = createSplit("base");
  private static final Split OTHER_FILE = createSplit("other");
  private static final List<ProjectionPart> PARTS =
      List.of(createPart("base"), createPart("other"));
  private static final TaskMetrics METRICS = new TaskMetrics(0, 0, 0, 0, 0, 0, 0);

  private record StartedTask(
      SimulatedWorker worker, TaskAssignment assignment, ProjectionExchange exchange) {
    List<Set<Integer>> listShuffledBuckets() {
      return exchange.parts().stream()
          .map(part -> part.shuffledBuckets().streamShards().boxed().collect(Collectors.toSet()))
          .toList();
    }

    List<Integer> listBuckets() {
      return Ints.asList(requireNonNull(assignment.firstGrant()).shards());
    }
  }

  private final QueryScheduler scheduler = new QueryScheduler(Runnable::run);
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final Map<SimulatedWorker, ProjectionExchange> lastExchanges = new HashMap<>();
  private JobSpec.@Nullable Durability durability;

  @BeforeEach
  void addWorkers() {
    for (int index = 0; index < WORKER_COUNT; index++) {
      workers.add(new SimulatedWorker(new Simulation(0, Simulation.Faults.ONE_CRASH), index, 1));
      scheduler.onWorkerJoined(workers.getLast().identity);
    }
    scheduler.setPlacementMap(
        new PlacementMap(
            1,
            workers.stream().map(worker -> worker.identity.name()).toList(),
            IntStream.range(0, PARTITION_COUNT).map(shard -> shard % WORKER_COUNT).toArray(),
            IntStream.range(0, PARTITION_COUNT).map(shard -> (shard + 1) % WORKER_COUNT).toArray(),
            IntStream.range(0, PARTITION_COUNT).map(_ -> PlacementMap.NONE).toArray()));
    scheduler.getProjectionInventory().setParts(Maps.uniqueIndex(PARTS, ProjectionPart::id));
    for (int index = 0; index < WORKER_COUNT; index++) {
      reportBuckets(index, index, index + WORKER_COUNT);
    }
  }

  @Test
  void skipsTheScanAndRunsEachBucketOnItsHolder() {
    submitJob(BASE_FILE);
    assertThat(takeTasks(1))
        .extracting(StartedTask::listBuckets)
        .containsExactly(List.of(0, 4), List.of(1, 5), List.of(2, 6), List.of(3, 7));
  }

  @Test
  void workersClaimTheBucketsOfInnerStage() {
    submitJob(3, BASE_FILE);
    List<StartedTask> readers = takeTasks(1);
    assertThat(readers)
        .extracting(StartedTask::listBuckets)
        .containsExactly(List.of(0, 4), List.of(1, 5), List.of(2, 6), List.of(3, 7));
    readers.forEach(task -> finishTask(task, null));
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
  void shufflesOnlyTheBucketsWithoutLiveReplica() {
    reportBuckets(2, 1, 2, 6);
    loseWorker(1);
    submitJob(BASE_FILE);
    assertThat(takeTasks(0).getFirst().listShuffledBuckets()).containsOnly(Set.of(5));
  }

  @Test
  void ignoresBucketOnWorkerThatIsNoReplica() {
    reportBuckets(1, 1);
    reportBuckets(3, 3, 5, 7);
    submitJob(BASE_FILE);
    assertThat(takeOnlyTask(0).listShuffledBuckets()).containsOnly(Set.of(5));
  }

  @Test
  void prefersSecondReplicaOfBucketThatTheFirstLacks() {
    reportBuckets(1, 1);
    reportBuckets(2, 2, 5, 6);
    submitJob(BASE_FILE);
    assertThat(takeTasks(1))
        .filteredOn(task -> task.listBuckets().contains(5))
        .extracting(StartedTask::worker)
        .containsExactly(workers.get(2));
  }

  @Test
  void lossOfReplicatedBucketsCausesNoScan() {
    reportBuckets(2, 1, 2, 5, 6);
    RunningJob job = submitJob(BASE_FILE);
    takeTasks(1).stream().filter(task -> task.worker() != workers.get(1)).forEach(this::finishTask);
    loseWorker(1);
    StartedTask retry = takeOnlyTask(1);
    assertThat(retry.listBuckets()).containsExactly(1, 5);
    finishTask(retry);
    assertThat(job.getCompletion()).isCompleted();
  }

  @Test
  void oneScanSuppliesAllBucketsOfLostWorker() {
    RunningJob job = submitJob(BASE_FILE);
    takeTasks(1).stream().filter(task -> task.worker() != workers.get(1)).forEach(this::finishTask);
    loseWorker(1);
    reportMiss(takeOnlyTask(1), "base", 1);
    finishTask(takeOnlyTask(0));
    StartedTask retry = takeOnlyTask(1);
    assertThat(retry.listShuffledBuckets()).containsOnly(Set.of(1, 5));
    finishTask(retry);
    assertThat(job.getCompletion()).isCompleted();
    assertThat(job.getCounters().recomputedTaskCount()).isZero();
  }

  @Test
  void filesOfCompletePartGetTasksOnlyAfterItsMiss() {
    RunningJob job = submitJob(BASE_FILE, OTHER_FILE);
    List<StartedTask> readers = takeTasks(1);
    assertThat(readers.getFirst().exchange().parts())
        .allMatch(part -> part.firstTask() == part.endTask());
    reportMiss(readers.getFirst(), "other", 0);
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.assignment().splits().get(0)).containsExactly(OTHER_FILE);
    assertThat(scan.assignment().attempt().taskIndex())
        .isEqualTo(scan.exchange().parts().getLast().firstTask());
    finishTask(scan);
    finishTask(takeOnlyTask(1));
    readers.subList(1, WORKER_COUNT).forEach(this::finishTask);
    assertThat(job.getCompletion()).isCompleted();
  }

  @Test
  void evictedPartIsShuffledOnceAndWithoutTheOthers() {
    RunningJob job = submitJob(BASE_FILE, OTHER_FILE);
    List<StartedTask> readers = takeTasks(1);
    readers.subList(2, WORKER_COUNT).forEach(this::finishTask);

    reportMiss(readers.get(0), "base", 0);
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.assignment().splits().get(0)).containsExactly(BASE_FILE);
    finishTask(scan);
    finishTask(takeOnlyTask(1));

    reportMiss(readers.get(1), "base", 1);
    StartedTask retry = takeOnlyTask(1);
    assertThat(retry.listShuffledBuckets().getLast()).isEmpty();
    finishTask(retry);
    assertThat(job.getCompletion()).isCompleted();
  }

  @Test
  void missingPartDoesNotRestartTheScanOfAnother() {
    submitJob(BASE_FILE, OTHER_FILE);
    List<StartedTask> readers = takeTasks(1);
    reportMiss(readers.get(0), "base", 0);
    assertThat(takeOnlyTask(0).assignment().splits().get(0)).containsExactly(BASE_FILE);

    reportMiss(readers.get(1), "other", 1);
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.assignment().splits().get(0)).containsExactly(OTHER_FILE);
    assertThat(scan.listShuffledBuckets()).allMatch(buckets -> buckets.size() == PARTITION_COUNT);
  }

  @Test
  void partThatLeftTheLogIsShuffled() {
    submitJob(BASE_FILE);
    StartedTask reader = takeTasks(1).getFirst();
    scheduler.getProjectionInventory().setParts(Map.of());
    reportMiss(reader, "base", 0);
    assertThat(takeOnlyTask(0).listShuffledBuckets())
        .allMatch(buckets -> buckets.size() == PARTITION_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void bucketsWaitForTheirOnlyHolderWhileItIsSuspected(int rootStageId) {
    suspectFirstWorker();
    submitJob(rootStageId, BASE_FILE);
    takeTasks(1).forEach(task -> finishTask(task, null));
    runTicksWithoutFirstWorker(30);
    assertNoTaskHasStarted();

    sendHeartbeat(workers.getFirst(), ClassUsage.NONE);
    scheduler.handleTick();
    StartedTask task = takeOnlyTask(1);
    assertThat(task.worker()).isSameAs(workers.getFirst());
    assertThat(task.listBuckets()).containsExactly(0, 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void oneScanSuppliesTheBucketsOfSuspectThatIsThenLost(int rootStageId) {
    suspectFirstWorker();
    submitJob(rootStageId, BASE_FILE);
    takeTasks(1).forEach(task -> finishTask(task, null));
    loseWorker(0);
    reportMiss(takeTasks(1).getFirst(), "base", 0);
    assertThat(takeOnlyTask(0).listShuffledBuckets()).containsOnly(Set.of(0, 4));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void secondReplicaRunsTheBucketsOfSuspect(int rootStageId) {
    reportBuckets(1, 0, 1, 4, 5);
    suspectFirstWorker();
    submitJob(rootStageId, BASE_FILE);
    List<StartedTask> tasks = new ArrayList<>(takeTasks(1));
    assertThat(tasks).hasSize(WORKER_COUNT - 1);
    if (!tasks.getFirst().listBuckets().contains(0)) {
      // The workers without the buckets stay busy.
      finishTask(tasks.getFirst(), null);
      runTicksWithoutFirstWorker(10);
      tasks.addAll(takeTasks(1));
    }
    assertThat(tasks)
        .filteredOn(task -> task.listBuckets().contains(0))
        .extracting(StartedTask::worker)
        .containsExactly(workers.get(1));
  }

  @Test
  void slowWorkerClaimsTheBucketsThatOnlyItHolds() {
    slowDownFirstWorker();
    submitJob(3, BASE_FILE);
    StartedTask task = takeTasks(1).getFirst();
    assertThat(task.worker()).isSameAs(workers.getFirst());
    assertThat(task.listBuckets()).containsExactly(0, 4);
  }

  @Test
  void fixedTasksOfSlowWorkerGoToTheSecondReplica() {
    reportBuckets(1, 0, 1, 4, 5);
    slowDownFirstWorker();
    submitJob(BASE_FILE);
    assertThat(takeTasks(1).getFirst())
        .satisfies(task -> assertThat(task.worker()).isSameAs(workers.get(1)))
        .satisfies(task -> assertThat(task.listBuckets()).containsExactly(0, 1, 4, 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void peersReadTheBucketsOfDrainingHolderWithoutScan(int rootStageId) {
    scheduler.onWorkerDraining(workers.getFirst().identity);
    submitJob(rootStageId, BASE_FILE);
    List<StartedTask> tasks = takeTasks(1);
    assertThat(tasks).noneMatch(task -> task.worker() == workers.getFirst());
    assertThat(tasks).flatMap(StartedTask::listBuckets).contains(0).doesNotHaveDuplicates();
    assertThat(tasks).flatMap(StartedTask::listShuffledBuckets).containsOnly(Set.of());
  }

  @Test
  void workerWithOtherTasksTakesOnlyThePendingTaskWhoseBucketItHolds() {
    // Each bucket is then a task of its own.
    scheduler.getProjectionInventory().setParts(Map.of("base", createPart("base", 32_000_000)));
    reportBuckets(1, 1, 4, 5);
    submitJob(BASE_FILE);
    List<StartedTask> firstTasks = takeTasks(1);
    firstTasks.subList(1, 3).forEach(task -> finishTask(task, null));
    List<StartedTask> secondTasks = takeTasks(1);
    startOtherJobOnEveryWorker();
    secondTasks.reversed().forEach(task -> finishTask(task, null));
    runTicks(workers, 30);

    StartedTask task = takeOnlyTask(1);
    assertThat(task.worker()).isSameAs(workers.get(1));
    assertThat(task.listBuckets()).containsExactly(4);
  }

  @Test
  void failedTaskLeavesItsHolderAndItsMissReturnsItWithoutScan() {
    reportBuckets(1, 0, 1, 4, 5);
    submitJob(BASE_FILE);
    List<StartedTask> readers = takeTasks(1);
    finishTask(readers.get(2), null);
    reportFailure(readers.getFirst(), FailureKind.WORKER_ERROR, null);
    StartedTask retry = takeOnlyTask(1);
    assertThat(retry.worker()).isSameAs(workers.get(2));

    finishTask(readers.get(1), null);
    reportMiss(retry, "base", 0);
    assertThat(takeOnlyTask(1).listShuffledBuckets()).containsOnly(Set.of());
  }

  @Test
  void missOfPeerMovesTheTaskToTheHolderWithoutScan() {
    slowDownFirstWorker();
    submitJob(BASE_FILE);
    StartedTask reader = takeTasks(1).getFirst();
    assertThat(reader.listBuckets()).contains(0);
    assertThat(reader.worker()).isNotSameAs(workers.getFirst());
    reportMiss(reader, "base", 0);
    assertThat(takeOnlyTask(1).worker()).isSameAs(workers.getFirst());
  }

  @Test
  void scanRestartsOnlyOnceForTheMissesOfTwoLostWorkers() {
    submitJob(BASE_FILE);
    takeTasks(1).subList(2, WORKER_COUNT).forEach(task -> finishTask(task, null));
    loseWorker(0);
    loseWorker(1);
    List<StartedTask> retries = takeTasks(1);
    reportMiss(retries.getFirst(), "base", retries.getFirst().listBuckets().getFirst());
    StartedTask scan = takeOnlyTask(0);
    assertThat(scan.listShuffledBuckets()).containsOnly(Set.of(0, 1, 4, 5));
    reportMiss(retries.getLast(), "base", retries.getLast().listBuckets().getFirst());
    finishTask(scan);
    assertThat(takeTasks(1)).hasSize(2);
  }

  @Test
  void taskThatCannotReadShuffleRestartsOnAnotherWorker() {
    submitJob(createSplit("appended"), BASE_FILE);
    StartedTask scan = takeOnlyTask(0);
    finishTask(scan);
    List<StartedTask> readers = takeTasks(1);
    readers.subList(1, WORKER_COUNT).forEach(this::finishTask);
    reportFailure(
        readers.getFirst(),
        FailureKind.LOST_INPUT,
        scan.assignment().attempt().getOutputSegmentId());
    StartedTask retry = takeOnlyTask(1);
    assertThat(retry.worker()).isNotSameAs(workers.getFirst());
    assertThat(retry.listShuffledBuckets()).containsOnly(Set.of());
  }

  @Test
  void anAdoptedJobShufflesAllRowsAgain() {
    Map<Integer, StageLayout> layouts = new HashMap<>();
    JobSpec.LayoutStore store =
        (stageId, layout) -> CompletableFuture.completedFuture(layouts.put(stageId, layout));
    durability = new JobSpec.Durability(1, store, Map.of(), Map.of());
    reportBuckets(1, 1);
    submitJob(BASE_FILE);
    StartedTask partialScan = takeOnlyTask(0);
    finishTask(partialScan);
    assertThat(takeTasks(1)).hasSize(WORKER_COUNT);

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
        .allMatch(start -> start.projectionExchanges().isEmpty());
  }

  private void startOtherJobOnEveryWorker() {
    DistributedPlan plan =
        new DistributedPlan(
            List.of(new Stage(0, ScriptedCluster.createScan(0), List.of(), 1, false)),
            new EvaluationContext(0, 0, "UTC", "user"));
    Map<Integer, List<Split>> splits =
        Map.of(0, ScriptedCluster.createFiles("other", 40, 4_000_000));
    scheduler.submitJob(
        new JobSpec("other", WorkloadClass.BATCH, new JobPlan(plan, splits, Map.of(), 1), null));
    assertThat(workers)
        .allMatch(worker -> worker.inbox.stream().anyMatch(StartTasks.class::isInstance));
    workers.forEach(worker -> worker.inbox.clear());
  }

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
    runTicks(workers.subList(1, WORKER_COUNT), tickCount);
  }

  private void runTicks(List<SimulatedWorker> answeringWorkers, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      answeringWorkers.forEach(worker -> sendHeartbeat(worker, ClassUsage.NONE));
      scheduler.handleTick();
    }
  }

  private void sendHeartbeat(SimulatedWorker worker, ClassUsage usage) {
    scheduler.handleReport(
        worker.identity,
        new WorkerMessage.Heartbeat(0, 0, 0, 1, usage, 0, false, List.of(), List.of(), 0));
  }

  private void assertNoTaskHasStarted() {
    assertThat(workers).flatMap(worker -> worker.inbox).noneMatch(StartTasks.class::isInstance);
  }

  private void loseWorker(int index) {
    scheduler.onWorkerLost(workers.get(index).identity);
  }

  private static Split createSplit(String path) {
    return new Split.File(FileSplit.ofFile(path, 1000, 1000, null));
  }

  private static ProjectionPart createPart(String path) {
    return createPart(path, 1000);
  }

  private static ProjectionPart createPart(String path, long rowCount) {
    FileId file = FileIds.computeId(((Split.File) createSplit(path)).file());
    return new ProjectionPart(
        path, 0, "parcels", List.of(), List.of(), null, PARTITION_COUNT, List.of(file), rowCount);
  }

  private void reportBuckets(int workerIndex, Integer... buckets) {
    BucketReport.Holding holding = new BucketReport.Holding(List.of(buckets), 100);
    scheduler
        .getProjectionInventory()
        .applyReport(
            workers.get(workerIndex).identity,
            new BucketReport(Map.of("base", holding, "other", holding), 0));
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
            new StageProjection(PARTITION_COUNT, List.of("base", "other"), null)));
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
        if (message instanceof StartStage stage && stage.projectionExchanges().containsKey(0)) {
          lastExchanges.put(worker, requireNonNull(stage.projectionExchanges().get(0)));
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

  private void reportMiss(StartedTask task, String partId, int bucket) {
    reportFailure(
        task,
        FailureKind.LOST_INPUT,
        new SegmentId(
            "query", new ProjectionExchange.MissingBucket(partId, bucket).formatSegmentName()));
  }

  private void reportFailure(StartedTask task, FailureKind kind, @Nullable SegmentId lostInput) {
    scheduler.handleReport(
        task.worker().identity,
        new TaskFailed(
            task.assignment().attempt(), kind, SqlState.IO_ERROR, "failed", lostInput, METRICS));
  }
}
