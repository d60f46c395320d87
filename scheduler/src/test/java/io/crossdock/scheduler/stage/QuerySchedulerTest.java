package io.crossdock.scheduler.stage;

import static io.crossdock.scheduler.stage.ScriptedCluster.createFiles;
import static io.crossdock.scheduler.stage.ScriptedCluster.createScan;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.crossdock.exchange.Replication;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.protocol.ClassUsage;
import io.crossdock.protocol.PartitionSizes;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.ScriptedCluster.StartedTask;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.testing.ExpectedFailure;
import io.crossdock.vector.SqlState;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks single decisions of the scheduler on four workers of eight cores. */
@Timeout(60)
final class QuerySchedulerTest {
  private static final Stage SCAN = new Stage(0, createScan(0), List.of(), 1, false);
  private static final Map<Integer, List<Split>> FILES =
      Map.of(0, createFiles("file-", 64, 100_000));

  private final ScriptedCluster cluster = new ScriptedCluster(4, 8);

  private static Stage createGather(int stageId) {
    return new Stage(
        stageId, new PlanNode.ExchangeRead(stageId - 1, List.of(), true), List.of(), 1, false);
  }

  @Test
  void deploysAShortQueryWholeWithOneTaskPerWorker() {
    cluster.submitQuery("query", FILES, SCAN, createGather(1));
    List<StartedTask> tasks = cluster.takeTasks();
    assertThat(tasks).extracting(StartedTask::getStageId).containsExactly(0, 0, 0, 0, 1);
    assertThat(tasks)
        .extracting(task -> task.assignment().driverCount())
        .containsExactly(8, 8, 8, 8, 1);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 1", "5, 0, 0", "1, 5000, 1", "5, 5000, 0", "5, 25000, 1"})
  void starvedClusterRepeatsOnlyALongStall(
      int starvationFactor, long stalledMillis, int expectedAttemptCount) {
    cluster.scheduler.onStarvationChanged(starvationFactor);
    cluster.submitQuery("query", FILES, SCAN, createGather(1));
    List<StartedTask> tasks = cluster.takeTasks();
    StartedTask late =
        tasks.get(tasks.getFirst().worker().equals(tasks.getLast().worker()) ? 1 : 0);
    tasks.subList(0, 4).stream()
        .filter(task -> !task.equals(late))
        .forEach(task -> cluster.finishTask(task, 1));
    List<WorkerMessage.StalledAttempt> stalls =
        List.of(new WorkerMessage.StalledAttempt(late.assignment().attempt(), stalledMillis));
    int attemptCount = 0;
    for (int tick = 0; tick < 10; tick++) {
      for (LiveWorker worker : cluster.workers) {
        if (!worker.equals(late.worker())) {
          cluster.sendReport(worker, new WorkerMessage.ProbeReply());
        } else if (stalledMillis > 0) {
          cluster.sendReport(
              worker,
              new WorkerMessage.Heartbeat(
                  0, 0, 0, 1, ClassUsage.NONE, 1, false, stalls, List.of(), 0));
        }
      }
      cluster.scheduler.handleTick();
      attemptCount += cluster.takeTasks().size();
    }
    assertThat(attemptCount).isEqualTo(expectedAttemptCount);
  }

  @ParameterizedTest
  @CsvSource({"true, AWAITED", "false, BACKGROUND"})
  void inputOfAResultAwaitsItsReplicaIfARerunCouldChangeIt(
      boolean isIndeterminate, Replication expectedReplication) {
    Stage scan = new Stage(0, createScan(0), List.of(), 1, isIndeterminate);
    cluster.submitQuery("query", FILES, scan, createGather(1), createGather(2), createGather(3));
    for (List<StartedTask> tasks = cluster.takeTasks();
        !tasks.isEmpty();
        tasks = cluster.takeTasks()) {
      tasks.forEach(task -> cluster.finishTask(task, 1));
    }
    assertThat(cluster.replicationsByStageId)
        .containsEntry(1, Replication.BACKGROUND)
        .containsEntry(2, expectedReplication);
  }

  @Test
  void durableJobReleasesItsDiskSpaceOnceBeforeItFails() {
    JobSpec.Durability durability =
        new JobSpec.Durability(
            1, (_, _) -> CompletableFuture.completedFuture(true), Map.of(), Map.of());
    RunningJob job = cluster.submitJob("run", FILES, durability, SCAN, createGather(1));
    List<Integer> scanTicks = new ArrayList<>();
    for (int tick = 0; tick < 1000 && !job.getCompletion().isDone(); tick++) {
      for (StartedTask task : cluster.takeTasks()) {
        if (task.getStageId() == 0) {
          scanTicks.add(tick);
          cluster.finishTask(task, 1);
        } else {
          reportFullDisk(task, WorkerMessage.FailureKind.WORKER_ERROR);
        }
      }
      cluster.scheduler.handleTick();
      cluster.workers.forEach(worker -> cluster.sendReport(worker, new WorkerMessage.ProbeReply()));
    }
    assertThat(scanTicks).hasSize(8).filteredOn(tick -> tick >= 300).hasSize(4);
    assertThat(job.getCompletion().exceptionNow()).hasMessage("the disk is full");
  }

  @Test
  void openResultReleasesItsDiskSpaceBeforeItFails() {
    assertOpenResultSurvivesAFullDisk(false);
  }

  @Test
  @ExpectedFailure("the disk is full")
  void openResultOfAnIndeterminateStageSurvivesAFullDisk() {
    assertOpenResultSurvivesAFullDisk(true);
  }

  private void assertOpenResultSurvivesAFullDisk(boolean isIndeterminate) {
    RunningJob job =
        cluster.submitQuery(
            "query",
            FILES,
            new Stage(0, createScan(0), List.of(), 64, isIndeterminate),
            new Stage(1, new PlanNode.ExchangeRead(0, List.of(), false), List.of(), 1, false));
    CompletableFuture<?> firstOutput = job.requestNextOutput(false);
    long[] sizes = LongStream.generate(() -> 1 << 24).limit(64).toArray();
    for (List<StartedTask> tasks = cluster.takeTasks();
        !tasks.isEmpty();
        tasks = cluster.takeTasks()) {
      for (StartedTask task : tasks) {
        int taskIndex = task.assignment().attempt().taskIndex();
        if (task.getStageId() == 0) {
          cluster.finishTask(task, PartitionSizes.summarizeSizes(sizes, sizes));
        } else if (taskIndex != 1) {
          cluster.finishTask(task, 1);
        } else {
          reportFullDisk(task, WorkerMessage.FailureKind.WORKER_ERROR);
        }
      }
    }
    assertThat(firstOutput).isCompleted();
    assertThat(job.getCounters().retriedTaskCount()).isEqualTo(4);
    assertThat(job.getCompletion().getNow(null)).isNull();
  }

  private void reportFullDisk(StartedTask task, WorkerMessage.FailureKind kind) {
    cluster.sendReport(
        task.worker(),
        new WorkerMessage.TaskFailed(
            task.assignment().attempt(),
            kind,
            SqlState.DISK_FULL,
            "the disk is full",
            null,
            new TaskMetrics(0, 0, 0, 0, 0, 0, 0)));
  }

  @Test
  void writeWaitsWithBackoffForTheDiskSpaceOfALargerJob() {
    PlanNode write =
        new PlanNode.TableWrite(SCAN.root(), WriteTarget.of("directory", List.of()), List.of());
    RunningJob job =
        cluster.submitQuery(
            "query",
            Map.of(0, createFiles("file-", 1, 10)),
            new Stage(0, write, List.of(), 1, false));
    List<StartedTask> tasks = cluster.takeTasks();
    int attemptCount = 0;
    for (int tick = 0; tick < 3000 || tasks.isEmpty(); tick++) {
      for (StartedTask task : tasks) {
        attemptCount++;
        reportFullDisk(task, WorkerMessage.FailureKind.DISK_CONTENTION);
      }
      cluster.scheduler.handleTick();
      cluster.workers.forEach(worker -> cluster.sendReport(worker, new WorkerMessage.ProbeReply()));
      tasks = cluster.takeTasks();
      assertThat(job.getCompletion()).isNotDone();
    }
    assertThat(attemptCount).isBetween(10, 30);
    cluster.finishTask(Iterables.getOnlyElement(tasks), 1);
    cluster.takeTasks();
    assertThat(job.getCompletion()).isCompleted();
  }

  @Test
  void finishesAQueryWhileAnotherThreadHoldsTheSchedulersLock() {
    RunningJob job = cluster.submitQuery("query", FILES, SCAN, createGather(1));
    synchronized (cluster.scheduler) {
      CompletableFuture.runAsync(
              () -> cluster.takeTasks().forEach(task -> cluster.finishTask(task, 1)))
          .join();
    }
    assertThat(job.getCompletion()).isCompleted();
  }

  @Test
  void remainingWorkersDivideTheShareOfALostWorker() {
    RunningJob job =
        cluster.submitQuery(
            "query",
            Map.of(0, ScriptedCluster.createFiles("file-", 400, 100_000)),
            SCAN,
            createGather(1));
    List<StartedTask> tasks = takeTasksAfterClaims();
    StartedTask reader = tasks.getLast();
    StartedTask lost =
        tasks.stream()
            .filter(task -> !task.worker().equals(reader.worker()))
            .findFirst()
            .orElseThrow();
    tasks.subList(0, 4).stream()
        .filter(task -> !task.equals(lost))
        .forEach(task -> cluster.finishTask(task, 1));
    cluster.scheduler.onWorkerLost(lost.worker());

    List<StartedTask> pieces = takeTasksAfterClaims();
    assertThat(pieces).extracting(StartedTask::worker).hasSize(3).doesNotHaveDuplicates();
    assertThat(pieces)
        .flatMap(StartedTask::listSplits)
        .containsExactlyInAnyOrderElementsOf(lost.listSplits());
    pieces.forEach(piece -> cluster.finishTask(piece, 1));
    cluster.finishTask(reader, 1);
    assertThat(job.getCompletion()).isCompleted();
  }

  /** Includes the consumers that start once every shard is claimed. */
  private List<StartedTask> takeTasksAfterClaims() {
    List<StartedTask> tasks = new ArrayList<>(cluster.takeTasks());
    cluster.claimAllShards(tasks);
    tasks.addAll(cluster.takeTasks());
    return tasks;
  }

  @Test
  void rerunOfALostOutputReadsTheShardsThatItsTaskHadClaimed() {
    cluster.submitQuery(
        "query", Map.of(0, createFiles("file-", 400, 1_000_000)), SCAN, createGather(1));
    List<StartedTask> tasks = takeTasksAfterClaims();
    StartedTask lost = tasks.getFirst();
    assertThat(lost.grants()).hasSizeGreaterThan(1);
    tasks.stream()
        .filter(task -> task.getStageId() == 0)
        .forEach(task -> cluster.finishTask(task, 1));
    reportLostInput(tasks.getLast(), lost);

    StartedTask rerun = Iterables.getOnlyElement(cluster.takeTasks());
    assertThat(rerun.canClaim()).isFalse();
    assertThat(rerun.listSplits()).containsExactlyInAnyOrderElementsOf(lost.listSplits());
  }

  @Test
  void readerWaitsForTheRerunOfALostOutput() {
    RunningJob job = cluster.submitQuery("query", FILES, SCAN, createGather(1));
    List<StartedTask> tasks = cluster.takeTasks();
    tasks.subList(0, 4).forEach(task -> cluster.finishTask(task, 1));
    reportLostInput(tasks.getLast(), tasks.getFirst());
    List<StartedTask> reruns = cluster.takeTasks();
    assertThat(reruns).extracting(StartedTask::getStageId).containsExactly(0);
    cluster.finishTask(reruns.getFirst(), 1);
    cluster.finishTask(tasks.getLast(), 1);
    assertThat(job.getCompletion()).isCompleted();
  }

  @Test
  void readerThatLosesASecondOutputOfLiveWorkersMoves() {
    cluster.submitQuery("query", FILES, SCAN, createGather(1));
    List<StartedTask> tasks = cluster.takeTasks();
    tasks.subList(0, 4).forEach(task -> cluster.finishTask(task, 1));
    for (StartedTask producer : tasks.subList(0, 2)) {
      reportLostInput(tasks.getLast(), producer);
      cluster.finishTask(Iterables.getOnlyElement(cluster.takeTasks()), 1);
    }
    StartedTask reader = Iterables.getOnlyElement(cluster.takeTasks());
    assertThat(reader.getStageId()).isOne();
    assertThat(reader.worker()).isNotEqualTo(tasks.getLast().worker());
  }

  private void reportLostInput(StartedTask reader, StartedTask producer) {
    cluster.sendReport(
        reader.worker(),
        new WorkerMessage.InputLost(
            reader.assignment().attempt(), cluster.getOutput(producer), "lost"));
  }

  @ParameterizedTest
  @CsvSource({"10, 2", "4, 4"})
  void limitRunsFewTasksOfALargeTable(long rowsPerTask, long expectedTaskCount) {
    assertThat(runLimit(rowsPerTask)).hasSize((int) expectedTaskCount);
  }

  @Test
  void limitReadsEveryFileIfTooFewRowsPass() {
    assertThat(runLimit(0))
        .flatExtracting(StartedTask::listSplits)
        .hasSize(10_000)
        .doesNotHaveDuplicates();
  }

  private List<StartedTask> runLimit(long rowsPerTask) {
    RunningJob job =
        cluster.submitQuery(
            "query",
            Map.of(0, createFiles("file-", 10_000, 1_000_000)),
            new Stage(0, new PlanNode.Limit(SCAN.root(), 0, 10), List.of(), 1, true),
            new Stage(1, new PlanNode.Limit(createGather(1).root(), 0, 10), List.of(), 1, true));
    List<StartedTask> tasks = new ArrayList<>();
    for (int index = 0; tasks.addAll(cluster.takeTasks()) || index < tasks.size(); index++) {
      if (rowsPerTask == 0) {
        cluster.claimAllShards(List.of(tasks.get(index)));
      }
      cluster.finishTask(tasks.get(index), rowsPerTask);
    }
    assertThat(job.getCompletion()).isCompleted();
    assertThat(job.getCounters().taskCount()).isEqualTo(tasks.size());
    return tasks;
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void doubleLossRerunsAnEarlierStageOnlyIfADiskWasFull(boolean isDiskFull, int expectedStageId) {
    cluster.submitQuery(
        "query", Map.of(0, createFiles("file-", 1, 1)), SCAN, createGather(1), createGather(2));
    StartedTask scan = cluster.takeTasks().getFirst();
    cluster.finishTask(scan, 1);
    StartedTask middle = cluster.takeTasks().getFirst();
    cluster.finishTask(middle, 1);
    LiveWorker peer =
        Iterables.find(
            cluster.workers, worker -> worker != scan.worker() && worker != middle.worker());
    cluster.sendReport(
        middle.worker(),
        new WorkerMessage.SegmentReplicated(middle.assignment().attempt(), peer.address()));
    if (isDiskFull) {
      cluster.reportFullDisk(peer);
    }
    cluster.scheduler.handleTick();
    cluster.takeTasks();

    List.of(middle.worker(), peer).forEach(cluster.scheduler::onWorkerLost);
    assertThat(cluster.takeTasks().getFirst().getStageId()).isEqualTo(expectedStageId);
  }

  @Test
  void rerunsOfManyJobsShareABudget() {
    for (int i = 0; i < 10; i++) {
      cluster.submitQuery("query-" + i, FILES, SCAN, createGather(1));
    }
    cluster.takeTasks().stream()
        .filter(task -> task.getStageId() == 0)
        .forEach(task -> cluster.finishTask(task, 1));
    cluster.workers.subList(0, 2).forEach(cluster.scheduler::onWorkerLost);
    // Each job has lost two outputs. The first reruns both, and every other job one at a time.
    List<StartedTask> reruns =
        cluster.takeTasks().stream().filter(task -> task.getStageId() == 0).toList();
    assertThat(reruns).hasSize(11);
    reruns.forEach(task -> cluster.finishTask(task, 1));
    assertThat(cluster.takeTasks()).filteredOn(task -> task.getStageId() == 0).hasSize(9);
  }

  @Test
  void hedgesWithinFourTicksAndThenAvoidsTheSilentWorker() {
    assertThat(runBesideSilentWorkers(1, 1)).hasSize(1);
    LiveWorker silent = cluster.workers.getFirst();
    cluster.submitQuery("later", FILES, SCAN, createGather(1));
    assertThat(takeTasksAfterClaims())
        .extracting(StartedTask::worker)
        .hasSize(4)
        .doesNotContain(silent);

    cluster.sendReport(silent, new WorkerMessage.ProbeReply());
    cluster.scheduler.handleTick();
    cluster.submitQuery("last", FILES, SCAN, createGather(1));
    assertThat(cluster.takeTasks()).extracting(StartedTask::worker).contains(silent);
  }

  @Test
  void hedgesStayWithinTheirBudget() {
    assertThat(runBesideSilentWorkers(300, 1)).hasSizeBetween(50, 101);
  }

  @Test
  void hedgesNothingIfManyWorkersAreSilent() {
    assertThat(runBesideSilentWorkers(1, 2)).isEmpty();
  }

  /** Returns the attempts that start in four ticks, during which the first workers do nothing. */
  private List<StartedTask> runBesideSilentWorkers(int queryCount, int silentCount) {
    List<LiveWorker> answering = cluster.workers.subList(silentCount, cluster.workers.size());
    for (int i = 0; i < queryCount; i++) {
      cluster.submitQuery("query-" + i, FILES, SCAN, createGather(1));
    }
    cluster.takeTasks().stream()
        .filter(task -> task.getStageId() == 0 && answering.contains(task.worker()))
        .forEach(task -> cluster.finishTask(task, 1));
    return runTicks(answering);
  }

  @Test
  void hedgesALargeScanOnlyIfTheOtherWorkersHaveFinished() {
    cluster.submitQuery(
        "query",
        Map.of(0, createFiles("s3://bucket/file-", 400, 1_000_000)),
        SCAN,
        createGather(1));
    List<LiveWorker> answering = cluster.workers.subList(1, cluster.workers.size());
    List<StartedTask> tasks = takeTasksAfterClaims();
    assertThat(runTicks(answering)).isEmpty();

    tasks.subList(1, 4).forEach(task -> cluster.finishTask(task, 1));
    assertThat(runTicks(answering)).hasSize(1);
  }

  private List<StartedTask> runTicks(List<LiveWorker> answering) {
    List<StartedTask> hedges = new ArrayList<>();
    for (int tick = 0; tick < 4; tick++) {
      cluster.scheduler.handleTick();
      hedges.addAll(cluster.takeTasks());
      answering.forEach(worker -> cluster.sendReport(worker, new WorkerMessage.ProbeReply()));
    }
    return hedges;
  }

  @Test
  void largeShuffleHasRangeHoldersUnlessTheFlagIsDisabled() throws IOException {
    Stage[] stages = {
      new Stage(0, createScan(0), List.of(), 64, false),
      new Stage(1, new PlanNode.ExchangeRead(0, List.of(), false), List.of(), 1, false),
      createGather(2)
    };
    try (Closeable _ = FeatureFlag.RANGE_COPIES.disableTemporarily()) {
      cluster.submitQuery("disabled", FILES, stages);
      assertThat(cluster.takeTasks()).isNotEmpty();
      assertThat(cluster.stageIdsWithRangeHolders).isEmpty();
    }
    cluster.submitQuery("enabled", FILES, stages);
    assertThat(cluster.takeTasks()).isNotEmpty();
    assertThat(cluster.stageIdsWithRangeHolders).containsExactly(0);
  }

  @Test
  void summaryDoesNotWaitForAnEndlessQueueOfEvents() throws InterruptedException {
    JobMailbox job = (JobMailbox) cluster.submitQuery("query", FILES, SCAN, createGather(1));
    CountDownLatch isBusy = new CountDownLatch(1);
    Consumer<JobCoordinator> endlessEvent =
        new Consumer<>() {
          @Override
          public void accept(JobCoordinator coordinator) {
            isBusy.countDown();
            job.enqueueEvent(this);
          }
        };
    Thread.ofPlatform().daemon().start(() -> job.runEvent(endlessEvent));
    isBusy.await();
    assertThat(CompletableFuture.supplyAsync(job::getCounters))
        .succeedsWithin(Duration.ofSeconds(30));
    job.release();
    assertThat(job.getCompletion()).isCompletedExceptionally();
  }
}
