package io.crossdock.execution.window;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.SpillFile;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one partition that does not fit in memory. The first pass spills its rows, counts them
 * and lets each aggregate summarize them by block. The second pass slides over the rows and keeps
 * only those that the calls still need.
 */
final class SpilledPartition implements SourceOperator {
  private static final int MAX_BLOCK_ROW_COUNT = 1024;

  /** The rows in memory start and end at multiples of this, like the summaries. */
  private final int blockRowCount;

  private final WindowCalls calls;
  private final SpillFile file;
  private final OperatorMemory memory;
  private final RowQueue rows;
  private @Nullable SourceOperator reader;
  private long totalRowCount;
  private long droppedRowCount;
  private long droppedGroupCount;
  private long firstPeerPosition;
  // The rows before readyCount can be evaluated; those before nextRow have been.
  private int readyCount;
  private int nextRow;
  private int nextEvaluationSize;

  SpilledPartition(
      WindowCalls calls, List<DataType> types, long meanRowBytes, OperatorContext context) {
    blockRowCount = Math.clamp(RowBatch.MAX_BYTES / meanRowBytes, 1, MAX_BLOCK_ROW_COUNT);
    this.calls = calls;
    file = context.createSpillFile(types, 1);
    memory = new OperatorMemory(context);
    rows = new RowQueue(types);
  }

  /** Appends flat rows. Requires that the partition is not sealed. */
  void appendRows(RowBatch batch) {
    RowBuffer slice = new RowBuffer(batch.columns().stream().map(ColumnVector::getType).toList());
    for (int start = 0; start < batch.rowCount(); start += slice.getRowCount()) {
      slice.clear();
      slice.appendRange(batch, start, batch.countRowsWithin(start, RowBatch.MAX_BYTES));
      file.append(0, slice.getBatch());
      calls.evaluators.forEach(
          evaluator -> evaluator.summarizeRows(slice.getBatch(), totalRowCount, blockRowCount));
      totalRowCount += slice.getRowCount();
    }
  }

  void seal() {
    file.seal();
    reader = file.openPartition(0);
  }

  boolean isSealed() {
    return reader != null;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (nextRow == readyCount && memory.getBlockingFuture() == null) {
      readRows(requireNonNull(reader));
    }
    if (nextRow == readyCount) {
      return null;
    }
    RowBatch output = calls.evaluateRows(nextRow, readyCount);
    nextRow += output.rowCount();
    if (nextRow == readyCount && !isFinished()) {
      dropUnneededRows();
    }
    return output;
  }

  @Override
  public boolean isFinished() {
    return isSealed() && droppedRowCount + nextRow == totalRowCount;
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    if (reader == null) {
      return file.getBlockingFuture();
    }
    if (nextRow < readyCount || isFinished()) {
      return null;
    }
    CompletableFuture<?> memoryFuture = memory.getBlockingFuture();
    return memoryFuture != null ? memoryFuture : reader.getBlockingFuture();
  }

  @Override
  public void close() {
    Resources.closeAll(reader, file, memory);
  }

  private void readRows(SourceOperator source) {
    RowBatch batch = source.pollOutput();
    if (batch == null) {
      return;
    }
    rows.appendBatch(batch);
    memory.requireBytes(rows.getRequiredBytes());
    boolean isComplete = droppedRowCount + rows.getRowCount() == totalRowCount;
    int count =
        isComplete ? rows.getRowCount() : rows.getRowCount() / blockRowCount * blockRowCount;
    if (!isComplete && count <= nextEvaluationSize) {
      return;
    }
    calls.partitions.resetToPart(
        rows.getRows(count),
        new Partitions.Part(droppedRowCount, droppedGroupCount, firstPeerPosition, totalRowCount));
    readyCount = isComplete ? count : countReadyRows(count);
    // Waiting for twice the rows keeps the repeated work on retained rows linear in total.
    nextEvaluationSize = 2 * count;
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
    int dropCount = Math.max(0, firstNeeded - 1) / blockRowCount * blockRowCount;
    if (dropCount > 0) {
      droppedGroupCount = calls.partitions.countPrecedingGroups(dropCount);
      firstPeerPosition = calls.partitions.countRowsBeforePeers(dropCount);
      droppedRowCount += dropCount;
      rows.dropRows(dropCount);
      nextRow -= dropCount;
      readyCount = nextRow;
      nextEvaluationSize = 2 * rows.getRowCount();
    }
  }
}
