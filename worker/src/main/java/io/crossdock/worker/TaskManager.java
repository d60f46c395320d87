package io.crossdock.worker;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.execution.scheduler.TaskGroup;
import io.crossdock.plan.CpuShare;
import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.MasterMessage.AddCommits;
import io.crossdock.protocol.MasterMessage.AdoptJob;
import io.crossdock.protocol.MasterMessage.JobInventory;
import io.crossdock.protocol.MasterMessage.RunningTask;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.ShardGrant;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.TaskMetrics;
import io.crossdock.protocol.WorkerMessage;
import io.crossdock.protocol.WorkerMessage.SegmentReplicated;
import io.crossdock.protocol.WorkerMessage.TaskFailed;
import io.crossdock.protocol.WorkerMessage.TaskFinished;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.vector.SqlState;
import io.crossdock.worker.context.WorkerContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The jobs, stages and attempts on this worker. Thread-safe; no method blocks.
 *
 * <p>Each job has the highest epoch seen so far, and messages of an older one have no effect. An
 * attempt that has left its job's {@code liveAttempts} is cancelled: it is never reported, and its
 * output is deleted when it stops.
 */
final class TaskManager {
  private static final int MAX_MEMORY_SHORTAGE_CHECKS = 2;

  private static final class Job {
    final long arrivalNanos = System.nanoTime();
    CpuShare cpuShare = CpuShare.DEFAULT;
    final Map<Integer, DeployedStage> stages = new HashMap<>();
    final Map<AttemptId, TaskAttempt> liveAttempts = new HashMap<>();
    final Map<SegmentId, TaskFinished> finishedAttempts = new LinkedHashMap<>();

    /** Replicas that completed before their attempt was reported. */
    final Map<SegmentId, NodeAddress> earlyReplicas = new HashMap<>();

    long epoch;
    boolean isDurable = true;

    /** The connection of the job's coordinator; null after it has closed, with no live attempt. */
    @Nullable Connection master;
  }

  private final WorkerContext worker;
  private final SegmentStore store;
  private final TaskQueue<TaskAttempt> queue;
  private final Map<String, Job> jobs = new HashMap<>();
  private final Map<Connection, SplitCache> splitCaches = new HashMap<>();
  private int memoryShortageCheckCount;

  TaskManager(WorkerContext worker) {
    this.worker = worker;
    store = worker.segmentStore();
    queue =
        new TaskQueue<>(
            worker.config().coreCount(),
            worker.config().memoryBytes(),
            TaskAttempt::getMaxDriverCount,
            attempt -> attempt.getCommits().isAwaitingCommits());
    store.setReplicaListener(this::reportReplica);
  }

  /**
   * Makes {@code master} the job's coordinator and returns the job, or returns null for an old
   * epoch.
   */
  private @Nullable Job claimJob(String jobId, long epoch, Connection master) {
    Job job = jobs.computeIfAbsent(jobId, _ -> new Job());
    if (epoch < job.epoch) {
      return null;
    }
    if (epoch > job.epoch) {
      stopStages(job, _ -> true);
      job.epoch = epoch;
    }
    job.master = master;
    return job;
  }

  /** Returns zero if there is no job. */
  synchronized Duration getOldestJobAge() {
    long nowNanos = System.nanoTime();
    return Duration.ofNanos(
        jobs.values().stream().mapToLong(job -> nowNanos - job.arrivalNanos).max().orElse(0));
  }

  private @Nullable Job findCurrentJob(String jobId, long epoch) {
    Job job = jobs.get(jobId);
    return job != null && epoch >= job.epoch ? job : null;
  }

  private boolean isFenced(String jobId, long epoch) {
    return jobs.containsKey(jobId) && findCurrentJob(jobId, epoch) == null;
  }

