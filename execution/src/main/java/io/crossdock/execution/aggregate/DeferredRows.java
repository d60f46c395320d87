package io.crossdock.execution.aggregate;

import io.crossdock.execution.hash.PartitionedRows;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The input of a partial aggregation whose table has outgrown the CPU cache while most rows still
 * add a group. The rows are only partitioned, and a {@link PartitionAggregator} later aggregates
 * one partition at a time, so that no insertion misses the cache. After {@link #seal}, threads can
 * read different partitions.
 */
public final class DeferredRows implements AutoCloseable {
  public static final int PARTITION_COUNT = 64;

  /** An operator that can leave the rows that are deferred at the end of its input to another. */
  public interface Producer {
    /**
     * {@code consumer} takes ownership of the sealed rows, whose groups the operator then omits.
     */
    void setDeferredRowsConsumer(Consumer<DeferredRows> consumer);
  }

  /** The groups that the table had before the first row was deferred. */
  private final PartitionedRows states;

  private final PartitionedRows rows;

  DeferredRows(PlanNode.Aggregate node, int[] keyIndexes, OperatorContext context) {
    states =
        new PartitionedRows(
            node.getOutputTypes(),
            IntStream.range(0, keyIndexes.length).toArray(),
            PARTITION_COUNT,
            0,
            context);
    rows =
        new PartitionedRows(node.input().getOutputTypes(), keyIndexes, PARTITION_COUNT, 0, context);
    states.disableSpilling();
    rows.disableSpilling();
  }

  void takeGroups(NodeAggregator aggregator) {
    for (RowBatch groups; (groups = aggregator.drainGroups()) != null; ) {
      states.addRows(groups, null, groups.rowCount());
    }
    states.seal();
  }

  /** Returns false if no further batch may be added. */
  boolean addBatch(RowBatch batch, long maxBytes) {
    rows.addRows(batch, null, batch.rowCount());
    return !rows.isOverLimit() && states.getRetainedBytes() + rows.getRetainedBytes() < maxBytes;
  }

  void seal() {
    rows.seal();
  }

  /** Includes the groups that were taken from the table. */
  long getRowCount() {
    return states.getTotalRowCount() + rows.getTotalRowCount();
  }

  /** Returns the inputs of a partition, once. Their memory counts as released. */
  synchronized List<PartitionAggregator.Input> takePartition(int partition) {
    return List.of(
        new PartitionAggregator.Input(states.takePartition(partition), true),
        new PartitionAggregator.Input(rows.takePartition(partition), false));
  }

  @Override
  public synchronized void close() {
    Resources.closeAll(states, rows);
  }
}
