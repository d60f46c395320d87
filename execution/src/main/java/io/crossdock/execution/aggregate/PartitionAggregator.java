package io.crossdock.execution.aggregate;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the partitions of {@link DeferredRows} into the states of a partial aggregation, in one
 * reused table. Not thread-safe.
 */
public final class PartitionAggregator implements AutoCloseable {
  /**
   * A source that never blocks, of the node's output rows if {@code hasStates}, else of its input.
   */
  record Input(SourceOperator source, boolean hasStates) {}

  private final NodeAggregator aggregator;
  private final OperatorMemory memory;
  private final long maxTableBytes;
  private final Deque<Input> inputs = new ArrayDeque<>();
  private boolean ownsAggregator;
  private boolean isDraining;
  private boolean keepsGroups;
  private boolean isBypassing;
  private int openedCount;
  private int bufferInputCount;
  private long otherStateCount;
  private long outputRowCount;

  public PartitionAggregator(PlanNode.Aggregate node, OperatorContext context) {
    this(
        new NodeAggregator(
            node, context.getWorkingSetBytes(), 0, new AggregationHistory(), context),
        context.getWorkingSetBytes(),
        context);
    ownsAggregator = true;
  }

  /** Borrows {@code aggregator}, which has no groups. */
  PartitionAggregator(NodeAggregator aggregator, long maxTableBytes, OperatorContext context) {
    this.aggregator = aggregator;
    this.maxTableBytes = maxTableBytes;
    memory = new OperatorMemory(context);
  }

  /** Leaves the groups of further partitions in the table. */
  void keepGroups() {
    keepsGroups = true;
  }

  /** Returns true if the partitions so far had hardly fewer groups than rows. */
  boolean isBypassing() {
    return isBypassing;
  }

  long getOutputRowCount() {
    return outputRowCount;
  }

  /**
   * Returns the groups of one partition. The previous result must be finished.
   *
   * @param states further output rows of the node that belong to the partition
   */
  public SourceOperator openPartition(
      int partition, List<DeferredRows> buffers, List<SourceOperator> states) {
    // Partitions have about equally many groups, but frequent keys give some far more rows.
    long meanRowCount =
        buffers.stream().mapToLong(DeferredRows::getRowCount).sum() / DeferredRows.PARTITION_COUNT;
    long inputRowCount = meanRowCount * openedCount++ + otherStateCount;
    isBypassing |=
        !keepsGroups
            && (double) outputRowCount
                > (1 - PartialAggregationOperator.MIN_REDUCTION) * (double) inputRowCount;
    buffers.forEach(buffer -> inputs.addAll(buffer.takePartition(partition)));
    bufferInputCount = inputs.size();
    states.forEach(source -> inputs.addFirst(new Input(source, true)));
    return new SourceOperator() {
      @Override
      public @Nullable RowBatch pollOutput() {
        return isDraining ? drainGroups() : readInput();
      }

      @Override
      public boolean isFinished() {
        return inputs.isEmpty() && !isDraining;
      }
    };
  }

  private @Nullable RowBatch drainGroups() {
    RowBatch groups = aggregator.drainGroups();
    isDraining = groups != null;
    outputRowCount += groups == null ? 0 : groups.rowCount();
    if (groups == null && aggregator.getHashTableBytes() > maxTableBytes) {
      aggregator.releaseArrays();
    }
    return groups;
  }

  private @Nullable RowBatch readInput() {
    Input input = inputs.getFirst();
    if (input.source().isFinished()) {
      inputs.removeFirst();
      isDraining = inputs.isEmpty() && !keepsGroups;
      return null;
    }
    RowBatch batch = input.source().pollOutput();
    if (batch == null || isBypassing) {
      return batch == null || input.hasStates() ? batch : aggregator.convertToStates(batch);
    }
    otherStateCount += inputs.size() > bufferInputCount ? batch.rowCount() : 0;
    aggregator.addToHashTable(batch, input.hasStates());
    memory.forceReserve(aggregator.getHashTableBytes());
    isDraining = aggregator.getHashTableBytes() > maxTableBytes;
    return null;
  }

  @Override
  public void close() {
    Resources.closeAll(memory, ownsAggregator ? aggregator : null);
  }
}