  synchronized void startStage(StartStage message, Connection master) {
    Job job = claimJob(message.jobId(), message.epoch(), master);
    if (job != null) {
      job.isDurable = message.isDurable();
      job.cpuShare = message.cpuShare();
      worker
          .cpuScheduler()
          .assignShare(message.jobId(), message.workloadClass(), message.cpuShare());
      DeployedStage deployed = job.stages.get(message.stage().id());
      if (deployed != null) {
        deployed.replaceDeployment(message);
      } else {
        job.stages.put(
            message.stage().id(),
            new DeployedStage(
                message, worker.memoryPool(), report -> master.send(Lane.CONTROL, report)));
      }
    }
  }

  synchronized void updateSplitCache(MasterMessage.UpdateSplitCache update, Connection master) {
    if (!master.isClosed()) {
      splitCaches.computeIfAbsent(master, _ -> new SplitCache()).applyUpdate(update);
    }
  }

  synchronized void attachSplits(MasterMessage.AttachSplits message, Connection master) {
    Job job = jobs.get(message.jobId());
    DeployedStage stage =
        job == null || job.epoch != message.epoch() ? null : job.stages.get(message.stageId());
    if (stage != null) {
      stage.attachedSplits = splitCaches.getOrDefault(master, new SplitCache()).findInput(message);
    }
  }

  void addGrant(AttemptId id, ShardGrant grant) {
    TaskAttempt attempt;
    synchronized (this) {
      Job job = jobs.get(id.jobId());
      attempt = job == null ? null : job.liveAttempts.get(id);
    }
    if (attempt != null) {
      attempt.addGrant(grant);
    }
  }

  synchronized void addCommits(AddCommits message) {
    Job job = jobs.get(message.jobId());
    DeployedStage stage =
        job == null || job.epoch != message.epoch() ? null : job.stages.get(message.stageId());
    if (stage != null) {
      stage.getCommits().addCommits(message.inputStageId(), message.taskCount(), message.commits());
      startQueuedTasks();
    }
  }

  /**
   * Call periodically. Gives the slots of attempts that have begun to wait for a commit to queued
   * ones. While memory is short, it fails the waiting attempts, because their producers may need
   * it.
   */
  synchronized void checkWaitingAttempts() {
    memoryShortageCheckCount = worker.memoryPool().hasWaiters() ? memoryShortageCheckCount + 1 : 0;
    if (memoryShortageCheckCount > MAX_MEMORY_SHORTAGE_CHECKS) {
      listStartedAttempts().stream()
          .filter(attempt -> attempt.getCommits().isAwaitingCommits())
          .toList()
          .forEach(this::failWaitingAttempt);
    }
    startQueuedTasks();
  }

  private void failWaitingAttempt(TaskAttempt attempt) {
    AttemptId id = attempt.getId();
    Job job = jobs.get(id.jobId());
    if (job != null && job.liveAttempts.remove(id, attempt)) {
      stopAttempt(attempt);
      Objects.requireNonNull(job.master)
          .send(
              Lane.CONTROL,
              new TaskFailed(
                  id,
                  WorkerMessage.FailureKind.LOST_INPUT,
                  SqlState.OUT_OF_MEMORY,
                  "worker %s needed the memory of %s, which waited for its input"
                      .formatted(worker.config().name(), id),
                  null,
                  attempt.getMetrics()));
    }
  }

  synchronized void startTasks(List<TaskAssignment> assignments, Connection master) {
    for (TaskAssignment assignment : assignments) {
      AttemptId id = assignment.attempt();
      Job job = findCurrentJob(id.jobId(), id.epoch());
      DeployedStage stage =
          job == null || job.epoch != id.epoch() ? null : job.stages.get(id.stageId());
      if (job == null || stage == null) {
        String reason =
            isFenced(id.jobId(), id.epoch())
                ? "its epoch is no longer current"
                : "its stage is not deployed";
        master.send(
            Lane.CONTROL,
            new TaskFailed(
                id,
                WorkerMessage.FailureKind.WORKER_ERROR,
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "worker %s refuses %s: %s".formatted(worker.config().name(), id, reason),
                null,
                new TaskMetrics(0, 0, 0, 0, 0, 0, 0)));
      } else if (!job.liveAttempts.containsKey(id)
          && !job.finishedAttempts.containsKey(id.getOutputSegmentId())) {
        TaskAttempt attempt = new TaskAttempt(worker, stage, assignment);
        job.liveAttempts.put(id, attempt);
        queue.addTask(id.jobId(), attempt.getWorkloadClass(), attempt);
        queue.assignShare(id.jobId(), job.cpuShare);
        if (attempt.isIsolated()) {
          queue.isolateTask(id.jobId(), attempt);
        }
      }
    }
    startQueuedTasks();
  }

