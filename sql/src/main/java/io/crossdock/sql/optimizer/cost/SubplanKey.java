package io.crossdock.sql.optimizer.cost;

import io.crossdock.plan.PlanNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Identifies the rows of a subplan in all plans of one statement, whatever their join orders.
 *
 * @param stepCount the aggregations, limits and expansions in the subplan, which tell it from its
 *     inputs that have the same scans
 */
public record SubplanKey(Set<Integer> scanIds, int stepCount) {
  public static SubplanKey of(PlanNode node) {
    if (node instanceof PlanNode.TableScan scan) {
      return new SubplanKey(Set.of(scan.scanId()), 0);
    }
    SubplanKey inputs = combineKeys(node.getInputs().stream().map(SubplanKey::of).toList());
    boolean isStep =
        switch (node) {
          case PlanNode.Aggregate aggregate -> !aggregate.step().outputsStates();
          case PlanNode.Limit _, PlanNode.Unnest _, PlanNode.Expand _ -> true;
          default -> false;
        };
    return isStep ? new SubplanKey(inputs.scanIds, inputs.stepCount + 1) : inputs;
  }

  /** Returns the key of a join or union of the subplans. */
  public static SubplanKey combineKeys(List<SubplanKey> keys) {
    return new SubplanKey(
        keys.stream().flatMap(key -> key.scanIds.stream()).collect(Collectors.toSet()),
        keys.stream().mapToInt(SubplanKey::stepCount).sum());
  }

  boolean includesSubplan(SubplanKey other) {
    return stepCount >= other.stepCount && scanIds.containsAll(other.scanIds);
  }
}
