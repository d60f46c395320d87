package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage.RunningTask;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.protocol.WorkerMessage.InputLost;
import io.crossdock.protocol.WorkerMessage.SegmentReplicated;
import io.crossdock.protocol.WorkerMessage.StalledAttempt;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs this master's query and batch jobs on the workers. It keeps the list of workers, and routes
 * events to each job's {@link JobMailbox}. Its lock covers only that list and the workers' health:
 * no job runs under it, and no task report takes it.
 */
public final class QueryScheduler implements Membership.Listener {
  /** The interval at which the owner calls {@link #handleTick}. */
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** While streams lag, the batch jobs together run one driver per this many cores. */
  private static final int CORES_PER_THROTTLED_DRIVER = 4;

  /** Platform threads, because a layout can compute for a second without yielding. */
  private static final Executor MAILBOX_THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("job-mailbox-", 1).daemon().factory());

  private final ProjectionInventory projectionInventory =
      new ProjectionInventory(this::getPlacementMap);

  private final Executor executor;
  private final LongSupplier nanoClock;
  private final Map<String, JobMailbox> jobs = new ConcurrentHashMap<>();
  private final StageHistory stageHistory = new StageHistory();
  private final RetryBudgets budgets = new RetryBudgets();

  /** Copied on write. A job receives each version as an event. */
  private volatile ImmutableMap<NodeAddress, WorkerSlots> workers = ImmutableMap.of();

  private volatile PlacementMap placementMap = PlacementMap.EMPTY;
  private boolean isBatchThrottled;

  public QueryScheduler() {
    this(MAILBOX_THREADS, System::nanoTime);
  }

  /** Creates a scheduler whose time does not advance. */
  QueryScheduler(Executor executor) {
    this(executor, () -> 0);
  }

  /** Given the same events, times and order of {@code executor}, it sends the same messages. */
  QueryScheduler(Executor executor, LongSupplier nanoClock) {
    this.executor = executor;
    this.nanoClock = nanoClock;
  }

  /**
   * Starts a job, and lays out its first stages on the caller's thread. An unreleased job with the
   * same id, which is of an older epoch, is abandoned.
   */
  public RunningJob submitJob(JobSpec spec) {
    JobMailbox mailbox =
        new JobMailbox(
            spec,
            budgets,
            projectionInventory,
            this::getPlacementMap,
            executor,
            nanoClock,
            this::removeJob);
    JobMailbox previous;
    synchronized (this) {
      Map<NodeAddress, WorkerSlots> current = workers;
      mailbox.enqueueEvent(job -> job.startJob(current));
      previous = jobs.put(spec.jobId(), mailbox);
      if (isBatchThrottled) {
        enqueueDriverLimits();
      }
    }
    if (previous != null) {
      previous.abandon();
    }
    mailbox.runEvent(_ -> {});
    return mailbox;
  }

  private void removeJob(JobMailbox mailbox, JobCoordinator job) {
    jobs.remove(job.getSpec().jobId(), mailbox);
    stageHistory.addEndedJob(job);
  }

  /**
   * Limits the drivers of batch jobs, or removes the limit, by the next tick. Running tasks finish,
   * and each job keeps at least one. Each call divides the limit among the current jobs.
   */
  public synchronized void setBatchThrottled(boolean isThrottled) {
    if (isThrottled || isBatchThrottled) {
      isBatchThrottled = isThrottled;
      enqueueDriverLimits();
    }
  }

  private void enqueueDriverLimits() {
    List<JobMailbox> batchJobs =
        jobs.values().stream()
            .filter(job -> job.getSpec().workloadClass() == WorkloadClass.BATCH)
            .toList();
    int coreCount = countCores();
    for (JobMailbox mailbox : batchJobs) {
      int limit =
          isBatchThrottled
              ? Math.max(1, coreCount / CORES_PER_THROTTLED_DRIVER / batchJobs.size())
              : TaskDispatcher.NO_DRIVER_LIMIT;
      mailbox.enqueueEvent(job -> job.getDispatcher().setDriverLimit(limit));
    }
  }

  private int countCores() {
    return workers.values().stream().mapToInt(worker -> worker.getWorker().coreCount()).sum();
  }

  /** Advances the time of the workers' health and of all jobs. */
  public void handleTick() {
    synchronized (this) {
      WorkerSpeed.markSlowWorkers(
          workers.values().stream()
              .filter(WorkerSlots::isActive)
              .map(WorkerSlots::getSpeed)
              .toList());
      boolean hasMoreWorkers = Suspicion.updateSuspicions(workers.values(), isStarved());
      boolean isDiskShort = workers.values().stream().anyMatch(WorkerSlots::isDiskShort);
      enqueueForAllJobs(job -> {
        job.handleTick(isDiskShort);
        if (hasMoreWorkers) {
          job.getDispatcher().requestDispatch();
        }
      });
    }
    scheduleAllJobs();
  }

  /** Requires the lock, so that every job sees the changes of the workers in the same order. */
  private void enqueueForAllJobs(Consumer<JobCoordinator> event) {
    jobs.values().forEach(mailbox -> mailbox.enqueueEvent(event));
  }

  private void scheduleAllJobs() {
    jobs.values().forEach(JobMailbox::scheduleEvents);
  }

  public StageHistory getStageHistory() {
    return stageHistory;
  }

  /** Returns the stages of the jobs that have not been released. */
  public List<StageSummary> listStages() {
    return jobs.values().stream().flatMap(job -> job.summarizeStages().stream()).toList();
  }

  public PlacementMap getPlacementMap() {
    return placementMap;
  }

  /** Applies to the stages that are laid out from now on. */
  public void setPlacementMap(PlacementMap map) {
    placementMap = map;
  }

  public ProjectionInventory getProjectionInventory() {
    return projectionInventory;
  }

  public boolean hasJob(String jobId) {
    return jobs.containsKey(jobId);
  }

  @Override
  public void onWorkerJoined(LiveWorker worker) {
    addWarmingWorker(worker);
    endWarmUp(worker);
  }

  /** Adds a worker that can hold replicas, and gets no tasks until {@link #endWarmUp}. */
  synchronized void addWarmingWorker(LiveWorker worker) {
    WorkerSlots slots = new WorkerSlots(worker);
    slots.setWarmingUp(true);
    Map<NodeAddress, WorkerSlots> changed = new LinkedHashMap<>(workers);
    changed.put(worker.address(), slots);
    Map<NodeAddress, WorkerSlots> current = replaceWorkers(changed);
    enqueueForAllJobs(job -> job.handleWorkerJoined(current));
  }

  private Map<NodeAddress, WorkerSlots> replaceWorkers(Map<NodeAddress, WorkerSlots> changed) {
    workers = ImmutableMap.copyOf(changed);
    budgets.setCoreCount(countCores());
    return workers;
  }

  void endWarmUp(LiveWorker worker) {
    synchronized (this) {
      requireNonNull(workers.get(worker.address())).setWarmingUp(false);
      enqueueForAllJobs(job -> job.getDispatcher().requestDispatch());
    }
    scheduleAllJobs();
  }

  @Override
  public void onWorkerDraining(LiveWorker worker) {
    synchronized (this) {
      requireNonNull(workers.get(worker.address())).startDraining();
      workers.values().forEach(WorkerSlots::endExclusion);
      enqueueForAllJobs(job -> job.getDispatcher().requestDispatch());
    }
    scheduleAllJobs();
  }

  @Override
  public void onStarvationChanged(int factor) {
    budgets.setStarvationFactor(factor);
  }

  /** Returns whether the workers have no CPU time for optional work. */
  boolean isStarved() {
    return budgets.getStarvationFactor() > 1;
  }

  @Override
  public void onWorkerLost(LiveWorker worker) {
    projectionInventory.removeWorker(worker);
    synchronized (this) {
      Map<NodeAddress, WorkerSlots> changed = new LinkedHashMap<>(workers);
      WorkerSlots lost = requireNonNull(changed.remove(worker.address()));
      Map<NodeAddress, WorkerSlots> current = replaceWorkers(changed);
      // The lost worker may have been the last available one.
      current.values().forEach(WorkerSlots::endExclusion);
      enqueueForAllJobs(job -> job.handleWorkerLost(lost, current));
    }
    scheduleAllJobs();
  }

  /**
   * Handles a report or heartbeat that arrived on {@code sender}'s connection; ignores other
   * messages.
   */
  public void handleReport(LiveWorker sender, WorkerMessage message) {
    WorkerSlots worker = workers.get(sender.address());
    if (worker == null || worker.getWorker() != sender) {
      return;
    }
    worker.getSuspicion().recordMessage();
    switch (message) {
      case TaskFinished report ->
          postReport(report.attempt(), job -> job.handleTaskFinished(report, worker));
      case WorkerMessage.ClaimShards claim ->
          postReport(claim.attempt(), job -> job.handleClaim(claim, worker));
      case TaskFailed report ->
          postReport(report.attempt(), job -> job.handleTaskFailed(report, worker));
      case InputLost report ->
          postReport(report.attempt(), job -> job.handleInputLost(report, worker));
      case SegmentReplicated report ->
          postReport(report.attempt(), job -> job.handleSegmentReplicated(report));
      case Heartbeat heartbeat -> handleHeartbeat(heartbeat, worker);
      case WorkerMessage.HeapExhausted(List<AttemptId> attempts, boolean wasIsolated) -> {
        worker.startDraining();
        for (AttemptId attempt : attempts) {
          postReport(attempt, job -> job.handleHeapExhausted(attempt, wasIsolated, worker));
        }
      }
      default -> {}
    }
  }

  private void handleHeartbeat(Heartbeat heartbeat, WorkerSlots worker) {
    boolean acceptsMoreTasks;
    synchronized (this) {
      acceptsMoreTasks = worker.recordHeartbeat(heartbeat);
    }
    for (RunningTask task : heartbeat.startedTasks()) {
      JobMailbox mailbox = jobs.get(task.attempt().jobId());
      if (mailbox != null) {
        mailbox.enqueueEvent(job -> job.recordProgress(task, worker));
      }
    }
    for (StalledAttempt stalled : heartbeat.stalledAttempts()) {
      postReport(stalled.attempt(), job -> job.handleAttemptStalled(stalled, worker));
    }
    if (acceptsMoreTasks) {
      jobs.values()
          .forEach(mailbox -> mailbox.postEvent(job -> job.getDispatcher().requestDispatch()));
    }
  }

  private void postReport(AttemptId attempt, Consumer<JobCoordinator> event) {
    JobMailbox mailbox = jobs.get(attempt.jobId());
    if (mailbox != null) {
      mailbox.postReport(event);
    }
  }
}
