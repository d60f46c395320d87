package io.crossdock.streaming.checkpoint;

import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.rpc.NodeAddress;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.streaming.placement.KafkaReachability;
import io.crossdock.streaming.placement.SlowWorkerDetector;
import io.crossdock.streaming.placement.SlowWorkerDetector.TaskTime;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Excludes the workers that the checkpoints of one epoch show to be slow, or cut off from Kafka.
 * Not thread-safe.
 */
final class WorkerHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerHealth.class);

  private final JobEpoch job;
  private final JobHistory history;
  private final SlowWorkerDetector slowWorkers = new SlowWorkerDetector();
  private final KafkaReachability kafkaReachability = new KafkaReachability();
  private final Map<RunningDeployment, PendingCheckpoint> latestCheckpoints = new LinkedHashMap<>();

  WorkerHealth(JobEpoch job, JobHistory history) {
    this.job = job;
    this.history = history;
  }

  /**
   * Judges the workers by the latest checkpoint of each deployment, because a commit can consist of
   * one deployment whose load is uneven.
   */
  void recordCheckpoints(
      Map<RunningDeployment, PendingCheckpoint> committed,
      Deployments deployments,
      long nowMillis) {
    boolean isFirstCommit = latestCheckpoints.isEmpty();
    latestCheckpoints.keySet().retainAll(Set.copyOf(deployments.getAll()));
    committed.forEach((deployment, checkpoint) -> {
      // A restore distorts the times of the tasks, and the detector skips only the job's first one.
      if (isFirstCommit || !deployment.isFirstCheckpoint(checkpoint)) {
        latestCheckpoints.put(deployment, checkpoint);
      }
    });
    List<StreamReport.SourceCheckpointed> sources = combineSources(committed.values());

    // So does the load of a rewrite.
    if (deployments.getAll().stream().noneMatch(deployment -> deployment.getPlan().hasRewrites())) {
      List<TaskTime> keyedTimes =
          latestCheckpoints.values().stream()
              .flatMap(checkpoint -> checkpoint.listKeyedTimes().stream())
              .toList();

      // The time of a task that loads tables does not depend on its events.
      List<TaskTime> sourceTimes =
          sources.stream()
              .filter(source -> source.firstUnloadedId() == Long.MAX_VALUE)
              .map(source ->
                  new TaskTime("", source.workerIndex(), source.cpuNanos(), source.eventCount()))
              .toList();
      for (int index : slowWorkers.findSlowWorkers(keyedTimes, sourceTimes)) {
        NodeAddress worker = deployments.getWorkers().get(index);
        LOGGER.warn("Stream job {} avoids the slow worker {}", job, worker);
        history.excludeSlowWorker(worker, nowMillis);
      }
    }
    for (int index : kafkaReachability.findIsolatedWorkers(sources, nowMillis)) {
      NodeAddress worker = deployments.getWorkers().get(index);
      LOGGER.warn("Stream job {} avoids worker {}, which cannot reach Kafka", job, worker);
      history.excludeSlowWorker(worker, nowMillis);
    }
  }

  /** Returns one report for each worker. */
  private static List<StreamReport.SourceCheckpointed> combineSources(
      Collection<PendingCheckpoint> checkpoints) {
    return checkpoints.stream()
        .flatMap(checkpoint -> checkpoint.getSources().stream())
        .collect(Collectors.groupingBy(StreamReport.SourceCheckpointed::workerIndex))
        .values()
        .stream()
        .map(parts ->
            StreamReport.SourceCheckpointed.combineParts(
                parts.getFirst().deployment(), 0, parts.getFirst().workerIndex(), parts))
        .toList();
  }
}
