package io.crossdock.master.query;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.crossdock.master.cluster.LiveWorker;
import io.crossdock.master.query.StageLayout.SplitReference;
import io.crossdock.master.query.StageLayout.TaskInput;
import io.crossdock.plan.RangePartitioning;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  private static final HashFunction HASH = Hashing.farmHashFingerprint64();

  private record SizedSplit(
      SplitReference reference, long rowCount, @Nullable String preferredWorker) {}

  private final List<LiveWorker> workers;
  private final long[] workerHashes;
  private final long coreCount;
  private final int sizeFactor;

  /** Requires at least one worker. */
  TaskSizer(List<LiveWorker> workers, int sizeFactor) {
    this.sizeFactor = sizeFactor;
    this.workers = workers;
    workerHashes =
        workers.stream()
            .mapToLong(worker -> HASH.hashUnencodedChars(worker.name()).asLong())
            .toArray();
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
    return new StageLayout(cutSplits(splits, coreCount));
  }

  /**
   * Like {@link #divideSplits}, but all splits of a task prefer the same worker. The tasks are less
   * even, which costs less than reading a split from a remote blob store.
   */
  StageLayout divideSplitsByWorker(JobPlan plan, List<Integer> scanIds) {
    Map<Optional<String>, List<SizedSplit>> byWorker =
        listSplits(plan, scanIds).stream()
            .collect(Collectors.groupingBy(split -> Optional.ofNullable(split.preferredWorker())));
    List<TaskInput> tasks = new ArrayList<>();
    for (LiveWorker worker : workers) {
      List<SizedSplit> splits = byWorker.get(Optional.of(worker.name()));
      if (splits != null) {
        tasks.addAll(cutSplits(splits, worker.coreCount()));
      }
    }
    List<SizedSplit> unplacedSplits = byWorker.get(Optional.<String>empty());
    if (unplacedSplits != null) {
      tasks.addAll(cutSplits(unplacedSplits, coreCount));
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
        splits.add(
            new SizedSplit(
                new SplitReference(scanId, i),
                Math.max(1, estimateRows(split)),
                findPreferredWorker(split)));
      }
    }
    return splits;
  }

  private List<TaskInput> cutSplits(List<SizedSplit> splits, long slotCount) {
    long[] rowCounts = splits.stream().mapToLong(SizedSplit::rowCount).toArray();
    long taskCount =
        chooseTaskCount(
            Arrays.stream(rowCounts).sum(),
            MIN_TASK_ROWS,
            MAX_TASK_ROWS,
            SCAN_WAVE_COUNT,
            slotCount);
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
    return workerName.equals(findPreferredWorker(split));
  }

  /** Rendezvous hashing: a change of membership moves only the splits of the changed worker. */
  private @Nullable String findPreferredWorker(Split split) {
    if (!(split instanceof Split.File(FileSplit file))) {
      return null;
    }
    long splitHash = HASH.hashUnencodedChars(file.path()).asLong() + file.startOffset();
    int bestIndex = 0;
    long bestScore = Long.MIN_VALUE;
    for (int i = 0; i < workerHashes.length; i++) {
      long score = (splitHash ^ workerHashes[i]) * 0x9E3779B97F4A7C15L;
      score = (score ^ (score >>> 32)) * 0xD6E8FEB86659FD93L;
      if (score > bestScore) {
        bestScore = score;
        bestIndex = i;
      }
    }
    return workers.get(bestIndex).name();
  }
}
