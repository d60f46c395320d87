package io.crossdock.execution.operator;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.Projection;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import java.util.List;

/** Returns each input batch once per projection. */
public final class ExpandOperator extends TransformOperator {
  private final List<Projection> projections;
  private int projectionIndex;
  private int nextRow;

  public ExpandOperator(PlanNode.Expand node, EvaluationContext context) {
    ExpressionCompiler compiler = new ExpressionCompiler(node.input().getOutputColumns(), context);
    projections =
        node.projections().stream().map(outputs -> new Projection(compiler, outputs)).toList();
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    RowBatch output =
        projections.get(projectionIndex).evaluatePrefix(batch, null, nextRow, batch.rowCount());
    nextRow += output.rowCount();
    if (nextRow == batch.rowCount()) {
      nextRow = 0;
      if (++projectionIndex == projections.size()) {
        projectionIndex = 0;
        releaseInput();
      }
    }
    return output;
  }
}
