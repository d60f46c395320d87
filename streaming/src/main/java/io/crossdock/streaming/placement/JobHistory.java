package io.crossdock.streaming.placement;

import io.crossdock.metastore.job.JobCounters;
import io.crossdock.metastore.stream.CheckpointSummary;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.protocol.stream.KeyGroupId;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What one master remembers about a job across its epochs. Thread-safe. */
public final class JobHistory {
  private static final int RETAINED_CHECKPOINT_COUNT = 1000;
  private static final Duration INITIAL_CHECKPOINT_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_TIMEOUT_DOUBLINGS = 6;
  private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(5);
  private static final Duration EXCLUSION_PERIOD = Duration.ofMinutes(1);

  /**
   * Only a return shows whether a worker is still slow, and each return delays some checkpoints.
   */
  private static final Duration SLOW_EXCLUSION_PERIOD = Duration.ofMinutes(5);

  private static final Duration MAX_SLOW_EXCLUSION_PERIOD = Duration.ofHours(1);

  /** A few checkpoints can complete before a restarted output reaches the event that fails it. */
  private static final int RECOVERY_CHECKPOINT_COUNT = 20;

  /** A resume loads the tables again, and a table can keep changing without being corrected. */
  private static final Duration MIN_RESUME_INTERVAL = Duration.ofSeconds(30);

  private record SlowExclusion(long endMillis, long periodMillis) {}

  /** A completed or aborted checkpoint. */
  public record Checkpoint(CheckpointSummary summary, @Nullable CheckpointPhases phases) {}

  private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();
  private final Map<NodeAddress, Long> exclusionEndMillis = new HashMap<>();
  private final Map<NodeAddress, SlowExclusion> slowExclusions = new HashMap<>();
  private final Map<String, Integer> outputFailureCounts = new HashMap<>();

  /** By the id of an output that has failed, its checkpoints since then. */
  private final Map<String, Integer> recoveryCheckpointCounts = new HashMap<>();

  /** By output id, the cause of its deployment's restart, until that commits. */
  private final Map<String, String> restartErrors = new HashMap<>();

  private final Set<String> detachedOutputIds = new HashSet<>();
  private final BrokenLinks brokenLinks = new BrokenLinks();
  private final Map<String, String> publicationErrors = new HashMap<>();
  private final SmallOutputs smallOutputs = new SmallOutputs();
  private final PackPolicy packPolicy = new PackPolicy();
  private final RetentionClock retentionClock = new RetentionClock();
  private final Map<String, NodeAddress> keyGroupOwners = new HashMap<>();
  private int consecutiveFailureCount;

  private int timeoutDoublings;
  private @Nullable String lastError;
  private long nextResumeMillis = Long.MIN_VALUE;
  private long taskCount;
  private long restartedTaskCount;
  private final Map<String, Long> cpuNanosByOutputId = new HashMap<>();

  public BrokenLinks getBrokenLinks() {
    return brokenLinks;
  }

  public SmallOutputs getSmallOutputs() {
    return smallOutputs;
  }

  public PackPolicy getPackPolicy() {
    return packPolicy;
  }

  public RetentionClock getRetentionClock() {
    return retentionClock;
  }

  /** Assigns the key groups of {@code outputs}, beside those of {@code runningIds}. */
  public synchronized Map<KeyGroupId, Integer> assignTasks(
      List<OutputSpec> outputs, List<NodeAddress> workers, Set<String> runningIds) {
    return Placement.assignTasks(outputs, workers, keyGroupOwners, runningIds);
  }

  public synchronized void recordDeployment(int deployedTaskCount) {
    taskCount = deployedTaskCount;
    restartedTaskCount += consecutiveFailureCount > 0 ? deployedTaskCount : 0;
  }

  public synchronized void recordCpuTime(StreamReport.Acknowledgement acknowledgement) {
    switch (acknowledgement) {
      case StreamReport.KeyGroupCheckpointed keyed ->
          cpuNanosByOutputId.merge(keyed.task().outputId(), keyed.cpuNanos(), Long::sum);
      case StreamReport.SourceCheckpointed source ->
          source
              .outputs()
              .forEach(output ->
                  cpuNanosByOutputId.merge(output.outputId(), output.cpuNanos(), Long::sum));
    }
  }

  public synchronized void recordCheckpoint(CheckpointSummary summary, CheckpointPhases phases) {
    if (checkpoints.size() == RETAINED_CHECKPOINT_COUNT) {
      checkpoints.removeFirst();
    }
    checkpoints.addLast(new Checkpoint(summary, phases));
    if (summary.error() == null) {
      consecutiveFailureCount = 0;
      lastError = null;
    }
  }

  /** Lowers the timeout again after a checkpoint of all deployments that was far below it. */
  public synchronized void recordFullCheckpoint(long durationMillis) {
    if (timeoutDoublings > 0 && durationMillis < getCheckpointTimeout().toMillis() / 4) {
      timeoutDoublings--;
    }
  }

  public synchronized void detachOutput(String outputId) {
    detachedOutputIds.add(outputId);
  }

  /** Returns true if the job did not wait for the output at its last checkpoint. */
  public synchronized boolean isDetached(String outputId) {
    return detachedOutputIds.contains(outputId);
  }

