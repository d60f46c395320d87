package io.crossdock.execution.operator;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns each input batch once per projection. */
public final class ExpandOperator extends TransformOperator {
  private final List<FilterProjectOperator> projections;
  private int projectionIndex;

  public ExpandOperator(PlanNode.Expand node, EvaluationContext context) {
    projections =
        node.projections().stream()
            .map(outputs ->
                new FilterProjectOperator(node.input().getOutputColumns(), null, outputs, context))
            .toList();
  }

  @Override
  protected @Nullable RowBatch transformBatch(RowBatch batch) {
    FilterProjectOperator projection = projections.get(projectionIndex++);
    if (projectionIndex == projections.size()) {
      projectionIndex = 0;
      releaseInput();
    }
    return projection.transformBatch(batch);
  }
}
