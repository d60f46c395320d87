package io.crossdock.scheduler.stage;

import io.crossdock.protocol.TaskMetrics;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Each worker's totals in each stage of one job. Its size does not depend on the task count. */
final class StageWorkers {
  /** The times are values of {@link System#nanoTime}. */
  private static final class Totals {
    long taskCount;
    long inputRowCount;
    long outputRowCount;
    long outputBytes;
    long spilledBytes;
    long cpuNanos;
    long blockedNanos;
    long startNanos;
    long endNanos;
  }

  private final String jobId;
  private final Instant originTime;
  private final long originNanos;
  private final Map<Integer, Map<String, Totals>> totalsByStageAndWorker = new TreeMap<>();

  /** {@code originTime} and {@code originNanos} are the same instant on the two clocks. */
  StageWorkers(String jobId, Instant originTime, long originNanos) {
    this.jobId = jobId;
    this.originTime = originTime;
    this.originNanos = originNanos;
  }

  /** Adds an attempt whose report arrived at {@code nowNanos}. */
  void addAttempt(int stageId, String workerName, TaskMetrics metrics, long nowNanos) {
    Totals totals =
        totalsByStageAndWorker
            .computeIfAbsent(stageId, _ -> new HashMap<>())
            .computeIfAbsent(workerName, _ -> new Totals());
    long startNanos = nowNanos - metrics.elapsedNanos();
    if (totals.taskCount++ == 0 || startNanos - totals.startNanos < 0) {
      totals.startNanos = startNanos;
    }
    totals.endNanos = nowNanos;
    totals.inputRowCount += metrics.inputRowCount();
    totals.outputRowCount += metrics.outputRowCount();
    totals.outputBytes += metrics.outputBytes();
    totals.spilledBytes += metrics.spilledBytes();
    totals.cpuNanos += metrics.cpuNanos();
    totals.blockedNanos += metrics.blockedNanos();
  }

  List<StageWorkerRow> listRows() {
    return totalsByStageAndWorker.keySet().stream()
        .flatMap(stageId -> listRows(stageId).stream())
        .toList();
  }

  List<StageWorkerRow> listRows(int stageId) {
    return totalsByStageAndWorker.getOrDefault(stageId, Map.of()).entrySet().stream()
        .map(entry -> createRow(stageId, entry.getKey(), entry.getValue()))
        .toList();
  }

  private StageWorkerRow createRow(int stageId, String workerName, Totals totals) {
    return new StageWorkerRow(
        jobId,
        stageId,
        workerName,
        totals.taskCount,
        totals.inputRowCount,
        totals.outputRowCount,
        totals.outputBytes,
        totals.spilledBytes,
        TimeUnit.NANOSECONDS.toMillis(totals.cpuNanos),
        TimeUnit.NANOSECONDS.toMillis(totals.blockedNanos),
        originTime.plusNanos(totals.startNanos - originNanos),
        originTime.plusNanos(totals.endNanos - originNanos));
  }
}
