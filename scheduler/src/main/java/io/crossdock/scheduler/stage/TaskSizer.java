package io.crossdock.scheduler.stage;

import com.google.common.base.Strings;
import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.SplitReference;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.PlacementMap;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a stage's input into the workers' shares, with enough drivers for all cores, but none too
 * small to pay its overhead. See journal/worker-tasks.md.
 */
final class TaskSizer {
  static final long MIN_DRIVER_ROWS = 100_000;
  static final long MIN_DRIVER_BYTES = 96 << 10;
  private static final long MAX_DRIVER_BYTES = 256 << 20;

  /** These bound what a retry repeats to a few seconds, and an output to about 1 GB. */
  private static final long MAX_QUERY_DRIVER_ROWS = 32_000_000;

  private static final long MAX_TASK_ROWS = 128_000_000;

  /** A batch task gets only a part of its cores, and a throttle applies only between tasks. */
  private static final long MAX_BATCH_DRIVER_ROWS = 8_000_000;

  /**
   * A share ends with tasks of decreasing size, down to this one, which an idle worker can take.
   */
  private static final long MAX_LAST_DRIVER_ROWS = 2_000_000;

  private static final double TAIL_FRACTION = 0.25;

  /** A task of the root stage is a segment of a result, or a written file. */
  static final long MAX_ORDERED_TASK_ROWS = 4_000_000;

  /** Keeps the requests of a shuffle proportional to its bytes, not to the workers squared. */
  static final long MIN_BYTES_PER_REQUEST = 24 << 10;

  /** A second wave of ordered tasks lets idle workers take over from slow ones. */
  private static final int ORDERED_WAVE_COUNT = 2;

  /** A core's share of worker memory, divided by this, bounds a driver's encoded input. */
  private static final int MEMORY_EXPANSION_FACTOR = 8;

  private record SizedSplit(
      SplitReference reference,
      long rowCount,
      long placementHash,
      @Nullable String preferredWorker) {}

  private final List<LiveWorker> workers;
  private final Set<String> workerNames;
  private final PlacementMap placement;
  private final long coreCount;
  private final int sizeFactor;

  /** Requires at least one worker. */
  TaskSizer(List<LiveWorker> workers, PlacementMap placement, int sizeFactor) {
    this.sizeFactor = sizeFactor;
    this.workers = workers;
    this.placement = placement;
    workerNames = workers.stream().map(LiveWorker::name).collect(Collectors.toSet());
    coreCount = workers.stream().mapToLong(LiveWorker::coreCount).sum();
  }

  long getCoreCount() {
    return coreCount;
  }

  /** Returns the largest driver count with which tasks fill the cores of every worker. */
  int getDriversPerTask() {
    return workers.stream().mapToInt(LiveWorker::coreCount).reduce(0, IntMath::gcd);
  }

  /**
   * Gives each task a contiguous run of splits and one driver, so that a result or a written table
   * keeps the order of its source.
   */
  StageLayout divideSplitsInOrder(JobPlan plan, List<Integer> scanIds) {
    return new StageLayout(cutSingleDriverTasks(listSplits(plan, scanIds), coreCount));
  }

  private List<TaskInput> cutSingleDriverTasks(List<SizedSplit> splits, long slotCount) {
    long taskCount =
        chooseDriverCount(
            sumRows(splits), MIN_DRIVER_ROWS, MAX_ORDERED_TASK_ROWS, ORDERED_WAVE_COUNT, slotCount);
    return cutSplits(splits, taskCount).stream().map(run -> createTask(run, 1)).toList();
  }

  /**
   * Gives each worker the splits that it owns.
   *
   * @param isRemote whether another worker than the owner would read a split over the network
   */
  StageLayout divideSplitsByWorker(
      JobPlan plan,
      List<Integer> scanIds,
      boolean isRemote,
      WorkloadClass workloadClass,
      @Nullable RowLimit rowLimit) {

    return divideByWorker(listSplits(plan, scanIds), isRemote, workloadClass, rowLimit);
  }

