package io.crossdock.streaming.checkpoint;

import io.crossdock.protocol.stream.JobEpoch;
import io.crossdock.streaming.placement.JobHistory;
import io.crossdock.streaming.placement.KafkaReachability;
import io.crossdock.streaming.placement.SlowWorkerDetector;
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

  WorkerHealth(JobEpoch job, JobHistory history) {
    this.job = job;
    this.history = history;
  }

  void recordCheckpoint(PendingCheckpoint checkpoint, Deployment current, long nowMillis) {
    // The load of a rewrite distorts the times of the tasks.
    boolean hasRewrites = !current.rewrites().getOutputIds().isEmpty();
    if (!hasRewrites) {
      for (int index :
          slowWorkers.findSlowWorkers(checkpoint.listKeyedTimes(), checkpoint.listSourceTimes())) {
        LOGGER.warn("Stream job {} avoids the slow worker {}", job, current.workers().get(index));
        history.excludeSlowWorker(current.workers().get(index), nowMillis);
      }
    }
    for (int index : kafkaReachability.findIsolatedWorkers(checkpoint.getSources(), nowMillis)) {
      LOGGER.warn(
          "Stream job {} avoids worker {}, which cannot reach Kafka",
          job,
          current.workers().get(index));
      history.excludeSlowWorker(current.workers().get(index), nowMillis);
    }
  }
}
