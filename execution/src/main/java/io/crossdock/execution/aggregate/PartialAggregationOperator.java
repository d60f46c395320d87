package io.crossdock.execution.aggregate;

import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates rows to states in a bounded table, which it flushes when it is full. If the table
 * hardly reduces the row count, the operator bypasses it for a while and turns each row into a
 * state. While most rows add a group to a large table, they wait in {@link DeferredRows}.
 */
public final class PartialAggregationOperator implements Operator, DeferredRows.Producer {
  private static final int SAMPLE_GROUP_COUNT = 1 << 17;
  private static final int MAX_GROUP_COUNT = 1 << 20;

  /**
   * A full table that removes a smaller fraction of its rows costs more than their exchange would.
   */
  static final double MIN_REDUCTION = 0.3;

  /** To reach that mean, this fraction of a table's last rows must repeat a key. */
  private static final double MIN_FINAL_REPEAT_FRACTION = 0.5;

  private static final int BYPASS_ROWS_PER_SAMPLED_ROW = 16;

  /** With more repeats, the table will soon stop growing, and then beats partitioning. */
  private static final double MAX_DEFERRED_REPEAT_FRACTION = 0.55;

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
  private @Nullable DeferredRows deferredRows;
  private boolean allowsDeferral = true;

  private @Nullable Consumer<DeferredRows> deferredRowsConsumer;

  /** Set from the time that the deferred rows are complete until they are aggregated. */
  private @Nullable PartitionAggregator replay;

  private @Nullable SourceOperator replayedPartition;
  private int nextPartition;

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
    return !isFlushing && replay == null && bypassedBatch == null && !isInputFinished;
  }

  @Override
  public void addInput(RowBatch batch) {
    if (remainingBypassRowCount > 0) {
      remainingBypassRowCount -= batch.rowCount();
      bypassedRowCount += batch.rowCount();
      bypassedBatch = aggregator.convertToStates(batch);
      return;
    }
    tableRowCount += batch.rowCount();
    if (deferredRows != null) {
      if (!deferredRows.addBatch(batch, maxTableBytes)) {
        startReplay(deferredRows);
      }
      return;
    }
    aggregator.addBatch(batch);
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
    } else if (!isFlushing && prefersDeferral()) {
      deferredRows = new DeferredRows(node, aggregator.getKeyIndexes(), context);
      deferredRows.takeGroups(aggregator);
      aggregator.releaseArrays();
      memory.forceReserve(0);
    }
  }

  private boolean prefersDeferral() {
    return allowsDeferral
        && lastSample.groupCount() >= SAMPLE_GROUP_COUNT / 2
        && lastSample.repeatFraction() < MAX_DEFERRED_REPEAT_FRACTION
        && aggregator.getHashTableBytes() < maxTableBytes / 2
        && aggregator.hashesEachRow()
        // Copying long keys twice costs what their cache misses would.
        && node.groupKeys().stream()
            .noneMatch(key -> key.type().hasByteOrder() || key.type().isNested())
        && !context.getEvaluationContext().isStream();
  }

  @Override
  public void setDeferredRowsConsumer(Consumer<DeferredRows> consumer) {
    deferredRowsConsumer = consumer;
  }

  private void startReplay(DeferredRows rows) {
    rows.seal();
    context.addMetric("aggregation_deferred_rows", rows.getRowCount());
    if (isInputFinished && deferredRowsConsumer != null) {
      deferredRows = null;
      deferredRowsConsumer.accept(rows);
    } else {
      replay = new PartitionAggregator(aggregator, maxTableBytes, context);
      nextPartition = 0;
    }
  }

  /** Returns true if a table of all groups, which further rows would find, is possible. */
  private boolean fitsTable(long partitionGroupCount) {
    return !isFlushing
        && partitionGroupCount * DeferredRows.PARTITION_COUNT < maxGroupCount
        && aggregator.getHashTableBytes() * DeferredRows.PARTITION_COUNT < maxTableBytes
        && memory.tryReserve(aggregator.getHashTableBytes() * DeferredRows.PARTITION_COUNT);
  }

  private @Nullable RowBatch replayRows(DeferredRows rows, PartitionAggregator partitions) {
    if (replayedPartition != null && !replayedPartition.isFinished()) {
      return replayedPartition.pollOutput();
    }
    if (nextPartition < DeferredRows.PARTITION_COUNT) {
      replayedPartition = partitions.openPartition(nextPartition, List.of(rows), List.of());
      if (nextPartition++ == 1
          && !partitions.isBypassing()
          && fitsTable(partitions.getOutputRowCount())) {
        partitions.keepGroups();
        allowsDeferral = false;
      }
      return null;
    }
    remainingBypassRowCount =
        partitions.isBypassing() ? BYPASS_ROWS_PER_SAMPLED_ROW * tableRowCount : 0;
    isFlushing |= allowsDeferral;
    deferredRows = null;
    replay = null;
    Resources.closeAll(rows, partitions);
    return null;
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
    if (deferredRows != null && replay == null && isFlushing) {
      startReplay(deferredRows);
    }
    if (deferredRows != null && replay != null) {
      return replayRows(deferredRows, replay);
    }
    RowBatch output = bypassedBatch;
    bypassedBatch = null;
    if (isFlushing) {
      output = aggregator.drainGroups();
      if (output == null) {
        isFlushing = false;
        tableRowCount = 0;
        lastSample = Sample.EMPTY;
        allowsDeferral = true;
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
    Resources.closeAll(deferredRows, replay, aggregator, memory);
  }
}