  /** Divides only the splits of one scan that have {@code splitIndexes}. */
  StageLayout divideSplitsByWorker(
      JobPlan plan,
      int scanId,
      BitSet splitIndexes,
      boolean isRemote,
      WorkloadClass workloadClass) {
    List<Split> splits = plan.getSplits(scanId);
    return divideByWorker(
        splitIndexes.stream()
            .mapToObj(index -> describeSplit(scanId, index, splits.get(index)))
            .toList(),
        isRemote,
        workloadClass,
        null);
  }

  /** With a {@code rowLimit}, it removes the samples from {@code splits}. */
  private StageLayout divideByWorker(
      List<SizedSplit> splits,
      boolean isRemote,
      WorkloadClass workloadClass,
      @Nullable RowLimit rowLimit) {
    List<TaskInput> tasks = new ArrayList<>();
    if (rowLimit != null && rowLimit.startsInWaves()) {
      // The first, last and middle split, in case a filter selects only old or only new rows.
      for (int i = 0; i < RowLimit.SAMPLE_TASK_COUNT && !splits.isEmpty(); i++) {
        SizedSplit sample = splits.remove(i == 0 ? 0 : (splits.size() - 1) / i);
        tasks.add(createTask(List.of(sample), rowLimit.hasFilter() ? getDriversPerTask() : 1));
      }
    }
    Map<Optional<String>, List<SizedSplit>> byWorker =
        splits.stream()
            .collect(Collectors.groupingBy(split -> Optional.ofNullable(split.preferredWorker())));
    long maxTaskCount = countUsefulDrivers(sumRows(splits));
    if (!isRemote && maxTaskCount < byWorker.size()) {
      List<SizedSplit> grouped = byWorker.values().stream().flatMap(List::stream).toList();
      cutSplits(grouped, maxTaskCount).forEach(run -> tasks.add(createTask(run, 1)));
      return new StageLayout(tasks);
    }
    List<List<TaskInput>> shares = new ArrayList<>();
    for (LiveWorker worker : workers) {
      List<SizedSplit> share = byWorker.get(Optional.of(worker.name()));
      if (share != null) {
        Collection<List<SizedSplit>> groups =
            isRemote && workloadClass == WorkloadClass.BATCH
                ? groupByOtherReplica(share, worker)
                : List.of(share);
        shares.add(
            groups.stream()
                .flatMap(
                    group -> cutShare(group, worker.coreCount(), workloadClass, !isRemote).stream())
                .toList());
      }
    }
    List<SizedSplit> unowned = byWorker.get(Optional.<String>empty());
    if (unowned != null) {
      int driversPerTask = getDriversPerTask();
      long shareCount = Math.min(countUsefulDrivers(sumRows(unowned)), coreCount / driversPerTask);
      cutSplits(unowned, shareCount)
          .forEach(share -> shares.add(cutShare(share, driversPerTask, workloadClass, true)));
    }
    // Each worker's first task precedes any second one, so that a wave spreads and the small are
    // last.
    for (int index = 0; !shares.isEmpty(); index++) {
      int taskCount = index + 1;
      shares.forEach(share -> tasks.add(share.get(taskCount - 1)));
      shares.removeIf(share -> share.size() == taskCount);
    }
    return new StageLayout(tasks.isEmpty() ? List.of(createTask(List.of(), 1)) : tasks);
  }

  /**
   * Returns groups whose tasks one other worker can take without reading from a peer, unless they
   * would be small. A batch job does not claim, so this is how its slow workers do less.
   */
  private Collection<List<SizedSplit>> groupByOtherReplica(
      List<SizedSplit> share, LiveWorker owner) {
    Map<String, List<SizedSplit>> groups = new TreeMap<>();
    for (SizedSplit split : share) {
      String other =
          placement.findReplica(split.placementHash(), name -> !name.equals(owner.name()));
      groups.computeIfAbsent(Strings.nullToEmpty(other), _ -> new ArrayList<>()).add(split);
    }
    return sumRows(share) / groups.size() >= owner.coreCount() * MAX_LAST_DRIVER_ROWS
        ? groups.values()
        : List.of(share);
  }

