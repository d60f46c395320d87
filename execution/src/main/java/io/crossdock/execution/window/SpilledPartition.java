package io.crossdock.execution.window;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one partition that does not fit in memory. The first pass spills its rows, counts them
 * and lets each aggregate summarize them by block. The second pass slides over the rows and keeps
 * only those that the calls still need. A value function reads any other row from its page. If
 * those rows do not fit either, {@link BoundaryBlocks} replace them.
 */
final class SpilledPartition implements SourceOperator {
  /** The blocks around the current row, and the read-ahead. Every call can need them. */
  private static final int MIN_RETAINED_BLOCK_COUNT = 16;

  /** Larger summaries, such as the maximums of wide values, wait for their memory. */
  private static final int MAX_FORCED_SUMMARY_BYTES = 2 * RowBatch.MAX_BYTES;

  /** The rows in memory are evaluated and dropped in whole blocks, like the summaries. */
  private final BlockLayout layout = new BlockLayout();

  private final WindowCalls calls;
  private final SpilledPages pages;
  private final List<SpilledValues> spilledValues;
  private final OperatorMemory memory;
  private final List<DataType> types;
  private RowQueue rows;
  private @Nullable BoundaryBlocks boundaryBlocks;
  private @Nullable SourceOperator reader;
  private long totalRowCount;
  private long returnedRowCount;
  private long droppedRowCount;
  private long droppedGroupCount;
  private long firstPeerPosition;
  // The rows before readyCount can be evaluated; those before nextRow have been.
  private int readyCount;
  private int nextRow;
  private long nextEvaluationBytes;
  private boolean hasRequestedValues;

  SpilledPartition(WindowCalls calls, List<DataType> types, OperatorContext context) {
    this.calls = calls;
    this.types = types;
    pages = new SpilledPages(types, context);
    int cacheCount =
        (int)
            calls.listValueEvaluators().stream().filter(ValueEvaluator::hasVariableOffset).count();
    spilledValues =
        calls.listValueEvaluators().stream()
            .map(evaluator ->
                evaluator.startSpilledPartition(
                    pages,
                    layout,
                    evaluator.hasVariableOffset() ? new PageValueCache(context, cacheCount) : null))
            .toList();
    memory = new OperatorMemory(context);
    rows = new RowQueue(types);
  }