  private void startQueuedTasks() {
    for (TaskQueue.Grant<TaskAttempt> grant = queue.pollTask();
        grant != null;
        grant = queue.pollTask()) {
      TaskAttempt attempt = grant.task();
      attempt
          .submit(grant.driverCount())
          .getCompletion()
          .whenComplete((_, failure) -> finishAttempt(attempt, failure));
    }
  }

  private synchronized void finishAttempt(TaskAttempt attempt, @Nullable Throwable failure) {
    AttemptId id = attempt.getId();
    SegmentId outputId = id.getOutputSegmentId();
    queue.removeTask(id.jobId(), attempt);
    attempt.getCommits().removeAttempt(id);
    Job job = jobs.get(id.jobId());
    boolean hasOutput = false;
    if (job != null && job.liveAttempts.remove(id, attempt)) {
      WorkerMessage report = attempt.createReport(failure);
      Objects.requireNonNull(job.master).send(Lane.CONTROL, report);
      NodeAddress replicaHolder = job.earlyReplicas.remove(outputId);
      if (report instanceof TaskFinished finished) {
        job.finishedAttempts.put(outputId, finished);
        hasOutput = finished.output() != null;
        if (hasOutput && replicaHolder != null) {
          reportReplica(outputId, replicaHolder);
        }
      }
    }
    if (!hasOutput) {
      store.deleteSegment(outputId);
    }
    startQueuedTasks();
  }

  private synchronized void reportReplica(SegmentId segment, NodeAddress holder) {
    Job job = jobs.get(segment.jobId());
    if (job == null) {
      return;
    }
    TaskFinished finished = job.finishedAttempts.get(segment);
    if (finished == null) {
      job.earlyReplicas.put(segment, holder);
    } else if (job.master != null) {
      job.master.send(Lane.CONTROL, new SegmentReplicated(finished.attempt(), holder));
    }
  }

  /**
   * An attempt that a new coordinator has adopted keeps its old epoch, so the sender is checked
   * instead.
   */
  synchronized void cancelTask(AttemptId id, Connection master) {
    Job job = jobs.get(id.jobId());
    if (job == null || job.master != master) {
      return;
    }
    TaskAttempt attempt = job.liveAttempts.remove(id);
    if (attempt != null) {
      stopAttempt(attempt);
    } else if (job.finishedAttempts.remove(id.getOutputSegmentId()) != null) {
      store.deleteSegment(id.getOutputSegmentId());
    }
  }

  private void stopAttempt(TaskAttempt attempt) {
    TaskGroup handle = attempt.getHandle();
    if (handle == null) {
      queue.removeTask(attempt.getId().jobId(), attempt);
    } else {
      handle.cancel();
    }
  }

  /**
   * Cancels the live attempts of the selected stages and frees their plans. Their segments remain.
   */
  private void stopStages(Job job, Predicate<Integer> isSelected) {
    for (TaskAttempt attempt : List.copyOf(job.liveAttempts.values())) {
      if (isSelected.test(attempt.getId().stageId())) {
        job.liveAttempts.remove(attempt.getId());
        stopAttempt(attempt);
      }
    }
    for (int stageId : List.copyOf(job.stages.keySet())) {
      if (isSelected.test(stageId)) {
        Objects.requireNonNull(job.stages.remove(stageId)).release();
      }
    }
  }

