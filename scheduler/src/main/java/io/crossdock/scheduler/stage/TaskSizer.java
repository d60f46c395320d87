package io.crossdock.scheduler.stage;

import io.crossdock.metastore.job.StageLayout;
import io.crossdock.metastore.job.StageLayout.SplitReference;
import io.crossdock.metastore.job.StageLayout.TaskInput;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.storage.CachePlacement;
import io.crossdock.storage.CachePlacement.Owners;
import io.crossdock.storage.FeatureFlag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a stage's input into enough tasks for all cores, but none too small to pay its overhead.
 */
final class TaskSizer {
  static final long MIN_TASK_ROWS = 100_000;
  static final long MAX_TASK_ROWS = 4_000_000;
  static final long MIN_TASK_BYTES = 96 << 10;
  static final long MAX_TASK_BYTES = 256 << 20;

  /** Keeps the requests of a shuffle proportional to its bytes, not to the workers squared. */
  private static final long MIN_BYTES_PER_REQUEST = 24 << 10;

  /** A second wave of scan tasks lets idle workers take over from slow ones. */
  private static final int SCAN_WAVE_COUNT = 2;

  /** A core's share of worker memory, divided by this, bounds a task's encoded input. */
  private static final int MEMORY_EXPANSION_FACTOR = 8;

  /** Remote splits stay on their owners, so a second wave would only add tasks. */
  private static final int OWNED_SCAN_WAVE_COUNT = 1;

  private static final long MIN_OWNED_TASK_ROWS = 250_000;

  private record SizedSplit(
      SplitReference reference,
      long rowCount,
      @Nullable Owners owners,
      @Nullable String preferredWorker) {}

  private final List<LiveWorker> workers;
  private final CachePlacement placement;
  private final long coreCount;
  private final int sizeFactor;

  /** Requires at least one worker. */
  TaskSizer(List<LiveWorker> workers, int sizeFactor) {
    this.sizeFactor = sizeFactor;
    this.workers = workers;
    placement = new CachePlacement(workers.stream().map(LiveWorker::name).toList());
    coreCount = workers.stream().mapToLong(LiveWorker::coreCount).sum();
  }

  /**
   * Lays out a stage that divides splits.
   *
   * @param keepsOrder whether each task gets a contiguous run of splits, so that a result or a
   *     written table keeps the order of its source. Otherwise the splits are first grouped by
   *     preferred worker
   */
  StageLayout divideSplits(JobPlan plan, List<Integer> scanIds, boolean keepsOrder) {
    List<SizedSplit> splits = listSplits(plan, scanIds);
    if (!keepsOrder) {
      splits.sort(
          Comparator.comparing(
              SizedSplit::preferredWorker, Comparator.nullsFirst(Comparator.naturalOrder())));
    }
    return new StageLayout(cutSplits(splits, MIN_TASK_ROWS, SCAN_WAVE_COUNT, coreCount));
  }

  /**
   * Like {@link #divideSplits}, but a task has only splits that its preferred worker owns, so that
   * it reads no remote file over the network.
   */
  StageLayout divideSplitsByWorker(JobPlan plan, List<Integer> scanIds) {
    Map<Optional<String>, List<SizedSplit>> byWorker =
        balanceSplits(listSplits(plan, scanIds)).stream()
            .collect(Collectors.groupingBy(split -> Optional.ofNullable(split.preferredWorker())));
    List<TaskInput> tasks = new ArrayList<>();
    for (LiveWorker worker : workers) {
      List<SizedSplit> splits = byWorker.get(Optional.of(worker.name()));
      if (splits != null) {
        tasks.addAll(
            cutSplits(splits, MIN_OWNED_TASK_ROWS, OWNED_SCAN_WAVE_COUNT, worker.coreCount()));
      }
    }
    List<SizedSplit> unplacedSplits = byWorker.get(Optional.<String>empty());
    if (unplacedSplits != null) {
      tasks.addAll(cutSplits(unplacedSplits, MIN_TASK_ROWS, SCAN_WAVE_COUNT, coreCount));
    }
    return new StageLayout(tasks);
  }

  StageLayout divideRanges(JobPlan plan, RangePartitioning ranges, List<Integer> scanIds) {
    return RangeLayouts.divideRanges(plan, ranges, scanIds, workers);
  }

  private List<SizedSplit> listSplits(JobPlan plan, List<Integer> scanIds) {
    List<SizedSplit> splits = new ArrayList<>();
    for (int scanId : scanIds) {
      List<Split> scanSplits = plan.getSplits(scanId);
      for (int i = 0; i < scanSplits.size(); i++) {
        Split split = scanSplits.get(i);
        Owners owners = findOwners(split);
        splits.add(
            new SizedSplit(
                new SplitReference(scanId, i),
                Math.max(1, estimateRows(split)),
                owners,
                owners == null ? null : workers.get(owners.firstIndex()).name()));
      }
    }
    return splits;
  }

