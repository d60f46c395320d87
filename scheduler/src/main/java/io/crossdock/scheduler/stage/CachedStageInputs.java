package io.crossdock.scheduler.stage;

import io.crossdock.metastore.job.StageLayout;
import io.crossdock.vector.WorkloadClass;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The cached inputs of one stage. Heartbeats only predict what a worker holds: an attempt that
 * lacks its partition fails, and the inputs' fill tasks then run again for the missing partitions.
 */
final class CachedStageInputs {
  private final StageRun consumer;
  private final Map<StageRun, CachedOutput> outputs = new LinkedHashMap<>();
  private final StageLayout layout;

  /**
   * Assigns the partitions of {@code consumer}. Requires a cached input, and one of {@code workers}
   * in service.
   */
  CachedStageInputs(StageRun consumer, JobSpec job, Collection<WorkerSlots> workers) {
    this.consumer = consumer;
    int partitionCount = 0;
    for (StageRun input : consumer.inputs) {
      if (input.stage.cacheLayout() != null) {
        input.cachedOutput = new CachedOutput(input.stage, job.plan(), workers);
        outputs.put(input, input.cachedOutput);
        partitionCount = input.stage.partitionCount();
      }
    }

    layout =
        PartitionOwners.assignPartitions(
            partitionCount,
            List.copyOf(outputs.values()),
            WorkerSlots.selectLayoutWorkers(workers),
            job.workloadClass() == WorkloadClass.BATCH);
  }

  StageLayout getLayout() {
    return layout;
  }

  /**
   * Shuffles the partition of {@code task}, whose next attempt can run on any worker. The
   * partitions that have no holder left are added at once, so that the loss of a worker costs one
   * scan.
   */
  void handleMiss(Task task, Collection<WorkerSlots> workers) {
    outputs.forEach((input, output) -> {
      Set<Integer> heldPartitions = new HashSet<>();
      workers.stream()
          .filter(WorkerSlots::isAvailable)
          .forEach(worker -> heldPartitions.addAll(output.getHeldPartitions(worker).keySet()));
      if (output.addShuffledPartition(task.index)) {
        consumer.tasks.stream()
            .filter(other -> other.committed == null && !heldPartitions.contains(other.index))
            .forEach(other -> output.addShuffledPartition(other.index));
        input.restartTasksBefore(output.getFillTaskCount());
      }
    });
  }

  /** Makes the inputs ordinary shuffles, for a layout whose tasks are not single partitions. */
  void disableCaching() {
    outputs.forEach((input, output) -> {
      input.cachedOutput = null;
      input.restartTasksBefore(output.getFillTaskCount());
    });
    consumer.cachedInputs = null;
  }
}
