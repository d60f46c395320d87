package io.crossdock.execution.aggregate;

import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates rows to states in a bounded table, which it flushes when it is full. If the table
 * hardly reduces the row count, the operator bypasses it for a while and turns each row into a
 * state.
 */
public final class PartialAggregationOperator implements Operator {
  private static final int SAMPLE_GROUP_COUNT = 1 << 17;
  private static final int MAX_GROUP_COUNT = 1 << 20;

  /**
   * A full table that removes a smaller fraction of its rows costs more than their exchange would.
   */
  private static final double MIN_REDUCTION = 0.3;

  /** To reach that mean, this fraction of a table's last rows must repeat a key. */
  private static final double MIN_FINAL_REPEAT_FRACTION = 0.5;

  private static final int BYPASS_ROWS_PER_SAMPLED_ROW = 16;

  /** The table's counts at one time, and the fraction of repeats since the previous sample. */
  private record Sample(int groupCount, long rowCount, double repeatFraction) {
    static final Sample EMPTY = new Sample(0, 0, 0);
  }

  private final PlanNode.Aggregate node;
  private final OperatorContext context;
  private final long maxTableBytes;
  private final OperatorMemory memory;
  private final NodeAggregator aggregator;
  private @Nullable RowBatch bypassedBatch;
  private int maxGroupCount = MAX_GROUP_COUNT;
  private Sample lastSample = Sample.EMPTY;
  private long tableRowCount;
  private long remainingBypassRowCount;
  private long bypassedRowCount;
  private boolean isFlushing;
  private boolean isOverLimit;
  private boolean isInputFinished;

  public PartialAggregationOperator(PlanNode.Aggregate node, OperatorContext context) {
    this(node, context, context.getWorkingSetBytes());
  }

  public PartialAggregationOperator(
      PlanNode.Aggregate node, OperatorContext context, long maxTableBytes) {
    this.node = node;
    this.maxTableBytes = maxTableBytes;
    this.context = context;
    aggregator =
        new NodeAggregator(node, maxTableBytes, maxTableBytes, new AggregationHistory(), context);
    memory = new OperatorMemory(context);
  }

  @Override
  public boolean needsInput() {
    return !isFlushing && bypassedBatch == null && !isInputFinished;
  }

  @Override
  public void addInput(RowBatch batch) {
    if (remainingBypassRowCount > 0) {
      remainingBypassRowCount -= batch.rowCount();
      bypassedRowCount += batch.rowCount();
      bypassedBatch = aggregator.convertToStates(batch);
      return;
    }
    aggregator.addBatch(batch);
    tableRowCount += batch.rowCount();
    int groupCount = aggregator.getGroupCount();
    isOverLimit = aggregator.getHashTableBytes() > maxTableBytes;
    if (isOverLimit) {
      // Flushing before this size from now on lets the arrays be reused.
      maxGroupCount = Math.max(RowBatch.MAX_ROW_COUNT, groupCount - 2 * RowBatch.MAX_ROW_COUNT);
    }
    isOverLimit = isOverLimit || !memory.tryReserve(aggregator.getPeakBytes());
    isFlushing = isOverLimit || groupCount >= maxGroupCount;
    // Among uniformly drawn keys, the fraction of repeats grows in proportion to the table's size.
    double requiredReduction =
        MIN_REDUCTION * (isFlushing ? 1 : (double) groupCount / maxGroupCount);
    boolean hasFewRepeats =
        (isFlushing || groupCount >= SAMPLE_GROUP_COUNT)
            && groupCount > (1 - requiredReduction) * (double) tableRowCount;
    if ((hasFewRepeats || predictsFewRepeats(groupCount)) && !node.groupKeys().isEmpty()) {
      remainingBypassRowCount = BYPASS_ROWS_PER_SAMPLED_ROW * tableRowCount;
      isFlushing = true;
    }
  }

  /**
   * Among skewed keys, the fraction of repeats starts higher and grows more slowly. This measures
   * it for each doubling of the table, and extrapolates its growth to a full table.
   */
  private boolean predictsFewRepeats(int groupCount) {
    if (groupCount < Math.max(SAMPLE_GROUP_COUNT / 8, 2 * lastSample.groupCount())
        || aggregator.isIndexedDirectly()) {
      return false;
    }
    double repeatFraction =
        1
            - (double) (groupCount - lastSample.groupCount())
                / (tableRowCount - lastSample.rowCount());
    double growth = Math.clamp(repeatFraction / (lastSample.repeatFraction() + 1e-9), 1, 2);
    lastSample = new Sample(groupCount, tableRowCount, repeatFraction);
    double maxGrowth =
        Math.min(
            (double) maxGroupCount / groupCount,
            (double) maxTableBytes / aggregator.getHashTableBytes());
    double doublingCount = Math.log(maxGrowth) / Math.log(2);
    return groupCount >= SAMPLE_GROUP_COUNT / 2
        && repeatFraction * Math.pow(growth, doublingCount) < MIN_FINAL_REPEAT_FRACTION;
  }

  /** Makes the operator return all groups before it needs input again. */
  public void flushOutput() {
    isFlushing = true;
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
    isFlushing = true;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    RowBatch output = bypassedBatch;
    bypassedBatch = null;
    if (isFlushing) {
      output = aggregator.drainGroups();
      if (output == null) {
        isFlushing = false;
        tableRowCount = 0;
        lastSample = Sample.EMPTY;
        if (isOverLimit) {
          isOverLimit = false;
          aggregator.releaseArrays();
          memory.forceReserve(0);
        }
      }
    }
    return output;
  }

  @Override
  public boolean isFinished() {
    return isInputFinished && !isFlushing;
  }

  @Override
  public void close() {
    if (bypassedRowCount > 0) {
      context.addMetric("aggregation_bypassed_rows", bypassedRowCount);
    }
    aggregator.close();
    memory.close();
  }
}
