package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.Stage;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.JobInventory;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.InputLost;
import io.crossdock.protocol.WorkerMessage.SegmentReplicated;
import io.crossdock.protocol.WorkerMessage.StalledAttempt;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.protocol.derived.ProjectionExchange;
import io.crossdock.rpc.EncodedMessage;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one query or batch job. It performs no I/O besides sending messages and
 * reads no clock; its {@link JobMailbox} serializes its events.
 *
 * <p>Scheduling is driven by demand. After each batch of events, {@link #updateStages} derives
 * which stages are needed: the root while it is incomplete, and each incomplete input of a needed
 * stage. A lost output only makes its task pending, so it reruns exactly if something still needs
 * it.
 */
final class JobCoordinator {
  private static final int MAX_WORKER_ERRORS_PER_TASK = 5;
  private static final int MAX_LOST_INPUTS_PER_TASK = 50;

  /** The pause before a retry doubles from one tick to 25.6 s, so a task waits for 30 minutes. */
  private static final int MAX_DISK_CONTENTIONS_PER_TASK = 78;

  private static final int MAX_BACKOFF_DOUBLINGS = 8;

  /** 30 s, within which each job that waits for disk space tries again. */
  private static final int DISK_RELEASE_PAUSE_TICKS = 300;

  /** Longer than the timeouts of reads and writes, whose errors name the cause. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  /** A worker reports no shorter stall. */
  private static final Duration STALL_THRESHOLD = Duration.ofSeconds(5);

  /** Up to these sizes, the layout and deployment of a stage take under about a millisecond. */
  private static final int MAX_SPLITS_FOR_CHEAP_EVENTS = 1024;

  private static final int MAX_WORKERS_FOR_CHEAP_EVENTS = 32;
  private static final int MAX_PLAN_BYTES_FOR_CHEAP_EVENTS = 64 << 10;

  /** A job that ends sooner frees its wide stages with its own release, one message per worker. */
  private static final int FINISH_DELAY_TICKS = 10;

  private final JobSpec spec;
  private final JobWorkers workers;
  private final ProjectionInventory projectionInventory;
  private final RetryBudgets budgets;
  private final Consumer<Runnable> eventSink;
  private final List<StageRun> stages = new ArrayList<>();
  private final ResultDelivery result;
  private final TaskDispatcher dispatcher;
  private final Hedging hedging;
  private final RemainingWork remainingWork;
  private final JobStatistics statistics;
  private final CompletableFuture<WriteResult> completion = new CompletableFuture<>();

  /** Set when the job ends, also if it has succeeded. */
  private @Nullable QueryException failure;

  private volatile boolean hasCheapEvents;
  private long tickCount;
  private boolean mayHaveOrphanedReplicas;
  private boolean hasReleasedDiskSpace;
  private boolean retainsOutputs = true;

  /** {@code eventSink} runs an action as an event of this job; any thread may call it. */
  JobCoordinator(
      JobSpec spec,
      RetryBudgets budgets,
      ProjectionInventory projectionInventory,
      Supplier<PlacementMap> placement,
      Consumer<Runnable> eventSink) {
    this.spec = spec;
    this.projectionInventory = projectionInventory;
    this.budgets = budgets;
    this.eventSink = eventSink;
    workers = new JobWorkers(spec, budgets, placement);
    for (Stage stage : spec.plan().plan().stages()) {
      StageRun run = new StageRun(spec, stage, workers);
      run.reads.stream()
          .map(read -> stages.get(read.stageId()))
          .distinct()
          .forEach(input -> {
            run.inputs.add(input);
            input.consumers.add(run);
          });
      run.hasIndeterminateLineage =
          stage.isIndeterminate()
              || run.inputs.stream().anyMatch(input -> input.hasIndeterminateLineage);
      stages.add(run);
    }
    stages.forEach(stage -> stage.rowLimit = RowLimit.findLimit(stage));
    result = new ResultDelivery(stages.getLast());
    dispatcher = new TaskDispatcher(spec, workers, stages, result);
    hedging = new Hedging(spec, workers, stages, budgets);
    remainingWork = new RemainingWork(spec, workers, stages);
    statistics = new JobStatistics(spec, stages);
  }

  /** The first event. */
  void startJob(Map<NodeAddress, WorkerSlots> liveWorkers) {
    workers.setLiveWorkers(liveWorkers);
    hasCheapEvents =
        spec.plan().encodedPlanBytes() <= MAX_PLAN_BYTES_FOR_CHEAP_EVENTS
            && liveWorkers.size() <= MAX_WORKERS_FOR_CHEAP_EVENTS
            && spec.plan().inputsByScanId().values().stream()
                    .mapToLong(ScanInput::countSplits)
                    .sum()
                <= MAX_SPLITS_FOR_CHEAP_EVENTS;
    if (spec.durability() != null) {
      adoptEarlierEpochs(spec.durability());
    }
  }

  /**
   * Commits the surviving outputs of earlier epochs, except those that a rerun could contradict.
   */
  private void adoptEarlierEpochs(JobSpec.Durability durability) {
    mayHaveOrphanedReplicas = !durability.savedLayouts().isEmpty();
    durability
        .savedLayouts()
        .forEach((stageId, layout) -> stages.get(stageId).createTasks(layout, false));
    Map<SegmentId, List<NodeAddress>> holders = new HashMap<>();
    durability
        .inventories()
        .forEach((address, inventory) -> {
          if (workers.findWorker(address) != null) {
            inventory
                .segments()
                .forEach(id -> holders.computeIfAbsent(id, _ -> new ArrayList<>()).add(address));
          }
        });
    for (JobInventory inventory : durability.inventories().values()) {
      for (TaskFinished report : inventory.finishedTasks()) {
        StageRun stage = stages.get(report.attempt().stageId());
        Task task = stage.tasks.get(report.attempt().taskIndex());
        SegmentRef output = report.output();
        boolean isStored = output != null && !output.isInline();
        List<NodeAddress> copies =
            holders.getOrDefault(report.attempt().getOutputSegmentId(), List.of());
        // The buckets that an output of a stage with a copy has are not saved.
        if (!stage.hasIndeterminateLineage
            && stage.stage.copy() == null
            && task.committed == null
            && (!isStored || !copies.isEmpty())) {
          stage.commitTask(task, report, copies);
          task.output = isStored ? requireNonNull(output).withHolders(copies) : output;
        }
      }
    }
    stages.forEach(StageRun::rebuildPendingTasks);
  }

  JobSpec getSpec() {
    return spec;
  }

  ResultDelivery getResult() {
    return result;
  }

  TaskDispatcher getDispatcher() {
    return dispatcher;
  }

  JobStatistics getStatistics() {
    return statistics;
  }

  boolean hasCheapEvents() {
    return hasCheapEvents;
  }

  boolean isEnded() {
    return failure != null;
  }

  /** Returns whether the job ended here to continue in another epoch. */
  boolean isAbandoned() {
    return failure != null && failure.getSqlState() == SqlState.ADMIN_SHUTDOWN;
  }

  CompletableFuture<WriteResult> getCompletion() {
    return completion;
  }

  List<StageSummary> summarizeStages() {
    return statistics.summarizeStages(failure);
  }

  /** Precedes each batch of events. */
  void advanceTime(long nowNanos) {
    statistics.recordElapsedTime(nowNanos);
    workers.setNanos(nowNanos);
  }

  void handleClaim(WorkerMessage.ClaimShards claim, WorkerSlots sender) {
    AttemptId attempt = claim.attempt();
    Task task = findRunningTask(attempt, sender);
    if (task != null) {
      StageRun stage = stages.get(attempt.stageId());
      stage.recordProgress(task, claim.cpuNanos());
      StageClaims claims = requireNonNull(stage.claims);
      sender.sendMessage(new MasterMessage.GrantShards(attempt, claims.grantShards(task, sender)));
    }
  }

  void handleTaskFinished(TaskFinished report, WorkerSlots sender) {
    Task task = findRunningTask(report.attempt(), sender);
    if (task == null) {
      return;
    }
    Task.Attempt oldest = task.attempts.getFirst();
    if (oldest.worker() != sender && oldest.isStalled()) {
      workers.excludeWorker(oldest.worker());
    }

    StageRun stage = stages.get(report.attempt().stageId());
    int endTaskIndex = stage.getEndTaskIndex();
    boolean hadIsolatedTasks = stage.hasIsolatedTasks();
    for (LateTasks.Finished committed :
        stage.finishAttempt(task, requireNonNull(task.findAttemptOn(sender)), report)) {
      statistics.recordFinishedAttempt(
          committed.report().attempt(),
          committed.report().metrics(),
          committed.worker().getWorker().name());
    }
    stage.lateTasks.recordProgress(statistics.getElapsedNanos(stage));
    if (hadIsolatedTasks || stage.getEndTaskIndex() != endTaskIndex) {
      dispatcher.requestDispatch();
    }
  }

  /** Affects only metrics. */
  void recordProgress(MasterMessage.RunningTask task, WorkerSlots sender) {
    if (findRunningTask(task.attempt(), sender) != null) {
      statistics.recordProgress(task.attempt(), task.metrics());
    }
  }

  /** Requests a speculative attempt, or fails the attempt once it has stalled for too long. */
  void handleAttemptStalled(StalledAttempt report, WorkerSlots sender) {
    Task task = findRunningTask(report.attempt(), sender);
    if (task == null) {
      return;
    }
    StageRun stage = stages.get(report.attempt().stageId());
    int factor = budgets.getStarvationFactor();
    if (report.stalledMillis() >= STALL_TIMEOUT.toMillis()) {
      cancelAndFailAttempt(
          report.attempt(),
          sender,
          FailureKind.WORKER_ERROR,
          "task %d of stage %d made no progress on worker %s for %d ms"
              .formatted(
                  task.index, stage.stage.id(), sender.getWorker().name(), report.stalledMillis()));
    } else if (task.attempts.size() == 1
        && (factor == 1 || report.stalledMillis() >= factor * STALL_THRESHOLD.toMillis())) {
      stage.markStalled(task);
      dispatcher.requestDispatch();
    }
  }

  private void cancelAndFailAttempt(
      AttemptId attempt, WorkerSlots worker, FailureKind kind, String message) {
    worker.sendMessage(new MasterMessage.CancelTask(attempt));
    handleTaskFailed(
        new TaskFailed(
            attempt, kind, SqlState.IO_ERROR, message, null, new TaskMetrics(0, 0, 0, 0, 0, 0, 0)),
        worker);
  }

  /**
   * Provides another copy of the segment or reruns its producer, while the reader waits. A reader
   * that causes a second rerun moves to another worker, because its own may be cut off.
   */
  void handleInputLost(InputLost report, WorkerSlots sender) {
    Task task = findRunningTask(report.attempt(), sender);
    if (task == null) {
      return;
    }
    int producerStageId = AttemptId.findProducer(report.segment().id()).orElseThrow().stageId();
    boolean causesRerun = stages.get(producerStageId).handleUnreadableSegment(report.segment());
    dispatcher.requestDispatch();
    if ((causesRerun && task.hasCausedRerun)
        || !stages.get(report.attempt().stageId()).receivesCommits()) {
      cancelAndFailAttempt(report.attempt(), sender, FailureKind.LOST_INPUT, report.message());
    }
    task.hasCausedRerun |= causesRerun;
  }

  void handleTaskFailed(TaskFailed report, WorkerSlots sender) {
    Task task = findRunningTask(report.attempt(), sender);
    if (task == null) {
      return;
    }
    StageRun stage = stages.get(report.attempt().stageId());
    statistics.recordFailedAttempt(report.metrics());
    boolean isFinal =
        switch (report.kind()) {
          case USER_ERROR -> true;
          case WORKER_ERROR -> ++task.workerErrorCount >= MAX_WORKER_ERRORS_PER_TASK;
          case LOST_INPUT -> ++task.lostInputCount >= MAX_LOST_INPUTS_PER_TASK;
          case DISK_CONTENTION -> {
            if (!result.isWrite() && !result.hasDeliveredRows()) {
              // Its session restarts this query alone, which frees its space for the larger job.
              yield ++task.workerErrorCount >= MAX_WORKER_ERRORS_PER_TASK;
            }
            dispatcher.pauseDispatch(
                1 << Math.min(task.diskContentionCount, MAX_BACKOFF_DOUBLINGS));
            yield ++task.diskContentionCount >= MAX_DISK_CONTENTIONS_PER_TASK;
          }
        };
    ProjectionExchange.MissingBucket missing =
        report.lostInput() == null
            ? null
            : ProjectionExchange.MissingBucket.parseSegmentName(report.lostInput().name());
    if (stage.projectionInputs != null && missing != null) {
      stage.projectionInputs.handleMiss(task, missing.partId(), missing.bucket(), sender);
    } else if (report.kind() == FailureKind.LOST_INPUT) {
      task.recordLostInput(sender);
    } else {
      task.recordWorkerFault(sender);
    }
    stage.hasFailedAttempt = true;
    stage.failAttempt(task, requireNonNull(task.findAttemptOn(sender)));
    dispatcher.requestDispatch();
    if (isFinal && report.sqlState() == SqlState.DISK_FULL && canReleaseDiskSpace()) {
      releaseDiskSpace();
    } else if (isFinal) {
      statistics.setFailedStage(stage);
      endJob(new QueryException(report.sqlState(), report.message()), true);
    }
  }

  /** A session restarts any other job itself. */
  private boolean canReleaseDiskSpace() {
    return !hasReleasedDiskSpace
        && (spec.durability() != null
            || (result.hasDeliveredRows()
                && stages.getLast().inputs.stream()
                    .noneMatch(input -> input.hasIndeterminateLineage)));
  }

  /**
   * Lets the jobs that wait for this one's disk space finish, and then computes its stages again.
   */
  private void releaseDiskSpace() {
    hasReleasedDiskSpace = true;
    for (StageRun stage : stages) {
      stage.stopOnWorkers();
      if (!stage.isRoot()) {
        stage.deleteOutputs();
      }
      for (Task task : stage.tasks) {
        task.workerErrorCount = 0;
        task.diskContentionCount = 0;
      }
    }
    dispatcher.pauseDispatch(DISK_RELEASE_PAUSE_TICKS);
  }

  /**
   * The heap of {@code sender} was exhausted while {@code attempt} ran there. The worker exits.
   * Collection pauses may already have ended the attempt, as the loss of the worker.
   */
  void handleHeapExhausted(AttemptId attempt, boolean wasIsolated, WorkerSlots sender) {
    Task task = findTask(attempt);
    if (task == null || task.committed != null || task.isParked) {
      return;
    }
    if (wasIsolated) {
      statistics.setFailedStage(stages.get(attempt.stageId()));
      endJob(
          new QueryException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: task %d of stage %d exhausted the heap of worker %s, where no other task ran"
                  .formatted(task.index, attempt.stageId(), sender.getWorker().name())),
          true);
    } else {
      task.recordWorkerFault(sender);
      stages.get(attempt.stageId()).markIsolated(task);
    }
  }

  /** {@code isDiskShort} is true if any worker needs the space of outputs that nothing reads. */
  void handleTick(boolean isDiskShort) {
    retainsOutputs = !isDiskShort;
    if (++tickCount == FINISH_DELAY_TICKS) {
      stages.forEach(stage -> stage.deployment.sendFinishMessages());
    }
    result.handleTick();
    dispatcher.handleTick();
    remainingWork.handleTick();
    for (StageRun stage : stages) {
      if (stage.isNeeded
          && stage.hasCompleteInputs()
          && stage.lateTasks.repeatLateTasks(
              statistics.getElapsedNanos(stage), budgets, workers.getLiveWorkers().size())) {
        dispatcher.requestDispatch();
      }
    }
    // After a second attempt of a write, its commit must search for orphaned files.
    if (!result.isWrite()
        && !completion.isDone()
        && hedging.handleTick(statistics.getCpuNanos(), result.hasDeliveredRows())) {
      dispatcher.requestDispatch();
    }
  }

  void handleSegmentReplicated(SegmentReplicated report) {
    Task task = findTask(report.attempt());
    if (task == null || !workers.isLiveHolder(report.holder())) {
      return;
    }
    StageRun stage = stages.get(report.attempt().stageId());
    if (task.committed == null) {
      stage.lateTasks.addReplicaHolder(task, report.attempt(), report.holder());
    } else if (task.committed.attempt().equals(report.attempt())) {
      stage.addHolder(task, report.holder());
    }
  }

  void handleWorkerJoined(Map<NodeAddress, WorkerSlots> liveWorkers) {
    workers.setLiveWorkers(liveWorkers);
  }

  void handleWorkerLost(WorkerSlots worker, Map<NodeAddress, WorkerSlots> liveWorkers) {
    workers.setLiveWorkers(liveWorkers);
    mayHaveOrphanedReplicas = true;
    stages.forEach(stage -> stage.removeWorker(worker));
    workers.forgetWorker(worker);
    dispatcher.requestDispatch();
  }

  /** See {@link RunningJob#requestNextOutput}. */
  CompletableFuture<Optional<SegmentRef>> requestOutput(boolean hasReadPrevious) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    dispatcher.requestDispatch();
    return result.requestOutput(hasReadPrevious);
  }

  /** The client could not read {@code segment}. */
  void handleOutputLost(SegmentId segment) {
    result.handleOutputLost(segment);
    dispatcher.requestDispatch();
  }

  /** Derives the consequences of the preceding events. What a task waits for is sent first. */
  void updateStages() {
    markNeededStages();
    if (isEnded()) {
      return;
    }
    for (StageRun stage : stages) {
      if (stage.isNeeded) {
        stage.deployment.sendCommits();
        if (!stage.hasChosenLayout && stage.hasCompleteInputs()) {
          chooseLayout(stage);
        }
      }
    }
    for (StageRun stage : stages) {
      if (!stage.isNeeded && !stage.isRoot()) {
        if (tickCount < FINISH_DELAY_TICKS
            && stage.isComplete()
            && stage.deployment.countWorkers() > MAX_WORKERS_FOR_CHEAP_EVENTS) {
          stage.deployment.endDeployment();
        }
        stage.stopOnWorkers();
        if (!retainsOutputs
            && stage.consumers.stream()
                .allMatch(consumer -> !consumer.isRoot() && consumer.isCompleteAndReplicated())) {
          stage.deleteOutputs();
        }
      }
    }
    if (result.deliverOutput()) {
      dispatcher.requestDispatch();
    }
    if (!stages.getLast().isComplete()) {
      dispatcher.dispatchTasks(this::chooseLayout);
    } else if (!completion.isDone()) {
      completion.complete(result.combineWriteResults());
    }
  }

  private void markNeededStages() {
    for (int id = stages.size() - 1; id >= 0 && !isEnded(); id--) {
      StageRun stage = stages.get(id);
      stage.isNeeded =
          !stage.isComplete()
              && (stage.isRoot()
                  || stage.consumers.stream().anyMatch(consumer -> consumer.isNeeded));
      if (stage.isNeeded && stage.hasLostOutput) {
        stage.hasLostOutput = false;
        dispatcher.requestDispatch();
        if (stage.stage.isIndeterminate() && !stage.isRoot()) {
          rollBackConsumers(stage);
          id = stages.size();
        }
      }
    }
  }

  /**
   * A rerun of {@code stage} can give other rows, so nothing derived from the first run may stay.
   */
  private void rollBackConsumers(StageRun stage) {
    for (StageRun consumer : stage.consumers) {
      if (consumer.isRoot() && result.hasDeliveredRows()) {
        endJob(
            new QueryException(
                SqlState.IO_ERROR,
                "every copy of an output of stage %d was lost after rows were returned, and a rerun of that stage could change the answer"
                    .formatted(stage.stage.id())),
            true);
      }
      if (isEnded()) {
        return;
      }
      consumer.rollBack();
      if (consumer.isRoot()) {
        result.rollBack();
      }
      rollBackConsumers(consumer);
    }
  }

  /** Does nothing if no worker is in service, or if the layout depends on an incomplete input. */
  private void chooseLayout(StageRun stage) {
    boolean isOutputEmpty = LayoutChooser.isOutputEmpty(spec, stage);
    List<WorkerSlots> available = WorkerSlots.selectLayoutWorkers(workers.getLiveWorkers());
    if (available.isEmpty()) {
      return;
    }
    LayoutChooser chooser = new LayoutChooser(spec, stage, workers, available);
    if (!stage.hasCompleteInputs() && (isOutputEmpty || !chooser.hasEnoughSizes())) {
      return;
    }
    result.setCoreCount(
        available.stream().mapToInt(worker -> worker.getWorker().coreCount()).sum());
    if (stage.stage.copy() != null
        && (spec.durability() == null || spec.durability().savedLayouts().isEmpty())) {
      ProjectionInputs.attachTo(
          requireNonNull(Iterables.getOnlyElement(stage.consumers)),
          spec,
          workers,
          projectionInventory);
    }
    StageLayout layout =
        isOutputEmpty
            ? new StageLayout(List.of(new StageLayout.TaskInput(List.of(), 0, 1, null, null)))
            : stage.projectionOutput == null || stage.isScanOfBuild()
                ? chooser.chooseLayout()
                : stage.projectionOutput.createLayout();
    if (spec.durability() == null) {
      stage.createTasks(layout, isOutputEmpty);
      if (stage.isComplete()
          || stage.inputs.stream().anyMatch(input -> !input.isComplete() && !input.isNeeded)) {
        // The layout has completed the stage, or cannot use copies and needs their scan.
        eventSink.accept(() -> {});
      }
      return;
    }
    stage.hasChosenLayout = true;
    spec.durability()
        .layoutStore()
        .saveLayout(stage.stage.id(), layout)
        .whenComplete((_, error) ->
            eventSink.accept(() -> {
              if (error == null) {
                stage.createTasks(layout, isOutputEmpty);
              } else {
                // The job may continue in another epoch, so the workers keep its segments.
                endJob(QueryException.from(error), false);
              }
            }));
  }

  /**
   * Ends the job; whoever still waits for it receives {@code error}.
   *
   * @param releasesWorkers false to leave the segments to the job's next owner
   */
  void endJob(QueryException error, boolean releasesWorkers) {
    if (isEnded()) {
      return;
    }
    failure = error;
    if (!completion.isDone()) {
      statistics.recordRunningMetrics();
    }
    stages.forEach(StageRun::endAttempts);
    if (releasesWorkers) {
      EncodedMessage release =
          EncodedMessage.of(new MasterMessage.ReleaseJob(spec.jobId(), spec.getEpoch()));
      (mayHaveOrphanedReplicas ? workers.getLiveWorkers() : workers.getUsedWorkers())
          .forEach(worker -> worker.sendMessage(release));
    }
    completion.completeExceptionally(error);
    result.failRequest(error);
  }

  private @Nullable Task findTask(AttemptId attempt) {
    List<Task> tasks = stages.get(attempt.stageId()).tasks;
    return attempt.taskIndex() < tasks.size() ? tasks.get(attempt.taskIndex()) : null;
  }

  /** Fences the reports of cancelled attempts, older epochs and lost workers. */
  private @Nullable Task findRunningTask(AttemptId attempt, WorkerSlots sender) {
    Task task = findTask(attempt);
    Task.Attempt running = task == null ? null : task.findAttemptOn(sender);
    return running != null && running.id().equals(attempt) ? task : null;
  }
}
