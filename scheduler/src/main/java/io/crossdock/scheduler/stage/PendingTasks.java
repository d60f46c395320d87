package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of a stage that wait for a slot, in index order per preferred worker. Other workers
 * take from a worker's queue only once its length, times the ticks since that worker took a task,
 * reaches {@code localityWaitTicks}. That product estimates the last task's wait.
 */
final class PendingTasks {
  private static final class WorkerQueue {
    final TreeMap<Integer, Task> tasks = new TreeMap<>();
    long idleTickCount;
  }

  private final int localityWaitTicks;
  private final Map<String, WorkerQueue> byPreferredWorker = new LinkedHashMap<>();

  /** The subset of {@link #byPreferredWorker} whose wait has expired. */
  private final Map<String, WorkerQueue> expiredQueues = new LinkedHashMap<>();

  private final TreeMap<Integer, Task> withoutPreference = new TreeMap<>();

  PendingTasks(int localityWaitTicks) {
    this.localityWaitTicks = localityWaitTicks;
  }

  void addTask(Task task) {
    String worker = task.preferredWorker;
    if (worker == null || task.hasPenalties()) {
      withoutPreference.put(task.index, task);
      return;
    }
    WorkerQueue queue = byPreferredWorker.computeIfAbsent(worker, _ -> new WorkerQueue());
    queue.tasks.put(task.index, task);
    if (localityWaitTicks == 0) {
      expiredQueues.put(worker, queue);
    }
  }

  /** Requires that {@code task} is pending. */
  void removeTask(Task task) {
    if (withoutPreference.remove(task.index) == null) {
      String worker = requireNonNull(task.preferredWorker);
      removeFromQueue(worker, requireNonNull(byPreferredWorker.get(worker)), task.index);
    }
  }

  boolean isEmpty() {
    return withoutPreference.isEmpty() && byPreferredWorker.isEmpty();
  }

  int countPreferred(String workerName) {
    WorkerQueue queue = byPreferredWorker.get(workerName);
    return queue == null ? 0 : queue.tasks.size();
  }

  /**
   * Returns whether a queue has ended its wait, or a task with penalties is pending: the workers
   * that may take them change with their load and health.
   */
  boolean handleTick() {
    int previousCount = expiredQueues.size();
    byPreferredWorker.forEach((worker, queue) -> {
      if (++queue.idleTickCount * queue.tasks.size() >= localityWaitTicks) {
        expiredQueues.put(worker, queue);
      }
    });
    return expiredQueues.size() > (localityWaitTicks > 0 ? 0 : previousCount)
        || withoutPreference.values().stream().anyMatch(Task::hasPenalties);
  }

  /** Lets any worker take the tasks that now prefer the lost worker {@code workerName}. */
  void expireQueue(String workerName) {
    WorkerQueue queue = byPreferredWorker.get(workerName);
    if (queue != null) {
      expiredQueues.put(workerName, queue);
    }
  }

  /** Removes the first task below {@code endIndex} that prefers {@code workerName}. */
  @Nullable Task pollPreferred(String workerName, int endIndex) {
    WorkerQueue queue = byPreferredWorker.get(workerName);
    if (queue == null || queue.tasks.firstKey() >= endIndex) {
      return null;
    }
    queue.idleTickCount = 0;
    if (localityWaitTicks > 0) {
      expiredQueues.remove(workerName);
    }
    return pollQueue(workerName, queue);
  }

  /**
   * Removes a task below {@code endIndex}: one without a preference that {@code isEligible}
   * accepts, or else the first that {@code mayTake} accepts of the longest queue whose wait has
   * expired.
   */
  @Nullable Task pollAny(int endIndex, Predicate<Task> isEligible, Predicate<Task> mayTake) {
    Task task = pollWithoutPreference(endIndex, isEligible);
    if (task != null) {
      return task;
    }
    task =
        expiredQueues.values().stream()
            .sorted(Comparator.comparingInt(queue -> -queue.tasks.size()))
            .flatMap(queue -> queue.tasks.headMap(endIndex).values().stream())
            .filter(mayTake)
            .findFirst()
            .orElse(null);
    if (task != null) {
      removeTask(task);
    }
    return task;
  }

  /**
   * Like {@link #pollAny}, but leaves the tasks that prefer a worker. One with penalties does not.
   */
  @Nullable Task pollWithoutPreference(int endIndex, Predicate<Task> isEligible) {
    for (Task task : withoutPreference.headMap(endIndex).values()) {
      if (isEligible.test(task)) {
        return withoutPreference.remove(task.index);
      }
    }
    return null;
  }

  private Task pollQueue(String workerName, WorkerQueue queue) {
    return removeFromQueue(workerName, queue, queue.tasks.firstKey());
  }

  private Task removeFromQueue(String workerName, WorkerQueue queue, int taskIndex) {
    Task task = requireNonNull(queue.tasks.remove(taskIndex));
    if (queue.tasks.isEmpty()) {
      byPreferredWorker.remove(workerName);
      expiredQueues.remove(workerName);
    }
    return task;
  }
}
