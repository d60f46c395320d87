package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.plan.BucketedCopy;
import io.crossdock.plan.Stage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places the tasks of a stage on the holders of its inputs' buckets. Reports only predict what a
 * worker holds: an attempt that lacks a bucket fails, and the inputs then shuffle that bucket.
 */
final class CopyInputs {
  /** Each miss costs an attempt, so a task that misses more parts gets all its rows by shuffle. */
  private static final int MAX_MISSED_PART_COUNT = 2;

  private final StageRun consumer;
  private final Map<StageRun, CopyOutput> outputs = new LinkedHashMap<>();
  private final int partitionsPerBucket;

  /** The buckets that the stage processes. */
  private final List<Integer> buckets;

  /** Any worker can process a bucket that is absent. */
  private final Map<Integer, WorkerSlots> ownersByBucket = new HashMap<>();

  /** Requires an input with a {@link BucketedCopy}. */
  CopyInputs(StageRun consumer, JobPlan plan, List<WorkerSlots> workers, CopyInventory inventory) {
    this.consumer = consumer;
    for (StageRun input : consumer.inputs) {
      if (input.stage.copy() != null) {
        input.copyOutput = new CopyOutput(input, plan, inventory);
        outputs.put(input, input.copyOutput);
      }
    }
    Stage stage = outputs.keySet().iterator().next().stage;
    BucketedCopy copy = requireNonNull(stage.copy());
    partitionsPerBucket = stage.partitionCount() / copy.bucketCount();
    BucketedCopy.Build build = copy.build();
    if (build == null) {
      buckets = IntStream.range(0, copy.bucketCount()).boxed().toList();
      chooseHolders(workers);
    } else {
      buckets = build.workerNamesByBucket().keySet().stream().sorted().toList();
      Map<String, WorkerSlots> workersByName = new HashMap<>();
      workers.forEach(worker -> workersByName.put(worker.getWorker().name(), worker));
      build
          .workerNamesByBucket()
          .forEach(
              (bucket, name) -> ownersByBucket.compute(bucket, (_, _) -> workersByName.get(name)));
    }
    shuffleBuckets(
        part -> buckets.stream().filter(bucket -> !isHeldByOwner(part, bucket)).toList());
  }

  /** Gives each bucket to the worker with the most of its rows, or to the least loaded of those. */
  private void chooseHolders(List<WorkerSlots> workers) {
    Map<Integer, Map<WorkerSlots, Long>> rowCountsByBucket = new TreeMap<>();
    for (WorkerSlots worker : workers) {
      outputs.values().stream()
          .flatMap(output -> output.parts.stream())
          .forEach(part ->
              part.held
                  .getBuckets(worker.getWorker())
                  .forEach((bucket, rowCount) ->
                      rowCountsByBucket
                          .computeIfAbsent(bucket, _ -> new LinkedHashMap<>())
                          .merge(worker, rowCount, Long::sum)));
    }
    Multiset<WorkerSlots> bucketCounts = HashMultiset.create();
    Comparator<Map.Entry<WorkerSlots, Long>> preference =
        Map.Entry.<WorkerSlots, Long>comparingByValue()
            .thenComparingDouble(holder ->
                -(double) bucketCounts.count(holder.getKey())
                    / holder.getKey().getWorker().coreCount());
    rowCountsByBucket.entrySet().stream()
        .sorted(Comparator.comparingInt(bucket -> bucket.getValue().size()))
        .forEachOrdered(bucket -> {
          WorkerSlots owner = Collections.max(bucket.getValue().entrySet(), preference).getKey();
          ownersByBucket.put(bucket.getKey(), owner);
          bucketCounts.add(owner);
        });
  }

  private boolean isHeldByOwner(CopyOutput.Part part, int bucket) {
    WorkerSlots owner = ownersByBucket.get(bucket);
    return owner != null && part.held.getBuckets(owner.getWorker()).containsKey(bucket);
  }

