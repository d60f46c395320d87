package io.crossdock.worker;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.crossdock.plan.CpuShare;
import io.crossdock.protocol.WorkerInfo;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the drivers that run at once, because each holds buffers that cannot be spilled. The CPU
 * scheduler then orders the running ones. Not thread-safe.
 *
 * <p>A driver takes a slot. The next free slots of a class go to the job that has the fewest. A job
 * with none may exceed the class's slots, so a short query never waits for a task of a long one to
 * end.
 *
 * <p>A resource group below its weighted part of the slots may exceed them by the slots of one job,
 * so that other groups cannot keep it waiting.
 *
 * <p>A task that waits for a producer's commit starts only in spare slots, and keeps no other task
 * from starting, because that task could be the producer.
 *
 * <p>An isolated task starts when the running tasks have ended, and no other starts until it has.
 */
final class TaskQueue<T> {
  /** A task that may start, with at most {@code driverCount} drivers. */
  record Grant<T>(T task, int driverCount) {}

  private static final class Job<T> {
    final WorkloadClass workloadClass;
    CpuShare share = CpuShare.DEFAULT;
    final Deque<T> queuedTasks = new ArrayDeque<>();

    /** The driver count of each running task. */
    final Map<T, Integer> runningTasks = new HashMap<>();

    Job(WorkloadClass workloadClass) {
      this.workloadClass = workloadClass;
    }
  }

  private final int slotsPerJob;
  private final int[] slotsByClass = new int[WorkloadClass.values().length];

  /** While this many drivers of a class run, not even a job without one starts a task. */
  private final int[] maxSlotsByClass;

  /** While this many drivers of a class run, a task starts with only one. */
  private final int[] parallelSlotsByClass;

  private final ToIntFunction<T> driverCounter;
  private final Predicate<T> isWaiting;
  private final Map<String, Job<T>> jobs = new LinkedHashMap<>();

  /** The queued isolated tasks and, as the first entry, the running one. */
  private final SequencedMap<T, Job<T>> isolatedTasks = new LinkedHashMap<>();

  TaskQueue(
      int coreCount, long memoryBytes, ToIntFunction<T> driverCounter, Predicate<T> isWaiting) {
    this.driverCounter = driverCounter;
    this.isWaiting = isWaiting;
    int memorySlots = WorkerInfo.countMemorySlots(memoryBytes);
    // The extra task keeps the cores busy while another waits for I/O.
    slotsPerJob = coreCount + 1;
    Arrays.fill(slotsByClass, Math.min(memorySlots, 8 * coreCount));
    parallelSlotsByClass = slotsByClass.clone();
    int batchMemorySlots = WorkerInfo.countBatchMemorySlots(memoryBytes);
    slotsByClass[WorkloadClass.BATCH.ordinal()] = Math.min(batchMemorySlots, slotsPerJob);
    parallelSlotsByClass[WorkloadClass.BATCH.ordinal()] = Math.min(batchMemorySlots, 2 * coreCount);
    maxSlotsByClass = Arrays.stream(slotsByClass).map(slotCount -> 2 * slotCount).toArray();
    // The tasks of long queries can keep their slots for minutes while they wait for a core. Only
    // memory may therefore keep a new query from starting. See journal/trial-runs.md.
    int queryIndex = WorkloadClass.INTERACTIVE.ordinal();
    maxSlotsByClass[queryIndex] = Math.max(maxSlotsByClass[queryIndex], memorySlots);
  }

  void addTask(String jobId, WorkloadClass workloadClass, T task) {
    jobs.computeIfAbsent(jobId, _ -> new Job<>(workloadClass)).queuedTasks.add(task);
  }

  /** Requires that the job has a task. */
  void assignShare(String jobId, CpuShare share) {
    Objects.requireNonNull(jobs.get(jobId)).share = share;
  }

  /** Makes a queued task isolated. */
  void isolateTask(String jobId, T task) {
    isolatedTasks.put(task, Objects.requireNonNull(jobs.get(jobId)));
  }

  /** Returns the tasks that occupy a slot. */
  List<T> listRunningTasks() {
    return jobs.values().stream().flatMap(job -> job.runningTasks.keySet().stream()).toList();
  }

