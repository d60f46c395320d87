package io.crossdock.execution.aggregate;

import io.crossdock.execution.hash.PartitionedRows;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The single or final step of an aggregation.
 *
 * <p>When its table outgrows the cache or its memory, the table is frozen: rows of its groups,
 * which include the frequent keys, are still aggregated, and the others are radix-partitioned, in
 * memory or on disk. Each partition is then aggregated in the same way. States are never spilled,
 * so this also serves the functions that cannot be merged. The states of those grow with each row,
 * even in a frozen table, so their input is first partitioned until a partition fits in memory or
 * is mostly one group.
 */
public final class HashAggregationOperator implements Operator {
  private static final long MAX_TABLE_BYTES = 8 << 20;
  private static final int PARTITION_COUNT = 64;
  private static final int MAX_DEPTH = 6;

  /** Partitions, of which those from {@code nextPartition} have not been aggregated. */
  private static final class Level {
    final PartitionedRows rows;
    int nextPartition;

    Level(PartitionedRows rows) {
      this.rows = rows;
    }
  }

  private final PlanNode.Aggregate node;
  private final OperatorContext context;
  private final OperatorMemory memory;
  private final boolean collectsRows;
  private final Deque<Level> levels = new ArrayDeque<>();
  private final NodeAggregator aggregator;
  private @Nullable PartitionedRows overflow;
  private @Nullable SourceOperator partitionSource;
  private int[] missingRows = new int[0];
  private boolean isInputFinished;
  private boolean isFinished;

  public HashAggregationOperator(
      PlanNode.Aggregate node, AggregationHistory history, OperatorContext context) {
    this.node = node;
    this.context = context;
    aggregator =
        new NodeAggregator(
            node, context.getWorkingSetBytes(), context.getDirectTableBytes(), history, context);
    memory = new OperatorMemory(context);
    collectsRows =
        node.calls().stream().anyMatch(call -> !AggregateRegistry.resolve(call).isMergeable());
  }

  @Override
  public boolean needsInput() {
    return !isInputFinished && !hasPendingSpill() && getWriteFuture() == null;
  }

  @Override
  public void addInput(RowBatch batch) {
    if (collectsRows
        && overflow == null
        && aggregator.getGroupCount() == 0
        && needsPartitioning(batch)) {
      overflow = createPartitions();
    }
    if (overflow != null) {
      if (missingRows.length < batch.rowCount()) {
        missingRows = new int[batch.rowCount()];
      }
      int missingCount = aggregator.addToExistingGroups(batch, missingRows);
      if (missingCount > 0) {
        overflow.addRows(batch, missingRows, missingCount);
      }
      long requiredBytes = aggregator.getPeakBytes();
      if (!memory.tryReserve(requiredBytes)) {
        overflow.startSpilling();
        memory.requireBytes(requiredBytes);
      }
      return;
    }
    aggregator.addBatch(batch);
    long peakBytes = aggregator.getPeakBytes();
    if (node.groupKeys().isEmpty() || levels.size() == MAX_DEPTH) {
      memory.requireBytes(peakBytes);
    } else if (aggregator.getHashTableBytes() > getTableLimitBytes()
        || !memory.tryReserve(peakBytes)) {
      memory.forceReserve(peakBytes);
      overflow = createPartitions();
    }
  }

  /**
   * Hash partitions would destroy the density of keys that index an array, and would copy each row
   * of a run.
   */
  private long getTableLimitBytes() {
    return aggregator.hasCheapLookups()
        ? context.getWorkingSetBytes()
        : Math.min(MAX_TABLE_BYTES, context.getWorkingSetBytes());
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (overflow != null && overflow.hasPendingSpill()) {
      overflow.spillChunk();
    } else if (partitionSource != null) {
      readPartition(partitionSource);
    } else if (isInputFinished && !isFinished && aggregator.prepareOutput()) {
      RowBatch output = aggregator.drainGroups();
      if (output == null) {
        openNextPartition();
      }
      return output;
    }
    return null;
  }

  /**
   * The size of the operator's input is unknown, and that of a partition is estimated from its
   * first rows.
   */
  private boolean needsPartitioning(RowBatch firstBatch) {
    if (levels.isEmpty()) {
      return true;
    }
    Level level = levels.getLast();
    long rowCount = level.rows.getRowCount(level.nextPartition - 1);
    RowBuffer sample = new RowBuffer(node.input().getOutputTypes());
    sample.appendBatch(firstBatch);
    return levels.size() < MAX_DEPTH
        && rowCount > firstBatch.rowCount()
        && (levels.size() == 1 || rowCount < level.rows.getTotalRowCount() * 7 / 8)
        && sample.getRetainedBytes() * rowCount
            > context.getGuaranteedBytes() * firstBatch.rowCount();
  }

  private PartitionedRows createPartitions() {
    return new PartitionedRows(
        node.input().getOutputTypes(),
        aggregator.getKeyIndexes(),
        PARTITION_COUNT,
        levels.size(),
        context);
  }

  private void readPartition(SourceOperator source) {
    if (source.isFinished()) {
      partitionSource = null;
      source.close();
      levels.getLast().rows.releasePartition(levels.getLast().nextPartition - 1);
    } else {
      RowBatch batch = source.pollOutput();
      if (batch != null) {
        addInput(batch);
      }
    }
  }

  private void openNextPartition() {
    if (overflow != null) {
      levels.addLast(new Level(overflow));
      overflow = null;
      levels.getLast().rows.seal();
      context.addMetric("aggregation_partitioned_rows", levels.getLast().rows.getTotalRowCount());
      // The arrays of the frozen table are too large for a partition.
      aggregator.releaseArrays();
      memory.forceReserve(0);
    }
    while (!levels.isEmpty()) {
      Level level = levels.getLast();
      if (level.nextPartition == PARTITION_COUNT) {
        levels.removeLast().rows.close();
      } else if (level.rows.getRowCount(level.nextPartition++) > 0) {
        partitionSource = level.rows.openPartition(level.nextPartition - 1);
        return;
      }
    }
    isFinished = true;
    // Arrays beyond the limit would freeze the next table after its first batch.
    if (aggregator.getHashTableBytes() <= Math.min(MAX_TABLE_BYTES, context.getWorkingSetBytes())) {
      aggregator.recycleArrays();
    }
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    CompletableFuture<?> future = getWriteFuture();
    return future != null
            || hasPendingSpill()
            || partitionSource == null
            || partitionSource.isFinished()
        ? future
        : partitionSource.getBlockingFuture();
  }

  @Override
  public void close() {
    List<@Nullable AutoCloseable> resources =
        new ArrayList<>(Arrays.asList(partitionSource, overflow, aggregator, memory));
    levels.forEach(level -> resources.add(level.rows));
    Resources.closeAll(resources);
  }

  private boolean hasPendingSpill() {
    return overflow != null && overflow.hasPendingSpill();
  }

  private @Nullable CompletableFuture<?> getWriteFuture() {
    CompletableFuture<?> future = hasPendingSpill() ? null : memory.getBlockingFuture();
    return future != null || overflow == null ? future : overflow.getBlockingFuture();
  }
}