  public synchronized void recordOutputCheckpoint(String outputId, boolean isAttached) {
    var _ = isAttached ? detachedOutputIds.remove(outputId) : detachedOutputIds.add(outputId);
    restartErrors.remove(outputId);
    if (outputFailureCounts.containsKey(outputId)
        && recoveryCheckpointCounts.merge(outputId, 1, Integer::sum) >= RECOVERY_CHECKPOINT_COUNT) {
      recordOutputProgress(outputId);
    }
  }

  /** Notes the failure of one deployment, and returns the delay of its restart. */
  public synchronized Duration recordRestart(Collection<String> outputIds, String error) {
    outputIds.forEach(outputId -> restartErrors.put(outputId, error));
    return computeRestartDelay(
        outputIds.stream()
            .mapToInt(outputId -> outputFailureCounts.getOrDefault(outputId, 0))
            .max()
            .orElse(0));
  }

  public synchronized void recordFailure(String error) {
    consecutiveFailureCount++;
    recoveryCheckpointCounts.clear();
    lastError = error;
  }

  /**
   * Returns the number of failures of the output since it last made progress, this one included.
   */
  public synchronized int recordOutputFailure(String outputId) {
    recoveryCheckpointCounts.remove(outputId);
    return outputFailureCounts.merge(outputId, 1, Integer::sum);
  }

  /** Returns false if the previous resume of failed outputs is too recent. */
  public synchronized boolean tryRecordResume(long nowMillis) {
    if (nowMillis < nextResumeMillis) {
      return false;
    }
    nextResumeMillis = nowMillis + MIN_RESUME_INTERVAL.toMillis();
    return true;
  }

  public synchronized void recordOutputProgress(String outputId) {
    outputFailureCounts.remove(outputId);
    recoveryCheckpointCounts.remove(outputId);
  }

  /**
   * Doubles the timeout, so that a checkpoint that is slow but not stalled completes in a later
   * epoch.
   */
  public synchronized void recordTimeout(Collection<NodeAddress> stalledWorkers, long nowMillis) {
    timeoutDoublings = Math.min(MAX_TIMEOUT_DOUBLINGS, timeoutDoublings + 1);
    stalledWorkers.forEach(worker -> excludeWorker(worker, nowMillis));
  }

  public synchronized void excludeWorker(NodeAddress worker, long nowMillis) {
    exclusionEndMillis.merge(worker, nowMillis + EXCLUSION_PERIOD.toMillis(), Math::max);
  }

  /** Doubles the period for a worker that is slow again within one period of its return. */
  public synchronized void excludeSlowWorker(NodeAddress worker, long nowMillis) {
    slowExclusions.values().removeIf(past -> past.endMillis() + past.periodMillis() <= nowMillis);
    SlowExclusion previous = slowExclusions.get(worker);
    if (previous == null || previous.endMillis() <= nowMillis) {
      long periodMillis =
          previous == null
              ? SLOW_EXCLUSION_PERIOD.toMillis()
              : Math.min(2 * previous.periodMillis(), MAX_SLOW_EXCLUSION_PERIOD.toMillis());
      slowExclusions.put(worker, new SlowExclusion(nowMillis + periodMillis, periodMillis));
      exclusionEndMillis.put(worker, nowMillis + periodMillis);
    }
  }

  /**
   * Returns the workers that are not excluded, or all of them if that would leave only a minority.
   * No two of the result have a broken link.
   */
  public synchronized List<NodeAddress> filterUsableWorkers(
      List<NodeAddress> workers, long nowMillis) {
    exclusionEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    List<NodeAddress> healthy =
        workers.stream().filter(worker -> !exclusionEndMillis.containsKey(worker)).toList();
    return brokenLinks.selectConnectedWorkers(
        healthy.size() * 2 >= workers.size() ? healthy : workers, nowMillis);
  }

  public synchronized Duration getCheckpointTimeout() {
    return INITIAL_CHECKPOINT_TIMEOUT.multipliedBy(1L << timeoutDoublings);
  }

  public synchronized Duration getRestartDelay() {
    return computeRestartDelay(consecutiveFailureCount);
  }

  /** Returns zero after the first failure, and then a delay that doubles from 100 ms. */
  private static Duration computeRestartDelay(int failureCount) {
    return Duration.ofMillis(
        failureCount <= 1
            ? 0
            : Math.min(MAX_RESTART_DELAY.toMillis(), 25L << Math.min(failureCount, 16)));
  }

  public synchronized List<Checkpoint> getCheckpoints() {
    return List.copyOf(checkpoints);
  }

  /** Replaces the cause of the job's restart. */
  public synchronized void setLastError(String error) {
    lastError = error;
  }

  /** Returns the latest failure, unless a checkpoint has completed since. */
  public synchronized @Nullable String getLastError() {
    return lastError;
  }

  /** {@code error} is null after a success. */
  public synchronized void setPublicationError(String outputId, @Nullable String error) {
    publicationErrors.compute(outputId, (_, _) -> error);
  }

  /** Returns what currently keeps a running output from making progress, if anything. */
  public synchronized @Nullable String findError(String outputId) {
    return lastError == null
        ? restartErrors.getOrDefault(outputId, publicationErrors.get(outputId))
        : lastError;
  }

  /** The CPU time is that of the output, and the other counters are the job's. */
  public synchronized JobCounters getCounters(String outputId) {
    return new JobCounters(
        taskCount,
        0,
        restartedTaskCount,
        0,
        0,
        0,
        0,
        TimeUnit.NANOSECONDS.toMillis(cpuNanosByOutputId.getOrDefault(outputId, 0L)),
        false);
  }
}