  /** Returns the splits in the same order, some of them with their second owner as preference. */
  private List<SizedSplit> balanceSplits(List<SizedSplit> splits) {
    if (!FeatureFlag.SCAN_BALANCING.isEnabled()) {
      return splits;
    }
    SplitBalancer balancer =
        new SplitBalancer(workers.stream().mapToInt(LiveWorker::coreCount).toArray());
    for (int i = 0; i < splits.size(); i++) {
      Owners owners = splits.get(i).owners();
      if (owners != null) {
        balancer.addSplit(i, splits.get(i).rowCount(), owners);
      }
    }
    List<SizedSplit> balanced = new ArrayList<>(splits);
    for (int index : balancer.selectMovedSplits()) {
      SizedSplit split = splits.get(index);
      String secondOwner = workers.get(Objects.requireNonNull(split.owners()).secondIndex()).name();
      balanced.set(
          index, new SizedSplit(split.reference(), split.rowCount(), split.owners(), secondOwner));
    }
    return balanced;
  }

  private List<TaskInput> cutSplits(
      List<SizedSplit> splits, long minTaskRows, int minWaveCount, long slotCount) {
    long[] rowCounts = splits.stream().mapToLong(SizedSplit::rowCount).toArray();
    long taskCount =
        chooseTaskCount(
            Arrays.stream(rowCounts).sum(), minTaskRows, MAX_TASK_ROWS, minWaveCount, slotCount);
    List<TaskInput> tasks = new ArrayList<>();
    int start = 0;
    for (int end : cutEvenly(rowCounts, taskCount)) {
      List<SizedSplit> run = splits.subList(start, end);
      tasks.add(
          new TaskInput(
              run.stream().map(SizedSplit::reference).toList(),
              0,
              0,
              run.isEmpty() ? null : run.get(run.size() / 2).preferredWorker(),
              null));
      start = end;
    }
    return tasks;
  }

  /**
   * Lays out a stage that divides partitions.
   *
   * @param inputHolder the worker with the most input, where a stage of one task runs
   */
  static StageLayout dividePartitions(
      long[] partitionBytes, long taskCount, @Nullable String inputHolder) {
    int[] ends = cutEvenly(partitionBytes, taskCount);
    List<TaskInput> tasks = new ArrayList<>();
    int start = 0;
    for (int end : ends) {
      tasks.add(new TaskInput(List.of(), start, end, ends.length == 1 ? inputHolder : null, null));
      start = end;
    }
    return new StageLayout(tasks);
  }

  /** {@code holderCount} workers store the input, and each task sends a request to each of them. */
  long choosePartitionTaskCount(long totalBytes, int holderCount) {
    long memoryPerCore =
        workers.stream()
            .mapToLong(worker -> worker.memoryBytes() / worker.coreCount())
            .min()
            .orElseThrow();
    long maxBytes =
        Math.clamp(memoryPerCore / MEMORY_EXPANSION_FACTOR, MIN_TASK_BYTES, MAX_TASK_BYTES);
    long minBytes =
        Math.max(MIN_TASK_BYTES, Math.min(holderCount * MIN_BYTES_PER_REQUEST, maxBytes / 2));
    return chooseTaskCount(totalBytes, minBytes, maxBytes, 1, coreCount);
  }

  /**
   * Beyond one task per slot, the count is whole waves, so that no slot idles during the last one.
   */
  private long chooseTaskCount(
      long totalSize, long minTaskSize, long maxTaskSize, int minWaveCount, long slotCount) {
    long maxTaskCount = totalSize / Math.ceilDiv(minTaskSize, sizeFactor);
    if (maxTaskCount < slotCount) {
      return maxTaskCount;
    }
    long waveCount = Math.max(minWaveCount, Math.ceilDiv(totalSize, maxTaskSize * slotCount));
    return Math.min(waveCount, maxTaskCount / slotCount) * slotCount;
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

  private static long estimateRows(Split split) {
    return switch (split) {
      case Split.File(FileSplit file) -> file.rowCount();
      case Split.Kafka kafka -> kafka.endOffset() - kafka.startOffset();
      case Split.Series series -> series.count();
    };
  }

  boolean isPreferred(Split split, String workerName) {
    Owners owners = findOwners(split);
    return owners != null && workers.get(owners.firstIndex()).name().equals(workerName);
  }

  private @Nullable Owners findOwners(Split split) {
    return split instanceof Split.File(FileSplit file)
        ? placement.findOwners(file.path(), file.startOffset())
        : null;
  }
}
