package io.crossdock.scheduler.stage;

import com.google.common.collect.Streams;
import io.crossdock.plan.OperatorMetrics;
import io.crossdock.protocol.TaskMetrics;
import java.util.List;
import java.util.Locale;

/**
 * Totals over the successful attempts of a stage, and those that ran when their job failed or was
 * cancelled.
 */
public record StageMetrics(
    long attemptCount,
    long inputRowCount,
    long outputRowCount,
    long outputBytes,
    long spilledBytes,
    long cpuNanos,
    long blockedNanos,
    long maxElapsedNanos,
    long maxInputRowCount,
    List<OperatorMetrics> operators) {
  static final StageMetrics ZERO = new StageMetrics(0, 0, 0, 0, 0, 0, 0, 0, 0, List.of());

  StageMetrics addAttempt(TaskMetrics metrics) {
    return new StageMetrics(
        attemptCount + 1,
        inputRowCount + metrics.inputRowCount(),
        outputRowCount + metrics.outputRowCount(),
        outputBytes + metrics.outputBytes(),
        spilledBytes + metrics.spilledBytes(),
        cpuNanos + metrics.cpuNanos(),
        blockedNanos + metrics.blockedNanos(),
        Math.max(maxElapsedNanos, metrics.elapsedNanos()),
        Math.max(maxInputRowCount, metrics.inputRowCount()),
        operators.isEmpty()
            ? metrics.operators()
            : metrics.operators().isEmpty()
                ? operators
                : Streams.zip(
                        operators.stream(),
                        metrics.operators().stream(),
                        OperatorMetrics::addMetrics)
                    .toList());
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "tasks=%d input_rows=%d output_rows=%d output_bytes=%d spilled_bytes=%d cpu=%.1fms blocked=%.1fms slowest_task=%.1fms max_task_input_rows=%d",
        attemptCount,
        inputRowCount,
        outputRowCount,
        outputBytes,
        spilledBytes,
        cpuNanos / 1e6,
        blockedNanos / 1e6,
        maxElapsedNanos / 1e6,
        maxInputRowCount);
  }
}
