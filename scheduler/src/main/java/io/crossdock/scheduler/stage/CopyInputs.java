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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Places the tasks of a stage on the holders of its inputs' buckets. Reports only predict what a
 * worker holds: an attempt that lacks a bucket fails, and the inputs then shuffle that bucket.
 */
final class CopyInputs {
  /** Each miss costs an attempt, so a task that misses more parts gets all its rows by shuffle. */
  private static final int MAX_MISSED_PART_COUNT = 2;

  private final StageRun consumer;
  private final JobWorkers jobWorkers;
  private final Map<StageRun, CopyOutput> outputs = new LinkedHashMap<>();
  private final int partitionsPerBucket;

  /** The buckets that the stage processes. */
  private final List<Integer> buckets;

  /** Any worker can process a bucket that is absent. */
  private final Map<Integer, WorkerSlots> ownersByBucket = new HashMap<>();

  /**
   * The workers with rows of each bucket: the most rows first. Among equals, avoided workers are
   * last, and replicas follow the others.
   */
  private final Map<Integer, List<WorkerSlots>> holdersByBucket = new HashMap<>();

  /** Requires an input with a {@link BucketedCopy}. */
  CopyInputs(StageRun consumer, JobPlan plan, JobWorkers jobWorkers, CopyInventory inventory) {
    this.jobWorkers = jobWorkers;
    this.consumer = consumer;
    List<WorkerSlots> workers =
        jobWorkers.getLiveWorkers().stream().filter(WorkerSlots::isEligibleForLayout).toList();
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
      rankHolders(workers);
      holdersByBucket.forEach((bucket, holders) -> ownersByBucket.put(bucket, holders.getFirst()));
    } else {
      buckets = build.workerNamesByBucket().keySet().stream().sorted().toList();
      Map<String, WorkerSlots> workersByName = new HashMap<>();
      workers.forEach(worker -> workersByName.put(worker.getWorker().name(), worker));
      build
          .workerNamesByBucket()
          .forEach(
              (bucket, name) -> ownersByBucket.compute(bucket, (_, _) -> workersByName.get(name)));
    }
    shuffleMissingBuckets(buckets);
  }

  private void rankHolders(List<WorkerSlots> workers) {
    record Holding(int bucket, WorkerSlots worker, boolean isAvoided, boolean isReplica) {}
    Map<Holding, Long> rowCounts = new LinkedHashMap<>();
    for (WorkerSlots worker : workers) {
      boolean isAvoided = worker.getSpeed().isSlow();
      for (CopyOutput output : outputs.values()) {
        for (CopyOutput.Part part : output.parts) {
          part.held
              .getBuckets(worker.getWorker())
              .forEach((bucket, rowCount) ->
                  rowCounts.merge(
                      new Holding(
                          bucket,
                          worker,
                          isAvoided,
                          part.held.isReplica(worker.getWorker(), bucket)),
                      rowCount,
                      Long::sum));
        }
      }
    }
    rowCounts.entrySet().stream()
        .sorted(
            Map.Entry.<Holding, Long>comparingByValue()
                .reversed()
                .thenComparing(entry -> entry.getKey().isAvoided())
                .thenComparing(entry -> entry.getKey().isReplica()))
        .map(Map.Entry::getKey)
        .forEachOrdered(holding ->
            holdersByBucket
                .computeIfAbsent(holding.bucket(), _ -> new ArrayList<>())
                .add(holding.worker()));
  }

  private boolean isHeldByOwner(CopyOutput.Part part, int bucket) {
    WorkerSlots owner = ownersByBucket.get(bucket);
    return owner != null && part.held.getBuckets(owner.getWorker()).containsKey(bucket);
  }

  /** A second scan outputs the buckets of all uncommitted tasks, so that none causes a third. */
  private void shuffleBuckets(Function<CopyOutput.Part, Collection<Integer>> bucketSelector) {
    for (CopyOutput output : outputs.values()) {
      for (CopyOutput.Part part : output.parts) {
        Set<Integer> selected = new HashSet<>(bucketSelector.apply(part));
        if (part.needsRescan(selected)) {
          consumer.tasks.stream()
              .filter(task -> task.committed == null)
              .forEach(task -> selected.addAll(listBuckets(task)));
        }
        output.shuffleBuckets(part, selected);
      }
    }
  }

  /** Returns tasks of up to {@code driversPerTask} adjacent buckets with the same holders. */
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
          && Objects.equals(holdersByBucket.get(end), holdersByBucket.get(first))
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

  /** An attempt of {@code task} on {@code sender} lacks a bucket of {@code partId}. */
  void handleMiss(Task task, String partId, WorkerSlots sender) {
    List<Integer> taskBuckets = listBuckets(task);
    WorkerSlots owner = findOwner(task);
    if (owner != null && sender != owner) {
      // The owner's other tasks usually leave it too, and would each need a scan.
      Set<Integer> movedBuckets = new HashSet<>(listUnreplicatedBuckets(owner));
      movedBuckets.addAll(taskBuckets);
      shuffleBuckets(_ -> movedBuckets);
    } else if (owner == null || task.lostInputCount > MAX_MISSED_PART_COUNT) {
      shuffleBuckets(_ -> taskBuckets);
    } else {
      // A part that one owner has evicted or replaced is usually missing on the others too.
      shuffleBuckets(part -> part.held.part().id().equals(partId) ? buckets : List.of());
    }
  }

  private List<Integer> listBuckets(Task task) {
    return IntStream.range(
            task.input.startPartition() / partitionsPerBucket,
            task.input.endPartition() / partitionsPerBucket)
        .boxed()
        .toList();
  }

  /**
   * Moves the pending tasks of owners that are lost or get no tasks to their next holders, and
   * shuffles what those lack. Returns whether any task has moved.
   */
  boolean moveOrphanedTasks() {
    List<Integer> movedBuckets = new ArrayList<>();
    for (Task task : consumer.tasks) {
      int firstBucket = task.input.startPartition() / partitionsPerBucket;
      WorkerSlots owner = ownersByBucket.get(firstBucket);
      if (task.committed == null
          && task.attempts.isEmpty()
          && owner != null
          && !isEligible(owner)) {
        WorkerSlots next =
            holdersByBucket.getOrDefault(firstBucket, List.of()).stream()
                .filter(this::isEligible)
                .findFirst()
                .orElse(null);
        setOwner(task, next);
        movedBuckets.addAll(listBuckets(task));
      }
    }
    if (!movedBuckets.isEmpty()) {
      consumer.rebuildPendingTasks();
      shuffleMissingBuckets(movedBuckets);
    }
    return !movedBuckets.isEmpty();
  }

  /**
   * Moves a pending task to each idle worker that has all its buckets, so that a slow, cold or
   * suspected owner delays the stage less. Returns whether any task has moved.
   */
  boolean moveTasksToIdleHolders() {
    if (!consumer.hasRunnableTasks()) {
      return false;
    }
    Set<WorkerSlots> targets = new HashSet<>();
    for (Task task : consumer.tasks.reversed()) {
      if (task.committed != null || !task.attempts.isEmpty()) {
        continue;
      }
      listOtherHolders(task)
          .filter(worker ->
              consumer.countDriversOn(worker) == 0
                  && consumer.getPendingTasks().countPreferred(worker.getWorker().name()) == 0
                  && !targets.contains(worker))
          .findFirst()
          .ifPresent(worker -> {
            targets.add(worker);
            setOwner(task, worker);
          });
    }
    if (!targets.isEmpty()) {
      consumer.rebuildPendingTasks();
    }
    return !targets.isEmpty();
  }

  /**
   * Lets other workers run the tasks of a suspected {@code owner}: a pending one moves to a worker
   * that has all its buckets, and those that no other has are shuffled.
   *
   * @return the number of scan tasks that this adds
   */
  int replaceOwner(WorkerSlots owner) {
    for (Task task : listUncommittedTasks(owner)) {
      if (task.attempts.isEmpty()) {
        listOtherHolders(task)
            .findFirst()
            .ifPresent(holder -> {
              consumer.getPendingTasks().removeTask(task);
              setOwner(task, holder);
              consumer.getPendingTasks().addTask(task);
            });
      }
    }
    if (!consumer.isNeeded || !consumer.hasCompleteInputs()) {
      return 0;
    }
    List<Integer> unreplicated = listUnreplicatedBuckets(owner);
    shuffleBuckets(_ -> unreplicated);
    return outputs.keySet().stream()
        .mapToInt(input -> input.tasks.size() - input.getCommittedCount())
        .sum();
  }

  private List<Task> listUncommittedTasks(WorkerSlots owner) {
    return consumer.tasks.stream()
        .filter(task -> task.committed == null && findOwner(task) == owner)
        .toList();
  }

  /** Returns the buckets of the uncommitted tasks of {@code owner} that have no other holder. */
  private List<Integer> listUnreplicatedBuckets(WorkerSlots owner) {
    return listUncommittedTasks(owner).stream()
        .filter(task -> listOtherHolders(task).findAny().isEmpty())
        .flatMap(task -> listBuckets(task).stream())
        .toList();
  }

  private @Nullable WorkerSlots findOwner(Task task) {
    return ownersByBucket.get(task.input.startPartition() / partitionsPerBucket);
  }

  /**
   * Returns false if a speculative attempt or a retry on {@code worker} would cause a scan that
   * another worker avoids.
   */
  boolean allowsAttempt(Task task, WorkerSlots worker) {
    List<WorkerSlots> holders =
        Stream.concat(Stream.ofNullable(findOwner(task)), listOtherHolders(task))
            .filter(holder ->
                holder.isAvailable()
                    && isEligible(holder)
                    && task.getPenalty(holder) == 0
                    && task.findAttemptOn(holder) == null)
            .toList();
    return holders.isEmpty() || holders.contains(worker);
  }

  /** Returns the available workers, besides its owner, that have every bucket file that it has. */
  private Stream<WorkerSlots> listOtherHolders(Task task) {
    List<Integer> taskBuckets = listBuckets(task);
    return holdersByBucket.getOrDefault(taskBuckets.getFirst(), List.of()).stream()
        .filter(worker -> worker != findOwner(task) && worker.isAvailable() && isEligible(worker))
        .filter(worker ->
            outputs.values().stream()
                .flatMap(output -> output.parts.stream())
                .allMatch(part ->
                    taskBuckets.stream()
                        .allMatch(bucket ->
                            !isHeldByOwner(part, bucket)
                                || part.held.getBuckets(worker.getWorker()).containsKey(bucket))));
  }

  private boolean isEligible(WorkerSlots worker) {
    return worker.isEligibleForLayout()
        && jobWorkers.findWorker(worker.getWorker().address()) == worker;
  }

  private void setOwner(Task task, @Nullable WorkerSlots owner) {
    task.preferredWorker = owner == null ? null : owner.getWorker().name();
    listBuckets(task).forEach(bucket -> ownersByBucket.compute(bucket, (_, _) -> owner));
  }

  private void shuffleMissingBuckets(List<Integer> candidates) {
    shuffleBuckets(
        part -> candidates.stream().filter(bucket -> !isHeldByOwner(part, bucket)).toList());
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
