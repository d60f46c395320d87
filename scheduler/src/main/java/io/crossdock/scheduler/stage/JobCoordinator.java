package io.crossdock.scheduler.stage;

import io.crossdock.protocol.WorkerMessage;
import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.metastore.job.JobState;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.CachedExchange;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.JobInventory;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage.FailureKind;
import io.crossdock.protocol.WorkerMessage.SegmentReplicated;
import io.crossdock.protocol.WorkerMessage.StalledAttempt;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one query or batch job. It performs no I/O besides sending messages and
 * reads no clock; {@link QueryScheduler} serializes its events.
 *
 * <p>Scheduling is driven by demand. After each event, {@link #updateStages} derives which stages
 * are needed: the root while it is incomplete, and each incomplete input of a needed stage. A lost
 * output only makes its task pending, so it reruns exactly if something still needs it.
 */
final class JobCoordinator {
  private static final int MAX_WORKER_ERRORS_PER_TASK = 5;
  private static final int MAX_LOST_INPUTS_PER_TASK = 50;

  /** Longer than the timeouts of reads and writes, whose errors name the cause. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  static final int NO_TASK_LIMIT = Integer.MAX_VALUE;

  /** Bounds the result segments that wait for a slow client. */
  private static final int RESULT_TASKS_AHEAD_PER_CORE = 4;

  private static final long RESULT_BYTES_AHEAD = 64 << 20;

  /**
   * 10 s. The first tasks start before the size of a result is known. Those beyond the window are
   * discarded once the client has spent this long on one segment.
   */
  private static final int CLIENT_IDLE_TICK_COUNT = 100;

  private final JobSpec spec;
  private final Map<NodeAddress, WorkerSlots> workers;
  private final Consumer<Runnable> eventSink;
  private final List<StageRun> stages = new ArrayList<>();
  private final StageRun root;
  private final boolean isWrite;
  private final Set<WorkerSlots> usedWorkers = new LinkedHashSet<>();
  private final CompletableFuture<WriteResult> completion = new CompletableFuture<>();
  private final CompletableFuture<Boolean> firstClientWait = new CompletableFuture<>();
  private final List<StageMetrics> stageMetrics = new ArrayList<>();
  private final long[] stageElapsedNanos;

  /** From heartbeats. They count if the job ends before the attempt's own report. */
  private final Map<AttemptId, TaskMetrics> runningMetrics = new HashMap<>();

  private @Nullable StageRun failedStage;
  private List<StageRun> runnableStages = List.of();
  private @Nullable CompletableFuture<Optional<SegmentRef>> outputRequest;
  private @Nullable QueryException failure;
  private @Nullable SegmentRef lastDeliveredOutput;
  private int deliveredTaskCount;
  private int maxResultWindow = 1;
  private long clientIdleTickCount;
  private int taskLimit = NO_TASK_LIMIT;
  private Task.@Nullable Commit lastDeliveredCommit;
  private boolean mayHaveOrphanedReplicas;
  private boolean needsDispatch;
  private boolean isEnded;

  private long cpuNanos;
  private long lastEventNanos;

  /**
   * Creates the state machine.
   *
   * @param workers the live workers, which the caller keeps current
   * @param eventSink runs an action as an event of this job; any thread may call it
   */
  JobCoordinator(
      JobSpec spec, Map<NodeAddress, WorkerSlots> workers, Consumer<Runnable> eventSink) {
    this.spec = spec;
    this.workers = workers;
    this.eventSink = eventSink;
    for (Stage stage : spec.plan().plan().stages()) {
      StageRun run = new StageRun(spec, stage);
      stage.getExchangeReads().stream()
          .map(read -> stages.get(read.stageId()))
          .distinct()
          .forEach(input -> {
            run.inputs.add(input);
            input.consumers.add(run);
          });
      stages.add(run);
      stageMetrics.add(StageMetrics.ZERO);
    }
    stageElapsedNanos = new long[stages.size()];
    root = stages.getLast();
    isWrite = !root.stage.root().findNodes(PlanNode.TableWrite.class).isEmpty();
    if (spec.durability() != null) {
      adoptEarlierEpochs(spec.durability());
    }
  }

  /**
   * Commits the surviving outputs of earlier epochs, except those that a rerun could contradict.
   */
  private void adoptEarlierEpochs(JobSpec.Durability durability) {
    mayHaveOrphanedReplicas = !durability.savedLayouts().isEmpty();
    durability.savedLayouts().forEach((stageId, layout) -> stages.get(stageId).createTasks(layout));
    Set<StageRun> indeterminate = new HashSet<>();
    for (StageRun stage : stages) {
      if (stage.stage.isIndeterminate()
          || stage.inputs.stream().anyMatch(indeterminate::contains)) {
        indeterminate.add(stage);
      }
    }
    Map<SegmentId, List<NodeAddress>> holders = new HashMap<>();
    durability
        .inventories()
        .forEach((address, inventory) -> {
          if (workers.containsKey(address)) {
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
        if (!indeterminate.contains(stage)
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

  long getCpuNanos() {
    return cpuNanos;
  }

  /** Returns and clears whether attempts were cancelled, which frees slots on any worker. */
  boolean takeCancelledSlots() {
    boolean hasCancelled = false;
    for (StageRun stage : stages) {
      hasCancelled |= stage.hasCancelledAttempts;
      stage.hasCancelledAttempts = false;
    }
    return hasCancelled;
  }

  boolean isEnded() {
    return isEnded;
  }

  /** Returns whether the job ended here to continue in another epoch. */
  boolean isAbandoned() {
    return failure != null && failure.getSqlState() == SqlState.ADMIN_SHUTDOWN;
  }

  CompletableFuture<WriteResult> getCompletion() {
    return completion;
  }

  CompletableFuture<?> getFirstClientWait() {
    return firstClientWait;
  }

  /** Bounds the running attempts; speculative ones may exceed it. Returns whether it changed. */
  boolean setTaskLimit(int limit) {
    boolean isChanged = limit != taskLimit;
    taskLimit = limit;
    needsDispatch |= isChanged;
    return isChanged;
  }

  List<StageMetrics> getStageMetrics() {
    return List.copyOf(stageMetrics);
  }

  List<StageSummary> summarizeStages() {
    return stages.stream().map(this::summarizeStage).toList();
  }

  private StageSummary summarizeStage(StageRun stage) {
    StageMetrics metrics = stageMetrics.get(stage.stage.id());
    return new StageSummary(
        spec.jobId(),
        stage.stage.id(),
        stage.inputs.stream()
            .map(input -> String.valueOf(input.stage.id()))
            .collect(Collectors.joining(",")),
        getStageState(stage),
        stage.tasks.size(),
        countFinishedTasks(stage),
        stage.retriedTaskCount,
        metrics.inputRowCount(),
        metrics.maxInputRowCount(),
        metrics.outputRowCount(),
        metrics.outputBytes(),
        metrics.spilledBytes(),
        TimeUnit.NANOSECONDS.toMillis(metrics.cpuNanos()),
        TimeUnit.NANOSECONDS.toMillis(stageElapsedNanos[stage.stage.id()]),
        spec.userName(),
        StageSummary.formatOperators(stage.stage),
        StageSummary.formatTableNames(stage.stage),
        spec.roleId(),
        spec.plan().plan().hasHiddenCounters());
  }

  private JobState getStageState(StageRun stage) {
    if (!stage.isNeeded) {
      return JobState.SUCCEEDED;
    }
    if (stage.hasCompleteInputs() && (failedStage == null || failedStage == stage)) {
      return isEnded ? JobState.ofOutcome(failure) : JobState.RUNNING;
    }
    return isEnded ? JobState.CANCELLED : JobState.QUEUED;
  }

  private static long countFinishedTasks(StageRun stage) {
    return stage.isNeeded ? stage.getCommittedCount() : stage.tasks.size();
  }

  /** Adds the time since the previous call to the running stages. It affects only metrics. */
  void recordElapsedTime(long nowNanos) {
    long elapsedNanos = lastEventNanos == 0 ? 0 : nowNanos - lastEventNanos;
    for (StageRun stage : stages) {
      if (stage.isNeeded && stage.hasChosenLayout) {
        stageElapsedNanos[stage.stage.id()] += elapsedNanos;
      }
    }
    lastEventNanos = nowNanos;
  }

  JobCounters getCounters() {
    return new JobCounters(
        stages.stream().mapToLong(stage -> stage.tasks.size()).sum(),
        stages.stream().mapToLong(JobCoordinator::countFinishedTasks).sum(),
        stages.stream().mapToLong(stage -> stage.retriedTaskCount).sum(),
        stages.stream().mapToLong(stage -> stage.lostOutputCount).sum(),
        stages.stream().mapToLong(stage -> stage.recomputedTaskCount).sum(),
        stageMetrics.stream().limit(root.stage.id()).mapToLong(StageMetrics::outputBytes).sum(),
        stageMetrics.stream().mapToLong(StageMetrics::spilledBytes).sum(),
        TimeUnit.NANOSECONDS.toMillis(cpuNanos),
        spec.plan().plan().hasHiddenCounters());
  }

  void handleTaskFinished(TaskFinished report, WorkerSlots sender) {
    Task task = findRunningTask(report.attempt(), sender);
    if (task == null) {
      return;
    }
    Task.Attempt oldest = task.attempts.getFirst();
    if (oldest.worker() != sender && oldest.isStalled()) {
      excludeWorker(oldest.worker());
    }
    recordMetrics(report.attempt(), report.metrics());
    stages
        .get(report.attempt().stageId())
        .commitAttempt(task, requireNonNull(task.findAttemptOn(sender)), report);
  }

  /** Affects only metrics. */
  void recordProgress(MasterMessage.RunningTask task, WorkerSlots sender) {
    if (findRunningTask(task.attempt(), sender) != null) {
      runningMetrics.put(task.attempt(), task.metrics());
    }
  }

  private void recordRunningMetrics() {
    Map.copyOf(runningMetrics)
        .forEach((id, metrics) -> {
          Task task = findTask(id);
          if (task != null && task.attempts.stream().anyMatch(attempt -> attempt.id().equals(id))) {
            recordMetrics(id, metrics);
          }
        });
  }

  /** Requests a speculative attempt, or fails the attempt once it has stalled for too long. */
  void handleAttemptStalled(StalledAttempt report, WorkerSlots sender) {
    Task task = findRunningTask(report.attempt(), sender);
    if (task == null) {
      return;
    }
    StageRun stage = stages.get(report.attempt().stageId());
    if (report.stalledMillis() >= STALL_TIMEOUT.toMillis()) {
      stage.sendCancellation(requireNonNull(task.findAttemptOn(sender)));
      handleTaskFailed(
          new TaskFailed(
              report.attempt(),
              FailureKind.WORKER_ERROR,
              SqlState.IO_ERROR,
              "task %d of stage %d made no progress on worker %s for %d ms"
                  .formatted(
                      task.index,
                      stage.stage.id(),
                      sender.getWorker().name(),
                      report.stalledMillis()),
              null,
              new TaskMetrics(0, 0, 0, 0, 0, 0, 0)),
          sender);
    } else if (task.attempts.size() == 1) {
      stage.markStalled(task);
      needsDispatch = true;
    }
  }

  void handleInputLost(WorkerMessage.InputLost report, WorkerSlots sender) {
    Task task = findRunningTask(report.attempt(), sender);
    if (task != null) {
      stages.get(report.attempt().stageId()).sendCancellation(requireNonNull(task.findAttemptOn(sender)));
      handleTaskFailed(new TaskFailed(report.attempt(), FailureKind.LOST_INPUT, SqlState.IO_ERROR, report.message(), report.segment().id(), new TaskMetrics(0, 0, 0, 0, 0, 0, 0)), sender);
    }
  }

  /** At least half of the workers stay available, in case the stalls have another cause. */
  private void excludeWorker(WorkerSlots worker) {
    long availableCount = workers.values().stream().filter(WorkerSlots::isAvailable).count();
    if (worker.isAvailable() && 2 * (availableCount - 1) >= workers.size()) {
      worker.startExclusion();
    }
  }

  void handleTaskFailed(TaskFailed report, WorkerSlots sender) {
    Task task = findRunningTask(report.attempt(), sender);
    if (task == null) {
      return;
    }
    StageRun stage = stages.get(report.attempt().stageId());
    cpuNanos += report.metrics().cpuNanos();
    Task.Attempt attempt = requireNonNull(task.findAttemptOn(sender));
    boolean hadCurrentInputs = attempt.inputVersion() == stage.getInputVersion();
    boolean isFinal =
        switch (report.kind()) {
          case USER_ERROR -> true;
          case WORKER_ERROR -> ++task.workerErrorCount >= MAX_WORKER_ERRORS_PER_TASK;
          case LOST_INPUT -> {
            // With an outdated commit list, the attempt may have missed a copy that exists.
            if (hadCurrentInputs && report.lostInput() != null) {
              stage.inputs.forEach(input -> input.handleUnreadableSegment(report.lostInput()));
            }
            if (stage.cachedInputs != null
                && report.lostInput() != null
                && report.lostInput().name().equals(CachedExchange.MISSING_SEGMENT_NAME)) {
              stage.cachedInputs.handleMiss(task, workers.values());
            }
            yield ++task.lostInputCount >= MAX_LOST_INPUTS_PER_TASK;
          }
        };
    if (report.kind() == FailureKind.LOST_INPUT) {
      task.recordLostInput(sender);
    } else {
      task.recordWorkerFault(sender);
    }
    stage.failAttempt(task, attempt);
    needsDispatch = true;
    if (isFinal) {
      failedStage = stage;
      endJob(new QueryException(report.sqlState(), report.message()), true);
    }
  }

  /**
   * The heap of {@code sender} was exhausted while {@code attempt} ran there. The worker exits.
   * Collection pauses may already have ended the attempt, as the loss of the worker.
   */
  void handleHeapExhausted(AttemptId attempt, boolean wasIsolated, WorkerSlots sender) {
    Task task = findTask(attempt);
    if (task == null || task.committed != null) {
      return;
    }
    if (wasIsolated) {
      failedStage = stages.get(attempt.stageId());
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

  void handleTick() {
    if (!isWrite && outputRequest == null && ++clientIdleTickCount % CLIENT_IDLE_TICK_COUNT == 0) {
      root.discardTasksFrom(deliveredTaskCount + getResultWindow());
    }
    for (StageRun stage : runnableStages) {
      needsDispatch |= stage.getPendingTasks().handleTick();
    }
  }

  void handleSegmentReplicated(SegmentReplicated report) {
    Task task = findTask(report.attempt());
    if (task != null
        && task.committed != null
        && task.committed.attempt().equals(report.attempt())
        && workers.containsKey(report.holder())) {
      stages.get(report.attempt().stageId()).addHolder(task, report.holder());
    }
  }

  void handleWorkerLost(WorkerSlots worker) {
    usedWorkers.remove(worker);
    mayHaveOrphanedReplicas = true;
    stages.forEach(stage -> stage.removeWorker(worker));
    runnableStages = List.of();
    needsDispatch = true;
  }

  /** See {@link RunningJob#requestNextOutput}. */
  CompletableFuture<Optional<SegmentRef>> requestOutput(boolean hasReadPrevious) {
    if (isEnded) {
      return CompletableFuture.failedFuture(requireNonNull(failure));
    }
    if (hasReadPrevious) {
      root.markDelivered(root.tasks.get(deliveredTaskCount++), requireNonNull(lastDeliveredCommit));
      needsDispatch = true;
    }
    clientIdleTickCount = 0;
    outputRequest = new CompletableFuture<>();
    return outputRequest;
  }

  /** The client could not read {@code segment}. */
  void handleOutputLost(SegmentId segment) {
    // With an outdated reference, the client may have missed a copy that exists.
    if (root.tasks.get(deliveredTaskCount).output == lastDeliveredOutput) {
      root.handleUnreadableSegment(segment);
    }
    needsDispatch = true;
  }

  /**
   * Derives the consequences of the preceding events.
   *
   * @return whether tasks may have become runnable on any worker
   */
  boolean updateStages() {
    markNeededStages();
    List<StageRun> runnable = new ArrayList<>();
    for (StageRun stage : stages) {
      if (isEnded) {
        return false;
      }
      if (!stage.isNeeded) {
        if (!stage.isRoot()) {
          stage.stopOnWorkers();
          if (stage.consumers.stream()
              .allMatch(consumer -> !consumer.isRoot() && consumer.isCompleteAndReplicated())) {
            stage.deleteOutputs();
          }
        }
      } else if (!stage.hasChosenLayout && stage.hasCompleteInputs()) {
        chooseLayout(stage);
      }
      if (stage.hasRunnableTasks()) {
        runnable.add(stage);
      }
    }
    deliverOutput();
    if (root.isComplete() && !completion.isDone()) {
      completion.complete(
          WriteResult.combineResults(
              root.tasks.stream()
                  .filter(_ -> isWrite)
                  .map(task -> requireNonNull(task.committed).writeResult())
                  .toList()));
    }
    if (!isWrite && root.getCommittedCount() >= deliveredTaskCount + getResultWindow()) {
      firstClientWait.complete(true);
    }
    // Under a task limit, the end of a task on one worker lets a task start on any other.
    boolean hasNewWork =
        needsDispatch || taskLimit != NO_TASK_LIMIT || !runnableStages.containsAll(runnable);
    runnableStages = runnable;
    needsDispatch = false;
    return hasNewWork && !runnable.isEmpty();
  }

  private void markNeededStages() {
    for (int id = stages.size() - 1; id >= 0 && !isEnded; id--) {
      StageRun stage = stages.get(id);
      stage.isNeeded =
          !stage.isComplete()
              && (stage.isRoot()
                  || stage.consumers.stream().anyMatch(consumer -> consumer.isNeeded));
      if (stage.isNeeded && stage.hasLostOutput) {
        stage.hasLostOutput = false;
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
      if (consumer.isRoot() && lastDeliveredCommit != null) {
        endJob(
            new QueryException(
                SqlState.IO_ERROR,
                "every copy of an output of stage %d was lost after rows were returned, and a rerun of that stage could change the answer"
                    .formatted(stage.stage.id())),
            true);
      }
      if (isEnded) {
        return;
      }
      consumer.rollBack();
      if (consumer.isRoot()) {
        deliveredTaskCount = 0;
      }
      rollBackConsumers(consumer);
    }
  }

  private void chooseLayout(StageRun stage) {
    List<LiveWorker> available =
        WorkerSlots.selectLayoutWorkers(workers.values()).stream()
            .map(WorkerSlots::getWorker)
            .toList();
    if (available.isEmpty()) {
      return;
    }
    StageLayout layout =
        stage.chooseLayout(new TaskSizer(available, spec.plan().sizeFactor()), workers);
    maxResultWindow =
        RESULT_TASKS_AHEAD_PER_CORE * available.stream().mapToInt(LiveWorker::coreCount).sum();
    if (spec.durability() == null) {
      stage.createTasks(layout);
      if (!stage.hasCompleteInputs()) {
        // The layout cannot use cached partitions, so their stages are needed again.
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
                stage.createTasks(layout);
              } else {
                // The job may continue in another epoch, so the workers keep its segments.
                endJob(QueryException.from(error), false);
              }
            }));
  }

  /**
   * Returns how many undelivered tasks of the root stage may run or hold an output. At least one is
   * computed while the client reads another, and a client that waits is served by all cores.
   */
  private int getResultWindow() {
    if (outputRequest != null) {
      return maxResultWindow;
    }
    long taskCount = RESULT_BYTES_AHEAD / Math.max(1, root.getMeanOutputBytes());

    return (int) Math.min(maxResultWindow, Math.max(2, taskCount));
  }

  private void deliverOutput() {
    while (outputRequest != null && !root.tasks.isEmpty()) {
      Task task =
          deliveredTaskCount < root.tasks.size() ? root.tasks.get(deliveredTaskCount) : null;
      if (task != null && task.committed == null) {
        return;
      }
      if (task != null && task.output == null) {
        deliveredTaskCount++;
        needsDispatch = true;
        continue;
      }
      if (task != null) {
        lastDeliveredCommit = task.committed;
        lastDeliveredOutput = task.output;
      }
      outputRequest.complete(Optional.ofNullable(task == null ? null : task.output));
      outputRequest = null;
    }
  }

  /**
   * Starts one task on {@code worker}, if it has a free slot.
   *
   * @param preferredOnly whether to leave the tasks that do not prefer this worker
   */
  boolean tryStartTask(WorkerSlots worker, boolean preferredOnly) {
    if (runnableStages.isEmpty() || !worker.hasFreeSlot(spec)) {
      return false;
    }
    String workerName = worker.getWorker().name();
    boolean isBelowLimit =
        taskLimit == NO_TASK_LIMIT
            || stages.stream().mapToInt(StageRun::getRunningAttemptCount).sum() < taskLimit;
    for (StageRun stage : runnableStages) {
      int endIndex =
          stage.isRoot() && !isWrite ? deliveredTaskCount + getResultWindow() : Integer.MAX_VALUE;
      Task task = stage.pollStalledTask(worker);
      if (task == null && stage.hasIsolatedTasks()) {
        // The other tasks of the stage wait, because they could end further workers.
        task =
            isBelowLimit
                ? stage.pollIsolatedTask(candidate -> isEligible(candidate, worker))
                : null;
      } else if (task == null && isBelowLimit) {
        task =
            preferredOnly
                ? stage.getPendingTasks().pollPreferred(workerName, endIndex)
                : stage
                    .getPendingTasks()
                    .pollAny(endIndex, candidate -> isEligible(candidate, worker));
      }
      if (task != null) {
        usedWorkers.add(worker);
        stage.startAttempt(task, worker);
        return true;
      }
    }
    return false;
  }

  /** A task runs only on the available workers with its lowest penalty. */
  private boolean isEligible(Task task, WorkerSlots worker) {
    int penalty = task.getPenalty(worker);
    return penalty == 0
        || workers.values().stream()
            .noneMatch(other -> other.isAvailable() && task.getPenalty(other) < penalty);
  }

  /**
   * Ends the job; whoever still waits for it receives {@code error}.
   *
   * @param releasesWorkers false to leave the segments to the job's next owner
   */
  void endJob(QueryException error, boolean releasesWorkers) {
    if (isEnded) {
      return;
    }
    isEnded = true;
    failure = error;
    runnableStages = List.of();
    if (!completion.isDone()) {
      recordRunningMetrics();
    }
    stages.forEach(StageRun::endAttempts);
    if (releasesWorkers) {
      for (WorkerSlots worker : mayHaveOrphanedReplicas ? workers.values() : usedWorkers) {
        worker.sendMessage(new MasterMessage.ReleaseJob(spec.jobId(), spec.getEpoch()));
      }
    }
    completion.completeExceptionally(error);
    if (outputRequest != null) {
      outputRequest.completeExceptionally(error);
    }
  }

  private void recordMetrics(AttemptId attempt, TaskMetrics metrics) {
    runningMetrics.remove(attempt);
    cpuNanos += metrics.cpuNanos();
    stageMetrics.set(attempt.stageId(), stageMetrics.get(attempt.stageId()).addAttempt(metrics));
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