  synchronized void finishStage(String jobId, long epoch, int stageId) {
    Job job = findCurrentJob(jobId, epoch);
    if (job != null) {
      stopStages(job, id -> id == stageId);
    }
  }

  synchronized void releaseStage(String jobId, long epoch, int stageId) {
    if (isFenced(jobId, epoch)) {
      return;
    }
    Job job = jobs.get(jobId);
    if (job != null) {
      stopStages(job, id -> id == stageId);
      job.finishedAttempts.values().removeIf(finished -> finished.attempt().stageId() == stageId);
    }
    store.deleteSegments(jobId, AttemptId.getStagePrefix(stageId));
  }

  synchronized void releaseJob(String jobId, long epoch) {
    if (!isFenced(jobId, epoch)) {
      stopJob(jobId);
      store.deleteSegments(jobId, "");
    }
  }

  /**
   * Releases a job without a message from its coordinator, which may have lost only this worker and
   * then needs the replicas on the peers.
   */
  private void releaseJobLocally(String jobId) {
    stopJob(jobId);
    store.deleteLocalCopies(jobId);
  }

  private void stopJob(String jobId) {
    Job job = jobs.remove(jobId);
    if (job != null) {
      stopStages(job, _ -> true);
      worker.cpuScheduler().releaseJob(jobId);
    }
  }

  synchronized JobInventory adoptJob(AdoptJob message, Connection master) {
    Job job = claimJob(message.jobId(), message.epoch(), master);
    if (job == null) {
      throw new IllegalStateException(
          "epoch %d of job %s is no longer current".formatted(message.epoch(), message.jobId()));
    }
    return new JobInventory(
        List.copyOf(job.finishedAttempts.values()), store.listSegments(message.jobId()));
  }

  /**
   * Releases the jobs that ended with a master's connection. Durable jobs keep their finished
   * outputs.
   */
  synchronized void removeMaster(Connection master) {
    splitCaches.remove(master);
    Map.copyOf(jobs)
        .forEach((jobId, job) -> {
          if (job.master == master && job.isDurable) {
            job.master = null;
            stopStages(job, _ -> true);
          } else if (job.master == master) {
            releaseJobLocally(jobId);
          }
        });
  }

  /** Returns the jobs that have state here and may have ended without this worker being told. */
  synchronized Set<String> listUnconfirmedJobs() {
    Set<String> jobIds = new HashSet<>(store.listJobs());
    jobIds.addAll(jobs.keySet());
    jobIds.removeIf(this::isCoordinated);
    return jobIds;
  }

  private boolean isCoordinated(String jobId) {
    Job job = jobs.get(jobId);
    return job != null && job.master != null && !job.stages.isEmpty();
  }

  /** Releases a job that no master knows, unless one has deployed a stage since. */
  synchronized void releaseEndedJob(String jobId) {
    if (!isCoordinated(jobId)) {
      releaseJobLocally(jobId);
    }
  }

  synchronized List<RunningTask> listDrivers() {
    return jobs.values().stream()
        .flatMap(job -> job.liveAttempts.values().stream())
        .flatMap(attempt ->
            attempt.listDriverMetrics().stream()
                .map(metrics ->
                    new RunningTask(attempt.getId(), attempt.getHandle() == null, metrics)))
        .toList();
  }

  synchronized List<TaskAttempt> listStartedAttempts() {
    return jobs.values().stream()
        .flatMap(job -> job.liveAttempts.values().stream())
        .filter(attempt -> attempt.getHandle() != null)
        .toList();
  }

  synchronized WorkerMessage.HeapExhausted createHeapExhaustedReport() {
    List<TaskAttempt> running = queue.listRunningTasks();
    return new WorkerMessage.HeapExhausted(
        running.stream().map(TaskAttempt::getId).toList(),
        running.stream().anyMatch(TaskAttempt::isIsolated));
  }

  synchronized int getTaskCount() {
    return jobs.values().stream().mapToInt(job -> job.liveAttempts.size()).sum();
  }
}
