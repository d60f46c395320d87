package io.crossdock.sql.optimizer.rule;

import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Limit;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TopN;

/** Moves limits below projections, and replaces a sort under a small limit by a top-N. */
public final class LimitPushdown {
  /** A top-N keeps its rows in memory, whereas a sort can spill. */
  public static final long MAX_TOP_ROW_COUNT = 100_000;

  private LimitPushdown() {}

  public static PlanNode pushLimits(PlanNode plan) {
    PlanNode node = plan.mapInputs(LimitPushdown::pushLimits);
    return node instanceof Limit limit
        ? pushLimit(limit.input(), limit.offset(), limit.count())
        : node;
  }

  private static PlanNode pushLimit(PlanNode input, long offset, long count) {
    if (input instanceof Project project) {
      return new Project(pushLimit(project.input(), offset, count), project.assignments());
    }
    if (input instanceof Sort sort && count > 0 && count <= MAX_TOP_ROW_COUNT - offset) {
      TopN topN = new TopN(sort.input(), sort.keys(), offset + count);
      return offset == 0 ? topN : new Limit(topN, offset, count);
    }
    return new Limit(input, offset, count);
  }
}