  static long getMaxTaskRows(WorkloadClass workloadClass, int driverCount) {
    long maxDriverRows =
        workloadClass == WorkloadClass.BATCH ? MAX_BATCH_DRIVER_ROWS : MAX_QUERY_DRIVER_ROWS;
    return Math.min(MAX_TASK_ROWS, driverCount * maxDriverRows);
  }

  /** Returns the tasks of the first, last and middle split; see {@link RowLimit}. */
  List<TaskInput> createSampleTasks(JobPlan plan, int scanId, RowLimit rowLimit) {
    List<Split> splits = plan.getSplits(scanId);
    return IntStream.of(0, splits.size() - 1, (splits.size() - 1) / 2)
        .distinct()
        .mapToObj(index ->
            createTask(
                List.of(describeSplit(scanId, index, splits.get(index))),
                rowLimit.hasFilter() ? getDriversPerTask() : 1))
        .toList();
  }

  private List<TaskInput> cutShare(
      List<SizedSplit> share, int maxDriverCount, WorkloadClass workloadClass, boolean hasTail) {
    long maxRows = getMaxTaskRows(workloadClass, maxDriverCount);
    long maxLastRows =
        hasTail && (workers.size() > 1 || sizeFactor > 1)
            ? maxDriverCount * MAX_LAST_DRIVER_ROWS / sizeFactor
            : maxRows;
    long remainingRows = sumRows(share);
    List<TaskInput> tasks = new ArrayList<>();
    for (int start = 0; start < share.size(); ) {
      double targetRows =
          Math.min(
              (double) maxRows,
              remainingRows * (remainingRows > maxLastRows ? 1 - TAIL_FRACTION : 1));
      int end = start;
      long rowCount = 0;
      do {
        rowCount += share.get(end++).rowCount();
      } while (end < share.size() && rowCount + share.get(end).rowCount() / 2.0 <= targetRows);
      tasks.add(createTask(share.subList(start, end), maxDriverCount));
      remainingRows -= rowCount;
      start = end;
    }
    return tasks;
  }

  private TaskInput createTask(List<SizedSplit> splits, int maxDriverCount) {
    return new TaskInput(
        splits.stream().map(SizedSplit::reference).toList(),
        0,
        0,
        splits.isEmpty() ? null : splits.get(splits.size() / 2).preferredWorker(),
        null,
        Math.clamp(countUsefulDrivers(sumRows(splits)), 1, maxDriverCount),
        0);
  }

  private long countUsefulDrivers(long rowCount) {
    return rowCount / Math.ceilDiv(MIN_DRIVER_ROWS, sizeFactor);
  }

  private static long sumRows(List<SizedSplit> splits) {
    return splits.stream().mapToLong(SizedSplit::rowCount).reduce(0, LongMath::saturatedAdd);
  }

  StageLayout divideRanges(JobPlan plan, RangePartitioning ranges, List<Integer> scanIds) {
    return RangeLayouts.divideRanges(plan, ranges, scanIds, workers);
  }

  private List<SizedSplit> listSplits(JobPlan plan, List<Integer> scanIds) {
    List<SizedSplit> splits = new ArrayList<>();
    for (int scanId : scanIds) {
      List<Split> scanSplits = plan.getSplits(scanId);
      for (int i = 0; i < scanSplits.size(); i++) {
        splits.add(describeSplit(scanId, i, scanSplits.get(i)));
      }
    }
    return splits;
  }

  private SizedSplit describeSplit(int scanId, int index, Split split) {
    return new SizedSplit(
        new SplitReference(scanId, index),
        Math.max(1, split.estimateRowCount()),
        split instanceof Split.File ? split.getPlacementHash() : 0,
        split instanceof Split.File ? selectWorker(split.getPlacementHash()) : null);
  }

