package io.crossdock.scheduler.stage;

import io.crossdock.exchange.RangeHolders;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.rpc.NodeAddress;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One job's view of the workers, which changes only between its events, and its slots on them. */
final class JobWorkers {
  private final JobSpec job;
  private final RetryBudgets budgets;
  private final Supplier<PlacementMap> placement;
  private final Set<WorkerSlots> usedWorkers = new LinkedHashSet<>();
  private final Set<WorkerSlots> freedWorkers = new LinkedHashSet<>();
  private Map<NodeAddress, WorkerSlots> liveWorkers = Map.of();
  private int rerunDriverCount;
  private long nowNanos;

  JobWorkers(JobSpec job, RetryBudgets budgets, Supplier<PlacementMap> placement) {
    this.job = job;
    this.budgets = budgets;
    this.placement = placement;
  }

  /** Returns the latest version, which can name workers that are not live. */
  PlacementMap getPlacementMap() {
    return placement.get();
  }

  /** Returns the time of the current event. */
  long getNanos() {
    return nowNanos;
  }

  void setNanos(long nanos) {
    nowNanos = nanos;
  }

  void setLiveWorkers(Map<NodeAddress, WorkerSlots> workers) {
    liveWorkers = workers;
  }

  /** Call after the worker's attempts have ended. */
  void forgetWorker(WorkerSlots worker) {
    usedWorkers.remove(worker);
    freedWorkers.remove(worker);
  }

  Collection<WorkerSlots> getLiveWorkers() {
    return liveWorkers.values();
  }

  @Nullable WorkerSlots findWorker(NodeAddress address) {
    return liveWorkers.get(address);
  }

  /** The writer of a segment replaces the lost copies of its ranges. */
  boolean isLiveHolder(NodeAddress holder) {
    return liveWorkers.containsKey(holder) || holder.equals(RangeHolders.ADDRESS);
  }

  /** Returns the live workers that have had an attempt of the job. */
  Collection<WorkerSlots> getUsedWorkers() {
    return usedWorkers;
  }

  /** Returns the workers on which an attempt has ended since the previous call. */
  List<WorkerSlots> takeFreedWorkers() {
    List<WorkerSlots> freed = List.copyOf(freedWorkers);
    freedWorkers.clear();
    return freed;
  }

  int getStarvationFactor() {
    return budgets.getStarvationFactor();
  }

  boolean allowsRerun() {
    return budgets.allowsRerun(job.workloadClass(), rerunDriverCount);
  }

  void takeSlots(Task.Attempt attempt) {
    usedWorkers.add(attempt.worker());
    attempt.worker().takeSlots(job.workloadClass(), attempt.driverCount());
    if (attempt.isRerun()) {
      addRerunDrivers(attempt.driverCount());
    } else {
      budgets.recordFirstAttempt();
    }
  }

  void releaseSlots(Task.Attempt attempt) {
    freedWorkers.add(attempt.worker());
    attempt.worker().releaseSlots(job.workloadClass(), attempt.driverCount());
    if (attempt.isRerun()) {
      addRerunDrivers(-attempt.driverCount());
    }
  }

  private void addRerunDrivers(int driverCount) {
    rerunDriverCount += driverCount;
    budgets.addRerunDrivers(driverCount);
  }

  /** At least half of the workers stay available, in case the stalls have another cause. */
  void excludeWorker(WorkerSlots worker) {
    long availableCount = getLiveWorkers().stream().filter(WorkerSlots::isAvailable).count();
    if (worker.isAvailable() && 2 * (availableCount - 1) >= liveWorkers.size()) {
      worker.startExclusion();
    }
  }
}
