package io.crossdock.scheduler.stage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns each partition of a stage with cached inputs to a worker: to one that holds it, unless
 * that worker would exceed its cores' share. Masters with the same heartbeats choose the same
 * owners.
 */
final class PartitionOwners {
  /**
   * Unless a job rebalances, a holder runs up to this multiple of its share: a move takes far
   * longer than a task.
   */
  private static final double MAX_OVERLOAD = 2;

  private PartitionOwners() {}

  /**
   * Returns one task per partition, and marks the partitions that their owners lack as shuffled in
   * {@code inputs}.
   */
  static StageLayout assignPartitions(
      int partitionCount,
      List<CachedOutput> inputs,
      List<WorkerSlots> workers,
      boolean rebalances) {
    List<Map<WorkerSlots, Long>> heldRowCounts =
        Stream.<Map<WorkerSlots, Long>>generate(HashMap::new).limit(partitionCount).toList();
    for (WorkerSlots worker : workers) {
      inputs.forEach(input ->
          input
              .getHeldPartitions(worker)
              .forEach((partition, rowCount) ->
                  heldRowCounts.get(partition).merge(worker, rowCount, Long::sum)));
    }
    WorkerSlots[] owners = chooseOwners(heldRowCounts, workers, rebalances);
    List<TaskInput> tasks = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      for (CachedOutput input : inputs) {
        if (!input.getHeldPartitions(owners[partition]).containsKey(partition)) {
          input.addShuffledPartition(partition);
        }
      }
      tasks.add(
          new TaskInput(
              List.of(), partition, partition + 1, owners[partition].getWorker().name(), null));
    }
    return new StageLayout(tasks);
  }

  private static WorkerSlots[] chooseOwners(
      List<Map<WorkerSlots, Long>> heldRowCounts, List<WorkerSlots> workers, boolean rebalances) {
    WorkerSlots[] owners = new WorkerSlots[heldRowCounts.size()];
    double meanLoad =
        (double) owners.length
            / workers.stream().mapToInt(worker -> worker.getWorker().coreCount()).sum();
    Multiset<WorkerSlots> taskCounts = HashMultiset.create();
    ToDoubleFunction<WorkerSlots> load =
        worker -> (double) taskCounts.count(worker) / worker.getWorker().coreCount();
    Comparator<WorkerSlots> byLoad =
        Comparator.comparingDouble(load).thenComparing(worker -> worker.getWorker().name());
    for (double maxLoad : List.of(meanLoad, rebalances ? meanLoad : MAX_OVERLOAD * meanLoad)) {
      // A partition with several holders has alternatives, so it is assigned last.
      IntStream.range(0, owners.length)
          .filter(partition -> owners[partition] == null)
          .boxed()
          .sorted(Comparator.comparingInt(partition -> heldRowCounts.get(partition).size()))
          .forEachOrdered(partition ->
              heldRowCounts.get(partition).entrySet().stream()
                  .filter(holder -> load.applyAsDouble(holder.getKey()) < maxLoad)
                  .min(
                      Map.Entry.<WorkerSlots, Long>comparingByValue()
                          .reversed()
                          .thenComparing(Map.Entry.comparingByKey(byLoad)))
                  .ifPresent(holder -> {
                    owners[partition] = holder.getKey();
                    taskCounts.add(holder.getKey());
                  }));
    }
    PriorityQueue<WorkerSlots> queue = new PriorityQueue<>(byLoad);
    queue.addAll(workers);
    for (int partition = 0; partition < owners.length; partition++) {
      if (owners[partition] == null) {
        owners[partition] = queue.remove();
        taskCounts.add(owners[partition]);
        queue.add(owners[partition]);
      }
    }
    return owners;
  }
}
