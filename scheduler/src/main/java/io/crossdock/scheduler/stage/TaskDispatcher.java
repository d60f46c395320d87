package io.crossdock.scheduler.stage;

import io.crossdock.protocol.MasterMessage;
import io.crossdock.protocol.TaskAssignment;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts one job's pending tasks on the workers that have slots for them. A job has one slot per
 * core of each worker. The attempts of a stage whose inputs are incomplete take no slot from a
 * stage whose inputs are complete, so a consumer never keeps its producer from running.
 */
final class TaskDispatcher {
  static final int NO_DRIVER_LIMIT = Integer.MAX_VALUE;

  private static final Comparator<WorkerSlots> BY_LOAD =
      Comparator.<WorkerSlots, Boolean>comparing(worker -> worker.getSpeed().isSlow())
          .thenComparingDouble(WorkerSlots::getLoad)
          .thenComparingLong(WorkerSlots::getStartedTaskCount);

  private final JobSpec job;
  private final JobWorkers workers;
  private final List<StageRun> stages;
  private final ResultDelivery result;
  private final Map<WorkerSlots, List<Task.Attempt>> unsentTasks = new LinkedHashMap<>();
  private List<StageRun> readyStages = List.of();

  /** During a dispatch, the stages whose drivers can take the slots of another stage. */
  private final Set<StageRun> competingStages = new HashSet<>();

  private int driverLimit = NO_DRIVER_LIMIT;
  private boolean needsDispatch;
  private boolean hasDeferredReruns;
  private int remainingPauseTicks;

  TaskDispatcher(JobSpec job, JobWorkers workers, List<StageRun> stages, ResultDelivery result) {
    this.job = job;
    this.workers = workers;
    this.stages = stages;
    this.result = result;
  }

  /** Makes the next dispatch try every worker, and not only those on which an attempt has ended. */
  void requestDispatch() {
    needsDispatch = true;
  }

  /** Bounds the running drivers; speculative attempts may exceed it. */
  void setDriverLimit(int limit) {
    needsDispatch |= limit != driverLimit;
    driverLimit = limit;
  }

  /** Starts no task for {@code tickCount} ticks. */
  void pauseDispatch(int tickCount) {
    remainingPauseTicks = Math.max(remainingPauseTicks, tickCount);
    needsDispatch = true;
  }

  void handleTick() {
    remainingPauseTicks = Math.max(0, remainingPauseTicks - 1);
    needsDispatch |= hasDeferredReruns;
    hasDeferredReruns = false;
    for (StageRun stage : readyStages) {
      // The choice of a shard's worker changes with the workers' health and progress.
      needsDispatch |= stage.getPendingTasks().handleTick() || stage.hasUnclaimedShards();
    }
  }

  /** Returns whether tasks of {@code stage} may start although its inputs are incomplete. */
  boolean allowsEarlyStart(StageRun stage) {
    return driverLimit == NO_DRIVER_LIMIT && stage.canOverlapInputs();
  }

  /**
   * Starts the tasks whose inputs are complete, and then, in the order of the stages, those whose
   * producers are all running.
   *
   * @param earlyLayout gives such a stage its tasks, if it can
   */
  void dispatchTasks(Consumer<StageRun> earlyLayout) {
    if (remainingPauseTicks > 0) {
      return;
    }
    List<StageRun> ready = stages.stream().filter(StageRun::hasRunnableTasks).toList();
    // Under a limit, the end of a task on one worker lets a task start on any other.
    boolean triesAllWorkers =
        needsDispatch
            || driverLimit != NO_DRIVER_LIMIT
            || !Set.copyOf(readyStages).containsAll(ready);
    readyStages = ready;
    competingStages.clear();
    stages.stream().filter(stage -> stage.countDrivers() > 0).forEach(this::addIfCompeting);
    needsDispatch = false;
    List<WorkerSlots> freedWorkers = workers.takeFreedWorkers();
    for (StageRun stage : stages) {
      if (triesAllWorkers && stage.claims != null && stage.isNeeded) {
        stage.claims.updateWorkers();
      }
    }
    spreadTasks(ready, triesAllWorkers ? workers.getLiveWorkers() : freedWorkers);
    for (StageRun stage : stages) {
      if (stage.isNeeded && !stage.hasCompleteInputs() && allowsEarlyStart(stage)) {
        boolean isNew = !stage.hasStartedAttempt();
        if (!stage.hasChosenLayout) {
          earlyLayout.accept(stage);
        }
        spreadTasks(
            List.of(stage), triesAllWorkers || isNew ? workers.getLiveWorkers() : freedWorkers);
      }
    }
  }

  /** Gives each worker the tasks that prefer it, then the others to the least loaded workers. */
  private void spreadTasks(List<StageRun> runnable, Collection<WorkerSlots> candidates) {
    if (runnable.stream().noneMatch(StageRun::hasUnstartedTasks)) {
      return;
    }
    for (WorkerSlots worker : candidates) {
      while (tryStartTask(runnable, worker, true)) {
        // Each iteration has started a task.
      }
    }
    if (runnable.stream().anyMatch(StageRun::hasUnstartedTasks)) {
      PriorityQueue<WorkerSlots> byLoad = new PriorityQueue<>(BY_LOAD);
      byLoad.addAll(candidates);
      while (!byLoad.isEmpty() && runnable.stream().anyMatch(StageRun::hasUnstartedTasks)) {
        WorkerSlots worker = byLoad.remove();
        if (tryStartTask(runnable, worker, false)) {
          byLoad.add(worker);
        }
      }
    }
    // Consecutive messages to a worker usually share a packet.
    unsentTasks.forEach((worker, attempts) -> {
      List<TaskAssignment> tasks = new ArrayList<>();
      for (Task.Attempt attempt : attempts) {
        StageRun stage = stages.get(attempt.id().stageId());
        stage.deployment.deployOn(worker);
        tasks.add(stage.createAssignment(attempt));
      }
      worker.sendMessage(new MasterMessage.StartTasks(tasks));
    });
    unsentTasks.clear();
  }