  /** Returns a task that may start, which now occupies its slots, or null if there is none. */
  @Nullable Grant<T> pollTask() {
    Map.Entry<T, Job<T>> isolated = isolatedTasks.firstEntry();
    if (isolated != null) {
      return !isolated.getValue().runningTasks.containsKey(isolated.getKey())
              && listRunningTasks().stream().allMatch(isWaiting)
          ? startTask(isolated.getValue(), new Grant<>(isolated.getKey(), 1))
          : null;
    }
    int[] activeByClass = new int[slotsByClass.length];
    int[] waitingByClass = new int[slotsByClass.length];
    Table<WorkloadClass, CpuShare, Integer> activeByShare = HashBasedTable.create();
    List<Job<T>> candidates = new ArrayList<>();
    for (Job<T> job : jobs.values()) {
      int activeCount = countDrivers(job, false);
      activeByClass[job.workloadClass.ordinal()] += activeCount;
      activeByShare.row(job.workloadClass).merge(job.share, activeCount, Integer::sum);
      waitingByClass[job.workloadClass.ordinal()] += countDrivers(job, true);
      if (!job.queuedTasks.isEmpty()) {
        candidates.add(job);
      }
    }
    candidates.sort(
        Comparator.<Job<T>>comparingDouble(job ->
                activeByShare.row(job.workloadClass).getOrDefault(job.share, 0)
                    / (double) job.share.weight())
            .thenComparingInt(job -> countDrivers(job, false)));
    for (Job<T> job : candidates) {
      int classIndex = job.workloadClass.ordinal();
      Grant<T> grant =
          findGrant(
              job,
              countCompetingDrivers(
                  job, activeByClass[classIndex], activeByShare.row(job.workloadClass)),
              waitingByClass[classIndex]);
      if (grant != null) {
        return startTask(job, grant);
      }
    }
    return null;
  }

  /**
   * Returns {@code activeCount}, or less if the job's group has less than its part of the active
   * drivers.
   */
  private int countCompetingDrivers(
      Job<T> job, int activeCount, Map<CpuShare, Integer> activeByShare) {
    int totalWeight = activeByShare.keySet().stream().mapToInt(CpuShare::weight).sum();
    return activeCount >= maxSlotsByClass[job.workloadClass.ordinal()] + slotsPerJob
        ? activeCount
        : Math.min(
            activeCount,
            activeByShare.getOrDefault(job.share, 0) * totalWeight / job.share.weight());
  }

  private int countDrivers(Job<T> job, boolean countsWaiting) {
    int count = 0;
    for (Map.Entry<T, Integer> task : job.runningTasks.entrySet()) {
      count += isWaiting.test(task.getKey()) == countsWaiting ? task.getValue() : 0;
    }
    return count;
  }

  /** {@code activeCount} and {@code waitingCount} are the running drivers of the job's class. */
  private @Nullable Grant<T> findGrant(Job<T> job, int activeCount, int waitingCount) {
    int classIndex = job.workloadClass.ordinal();
    int freeCount = parallelSlotsByClass[classIndex] - activeCount;
    T task = job.queuedTasks.stream().filter(isWaiting.negate()).findFirst().orElse(null);
    if (task == null) {
      T first = job.queuedTasks.getFirst();
      int driverCount = driverCounter.applyAsInt(first);
      return driverCount <= freeCount - waitingCount ? new Grant<>(first, driverCount) : null;
    }
    int jobCount = countDrivers(job, false);
    int slotCount = jobCount == 0 ? maxSlotsByClass[classIndex] : slotsByClass[classIndex];
    return jobCount < slotsPerJob && activeCount < slotCount
        ? new Grant<>(task, Math.clamp(freeCount, 1, driverCounter.applyAsInt(task)))
        : null;
  }

  private Grant<T> startTask(Job<T> job, Grant<T> grant) {
    job.queuedTasks.remove(grant.task());
    job.runningTasks.put(grant.task(), grant.driverCount());
    return grant;
  }

  /** Removes a queued task, or frees the slots of a running one. */
  void removeTask(String jobId, T task) {
    Job<T> job = Objects.requireNonNull(jobs.get(jobId));
    isolatedTasks.remove(task);
    if (job.runningTasks.remove(task) == null) {
      job.queuedTasks.remove(task);
    }
    if (job.runningTasks.isEmpty() && job.queuedTasks.isEmpty()) {
      jobs.remove(jobId);
    }
  }
}
