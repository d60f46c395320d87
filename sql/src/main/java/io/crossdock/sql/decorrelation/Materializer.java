package io.crossdock.sql.decorrelation;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import java.util.List;

/** Marks the subplans of one statement that are computed once for all their copies. */
public final class Materializer {
  private int nextId;

  public int createId() {
    return nextId++;
  }

  /** Returns a plan with the columns of {@code node}, whose copies all return the same rows. */
  public PlanNode prepareForCopies(PlanNode node) {
    return node instanceof PlanNode.Materialize || Repeatability.isRepeatable(node)
        ? node
        : materializeRows(node);
  }

  /** Like {@link #prepareForCopies}, but a repeatable plan is also computed once. */
  public PlanNode materializeRows(PlanNode node) {
    return createReference(createId(), node);
  }

  /** Returns a reference to the rows {@code id}, which {@code node} computes, in their order. */
  public static PlanNode createReference(int id, PlanNode node) {
    PlanNode reference = new PlanNode.Materialize(id, node, node.getOutputColumns());
    List<SortKey> order = LogicalNodes.findOrder(node);
    return order.isEmpty() ? reference : new PlanNode.Sort(reference, order);
  }
}
