package io.crossdock.plan;

/**
 * What the operators of one plan node did, for EXPLAIN ANALYZE.
 *
 * @param instanceCount 0 if the node never ran, or ran inside its parent's operator
 * @param busyNanos the time on a scheduler thread, including that of the node's inputs
 */
public record OperatorMetrics(long instanceCount, long outputRowCount, long busyNanos) {
  public static final OperatorMetrics ZERO = new OperatorMetrics(0, 0, 0);

  public OperatorMetrics addMetrics(OperatorMetrics other) {
    return new OperatorMetrics(
        instanceCount + other.instanceCount,
        outputRowCount + other.outputRowCount,
        busyNanos + other.busyNanos);
  }
}
