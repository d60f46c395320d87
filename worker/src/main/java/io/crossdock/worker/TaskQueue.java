package io.crossdock.worker;

import io.crossdock.protocol.WorkerInfo;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the tasks that run at once, because each holds buffers that cannot be spilled. The CPU
 * scheduler then orders the running ones. Not thread-safe.
 *
 * <p>The next free slot of a class goes to the job with the fewest running tasks. A job with none
 * may exceed the class's slots, so a short query never waits for a task of a long one to end.
 *
 * <p>An isolated task starts when the running tasks have ended, and no other starts until it has.
 */
final class TaskQueue<T> {

  private static final class Job<T> {
    final WorkloadClass workloadClass;
    final Deque<T> queuedTasks = new ArrayDeque<>();
    final Set<T> runningTasks = new HashSet<>();

    Job(WorkloadClass workloadClass) {
      this.workloadClass = workloadClass;
    }
  }

  private final int slotsPerJob;
  private final int[] slotsByClass = new int[WorkloadClass.values().length];
  private final int[] runningByClass = new int[WorkloadClass.values().length];
  private final Map<String, Job<T>> jobs = new LinkedHashMap<>();

  /** The queued isolated tasks and, as the first entry, the running one. */
  private final SequencedMap<T, Job<T>> isolatedTasks = new LinkedHashMap<>();

  TaskQueue(int coreCount, long memoryBytes) {
    int memorySlots = WorkerInfo.countMemorySlots(memoryBytes);
    // The extra task keeps the cores busy while another waits for I/O.
    slotsPerJob = coreCount + 1;
    Arrays.fill(slotsByClass, Math.min(memorySlots, 8 * coreCount));
    slotsByClass[WorkloadClass.BATCH.ordinal()] =
        Math.min(WorkerInfo.countBatchMemorySlots(memoryBytes), slotsPerJob);
  }

  void addTask(String jobId, WorkloadClass workloadClass, T task) {
    jobs.computeIfAbsent(jobId, _ -> new Job<>(workloadClass)).queuedTasks.add(task);
  }

  /** Makes a queued task isolated. */
  void isolateTask(String jobId, T task) {
    isolatedTasks.put(task, Objects.requireNonNull(jobs.get(jobId)));
  }

  /** Returns the tasks that occupy a slot. */
  List<T> listRunningTasks() {
    return jobs.values().stream().flatMap(job -> job.runningTasks.stream()).toList();
  }

  /** Returns a task that may start, which now occupies a slot, or null if there is none. */
  @Nullable T pollTask() {
    Map.Entry<T, Job<T>> isolated = isolatedTasks.firstEntry();
    if (isolated != null) {
      return listRunningTasks().isEmpty()
          ? startTask(isolated.getValue(), isolated.getKey())
          : null;
    }
    Job<T> selected = null;
    for (Job<T> job : jobs.values()) {
      if (canStartTask(job)
          && (selected == null || job.runningTasks.size() < selected.runningTasks.size())) {
        selected = job;
      }
    }
    return selected == null ? null : startTask(selected, selected.queuedTasks.getFirst());
  }

  private T startTask(Job<T> job, T task) {
    job.queuedTasks.remove(task);
    job.runningTasks.add(task);
    runningByClass[job.workloadClass.ordinal()]++;
    return task;
  }

  private boolean canStartTask(Job<T> job) {
    int classIndex = job.workloadClass.ordinal();
    int slotCount =
        job.runningTasks.isEmpty() ? 2 * slotsByClass[classIndex] : slotsByClass[classIndex];
    return !job.queuedTasks.isEmpty()
        && job.runningTasks.size() < slotsPerJob
        && runningByClass[classIndex] < slotCount;
  }

  /** Removes a queued task, or frees the slot of a running one. */
  void removeTask(String jobId, T task) {
    Job<T> job = Objects.requireNonNull(jobs.get(jobId));
    isolatedTasks.remove(task);
    if (job.runningTasks.remove(task)) {
      runningByClass[job.workloadClass.ordinal()]--;
    } else {
      job.queuedTasks.remove(task);
    }
    if (job.runningTasks.isEmpty() && job.queuedTasks.isEmpty()) {
      jobs.remove(jobId);
    }
  }
}
