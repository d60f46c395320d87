package io.crossdock.scheduler.stage;

import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.CachedPartitions;
import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.protocol.WorkerMessage.StalledAttempt;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A worker and the attempts that this master has running on it. */
final class WorkerSlots {
  /** Several queries share each core, and the worker favors the one with the least CPU time. */
  private static final int INTERACTIVE_TASKS_PER_CORE = 3;

  /** 30 s. Afterwards the worker gets tasks again, which shows whether it has recovered. */
  private static final int EXCLUSION_HEARTBEAT_COUNT = 60;

  private final LiveWorker worker;
  private final StreamLoad streamLoad;
  private final CpuSlowdown cpuSlowdown;
  private final int[] countsByClass = new int[WorkloadClass.values().length];
  private final Map<String, Integer> countsByJob = new HashMap<>();
  private final List<TaskAssignment> unsentTasks = new ArrayList<>();
  private Set<AttemptId> stalledAttempts = Set.of();
  private List<CachedPartitions> cachedPartitions = List.of();
  private int remainingExclusionHeartbeats;
  private boolean isDraining;
  private boolean isWarmingUp;
  private boolean isReservedForStreams;
  private long startedTaskCount;

  WorkerSlots(LiveWorker worker) {
    this.worker = worker;
    streamLoad = new StreamLoad(worker.coreCount());
    cpuSlowdown = new CpuSlowdown(worker.coreCount());
  }

  CpuSlowdown getCpuSlowdown() {
    return cpuSlowdown;
  }

  StreamLoad getStreamLoad() {
    return streamLoad;
  }

  /** Returns whether the call ended a reservation. */
  boolean setReservedForStreams(boolean isReserved) {
    boolean isReleased = isReservedForStreams && !isReserved;
    isReservedForStreams = isReserved;
    return isReleased;
  }

  boolean isActive() {
    return !isDraining && !isWarmingUp;
  }

  LiveWorker getWorker() {
    return worker;
  }

  void startDraining() {
    isDraining = true;
  }

  void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  /**
   * Returns the workers that a new stage's tasks may prefer. Such a task would wait for an excluded
   * one.
   */
  static List<WorkerSlots> selectLayoutWorkers(Collection<WorkerSlots> workers) {
    List<WorkerSlots> available = workers.stream().filter(WorkerSlots::isAvailable).toList();
    return available.isEmpty()
        ? workers.stream().filter(WorkerSlots::isInService).toList()
        : available;
  }

  /** Returns whether the worker gets tasks, now or after its exclusion. */
  boolean isInService() {
    return isActive() && !isReservedForStreams && !cpuSlowdown.isAvoided();
  }

  /** Returns whether the worker gets new tasks. */
  boolean isAvailable() {
    return isInService() && remainingExclusionHeartbeats == 0;
  }

  /** Gives the worker no new tasks for a period. */
  void startExclusion() {
    remainingExclusionHeartbeats = EXCLUSION_HEARTBEAT_COUNT;
  }

  void endExclusion() {
    remainingExclusionHeartbeats = 0;
  }

  /** Returns whether the heartbeat lets the worker take tasks that it could not take before. */
  boolean recordHeartbeat(List<StalledAttempt> stalled) {
    boolean hasRecovered = hasStalledAttempts() && stalled.isEmpty();
    stalledAttempts = stalled.stream().map(StalledAttempt::attempt).collect(Collectors.toSet());
    boolean endsExclusion = remainingExclusionHeartbeats > 0 && --remainingExclusionHeartbeats == 0;
    return hasRecovered || endsExclusion;
  }

  void setCachedPartitions(List<CachedPartitions> partitions) {
    cachedPartitions = partitions;
  }

  /** Returns what the last heartbeats of {@code workers} listed. */
  static List<CachedPartitions> listCachedPartitions(Collection<WorkerSlots> workers) {
    return workers.stream().flatMap(worker -> worker.cachedPartitions.stream()).toList();
  }

  boolean hasStalledAttempts() {
    return !stalledAttempts.isEmpty();
  }

  boolean isStalled(AttemptId attempt) {
    return stalledAttempts.contains(attempt);
  }

  /**
   * Each class has its own slots, so batch tasks never delay a query. A job's first task on a
   * worker needs no slot, so long jobs cannot keep a short one waiting.
   */
  boolean hasFreeSlot(JobSpec job) {
    int jobCount = countsByJob.getOrDefault(job.jobId(), 0);
    long memorySlots = WorkerInfo.countMemorySlots(worker.memoryBytes());
    long classLimit =
        job.workloadClass() == WorkloadClass.BATCH
            ? Math.min(worker.coreCount(), WorkerInfo.countBatchMemorySlots(worker.memoryBytes()))
            : Math.min((long) worker.coreCount() * INTERACTIVE_TASKS_PER_CORE, memorySlots);
    return isAvailable()
        && jobCount < worker.coreCount()
        && (jobCount == 0 || countsByClass[job.workloadClass().ordinal()] < classLimit);
  }

  /**
   * Returns running tasks per core, in which a batch task counts less because it yields its core.
   */
  double getLoad() {
    return (countsByClass[WorkloadClass.INTERACTIVE.ordinal()]
            + countsByClass[WorkloadClass.BATCH.ordinal()] / 4.0)
        / worker.coreCount();
  }

  /** Takes a slot. The assignment is sent by the next {@link #flushTasks}. */
  void startTask(JobSpec job, TaskAssignment assignment) {
    countsByClass[job.workloadClass().ordinal()]++;
    countsByJob.merge(job.jobId(), 1, Integer::sum);
    unsentTasks.add(assignment);
    startedTaskCount++;
  }

  long getStartedTaskCount() {
    return startedTaskCount;
  }

  void releaseSlot(JobSpec job) {
    countsByClass[job.workloadClass().ordinal()]--;
    countsByJob.computeIfPresent(job.jobId(), (_, count) -> count == 1 ? null : count - 1);
  }

  void flushTasks() {
    if (!unsentTasks.isEmpty()) {
      sendMessage(new MasterMessage.StartTasks(List.copyOf(unsentTasks)));
      unsentTasks.clear();
    }
  }

  void sendMessage(MasterMessage message) {
    worker.connection().send(Lane.CONTROL, message);
  }
}