  /** With {@code preferredOnly}, it leaves the tasks that do not prefer {@code worker}. */
  private boolean tryStartTask(List<StageRun> runnable, WorkerSlots worker, boolean preferredOnly) {
    if (!worker.isAvailable()) {
      return false;
    }
    for (StageRun stage : runnable) {

      boolean hasCandidate =
          preferredOnly
              ? stage.getPendingTasks().countPreferred(worker.getWorker().name()) > 0
                  || stage.hasUnclaimedShards()
              : stage.hasUnstartedTasks();
      Task task =
          hasCandidate && hasFreeSlot(stage, worker)
              ? pollTask(stage, worker, preferredOnly)
              : null;
      if (task != null) {
        addIfCompeting(stage);
        int driverCount =
            Math.clamp(
                countAllowedDrivers(),
                1,
                Math.min(task.input.driverCount(), worker.getWorker().coreCount()));
        unsentTasks
            .computeIfAbsent(worker, _ -> new ArrayList<>())
            .add(stage.startAttempt(task, worker, driverCount));
        return true;
      }
    }
    return false;
  }

  private void addIfCompeting(StageRun stage) {
    if (job.workloadClass() == WorkloadClass.BATCH || stage.hasCompleteInputs()) {
      competingStages.add(stage);
    }
  }

  private boolean hasFreeSlot(StageRun stage, WorkerSlots worker) {
    // A query's consumer is deployed beside its producers. A batch job's takes only idle slots,
    // because it would hold its memory for long.
    boolean isEarly = !stage.hasCompleteInputs();
    int freeCount = worker.getWorker().coreCount();
    if (isEarly && job.workloadClass() != WorkloadClass.BATCH) {
      return stage.countDriversOn(worker) < freeCount;
    }
    for (StageRun other : competingStages) {
      freeCount -= isEarly || other.hasCompleteInputs() ? other.countDriversOn(worker) : 0;
      if (freeCount <= 0) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Task pollTask(StageRun stage, WorkerSlots worker, boolean preferredOnly) {
    boolean isEarly = !stage.hasCompleteInputs();
    Task stalled = preferredOnly || isEarly ? null : stage.pollStalledTask(worker);
    if (stalled != null || countAllowedDrivers() <= 0) {
      return stalled;
    }
    Predicate<Task> isEligible = candidate -> isEligible(candidate, worker);
    if (stage.hasIsolatedTasks()) {
      // The other tasks of the stage wait, because they could end further workers.
      return stage.pollIsolatedTask(isEligible);
    }
    int endIndex = stage.isRoot() ? result.getEndTaskIndex() : stage.getEndTaskIndex();
    PendingTasks pending = stage.getPendingTasks();
    Task task =
        preferredOnly
            ? pending.pollPreferred(worker.getWorker().name(), endIndex)
            : isEarly
                ? pending.pollWithoutPreference(endIndex, isEligible)
                : pending.pollAny(
                    endIndex, isEligible, candidate -> mayTakeTask(stage, worker, candidate));
    StageClaims claims = task == null && stage.hasUnclaimedShards() ? stage.claims : null;
    boolean isRerun =
        task != null ? task.attemptCount > 0 : claims != null && claims.isRecovering();
    if (isRerun && !workers.allowsRerun() && countActiveDrivers() > 0) {
      Optional.ofNullable(task).ifPresent(pending::addTask);
      hasDeferredReruns = true;
      return null;
    }
    return claims == null ? task : claims.tryOpenTask(worker, preferredOnly, endIndex);
  }

  /**
   * Reading a split or bucket from its holder costs both workers more CPU time than the scan, so a
   * worker that runs any other task leaves it to an available holder. See journal/shard-store.md.
   */
  private boolean mayTakeTask(StageRun stage, WorkerSlots worker, Task task) {
    Set<String> holders = stage.listHolders(task);
    if (holders.isEmpty() || holders.contains(worker.getWorker().name())) {
      return true;
    }
    boolean hasAvailableHolder =
        workers.getLiveWorkers().stream()
            .anyMatch(other -> other.isAvailable() && holders.contains(other.getWorker().name()));
    return hasAvailableHolder
        ? worker.getLoad() == 0
        : Collections.disjoint(holders, stage.listAwaitedHolders());
  }

  private int countAllowedDrivers() {
    return driverLimit == NO_DRIVER_LIMIT ? driverLimit : driverLimit - countActiveDrivers();
  }

  private int countActiveDrivers() {
    return competingStages.stream()
        .filter(StageRun::hasCompleteInputs)
        .mapToInt(StageRun::countDrivers)
        .sum();
  }

  /** A task runs only on the available workers with its lowest penalty. */
  private boolean isEligible(Task task, WorkerSlots worker) {
    int penalty = task.getPenalty(worker);
    return penalty == 0
        || workers.getLiveWorkers().stream()
            .noneMatch(other -> other.isAvailable() && task.getPenalty(other) < penalty);
  }
}
