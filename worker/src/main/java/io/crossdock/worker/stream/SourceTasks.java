package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.kafka.EndOffsetMonitor;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.scheduler.TaskHandle;
import io.crossdock.plan.SecretCipher;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The source tasks of one job on this worker, and the handover of subscriptions between them.
 * Thread-safe.
 */
final class SourceTasks implements AutoCloseable {
  private static final class Entry {
    final String sourceId;
    final List<Subscription> inbox = new ArrayList<>();
    @Nullable TaskHandle handle;
    Set<Integer> monitoredPartitionIds = Set.of();

    /** Its position at the last barrier, if it accepts further subscriptions. */
    OffsetTracker.@Nullable ReadPosition sharedPosition;

    Entry(String sourceId) {
      this.sourceId = sourceId;
    }
  }

  private final DeployedJob job;
  private final Map<SourceTask, Entry> entries = new LinkedHashMap<>();
  private final Map<String, EndOffsetMonitor> monitorsBySourceId = new HashMap<>();
  private boolean isClosed;

  SourceTasks(DeployedJob job) {
    this.job = job;
  }

  /** Starts to read for new subscriptions, which join an existing reader if it is near. */
  void addSubscriptions(List<Subscription> subscriptions) {
    subscriptions.stream()
        .collect(Collectors.groupingBy(Subscription::getSourceId))
        .values()
        .forEach(members -> startTask(members, true));
  }

  /** Takes over {@code members}, which read one source and have no steps. */
  synchronized void startTask(List<Subscription> members, boolean mayJoinOtherTask) {
    if (isClosed) {
      Resources.closeAll(members);
      return;
    }
    Subscription first = members.getFirst();

    SourceTask task = new SourceTask(this, members, mayJoinOtherTask);
    Entry entry = new Entry(first.getSourceId());
    entries.put(task, entry);
    entry.handle = job.submitTask(WorkloadClass.STREAM, task.getCpuShare(), task);
    entry
        .handle
        .getCompletion()
        .exceptionally(failure -> {
          task.reportFailure(failure);
          return null;
        });
  }

  /** Runs {@code change}, of which each task then sees all or nothing. */
  synchronized void notifyTasks(Runnable change) {
    change.run();
    entries.keySet().forEach(SourceTask::postNotification);
  }

  /** Delivers the triggers of {@code members}, and returns the subscriptions sent to the task. */
  synchronized List<Subscription> receiveMessages(SourceTask task, List<Subscription> members) {
    members.forEach(Subscription::receiveTrigger);
    List<Subscription> inbox = requireNonNull(entries.get(task)).inbox;
    List<Subscription> received = List.copyOf(inbox);
    inbox.clear();
    return received;
  }

  /** Only a task calls this, because the source's secrets can fail to decrypt. */
  synchronized EndOffsetMonitor getMonitor(Subscription member) {
    return monitorsBySourceId.computeIfAbsent(member.getSourceId(), _ -> createMonitor(member));
  }

  synchronized void setMonitoredPartitions(SourceTask task, Set<Integer> partitionIds) {
    Entry entry = requireNonNull(entries.get(task));
    entry.monitoredPartitionIds = partitionIds;
    if (!isClosed) {
      requireNonNull(monitorsBySourceId.get(entry.sourceId))
          .setPartitionIds(
              entries.values().stream()
                  .filter(other -> other.sourceId.equals(entry.sourceId))
                  .flatMap(other -> other.monitoredPartitionIds.stream())
                  .collect(Collectors.toSet()));
    }
  }

  /**
   * Sends {@code members} to another task that is near {@code position}, and returns true if there
   * is one. A null position keeps the task apart.
   */
  synchronized boolean tryMerge(
      SourceTask task, List<Subscription> members, OffsetTracker.@Nullable ReadPosition position) {
    Entry entry = requireNonNull(entries.get(task));
    entry.sharedPosition = null;
    if (position == null) {
      return false;
    }
    for (Map.Entry<SourceTask, Entry> other : entries.entrySet()) {
      OffsetTracker.ReadPosition otherPosition = other.getValue().sharedPosition;
      if (otherPosition != null
          && other.getValue().sourceId.equals(entry.sourceId)
          && SourceTask.isNear(position, otherPosition)) {
        other.getValue().inbox.addAll(members);
        other.getKey().postNotification();
        return true;
      }
    }
    entry.sharedPosition = position;
    return false;
  }

  /** Starts another task for the subscriptions that were sent to {@code task} too late. */
  synchronized void removeTask(SourceTask task) {
    List<Subscription> inbox = requireNonNull(entries.remove(task)).inbox;
    if (!inbox.isEmpty()) {
      startTask(inbox, true);
    }
  }

  synchronized List<StreamTask> listTasks() {
    return List.copyOf(entries.keySet());
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    entries.values().forEach(entry -> requireNonNull(entry.handle).cancel());
    Resources.closeAll(monitorsBySourceId.values());
  }

  private EndOffsetMonitor createMonitor(Subscription subscription) {
    return new EndOffsetMonitor(
        new SecretCipher(job.getWorker().config().nodeSecret())
            .decryptOptions(
                requireNonNull(
                    subscription
                        .getDeployment()
                        .getDeploy()
                        .sources()
                        .get(subscription.getSourceId()))));
  }
}