  private void shuffleBuckets(Function<CopyOutput.Part, Collection<Integer>> bucketSelector) {
    for (CopyOutput output : outputs.values()) {
      output.parts.forEach(part -> output.shuffleBuckets(part, bucketSelector.apply(part)));
    }
  }

  /** Returns tasks of up to {@code driversPerTask} adjacent buckets of one owner. */
  StageLayout createLayout(int driversPerTask) {
    Multiset<Optional<WorkerSlots>> taskCounts = HashMultiset.create();
    Map<Integer, List<TaskInput>> tasksByWave = new TreeMap<>();
    for (int index = 0; index < buckets.size(); ) {
      int first = buckets.get(index);
      WorkerSlots owner = ownersByBucket.get(first);
      int end = first;
      while (index < buckets.size()
          && buckets.get(index) == end
          && ownersByBucket.get(end) == owner
          && end - first < (owner == null ? 1 : driversPerTask)) {
        index++;
        end++;
      }
      // The tasks of a result start in order, so each worker's first task precedes any second one.
      tasksByWave
          .computeIfAbsent(taskCounts.add(Optional.ofNullable(owner), 1), _ -> new ArrayList<>())
          .add(
              new TaskInput(
                  List.of(),
                  first * partitionsPerBucket,
                  end * partitionsPerBucket,
                  owner == null ? null : owner.getWorker().name(),
                  null,
                  Math.min(driversPerTask, (end - first) * partitionsPerBucket),
                  0));
    }
    return new StageLayout(tasksByWave.values().stream().flatMap(List::stream).toList());
  }

  /**
   * An attempt of {@code task} on {@code sender} lacks a bucket of {@code partId}. The buckets of
   * all lost owners are shuffled at once, so that the loss of a worker costs one scan.
   */
  void handleMiss(Task task, String partId, WorkerSlots sender, Collection<WorkerSlots> workers) {
    boolean keepsOwner = sender == findOwner(task) && task.lostInputCount <= MAX_MISSED_PART_COUNT;
    Set<WorkerSlots> eligible =
        workers.stream().filter(WorkerSlots::isEligibleForLayout).collect(Collectors.toSet());
    List<Integer> movedBuckets =
        consumer.tasks.stream()
            .filter(other -> other.committed == null)
            .filter(other -> (other == task && !keepsOwner) || !eligible.contains(findOwner(other)))
            .flatMap(other ->
                IntStream.range(
                        other.input.startPartition() / partitionsPerBucket,
                        other.input.endPartition() / partitionsPerBucket)
                    .boxed())
            .toList();
    // A part that one owner has evicted or replaced is usually missing on the others too.
    shuffleBuckets(
        part -> keepsOwner && part.held.part().id().equals(partId) ? buckets : movedBuckets);
  }

  private @Nullable WorkerSlots findOwner(Task task) {
    return ownersByBucket.get(task.input.startPartition() / partitionsPerBucket);
  }

  /** Lets any worker take the tasks of owners that get no tasks. Returns whether there are any. */
  boolean releaseTasksOfIneligibleOwners(JobWorkers workers) {
    PendingTasks pending = consumer.getPendingTasks();
    List<String> names =
        ownersByBucket.values().stream()
            .filter(owner ->
                !owner.isEligibleForLayout()
                    || workers.findWorker(owner.getWorker().address()) != owner)
            .map(owner -> owner.getWorker().name())
            .filter(name -> pending.countPreferred(name) > 0)
            .toList();
    names.forEach(pending::expireQueue);
    return !names.isEmpty();
  }

  /** Makes the inputs ordinary shuffles, for a layout whose tasks are not whole buckets. */
  void disableCopies() {
    outputs
        .keySet()
        .forEach(input -> {
          input.copyOutput = null;
          input.restartTasks(0, input.tasks.size());
        });
    consumer.copyInputs = null;
  }
}
