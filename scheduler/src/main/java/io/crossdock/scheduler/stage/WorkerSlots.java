package io.crossdock.scheduler.stage;

import io.crossdock.protocol.AttemptId;
import io.crossdock.protocol.WorkerMessage.Heartbeat;
import io.crossdock.protocol.WorkerMessage.StalledAttempt;
import io.crossdock.rpc.Lane;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.vector.WorkloadClass;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * A worker, its health and the drivers that this master has running on it. The health changes under
 * the scheduler's lock, and jobs read it without one. The worker itself divides its slots between
 * the jobs of all masters.
 */
final class WorkerSlots {
  /** 30 s. Afterwards the worker gets tasks again, which shows whether it has recovered. */
  private static final int EXCLUSION_HEARTBEAT_COUNT = 60;

  /** Low, because a class has only a part of the limit, and a heartbeat can be 500 ms old. */
  private static final double MAX_DISK_FRACTION_FOR_RETENTION = 0.25;

  private final LiveWorker worker;
  private final WorkerSpeed speed;
  private final Suspicion suspicion;
  private final SplitCacheMirror splitCache;
  private final AtomicIntegerArray driverCountsByClass =
      new AtomicIntegerArray(WorkloadClass.values().length);
  private final AtomicLong startedTaskCount = new AtomicLong();
  private final AtomicInteger remainingExclusionHeartbeats = new AtomicInteger();
  private volatile Set<AttemptId> stalledAttempts = Set.of();

  private volatile boolean isDraining;
  private volatile boolean isWarmingUp;

  private volatile boolean isDiskShort;

  WorkerSlots(LiveWorker worker) {
    this.worker = worker;
    speed = new WorkerSpeed(worker.coreCount());
    suspicion = new Suspicion(worker.connection());
    splitCache = new SplitCacheMirror(worker);
  }

  SplitCacheMirror getSplitCache() {
    return splitCache;
  }

  WorkerSpeed getSpeed() {
    return speed;
  }

  Suspicion getSuspicion() {
    return suspicion;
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
   * Returns the workers that a new stage's fixed tasks may prefer. Such a task would wait for an
   * excluded one, and could not be divided on a slow one.
   */
  static List<WorkerSlots> selectLayoutWorkers(Collection<WorkerSlots> workers) {
    List<WorkerSlots> eligible =
        workers.stream()
            .filter(worker -> worker.isEligibleForLayout() && !worker.speed.isSlow())
            .toList();
    return eligible.isEmpty() ? workers.stream().filter(WorkerSlots::isActive).toList() : eligible;
  }

  /** Ignores a suspicion, which usually ends sooner than a stage. */
  boolean isEligibleForLayout() {
    return isActive() && remainingExclusionHeartbeats.get() == 0;
  }

  /** Returns whether the worker gets new tasks. */
  boolean isAvailable() {
    return isEligibleForLayout() && !suspicion.isSuspected();
  }

  /** Gives the worker no new tasks for a period. */
  void startExclusion() {
    remainingExclusionHeartbeats.set(EXCLUSION_HEARTBEAT_COUNT);
  }

  void endExclusion() {
    remainingExclusionHeartbeats.set(0);
  }

  /** Returns whether the heartbeat lets the worker take tasks that it could not take before. */
  boolean recordHeartbeat(Heartbeat heartbeat) {
    speed.recordHeartbeat(heartbeat.usage());

    isDiskShort =
        heartbeat.diskUsedBytes() > MAX_DISK_FRACTION_FOR_RETENTION * heartbeat.diskLimitBytes();
    boolean hasRecovered = hasStalledAttempts() && heartbeat.stalledAttempts().isEmpty();
    stalledAttempts =
        heartbeat.stalledAttempts().stream()
            .map(StalledAttempt::attempt)
            .collect(Collectors.toSet());
    boolean endsExclusion =
        remainingExclusionHeartbeats.getAndUpdate(count -> Math.max(0, count - 1)) == 1;
    return hasRecovered || endsExclusion;
  }

  /** Returns whether jobs should delete the outputs that only a second failure would need. */
  boolean isDiskShort() {
    return isDiskShort;
  }

  boolean hasStalledAttempts() {
    return !stalledAttempts.isEmpty();
  }

  boolean isStalled(AttemptId attempt) {
    return stalledAttempts.contains(attempt);
  }

  /** Returns drivers per core, in which a batch driver counts less because it yields its core. */
  double getLoad() {
    return (driverCountsByClass.get(WorkloadClass.INTERACTIVE.ordinal())
            + driverCountsByClass.get(WorkloadClass.BATCH.ordinal()) / 4.0)
        / worker.coreCount();
  }

  void takeSlots(WorkloadClass workloadClass, int driverCount) {
    driverCountsByClass.addAndGet(workloadClass.ordinal(), driverCount);
    startedTaskCount.incrementAndGet();
  }

  void releaseSlots(WorkloadClass workloadClass, int driverCount) {
    driverCountsByClass.addAndGet(workloadClass.ordinal(), -driverCount);
  }

  long getStartedTaskCount() {
    return startedTaskCount.get();
  }

  /** Sends a {@code MasterMessage}, which may be encoded. */
  void sendMessage(Object message) {
    worker.connection().send(Lane.CONTROL, message);
  }
}
