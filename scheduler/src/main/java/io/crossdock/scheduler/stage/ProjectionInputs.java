package io.crossdock.scheduler.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Ints;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.stage.ProjectionInventory.HeldPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides which buckets the inputs of a stage must shuffle. Reports only predict what workers hold:
 * an attempt that can read a bucket from no replica fails, and the inputs then shuffle that bucket.
 */
final class ProjectionInputs {
  /** Each miss costs an attempt, so after this many the stage gets all its rows by shuffle. */
  private static final int MAX_MISS_COUNT = 2;

  private final StageRun consumer;
  private final JobSpec job;
  private final JobWorkers workers;
  private final ProjectionInventory inventory;
  private final List<StageRun> producers;
  private final List<ProjectionOutput> outputs;
  private final int bucketCount;

  /** By bucket, its holders at the layout of the consumer. */
  private PlacementMap holders = PlacementMap.EMPTY;

  private ProjectionInputs(
      StageRun consumer,
      List<StageRun> producers,
      JobSpec job,
      JobWorkers workers,
      ProjectionInventory inventory) {
    this.consumer = consumer;
    this.producers = producers;
    this.job = job;
    this.workers = workers;
    this.inventory = inventory;
    outputs =
        producers.stream()
            .map(producer -> new ProjectionOutput(producer, job, workers, inventory))
            .toList();
    bucketCount = producers.getFirst().stage.partitionCount();
  }

  /**
   * Call before the layout of an input of {@code consumer} that has a {@link StageProjection}. The
   * first call decides for all such inputs. If none has a part, they stay ordinary shuffles.
   */
  static void attachTo(
      StageRun consumer, JobSpec job, JobWorkers workers, ProjectionInventory inventory) {
    List<StageRun> producers =
        consumer.inputs.stream().filter(input -> input.stage.copy() != null).toList();
    if (consumer.projectionInputs != null
        || producers.stream().anyMatch(input -> input.hasChosenLayout)) {
      return;
    }
    ProjectionInputs inputs = new ProjectionInputs(consumer, producers, job, workers, inventory);
    if (inputs.outputs.stream().anyMatch(output -> !output.parts.isEmpty())) {
      consumer.projectionInputs = inputs;
      for (int index = 0; index < producers.size(); index++) {
        producers.get(index).projectionOutput = inputs.outputs.get(index);
      }
    }
  }

