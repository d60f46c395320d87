package io.crossdock.execution.scheduler;

import io.crossdock.storage.Defence;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The scheduling policy. Classes run in priority order, except that a waiting class earns credit at
 * its minimum share and spends it to run ahead of the others. Within a class, the job with the
 * least attained CPU time runs. Not thread-safe.
 */
final class RunQueue<T> {
  private static final double[] MINIMUM_SHARES = {0.25, 0.25, 0.2};

  /** Bounds the burst that accumulated credit can cause. */
  private static final long MAX_CREDIT_NANOS = 20_000_000;

  /** The tasks of one job on this worker. */
  static final class Job {
    final WorkloadClass workloadClass;
    long cpuNanos;
    // The sort key, which stays fixed while the job is in a priority queue.
    private long rankNanos;

    Job(WorkloadClass workloadClass) {
      this.workloadClass = workloadClass;
    }
  }

  private final Map<Job, ArrayDeque<T>> tasksByJob = new HashMap<>();
  private final List<PriorityQueue<Job>> jobsByClass = new ArrayList<>();
  private final long[] creditNanos = new long[MINIMUM_SHARES.length];
  private final long[] classCpuNanos = new long[MINIMUM_SHARES.length];

  RunQueue() {
    for (int i = 0; i < MINIMUM_SHARES.length; i++) {
      jobsByClass.add(new PriorityQueue<>(Comparator.comparingLong(job -> job.rankNanos)));
    }
  }

  /**
   * Adds a runnable task. A started task of a query or batch job precedes that job's other tasks,
   * so that few tasks hold memory at a time. Stream tasks never finish, so they take turns.
   */
  void addTask(Job job, T task, boolean isStarted) {
    ArrayDeque<T> tasks = tasksByJob.get(job);
    if (tasks == null) {
      tasks = new ArrayDeque<>();
      tasksByJob.put(job, tasks);
      enqueueJob(job);
    }
    if (isStarted && job.workloadClass != WorkloadClass.STREAM) {
      tasks.addFirst(task);
    } else {
      tasks.addLast(task);
    }
  }

  /** Removes and returns the next task to run, or returns null if there is none. */
  @Nullable T pollTask() {
    int selectedClass = -1;
    for (int i = 0; i < creditNanos.length; i++) {
      if (!jobsByClass.get(i).isEmpty()
          && (selectedClass < 0 || (creditNanos[i] > 0 && creditNanos[selectedClass] <= 0))) {
        selectedClass = i;
      }
    }
    if (selectedClass < 0) {
      return null;
    }
    Job job = jobsByClass.get(selectedClass).remove();
    ArrayDeque<T> tasks = Objects.requireNonNull(tasksByJob.get(job));
    T task = tasks.remove();
    if (tasks.isEmpty()) {
      tasksByJob.remove(job);
    } else {
      enqueueJob(job);
    }

    return task;
  }

  /** Charges a finished quantum to its job and class. Call it after the task was added again. */
  void chargeQuantum(Job job, long cpuNanos) {
    int chargedClass = job.workloadClass.ordinal();
    job.cpuNanos += cpuNanos;
    classCpuNanos[chargedClass] += cpuNanos;
    if (jobsByClass.get(chargedClass).remove(job)) {
      enqueueJob(job);
    }
    for (int i = 0; i < creditNanos.length; i++) {
      long change = i == chargedClass ? -cpuNanos : 0;
      if (i == chargedClass || !jobsByClass.get(i).isEmpty()) {
        change += (long) (cpuNanos * MINIMUM_SHARES[i]);
      }
      creditNanos[i] = Math.clamp(creditNanos[i] + change, -MAX_CREDIT_NANOS, MAX_CREDIT_NANOS);
    }
  }

  long getCpuNanos(WorkloadClass workloadClass) {
    return classCpuNanos[workloadClass.ordinal()];
  }

  private void enqueueJob(Job job) {
    // Stream jobs rank by when they last ran: by total time, a new job would starve the old ones.
    job.rankNanos =
        job.workloadClass == WorkloadClass.STREAM || !Defence.LEAST_ATTAINED_SERVICE.isEnabled()
            ? classCpuNanos[job.workloadClass.ordinal()]
            : job.cpuNanos;
    jobsByClass.get(job.workloadClass.ordinal()).add(job);
  }
}
