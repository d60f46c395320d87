package io.crossdock.execution.window;

import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link SpilledPartition} whose frames or peer groups do not fit in memory: only the
 * blocks at the current row and at its {@linkplain WindowEvaluator#visitBoundaries boundaries}. A
 * boundary that falls on a gap advances into it one block at a time, so each boundary reads the
 * partition about once, and the blocks are first loaded in their order.
 */
final class BoundaryBlocks implements AutoCloseable {
  private final WindowCalls calls;
  private final Partitions partitions;
  private final SpilledPages pages;
  private final BlockLayout layout;
  private final List<DataType> types;
  private final long totalRowCount;
  private final NavigableMap<Integer, RowBuffer> loadedBlocks = new TreeMap<>();

  /** The concatenation of {@link #loadedBlocks}. */
  private final RowBuffer rows;

  /** For each block that has been loaded, the number of peer groups before its first row's. */
  private final LongVector groupCountsByBlock = new LongVector(DataType.BIGINT);

  // The block that is being read, and the position of the reader's next row.
  private int pendingBlock;
  private @Nullable RowBuffer pendingRows;
  private @Nullable SourceOperator reader;
  private long readerPosition;

  BoundaryBlocks(
      WindowCalls calls,
      SpilledPages pages,
      BlockLayout layout,
      List<DataType> types,
      long totalRowCount) {
    this.calls = calls;
    this.pages = pages;
    this.layout = layout;
    this.types = types;
    this.totalRowCount = totalRowCount;
    partitions = calls.partitions;
    rows = new RowBuffer(types);
    pendingRows = new RowBuffer(types);
  }

  /**
   * Does one step, and returns true once the partitions of the calls have all that the row at
   * {@code position} needs.
   */
  boolean loadRows(long position) {
    if (pendingRows != null) {
      readPendingBlock(pendingRows);
      return false;
    }
    int row = partitions.findRow(position);
    List<Integer> boundaries = new ArrayList<>(List.of(row));
    if (partitions.isExactBoundary(row)) {
      visitBoundaries(row, boundaries::add);
    }
    Set<Integer> neededBlocks = new HashSet<>();
    for (int boundary : boundaries) {
      neededBlocks.add(findBlock(Math.max(0, boundary - 1)));
      neededBlocks.add(findBlock(Math.min(rows.getRowCount() - 1, boundary)));
    }
    for (int boundary : boundaries) {
      if (!partitions.isExactBoundary(boundary)) {
        pendingBlock = boundary == 0 ? 0 : findBlock(boundary - 1) + 1;
        pendingRows = new RowBuffer(types);
        loadedBlocks.keySet().retainAll(neededBlocks);
        return false;
      }
    }
    return true;
  }

  /** Returns the end of the rows from {@code firstRow} on that can be evaluated. */
  int findReadyEnd(int firstRow) {
    boolean[] isReady = {true};
    IntConsumer checkBoundary = boundary -> isReady[0] &= partitions.isExactBoundary(boundary);
    for (int row = firstRow; row < rows.getRowCount(); row++) {
      visitBoundaries(row, checkBoundary);
      if (!isReady[0]) {
        return row;
      }
    }
    return rows.getRowCount();
  }

  @Nullable CompletableFuture<?> getBlockingFuture() {
    return reader == null ? null : reader.getBlockingFuture();
  }

  long getRetainedBytes() {
    return rows.getRetainedBytes()
        + loadedBlocks.values().stream().mapToLong(RowBuffer::getRetainedBytes).sum()
        + (long) rows.getRowCount() * Partitions.BYTES_PER_ROW
        + groupCountsByBlock.getRetainedBytes();
  }

  @Override
  public void close() {
    Resources.closeAll(reader);
    reader = null;
  }

  private void visitBoundaries(int row, IntConsumer visitor) {
    visitor.accept(row + 1);
    calls.evaluators.forEach(evaluator -> evaluator.visitBoundaries(row, visitor));
  }

  private int findBlock(int row) {
    return layout.findBlock(partitions.getPosition(row));
  }

  private void readPendingBlock(RowBuffer block) {
    long startPosition = layout.getStartPosition(pendingBlock);
    long endPosition = layout.getStartPosition(pendingBlock + 1);
    long nextPosition = startPosition + block.getRowCount();
    if (reader == null) {
      int page = pages.findPage(nextPosition);
      reader = pages.openPage(page);
      readerPosition = pages.getStartPosition(page);
    }
    RowBatch batch = reader.pollOutput();
    if (batch != null) {
      int start = Math.clamp(nextPosition - readerPosition, 0, batch.rowCount());
      int end = Math.clamp(endPosition - readerPosition, start, batch.rowCount());
      block.appendRange(batch, start, end - start);
      readerPosition += batch.rowCount();
    }
    if (reader.isFinished() || readerPosition >= endPosition) {
      close();
    }
    if (startPosition + block.getRowCount() == endPosition) {
      addBlock(block, startPosition);
      pendingRows = null;
    }
  }

  private void addBlock(RowBuffer block, long startPosition) {
    loadedBlocks.put(pendingBlock, block);
    resetPartitions();
    if (pendingBlock == groupCountsByBlock.getSize()) {
      groupCountsByBlock.appendLong(
          partitions.countPrecedingGroups(partitions.findRow(startPosition)));
      calls.evaluators.forEach(
          evaluator -> evaluator.summarizeBlock(block.getBatch(), startPosition, layout));
    }
  }

  private void resetPartitions() {
    rows.clear();
    List<Partitions.Gap> gaps = new ArrayList<>();
    for (Map.Entry<Integer, RowBuffer> entry : loadedBlocks.entrySet()) {
      int block = entry.getKey();
      Integer previousBlock = loadedBlocks.lowerKey(block);
      if (previousBlock != null && previousBlock + 1 < block) {
        gaps.add(
            new Partitions.Gap(
                rows.getRowCount(),
                layout.getStartPosition(previousBlock + 1),
                layout.getStartPosition(block),
                groupCountsByBlock.getLong(block)));
      }
      rows.appendBatch(entry.getValue().getBatch());
    }
    int firstBlock = loadedBlocks.firstKey();
    long firstPosition = layout.getStartPosition(firstBlock);
    // A call that needs the first peer has it as a boundary.
    partitions.resetToPart(
        rows.getBatch(),
        new Partitions.Part(
            firstPosition,
            firstBlock == 0 ? 0 : groupCountsByBlock.getLong(firstBlock),
            firstPosition,
            totalRowCount,
            gaps));
  }
}