  /**
   * Returns a map with a shard for each bucket. It omits a replica that would read more of the
   * bucket's rows from the other one than that would from it, such as one that still copies them.
   */
  private PlacementMap locateBuckets(PlacementMap placement) {
    long[] firstAdvantages = new long[bucketCount];
    for (ProjectionOutput output : outputs) {
      for (ProjectionOutput.Part part : output.parts) {
        long rowCount = part.held.part().rowCount();
        part.held.firstBuckets().stream().forEach(bucket -> firstAdvantages[bucket] += rowCount);
        part.held.secondBuckets().stream().forEach(bucket -> firstAdvantages[bucket] -= rowCount);
      }
    }
    int[] firstReplicas = new int[bucketCount];
    int[] secondReplicas = new int[bucketCount];
    int[] fillingReplicas = new int[bucketCount];
    Arrays.fill(fillingReplicas, PlacementMap.NONE);
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int shard = placement.findShard(ProjectionPart.computePlacementHash(bucket, bucketCount));
      long advantage = firstAdvantages[bucket];
      firstReplicas[bucket] =
          (advantage < 0 ? placement.secondReplicas() : placement.firstReplicas())[shard];
      secondReplicas[bucket] =
          advantage == 0 ? placement.secondReplicas()[shard] : PlacementMap.NONE;
    }
    return new PlacementMap(
        placement.version(),
        placement.workerNames(),
        firstReplicas,
        secondReplicas,
        fillingReplicas);
  }

  /** Returns the fixed tasks, or none if the workers claim the buckets. */
  StageLayout createLayout() {
    PlacementMap map = locateBuckets(workers.getPlacementMap());
    holders = map;
    long rowCount =
        outputs.stream()
            .flatMap(output -> output.parts.stream())
            .mapToLong(part -> part.held.part().rowCount())
            .sum();
    long bucketRowCount = Math.max(1, rowCount / bucketCount);
    if (job.durability() == null && !consumer.isRoot()) {
      long[] rowCounts = new long[bucketCount];
      Arrays.fill(rowCounts, bucketRowCount);
      consumer.claims = StageClaims.ofPartitions(job, consumer, workers, map, rowCounts);
      return new StageLayout(List.of());
    }
    Map<String, LiveWorker> workersByName = new TreeMap<>();
    WorkerSlots.selectLayoutWorkers(workers.getLiveWorkers())
        .forEach(worker -> workersByName.put(worker.getWorker().name(), worker.getWorker()));
    List<String> names = List.copyOf(workersByName.keySet());
    Map<String, List<Integer>> bucketsByWorker = new TreeMap<>();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      String replica = map.findReplica(bucket, workersByName::containsKey);
      bucketsByWorker
          .computeIfAbsent(
              replica == null ? names.get(bucket % names.size()) : replica, _ -> new ArrayList<>())
          .add(bucket);
    }
    // The tasks of a result start in order, so each worker's first task precedes any second one.
    ListMultimap<Integer, TaskInput> tasksByWave =
        MultimapBuilder.treeKeys().arrayListValues().build();
    bucketsByWorker.forEach((name, buckets) -> {
      int coreCount = requireNonNull(workersByName.get(name)).coreCount();
      int driverCount = consumer.isRoot() ? 1 : coreCount;
      long maxRowCount =
          consumer.isRoot()
              ? TaskSizer.MAX_ORDERED_TASK_ROWS
              : TaskSizer.getMaxTaskRows(job.workloadClass(), coreCount);
      int taskSize =
          Math.clamp(
              maxRowCount / bucketRowCount,
              1,
              Math.ceilDiv(buckets.size() * driverCount, coreCount));
      int wave = 0;
      for (List<Integer> group : Lists.partition(buckets, taskSize)) {
        tasksByWave.put(
            wave++,
            new TaskInput(
                List.of(),
                0,
                bucketCount,
                name,
                null,
                Math.min(driverCount, group.size()),
                0,
                Ints.toArray(group)));
      }
    });
    return new StageLayout(List.copyOf(tasksByWave.values()));
  }

  /** Returns the workers that held all of {@code buckets} at the layout. */
  Set<String> listHolders(int... buckets) {
    Set<String> names = new LinkedHashSet<>();
    for (int replica :
        List.of(holders.firstReplicas()[buckets[0]], holders.secondReplicas()[buckets[0]])) {
      if (replica != PlacementMap.NONE
          && Arrays.stream(buckets)
              .allMatch(bucket ->
                  holders.firstReplicas()[bucket] == replica
                      || holders.secondReplicas()[bucket] == replica)) {
        names.add(holders.workerNames().get(replica));
      }
    }
    return names;
  }

  /**
   * An attempt of {@code task} on {@code sender} could not read {@code bucket} of the part {@code
   * partId}.
   */
  void handleMiss(Task task, String partId, int bucket, WorkerSlots sender) {
    // A busy holder can fail to answer a peer in time, and can still read the bucket itself.
    Set<String> holderNames = listHolders(bucket);
    String senderName = sender.getWorker().name();
    task.preferredWorker =
        workers.getLiveWorkers().stream()
            .filter(worker -> worker.isEligibleForLayout() && !holderNames.contains(senderName))
            .map(worker -> worker.getWorker().name())
            .filter(holderNames::contains)
            .findFirst()
            .orElse(senderName);
    boolean hasAskedHolder = senderName.equals(task.preferredWorker);
    consumer.rebuildPendingTasks();
    for (ProjectionOutput output : outputs) {
      for (ProjectionOutput.Part part : output.parts) {
        HeldPart held = inventory.findPart(part.held.part().id());
        BitSet buckets = held == null ? new BitSet() : held.findMissingBuckets();
        // A miss that no report explains, as of an evicted part, usually recurs for other buckets.
        if (held == null
            || task.lostInputCount > MAX_MISS_COUNT
            || (hasAskedHolder
                && held.part().id().equals(partId)
                && !buckets.get(bucket)
                && !part.isShuffled(bucket))) {
          buckets.set(0, bucketCount);
        }
        output.shuffleBuckets(part, buckets);
      }
    }
  }

  /** Makes the inputs ordinary shuffles. */
  void disableProjections() {
    outputs.forEach(output -> output.parts.forEach(output::addMissingTasks));
    for (StageRun producer : producers) {
      producer.projectionOutput = null;
      producer.restartTasks(0, producer.tasks.size());
    }
    consumer.projectionInputs = null;
  }
}
