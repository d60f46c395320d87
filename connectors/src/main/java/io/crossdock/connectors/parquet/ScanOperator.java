package io.crossdock.connectors.parquet;

import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Returns the rows of Parquet splits that pass a scan's filter, in file order. */
final class ScanOperator implements SourceOperator {
  private static final int MAX_BLOCKS_PER_POLL = 16;

  /**
   * The results of blocks below this size are joined, which saves a call of each later operator.
   */
  private static final int SMALL_BATCH_ROW_COUNT = 128;

  private static final int JOINED_BATCH_ROW_COUNT = 1024;

  /**
   * The worker's settings for one scan.
   *
   * @param minRequestCount the number of recent requests from which a column chunk is cached
   */
  record Settings(int minRequestCount, long maxReadAheadBytes) {}

  private final OperatorContext context;
  private final FileLoader loader;
  private final FileCache cache;
  private final RowGroupQueue queue;
  private final BlockScanner scanner;
  private final MemoryReservation reservation;
  private final RowBuffer smallBatches;
  private final int minDirectRowCount;
  private boolean hasReturnedSmallBatches;

  /** A batch of the scanner that follows the rows of {@link #smallBatches}. */
  private @Nullable RowBatch deferredBatch;

  private @Nullable RowGroupPlan plan;
  private int nextBlock;

  /** The next row within {@link #nextBlock}. A block of wide rows is scanned in several parts. */
  private int nextRow;

  private long scannedRowCount;
  private long cachedChunkCount;
  private long decodedChunkCount;

  ScanOperator(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context,
      FileLoader loader,
      FileCache cache,
      Settings settings) {
    List<Column> columns = scan.columns().stream().map(PlanNode.ScanColumn::column).toList();
    int[] outputIndexes = scan.outputs().stream().mapToInt(columns::indexOf).toArray();
    List<FilterStep> steps = new ArrayList<>();
    Expressions.splitConjuncts(scan.filter())
        .forEach(conjunct ->
            steps.add(FilterStep.ofConjunct(conjunct, columns, context.getEvaluationContext())));
    runtimeFilters.forEach(filter ->
        steps.add(FilterStep.ofRuntimeFilter(filter, columns, context.getEvaluationContext())));
    RowGroupPlanner planner =
        new RowGroupPlanner(
            scan.columns(),
            outputIndexes,
            steps,
            loader,
            cache,
            settings.minRequestCount(),
            scan.isReplicated());
    this.context = context;
    this.loader = loader;
    this.cache = cache;
    this.queue =
        new RowGroupQueue(
            morsels,
            scan.columns(),
            loader,
            planner,
            SplitOrder.findOrder(steps),
            settings.maxReadAheadBytes());
    this.scanner = new BlockScanner(scan.columns(), outputIndexes, steps.size());
    this.smallBatches = new RowBuffer(scan.outputs().stream().map(Column::type).toList());
    // Numbers are cheap to copy, and have no dictionary to lose.
    this.minDirectRowCount =
        scan.getOutputTypes().stream()
                .anyMatch(type -> type.isNested() || type.getPhysicalType() == PhysicalType.BYTES)
            ? SMALL_BATCH_ROW_COUNT
            : JOINED_BATCH_ROW_COUNT;
    this.reservation = context.createReservation();
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (hasReturnedSmallBatches) {
      smallBatches.clear();
      hasReturnedSmallBatches = false;
    }
    if (deferredBatch != null) {
      RowBatch batch = deferredBatch;
      deferredBatch = null;
      return batch;
    }
    RowGroupPlan current = plan == null ? openRowGroup() : plan;
    if (current == null) {
      // Rows are not held back during a wait, because a LIMIT may need no others.
      return takeSmallBatches();
    }
    if (!current.admittedColumns.isEmpty()) {
      scanner.fillCache(current, cache);
      return null;
    }
    return scanBlocks(current);
  }

  private @Nullable RowGroupPlan openRowGroup() {
    plan = queue.pollRowGroup();
    if (plan != null) {
      scanner.openRowGroup(plan);
      nextBlock = plan.blocks.nextSetBit(0);
      cachedChunkCount += plan.cachedColumns.size();
      decodedChunkCount += plan.admittedColumns.size() + plan.streamedColumns.size();
    }
    updateReservation();
    return plan;
  }

  private void updateReservation() {
    reservation.forceResize(
        Math.max(
                queue.getQueuedBytes() + (plan == null ? 0 : plan.readBytes),
                loader.getRetainedBytes())
            + scanner.getRetainedBytes());
  }

  private @Nullable RowBatch scanBlocks(RowGroupPlan current) {
    for (int i = 0; i < MAX_BLOCKS_PER_POLL && plan != null; i++) {
      RowBatch batch = scanNextRows(current);
      if (batch == null) {
        continue;
      }
      if (batch.rowCount() >= minDirectRowCount
          || batch.getMaxRowBytes() > RowBatch.MAX_BYTES / JOINED_BATCH_ROW_COUNT) {
        deferredBatch = smallBatches.getRowCount() == 0 ? null : batch;
        return deferredBatch == null ? batch : takeSmallBatches();
      }
      smallBatches.appendBatch(batch);
      if (smallBatches.getRowCount() >= JOINED_BATCH_ROW_COUNT) {
        return takeSmallBatches();
      }
    }
    return null;
  }

  private @Nullable RowBatch scanNextRows(RowGroupPlan current) {
    int blockRowCount = current.getBlockRowCount(nextBlock);
    int endRow = Math.min(blockRowCount, nextRow + scanner.getRowsPerBatch());
    RowBatch batch = scanner.scanBlock(current, nextBlock, nextRow, endRow);
    scannedRowCount += endRow - nextRow;
    nextRow = endRow % blockRowCount;
    if (nextRow == 0) {
      nextBlock = current.blocks.nextSetBit(nextBlock + 1);
      plan = nextBlock < 0 ? null : current;
    } else {
      updateReservation();
    }
    return batch;
  }

  private @Nullable RowBatch takeSmallBatches() {
    hasReturnedSmallBatches = true;
    return smallBatches.getRowCount() == 0 ? null : smallBatches.getBatch();
  }

  private boolean hasPendingRows() {
    return deferredBatch != null || (!hasReturnedSmallBatches && smallBatches.getRowCount() > 0);
  }

  @Override
  public boolean isFinished() {
    return plan == null && !hasPendingRows() && queue.isFinished();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return plan == null && !hasPendingRows() ? queue.getBlockingFuture() : null;
  }

  @Override
  public void close() {
    loader.cancelReads();
    reservation.close();
    context.addMetric("scanned_rows", scannedRowCount);
    context.addMetric("scan_read_bytes", loader.getReadBytes());
    context.addMetric("pruned_row_groups", queue.getPrunedRowGroupCount());
    context.addMetric("cached_column_chunks", cachedChunkCount);
    context.addMetric("decoded_column_chunks", decodedChunkCount);
  }
}
