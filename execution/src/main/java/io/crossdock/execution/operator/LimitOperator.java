package io.crossdock.execution.operator;

import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;

/** Skips an offset and finishes after a row count. */
public final class LimitOperator extends TransformOperator {
  private final RowSelector selector;
  private long remainingOffset;
  private long remainingCount;

  public LimitOperator(PlanNode.Limit node) {
    selector = new RowSelector(node.getOutputTypes());
    remainingOffset = node.offset();
    remainingCount = node.count();
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    releaseInput();
    int offset = (int) Math.min(remainingOffset, batch.rowCount());
    int count = (int) Math.min(remainingCount, batch.rowCount() - offset);
    remainingOffset -= offset;
    remainingCount -= count;
    return selector.selectRange(batch, offset, count);
  }

  @Override
  public boolean isFinished() {
    return remainingCount == 0 || super.isFinished();
  }
}
