package io.crossdock.protocol;

import io.crossdock.plan.OperatorMetrics;
import java.util.List;

/**
 * The counters of one attempt. {@code blockedNanos} is the time spent waiting for disk, network or
 * memory.
 *
 * @param operators by plan node, in pre-order; empty unless the job is profiled
 */
public record TaskMetrics(
    long inputRowCount,
    long outputRowCount,
    long outputBytes,
    long spilledBytes,
    long cpuNanos,
    long blockedNanos,
    long elapsedNanos,
    List<OperatorMetrics> operators) {

  public TaskMetrics(
      long inputRowCount,
      long outputRowCount,
      long outputBytes,
      long spilledBytes,
      long cpuNanos,
      long blockedNanos,
      long elapsedNanos) {
    this(
        inputRowCount,
        outputRowCount,
        outputBytes,
        spilledBytes,
        cpuNanos,
        blockedNanos,
        elapsedNanos,
        List.of());
  }
}
