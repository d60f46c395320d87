package io.crossdock.scheduler.stage;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * When the workers finished a stage, and how the last one differs. The components other than {@code
 * workerCount} are null until an attempt has finished.
 *
 * @param p50FinishedAt the time by which half of the workers had finished their last attempt
 * @param lastWorkerRowRatio the last worker's input rows divided by the workers' median; null if
 *     that is 0
 * @param lastWorkerCpuRatio the same for the CPU time
 */
public record StageTail(
    int workerCount,
    @Nullable Instant startedAt,
    @Nullable Instant p50FinishedAt,
    @Nullable Instant p90FinishedAt,
    @Nullable Instant finishedAt,
    @Nullable String lastWorker,
    @Nullable Double lastWorkerRowRatio,
    @Nullable Double lastWorkerCpuRatio) {

  static StageTail summarizeWorkers(List<StageWorkerRow> workers) {
    if (workers.isEmpty()) {
      return new StageTail(0, null, null, null, null, null, null, null);
    }
    List<StageWorkerRow> byEnd =
        workers.stream().sorted(Comparator.comparing(StageWorkerRow::finishedAt)).toList();
    return new StageTail(
        byEnd.size(),
        byEnd.stream().map(StageWorkerRow::startedAt).min(Comparator.naturalOrder()).orElseThrow(),
        getPercentile(byEnd, 50).finishedAt(),
        getPercentile(byEnd, 90).finishedAt(),
        byEnd.getLast().finishedAt(),
        byEnd.getLast().workerName(),
        divideLastByMedian(byEnd, StageWorkerRow::inputRowCount),
        divideLastByMedian(byEnd, StageWorkerRow::cpuMs));
  }

  private static <T> T getPercentile(List<T> sortedValues, int percentage) {
    return sortedValues.get(Math.ceilDiv(sortedValues.size() * percentage, 100) - 1);
  }

  private static @Nullable Double divideLastByMedian(
      List<StageWorkerRow> workers, ToLongFunction<StageWorkerRow> column) {
    long median = getPercentile(workers.stream().map(column::applyAsLong).sorted().toList(), 50);
    return median == 0 ? null : (double) column.applyAsLong(workers.getLast()) / median;
  }
}
