package io.crossdock.execution.stream;

import io.crossdock.execution.operator.BatchSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.execution.pipeline.OperatorChain;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.List;

/**
 * A sender's half of a top-N. It drops the rows that are not among the first of their own batch, so
 * that a hot key costs its keyed task a few rows per batch. Not thread-safe.
 */
final class RankCombiner extends TransformOperator implements Combiner {
  /** After a batch that does not shrink enough to repay the work, this many pass unchanged. */
  private static final int BYPASSED_BATCH_COUNT = 31;

  private static final int MIN_REDUCTION_FACTOR = 2;
  private static final int MIN_ROW_COUNT = 256;

  private final PlanNode plan;
  private final OperatorContext context;
  private final RowBuffer result;
  private int remainingBypassCount;

  /** The output of {@code plan} starts with its input's columns. */
  RankCombiner(PlanNode plan, OperatorContext context) {
    this.plan = plan;
    this.context = context;
    result = new RowBuffer(StreamPlan.findLeaf(plan).getOutputTypes());
  }

  @Override
  public void flushOutput() {}

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    releaseInput();
    if (remainingBypassCount > 0) {
      remainingBypassCount--;
      return batch;
    }
    if (batch.rowCount() < MIN_ROW_COUNT || !tryRunPlan(batch)) {
      return batch;
    }
    if (result.getRowCount() * MIN_REDUCTION_FACTOR > batch.rowCount()) {
      remainingBypassCount = BYPASSED_BATCH_COUNT;
    }
    return result.getBatch();
  }

  /** Returns false if the plan waits or fails, which the keyed task can handle. */
  private boolean tryRunPlan(RowBatch batch) {
    result.clear();
    try (SourceOperator rows =
        new Pipeline(
            new BatchSource(List.of(batch).iterator()),
            new OperatorChain(StreamOperators.createOperators(plan, context)))) {
      while (!rows.isFinished() && rows.isReady()) {
        RowBatch output = rows.pollOutput();
        if (output != null) {
          result.appendBatch(output);
        }
      }
      return rows.isFinished();
    } catch (QueryException e) {
      IsolatingPipeline.checkCausedByRow(e);
      return false;
    }
  }
}
