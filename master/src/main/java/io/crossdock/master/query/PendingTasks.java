package io.crossdock.master.query;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The tasks of a stage that wait for a slot, in index order per preferred worker. */
final class PendingTasks {
  private final Map<String, TreeMap<Integer, Task>> byPreferredWorker = new LinkedHashMap<>();
  private final TreeMap<Integer, Task> withoutPreference = new TreeMap<>();

  void addTask(Task task) {
    String worker = task.input.preferredWorker();
    if (worker == null || !task.avoidedWorkers.isEmpty()) {
      withoutPreference.put(task.index, task);
    } else {
      byPreferredWorker.computeIfAbsent(worker, _ -> new TreeMap<>()).put(task.index, task);
    }
  }

  boolean isEmpty() {
    return withoutPreference.isEmpty() && byPreferredWorker.isEmpty();
  }

  /** Removes the first task below {@code endIndex} that prefers {@code workerName}. */
  @Nullable Task pollPreferred(String workerName, int endIndex) {
    TreeMap<Integer, Task> queue = byPreferredWorker.get(workerName);
    if (queue == null || queue.firstKey() >= endIndex) {
      return null;
    }
    Task task = queue.pollFirstEntry().getValue();
    if (queue.isEmpty()) {
      byPreferredWorker.remove(workerName);
    }
    return task;
  }

  /**
   * Removes a task below {@code endIndex}: one without a preference that {@code isEligible}
   * accepts, or else one from the longest queue of another worker.
   */
  @Nullable Task pollAny(int endIndex, Predicate<Task> isEligible) {
    for (Task task : withoutPreference.headMap(endIndex).values()) {
      if (isEligible.test(task)) {
        return withoutPreference.remove(task.index);
      }
    }
    return byPreferredWorker.entrySet().stream()
        .filter(entry -> entry.getValue().firstKey() < endIndex)
        .max(Comparator.comparingInt(entry -> entry.getValue().size()))
        .map(entry -> pollPreferred(entry.getKey(), endIndex))
        .orElse(null);
  }
}
