package io.crossdock.plan;

import static java.util.Objects.requireNonNullElseGet;

import java.util.IdentityHashMap;
import java.util.List;

/**
 * What the operators of one plan node did, for EXPLAIN ANALYZE.
 *
 * @param instanceCount 0 if the node never ran, or ran inside its parent's operator
 * @param busyNanos the time on a scheduler thread, including that of the node's inputs
 * @param waitNanos the time from each block of the node or of its inputs until the next call
 */
public record OperatorMetrics(
    long instanceCount, long outputRowCount, long busyNanos, long waitNanos) {
  public static final OperatorMetrics ZERO = new OperatorMetrics(0, 0, 0, 0);

  public OperatorMetrics addMetrics(OperatorMetrics other) {
    return new OperatorMetrics(
        instanceCount + other.instanceCount,
        outputRowCount + other.outputRowCount,
        busyNanos + other.busyNanos,
        waitNanos + other.waitNanos);
  }

  /**
   * Returns the metrics of the nodes that ran, without the times of their inputs. {@code metrics}
   * is in pre-order.
   */
  public static IdentityHashMap<PlanNode, OperatorMetrics> computeOwnMetrics(
      PlanNode root, List<OperatorMetrics> metrics) {
    IdentityHashMap<PlanNode, OperatorMetrics> totals = new IdentityHashMap<>();
    List<PlanNode> nodes = root.findNodes(PlanNode.class);
    for (int index = 0; index < Math.min(nodes.size(), metrics.size()); index++) {
      if (metrics.get(index).instanceCount > 0) {
        totals.put(nodes.get(index), metrics.get(index));
      }
    }
    IdentityHashMap<PlanNode, OperatorMetrics> own = new IdentityHashMap<>();
    totals.forEach((node, total) -> {
      OperatorMetrics inputs = sumInputs(node, totals);
      own.put(
          node,
          new OperatorMetrics(
              total.instanceCount,
              total.outputRowCount,
              Math.max(0, total.busyNanos - inputs.busyNanos),
              Math.max(0, total.waitNanos - inputs.waitNanos)));
    });
    return own;
  }

  private static OperatorMetrics sumInputs(
      PlanNode node, IdentityHashMap<PlanNode, OperatorMetrics> totals) {
    return node.getInputs().stream()
        .map(input -> requireNonNullElseGet(totals.get(input), () -> sumInputs(input, totals)))
        .reduce(ZERO, OperatorMetrics::addMetrics);
  }
}