  /** Returns the first available replica. Any worker can read a shard that has none. */
  private String selectWorker(long placementHash) {
    String replica = placement.findReplica(placementHash, workerNames::contains);
    return replica != null
        ? replica
        : workers.get(Math.floorMod(placementHash, workers.size())).name();
  }

  private static List<List<SizedSplit>> cutSplits(List<SizedSplit> splits, long runCount) {
    List<List<SizedSplit>> runs = new ArrayList<>();
    int start = 0;
    for (int end : cutEvenly(splits.stream().mapToLong(SizedSplit::rowCount).toArray(), runCount)) {
      runs.add(splits.subList(start, end));
      start = end;
    }
    return runs;
  }

  /**
   * Divides partitions between as few tasks as have {@code driverCount} drivers in all.
   *
   * @param partitionBytes the sizes of the partitions from {@code firstPartition} on
   * @param inputHolder the worker with the most input, where a single task runs
   */
  static List<TaskInput> dividePartitions(
      long[] partitionBytes,
      int firstPartition,
      long driverCount,
      int driversPerTask,
      @Nullable String inputHolder) {
    long usefulCount = Math.min(driverCount, partitionBytes.length);
    int[] ends = cutEvenly(partitionBytes, Math.ceilDiv(usefulCount, driversPerTask));
    int taskDriverCount = Math.clamp(Math.ceilDiv(usefulCount, ends.length), 1, driversPerTask);
    List<TaskInput> tasks = new ArrayList<>();
    int start = 0;
    for (int end : ends) {
      tasks.add(
          new TaskInput(
              List.of(),
              firstPartition + start,
              firstPartition + end,
              ends.length == 1 ? inputHolder : null,
              null,
              Math.min(taskDriverCount, end - start),
              Arrays.stream(partitionBytes, start, end).sum()));
      start = end;
    }
    return tasks;
  }

  /**
   * {@code holderCount} workers store or relay the input, and each driver sends a request to each
   * of them.
   */
  long choosePartitionDriverCount(long totalBytes, int holderCount) {
    long memoryPerCore =
        workers.stream()
            .mapToLong(worker -> worker.memoryBytes() / worker.coreCount())
            .min()
            .orElseThrow();
    long maxBytes =
        Math.clamp(memoryPerCore / MEMORY_EXPANSION_FACTOR, MIN_DRIVER_BYTES, MAX_DRIVER_BYTES);
    long minBytes =
        Math.max(MIN_DRIVER_BYTES, Math.min(holderCount * MIN_BYTES_PER_REQUEST, maxBytes / 2));
    return chooseDriverCount(totalBytes, minBytes, maxBytes, 1, coreCount);
  }

  /**
   * Beyond one driver per slot, the count is whole waves, so that no slot idles during the last
   * one.
   */
  private long chooseDriverCount(
      long totalSize, long minSize, long maxSize, int minWaveCount, long slotCount) {
    long maxDriverCount = totalSize / Math.ceilDiv(minSize, sizeFactor);
    if (maxDriverCount < slotCount) {
      return maxDriverCount;
    }
    long waveCount = Math.max(minWaveCount, Math.ceilDiv(totalSize, maxSize * slotCount));
    return Math.min(waveCount, maxDriverCount / slotCount) * slotCount;
  }

  /** Returns the end indexes of one to {@code runCount} contiguous runs of about equal weight. */
  static int[] cutEvenly(long[] weights, long runCount) {
    IntStream.Builder ends = IntStream.builder();
    double remainingWeight = Arrays.stream(weights).asDoubleStream().sum();
    long remainingRuns = runCount;
    double runWeight = 0;
    for (int i = 0; i < weights.length; i++) {
      if (remainingRuns > 1
          && runWeight > 0
          && weights[i] > 0
          && runWeight + weights[i] / 2.0 > remainingWeight / remainingRuns) {
        ends.add(i);
        remainingWeight -= runWeight;
        remainingRuns--;
        runWeight = 0;
      }
      runWeight += weights[i];
    }
    return ends.add(weights.length).build().toArray();
  }
}