  /** Appends flat rows. Requires that the partition is not sealed. */
  void appendRows(RowBatch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      layout.addRow(batch.getRowBytes(row) + Partitions.BYTES_PER_ROW);
    }
    RowBuffer slice = new RowBuffer(batch.columns().stream().map(ColumnVector::getType).toList());
    for (int start = 0; start < batch.rowCount(); start += slice.getRowCount()) {
      slice.clear();
      slice.appendRange(batch, start, batch.countRowsWithin(start, SpilledPages.MAX_PAGE_BYTES));
      pages.appendPage(slice.getBatch());
      calls.evaluators.forEach(
          evaluator -> evaluator.summarizeRows(slice.getBatch(), totalRowCount, layout));
      totalRowCount += slice.getRowCount();
    }
  }

  void seal() {
    pages.seal();
    reader = pages.openAllPages();
  }

  boolean isSealed() {
    return reader != null;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (nextRow == readyCount && memory.getBlockingFuture() == null) {
      if (boundaryBlocks == null) {
        readRows(requireNonNull(reader));
      } else {
        readBoundaryBlocks(boundaryBlocks);
      }
    }
    if (nextRow == readyCount || !loadValues()) {
      return null;
    }
    RowBatch output = calls.evaluateRows(nextRow, readyCount);
    nextRow += output.rowCount();
    returnedRowCount += output.rowCount();
    if (nextRow == readyCount && !isFinished() && boundaryBlocks == null) {
      dropUnneededRows();
    }
    return output;
  }

  /** Returns whether the values for the next output batch are loaded. */
  private boolean loadValues() {
    if (!hasRequestedValues) {
      calls.requestValues(nextRow, readyCount);
    }
    hasRequestedValues = !spilledValues.stream().allMatch(SpilledValues::loadValues);
    return !hasRequestedValues;
  }

  @Override
  public boolean isFinished() {
    return isSealed() && returnedRowCount == totalRowCount;
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    if (reader == null) {
      return pages.getBlockingFuture();
    }
    if (nextRow < readyCount || isFinished()) {
      return spilledValues.stream()
          .map(SpilledValues::getBlockingFuture)
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    }
    CompletableFuture<?> memoryFuture = memory.getBlockingFuture();
    if (memoryFuture != null) {
      return memoryFuture;
    }
    return boundaryBlocks == null ? reader.getBlockingFuture() : boundaryBlocks.getBlockingFuture();
  }

  @Override
  public void close() {
    calls.listValueEvaluators().forEach(ValueEvaluator::endSpilledPartition);
    spilledValues.forEach(SpilledValues::close);
    Resources.closeAll(boundaryBlocks == null ? reader : boundaryBlocks, pages, memory);
  }

  private void readBoundaryBlocks(BoundaryBlocks blocks) {
    if (blocks.loadRows(returnedRowCount)) {
      nextRow = calls.partitions.findRow(returnedRowCount);
      readyCount = blocks.findReadyEnd(nextRow);
    }
    long summaryBytes = calls.evaluators.stream().mapToLong(WindowEvaluator::getSummaryBytes).sum();
    long blockBytes = blocks.getRetainedBytes() + countValueBytes();
    if (summaryBytes <= Math.max(blockBytes, MAX_FORCED_SUMMARY_BYTES)) {
      memory.forceReserve(blockBytes + summaryBytes);
    } else if (nextRow == readyCount) {
      memory.requireBytes(blockBytes + summaryBytes);
    }
  }

  private long countValueBytes() {
    return spilledValues.stream().mapToLong(SpilledValues::getRetainedBytes).sum();
  }

  private void readRows(SourceOperator source) {
    RowBatch batch = source.pollOutput();
    if (batch == null) {
      return;
    }
    int retainedBlockCount =
        layout.findBlock(droppedRowCount + rows.getRowCount()) - layout.findBlock(droppedRowCount);
    rows.appendBatch(batch);
    long requiredBytes = rows.getRequiredBytes() + countValueBytes();
    if (retainedBlockCount <= MIN_RETAINED_BLOCK_COUNT) {
      // A wait could deadlock on the memory of this task's sort.
      memory.forceReserve(requiredBytes);
    } else if (calls.evaluators.stream().anyMatch(WindowEvaluator::needsWholeFrame)) {
      memory.requireBytes(requiredBytes);
    } else if (!memory.tryReserve(requiredBytes)) {
      source.close();
      rows = new RowQueue(types);
      boundaryBlocks = new BoundaryBlocks(calls, pages, layout, types, totalRowCount);
      return;
    }

    boolean isComplete = droppedRowCount + rows.getRowCount() == totalRowCount;
    int count = findBlockStart(rows.getRowCount());
    if (!isComplete && countWholeBlockBytes() <= nextEvaluationBytes) {
      return;
    }
    calls.partitions.resetToPart(
        rows.getRows(count),
        new Partitions.Part(
            droppedRowCount, droppedGroupCount, firstPeerPosition, totalRowCount, List.of()));
    readyCount = isComplete ? count : countReadyRows(count);
    // Waiting for twice the bytes keeps the repeated work on retained rows linear in total.
    nextEvaluationBytes = 2 * countWholeBlockBytes();
  }

  private int findBlockStart(int row) {
    return (int) (layout.findBlockStart(droppedRowCount + row) - droppedRowCount);
  }

  private long countWholeBlockBytes() {
    return layout.countPrecedingBytes(droppedRowCount + rows.getRowCount())
        - layout.countPrecedingBytes(droppedRowCount);
  }

  /** Returns the number of rows whose inputs end before the last of {@code count} rows. */
  private int countReadyRows(int count) {
    int low = nextRow;
    int high = count - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (calls.evaluators.stream().allMatch(evaluator -> evaluator.findInputEnd(middle) < count)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void dropUnneededRows() {
    int lastRow = nextRow - 1;
    int firstNeeded =
        calls.evaluators.stream()
            .mapToInt(evaluator -> evaluator.findInputStart(lastRow))
            .min()
            .orElse(lastRow);
    int dropCount = findBlockStart(Math.max(0, firstNeeded - 1));
    if (dropCount > 0) {
      droppedGroupCount = calls.partitions.countPrecedingGroups(dropCount);
      firstPeerPosition = calls.partitions.countRowsBeforePeers(dropCount);
      droppedRowCount += dropCount;
      rows.dropRows(dropCount);
      nextRow -= dropCount;
      readyCount = nextRow;
      nextEvaluationBytes = 2 * countWholeBlockBytes();
    }
  }
}
