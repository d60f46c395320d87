package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.metastore.job.JobCounters;
import io.crossdock.plan.table.WriteResult;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage.RunningTask;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.protocol.WorkerMessage.SegmentReplicated;
import io.crossdock.protocol.WorkerMessage.StalledAttempt;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this master's query and batch jobs on the workers' task slots. Each event is handled on the
 * caller's thread under one lock, so no thread switch lies between a task's report and the start of
 * the next task. Given the same events, it sends the same messages.
 */
public final class QueryScheduler implements Membership.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryScheduler.class);

  /** The interval at which the owner calls {@link #handleTick}. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** While streams lag, the batch jobs together run one task per this many cores. */
  private static final int CORES_PER_THROTTLED_TASK = 4;

  /** Queries and batch jobs lose at most a tenth of the workers to streams. */
  private static final int WORKERS_PER_RESERVED_WORKER = 10;

  final PartitionCachePolicy partitionCachePolicy = new PartitionCachePolicy();
  final PartitionFiller partitionFiller = new PartitionFiller(this);

  private final Map<NodeAddress, WorkerSlots> workers = new LinkedHashMap<>();
  private final Map<String, JobCoordinator> jobs = new LinkedHashMap<>();
  private final StageHistory stageHistory = new StageHistory();
  private final Queue<Runnable> deferredEvents = new ArrayDeque<>();

  private boolean isHandlingEvent;
  private boolean isBatchThrottled;

  /** Starts a job. An unreleased job with the same id, which is of an older epoch, is abandoned. */
  public synchronized RunningJob submitJob(JobSpec spec) {
    JobHandle handle = new JobHandle(spec);
    JobCoordinator previous = jobs.put(spec.jobId(), handle.job);
    if (previous != null) {
      abandonJob(previous);
    }
    if (isBatchThrottled) {
      updateBatchTaskLimits();
    }
    handleJobEvent(handle.job, null, () -> {});
    return handle;
  }

  /**
   * Limits the tasks of batch jobs, or removes the limit. Running tasks finish, and each job keeps
   * at least one. Each call divides the limit among the current jobs.
   */
  public synchronized void setBatchThrottled(boolean isThrottled) {
    if (isThrottled || isBatchThrottled) {
      isBatchThrottled = isThrottled;
      updateBatchTaskLimits();
    }
  }

  private void updateBatchTaskLimits() {
    List<JobCoordinator> batchJobs =
        jobs.values().stream()
            .filter(job -> job.getSpec().workloadClass() == WorkloadClass.BATCH)
            .toList();
    int coreCount =
        workers.values().stream().mapToInt(worker -> worker.getWorker().coreCount()).sum();
    for (JobCoordinator job : batchJobs) {
      int limit =
          isBatchThrottled
              ? Math.max(1, coreCount / CORES_PER_THROTTLED_TASK / batchJobs.size())
              : JobCoordinator.NO_TASK_LIMIT;
      if (job.setTaskLimit(limit)) {
        handleJobEvent(job, null, () -> {});
      }
    }
  }

  private void abandonJob(JobCoordinator job) {
    handleJobEvent(
        job,
        null,
        () ->
            job.endJob(
                new QueryException(SqlState.ADMIN_SHUTDOWN, "the job moves to a new epoch"),
                false));
  }

  /** Advances the time for which tasks have waited for their preferred workers. */
  public synchronized void handleTick() {
    reserveStreamWorkers();
    avoidSlowWorkers();
    List.copyOf(jobs.values()).forEach(job -> handleJobEvent(job, null, job::handleTick));
  }

  /**
   * Keeps tasks off the workers that run streams, if those are few. A wide stage is as slow as its
   * slowest worker, and streams take precedence on theirs. See journal/scaling.md.
   */
  private void reserveStreamWorkers() {
    List<WorkerSlots> active = workers.values().stream().filter(WorkerSlots::isActive).toList();
    long busyCount = active.stream().filter(worker -> worker.getStreamLoad().isBusy()).count();
    boolean reserves =
        FeatureFlag.STREAM_WORKER_RESERVATION.isEnabled()
            && busyCount * WORKERS_PER_RESERVED_WORKER <= active.size();
    for (WorkerSlots worker : active) {
      if (worker.setReservedForStreams(reserves && worker.getStreamLoad().isBusy())) {
        fillWorker(worker);
      }
    }
  }

  private void avoidSlowWorkers() {
    List<WorkerSlots> active = workers.values().stream().filter(WorkerSlots::isActive).toList();
    if (2 * active.stream().filter(WorkerSlots::isInService).count() < active.size()) {
      // So many others have left that the slow workers are needed.
      active.forEach(worker -> worker.getCpuSlowdown().endAvoidance());
      active.forEach(this::fillWorker);
    } else if (FeatureFlag.SLOW_WORKER_AVOIDANCE.isEnabled()) {
      CpuSlowdown.avoidSlowestWorker(active.stream().map(WorkerSlots::getCpuSlowdown).toList());
    }
  }

  public StageHistory getStageHistory() {
    return stageHistory;
  }

  /** Returns the stages of the jobs that have not been released. */
  public synchronized List<StageSummary> listStages() {
    return jobs.values().stream().flatMap(job -> job.summarizeStages().stream()).toList();
  }

  synchronized PartitionCachePolicy.Inventory getPartitionInventory() {
    List<WorkerSlots> available =
        workers.values().stream().filter(WorkerSlots::isAvailable).toList();
    return new PartitionCachePolicy.Inventory(
        WorkerSlots.listCachedPartitions(available), available.size());
  }

  public synchronized boolean hasJob(String jobId) {
    return jobs.containsKey(jobId);
  }

  @Override
  public synchronized void onWorkerJoined(LiveWorker worker) {
    addWarmingWorker(worker);
    endWarmUp(worker);
  }

  /** Adds a worker that can hold replicas, and gets no tasks until {@link #endWarmUp}. */
  synchronized void addWarmingWorker(LiveWorker worker) {
    WorkerSlots slots = new WorkerSlots(worker);
    slots.setWarmingUp(true);
    workers.put(worker.address(), slots);
  }

  synchronized void endWarmUp(LiveWorker worker) {
    WorkerSlots slots = requireNonNull(workers.get(worker.address()));
    slots.setWarmingUp(false);
    List.copyOf(jobs.values()).forEach(job -> handleJobEvent(job, null, () -> {}));
    fillWorker(slots);
  }

  @Override
  public synchronized void onWorkerDraining(LiveWorker worker) {
    requireNonNull(workers.get(worker.address())).startDraining();
    workers.values().forEach(WorkerSlots::endExclusion);
    List.copyOf(jobs.values()).forEach(this::spreadJob);
  }

  @Override
  public synchronized void onWorkerLost(LiveWorker worker) {
    WorkerSlots slots = requireNonNull(workers.remove(worker.address()));
    // The lost worker may have been the last available one.
    workers.values().forEach(WorkerSlots::endExclusion);
    // All jobs forget the worker before any of them starts a task.
    jobs.values().forEach(job -> job.handleWorkerLost(slots));

    List.copyOf(jobs.values()).forEach(job -> handleJobEvent(job, null, () -> {}));
  }

  /**
   * Handles a report or heartbeat that arrived on {@code sender}'s connection; ignores other
   * messages.
   */
  public synchronized void handleReport(LiveWorker sender, WorkerMessage message) {
    WorkerSlots worker = workers.get(sender.address());
    if (worker == null || worker.getWorker() != sender) {
      return;
    }
    switch (message) {
      case TaskFinished report ->
          handleAttemptEvent(
              report.attempt(), worker, job -> job.handleTaskFinished(report, worker));
      case TaskFailed report ->
          handleAttemptEvent(report.attempt(), worker, job -> job.handleTaskFailed(report, worker));
      case WorkerMessage.InputLost report -> handleAttemptEvent(report.attempt(), worker, job -> job.handleInputLost(report, worker));
 case SegmentReplicated report ->
          handleAttemptEvent(report.attempt(), null, job -> job.handleSegmentReplicated(report));
      case Heartbeat heartbeat -> handleHeartbeat(heartbeat, worker);
      case WorkerMessage.HeapExhausted(List<AttemptId> attempts, boolean wasIsolated) -> {
        worker.startDraining();
        for (AttemptId attempt : attempts) {
          handleAttemptEvent(
              attempt, null, job -> job.handleHeapExhausted(attempt, wasIsolated, worker));
        }
      }
      default -> {}
    }
  }

  private void handleHeartbeat(Heartbeat heartbeat, WorkerSlots worker) {
    worker.getStreamLoad().recordHeartbeat(heartbeat);
    worker.setCachedPartitions(heartbeat.cachedPartitions());
    boolean acceptsMoreTasks = worker.recordHeartbeat(heartbeat.stalledAttempts());
    acceptsMoreTasks |= worker.getCpuSlowdown().recordHeartbeat(heartbeat.usage());
    for (RunningTask task : heartbeat.startedTasks()) {
      JobCoordinator job = jobs.get(task.attempt().jobId());
      if (job != null) {
        job.recordProgress(task, worker);
      }
    }
    for (StalledAttempt stalled : heartbeat.stalledAttempts()) {
      handleAttemptEvent(stalled.attempt(), null, job -> job.handleAttemptStalled(stalled, worker));
    }
    if (acceptsMoreTasks) {
      fillWorker(worker);
    }
  }

  private void handleAttemptEvent(
      AttemptId attempt, @Nullable WorkerSlots freedWorker, Consumer<JobCoordinator> event) {
    JobCoordinator job = jobs.get(attempt.jobId());
    if (job != null) {
      handleJobEvent(job, freedWorker, () -> event.accept(job));
    }
  }

  /** Applies {@code event}, then starts the tasks that it made possible. */
  private synchronized void handleJobEvent(
      JobCoordinator job, @Nullable WorkerSlots freedWorker, Runnable event) {
    deferredEvents.add(() -> applyJobEvent(job, freedWorker, event));
    if (isHandlingEvent) {
      // A future's callback raised this event in the middle of another.
      return;
    }
    isHandlingEvent = true;
    try {
      while (!deferredEvents.isEmpty()) {
        deferredEvents.remove().run();
      }
    } finally {
      isHandlingEvent = false;
    }
  }

  private void applyJobEvent(
      JobCoordinator job, @Nullable WorkerSlots freedWorker, Runnable event) {
    if (job.isEnded()) {
      return;
    }
    job.recordElapsedTime(System.nanoTime());
    try {
      event.run();
      if (job.updateStages()) {
        spreadJob(job);
      }
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      LOGGER.error("The coordinator of job {} failed", job.getSpec().jobId(), e);
      workers.values().forEach(WorkerSlots::flushTasks);
      job.endJob(QueryException.from(e), true);
    }
    if (job.isEnded()) {
      jobs.remove(job.getSpec().jobId(), job);
      stageHistory.addEndedJob(job);
    }
    if (job.takeCancelledSlots()) {
      workers.values().forEach(this::fillWorker);
    } else if (freedWorker != null) {
      fillWorker(freedWorker);
    }
  }

  /** Gives each worker the tasks that prefer it, then the others to the least loaded workers. */
  private void spreadJob(JobCoordinator job) {
    PriorityQueue<WorkerSlots> byLoad =
        new PriorityQueue<>(
            Comparator.comparingDouble(WorkerSlots::getLoad)
                .thenComparingLong(WorkerSlots::getStartedTaskCount));
    for (WorkerSlots worker : workers.values()) {
      while (job.tryStartTask(worker, true)) {
        // Each iteration has started a task.
      }
      byLoad.add(worker);
    }
    while (!byLoad.isEmpty()) {
      WorkerSlots worker = byLoad.remove();
      if (job.tryStartTask(worker, false)) {
        byLoad.add(worker);
      } else {
        worker.flushTasks();
      }
    }
  }

  /** Gives the worker's free slots to the jobs that have used the least CPU time. */
  private void fillWorker(WorkerSlots worker) {
    List<JobCoordinator> byCpuTime = new ArrayList<>(jobs.values());
    byCpuTime.sort(Comparator.comparingLong(JobCoordinator::getCpuNanos));
    for (JobCoordinator job : byCpuTime) {
      while (job.tryStartTask(worker, true) || job.tryStartTask(worker, false)) {
        // Each iteration has started a task.
      }
    }
    worker.flushTasks();
  }

  private final class JobHandle implements RunningJob {
    private final JobCoordinator job;

    JobHandle(JobSpec spec) {
      job = new JobCoordinator(spec, workers, this::raiseEvent);
    }

    private void raiseEvent(Runnable event) {
      handleJobEvent(job, null, event);
    }

    @Override
    public CompletableFuture<WriteResult> getCompletion() {
      return job.getCompletion();
    }

    @Override
    public CompletableFuture<Optional<SegmentRef>> requestNextOutput(boolean hasReadPrevious) {
      synchronized (QueryScheduler.this) {
        CompletableFuture<Optional<SegmentRef>> output = job.requestOutput(hasReadPrevious);
        raiseEvent(() -> {});
        return output;
      }
    }

    @Override
    public CompletableFuture<?> getFirstClientWait() {
      return job.getFirstClientWait();
    }

    @Override
    public void reportOutputLost(SegmentId segment) {
      raiseEvent(() -> job.handleOutputLost(segment));
    }

    @Override
    public JobPlan getPlan() {
      return job.getSpec().plan();
    }

    @Override
    public JobCounters getCounters() {
      synchronized (QueryScheduler.this) {
        return job.getCounters();
      }
    }

    @Override
    public List<StageMetrics> getStageMetrics() {
      synchronized (QueryScheduler.this) {
        return job.getStageMetrics();
      }
    }

    @Override
    public void cancel(QueryException reason) {
      raiseEvent(() -> job.endJob(reason, true));
    }

    @Override
    public void abandon() {
      abandonJob(job);
    }
  }
}
