package io.crossdock.master.query;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.crossdock.master.cluster.LiveWorker;
import io.crossdock.master.query.StageLayout.SplitReference;
import io.crossdock.master.query.StageLayout.TaskInput;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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
    if (!keepsOrder) {
      splits.sort(
          Comparator.comparing(
              SizedSplit::preferredWorker, Comparator.nullsFirst(Comparator.naturalOrder())));
    }
    long[] rowCounts = splits.stream().mapToLong(SizedSplit::rowCount).toArray();
    long totalRows = Arrays.stream(rowCounts).sum();
    List<TaskInput> tasks = new ArrayList<>();
    int start = 0;
    for (int end :
        cutEvenly(
            rowCounts, chooseTaskCount(totalRows, MIN_TASK_ROWS, MAX_TASK_ROWS, SCAN_WAVE_COUNT))) {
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
    return new StageLayout(tasks);
  }

  /**
   * Lays out a stage that divides partitions.
   *
   * @param inputHolder the worker with the most input, where a stage of one task runs
   */
  StageLayout dividePartitions(long[] partitionBytes, @Nullable String inputHolder) {
    int[] ends =
        cutEvenly(partitionBytes, choosePartitionTaskCount(Arrays.stream(partitionBytes).sum()));
    List<TaskInput> tasks = new ArrayList<>();
    int start = 0;
    for (int end : ends) {
      tasks.add(new TaskInput(List.of(), start, end, ends.length == 1 ? inputHolder : null, null));
      start = end;
    }
    return new StageLayout(tasks);
  }

  long choosePartitionTaskCount(long totalBytes) {
    long memoryPerCore =
        workers.stream()
            .mapToLong(worker -> worker.memoryBytes() / worker.coreCount())
            .min()
            .orElseThrow();
    long maxBytes =
        Math.clamp(memoryPerCore / MEMORY_EXPANSION_FACTOR, MIN_TASK_BYTES, MAX_TASK_BYTES);
    return chooseTaskCount(totalBytes, MIN_TASK_BYTES, maxBytes, 1);
  }

  /**
   * Beyond one task per core, the count is whole waves, so that no core idles during the last one.
   */
  private long chooseTaskCount(
      long totalSize, long minTaskSize, long maxTaskSize, int minWaveCount) {
    long maxTaskCount = totalSize / Math.ceilDiv(minTaskSize, sizeFactor);
    if (maxTaskCount < coreCount) {
      return maxTaskCount;
    }
    long waveCount = Math.max(minWaveCount, Math.ceilDiv(totalSize, maxTaskSize * coreCount));
    return Math.min(waveCount, maxTaskCount / coreCount) * coreCount;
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
