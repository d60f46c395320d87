package io.crossdock.connectors.parquet;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter.Match;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;

/**
 * Filters the blocks of a row group one step at a time. A column is read when it is first needed,
 * and only for the rows that are left then, so a page without such rows is never decompressed.
 */
final class BlockScanner {
  private static final int TRANSCODED_BLOCKS_PER_CALL = 16;

  /** The steps are reordered after this many blocks of each row group. */
  private static final int SAMPLE_BLOCK_COUNT = 2;

  /** The selection of a whole block; never modified. */
  static final int[] ALL_ROWS = IntStream.range(0, RowBatch.MAX_ROW_COUNT).toArray();

  private final List<ColumnSource> sources = new ArrayList<>();
  private final int[] outputIndexes;
  private final RowSelector selector;

  // The state of the current block. A generation is the set of rows that is left after a step.
  private final @Nullable ColumnVector[] readVectors;
  private final int[] readGenerations;

  /** For each earlier generation, the index in its vectors of each row that is left. */
  private final int[][] rowsByGeneration;

  private final boolean[] hasVectors;
  private int generation;
  private int rowCount;
  private int block;

  /** The offsets in the block of the rows that are left, if that is not all of them. */
  private final int[] selection = new int[RowBatch.MAX_ROW_COUNT];

  private boolean hasSelection;
  private int scannedBlockCount;
  private int rowsPerBatch;

  BlockScanner(List<ScanColumn> columns, int[] outputIndexes, int stepCount) {
    for (ScanColumn column : columns) {
      sources.add(new ColumnSource(sources.size(), column.source()));
    }
    this.outputIndexes = outputIndexes;
    this.selector =
        new RowSelector(columns.stream().map(column -> column.source().type()).toList());
    this.readVectors = new ColumnVector[columns.size()];
    this.readGenerations = new int[columns.size()];
    this.rowsByGeneration = new int[stepCount + 1][RowBatch.MAX_ROW_COUNT];
    this.hasVectors = new boolean[stepCount + 2];
  }

  void openRowGroup(RowGroupPlan plan) {
    try {
      plan.usedColumns.stream().forEach(index -> sources.get(index).openRowGroup(plan));
      rowsPerBatch = plan.estimateRowsPerBatch();
    } catch (RuntimeException failure) {
      throw plan.file.describeFailure(failure);
    }
    scannedBlockCount = 0;
    reorderSteps(plan);
    plan.steps.forEach(FilterStep::decayMeasurements);
  }

  private static void reorderSteps(RowGroupPlan plan) {
    plan.steps.sort(Comparator.comparingDouble(FilterStep::getRank));
  }

  /**
   * Does a bounded part of the work to cache the first admitted column, which it removes when done.
   */
  void fillCache(RowGroupPlan plan, FileCache cache) {
    Map.Entry<Integer, RowGroupPlan.ColumnKey> admitted =
        plan.admittedColumns.entrySet().iterator().next();
    CachedColumn column;
    try {
      column = sources.get(admitted.getKey()).transcodeBlocks(plan, TRANSCODED_BLOCKS_PER_CALL);
    } catch (RuntimeException failure) {
      throw plan.file.describeFailure(failure);
    }
    if (column != null) {
      cache.putValue(admitted.getValue(), column, column.sizeBytes());
      plan.admittedColumns.remove(admitted.getKey());
    }
  }

  /** Returns the most rows of the open row group that one {@link #scanBlock} should cover. */
  int getRowsPerBatch() {
    return rowsPerBatch;
  }

  /**
   * Returns the output for the rows of a block from {@code startRow} to before {@code endRow},
   * valid until the next call, or null if there is none.
   */
  @Nullable RowBatch scanBlock(RowGroupPlan plan, int blockIndex, int startRow, int endRow) {
    block = blockIndex;
    generation = 0;
    Arrays.fill(readVectors, null);
    Arrays.fill(hasVectors, false);
    rowCount = endRow - startRow;
    hasSelection = startRow > 0;
    if (hasSelection) {
      System.arraycopy(ALL_ROWS, startRow, selection, 0, rowCount);
    }
    // Filters are fastest on whole blocks, so only one that can fail follows the deletion vector.
    boolean hasDeletedRows = !plan.file.deletedRows.isEmpty();
    for (int i = 0; i < plan.steps.size() && rowCount > 0; i++) {
      FilterStep step = plan.steps.get(i);
      step.updateBound();
      Match match = evaluateBlockBounds(step);
      if (match == Match.NONE) {
        return null;
      }
      if (match == Match.SOME && step.isWorthRunning()) {
        if (hasDeletedRows && !step.isReorderable) {
          removeDeletedRows(plan);
          hasDeletedRows = false;
        }
        if (rowCount > 0) {
          applyStep(plan, step);
        }
      }
    }
    if (hasDeletedRows && rowCount > 0) {
      removeDeletedRows(plan);
    }
    if (++scannedBlockCount == SAMPLE_BLOCK_COUNT) {
      reorderSteps(plan);
    }
    return rowCount == 0 ? null : readColumns(plan, outputIndexes);
  }

  private Match evaluateBlockBounds(FilterStep step) {
    ColumnBounds bounds =
        step.columnIndexes.length == 1
            ? sources.get(step.columnIndexes[0]).getBlockBounds(block)
            : ColumnBounds.UNKNOWN;
    return bounds == ColumnBounds.UNKNOWN ? Match.SOME : step.evaluateBounds(_ -> bounds);
  }

  private void removeDeletedRows(RowGroupPlan plan) {
    long firstRow = plan.rowGroup.firstRow() + (long) block * RowBatch.MAX_ROW_COUNT;
    if (firstRow >= 1L << Integer.SIZE) {
      return;
    }
    PeekableIntIterator deletedRows = plan.file.deletedRows.getIntIterator();
    deletedRows.advanceIfNeeded((int) firstRow);
    int[] liveIndexes = rowsByGeneration[generation];
    int lastRow = hasSelection ? selection[rowCount - 1] : rowCount - 1;
    int liveCount = 0;
    int runStart = 0;
    int index = 0;
    while (deletedRows.hasNext()) {
      long row = Integer.toUnsignedLong(deletedRows.next()) - firstRow;
      if (row > lastRow) {
        break;
      }
      if (hasSelection) {
        while (selection[index] < row) {
          index++;
        }
      } else {
        index = (int) row;
      }
      if (!hasSelection || selection[index] == row) {
        System.arraycopy(ALL_ROWS, runStart, liveIndexes, liveCount, index - runStart);
        liveCount += index - runStart;
        runStart = index + 1;
      }
    }
    if (runStart > 0) {
      System.arraycopy(ALL_ROWS, runStart, liveIndexes, liveCount, rowCount - runStart);
      startGeneration(liveCount + rowCount - runStart);
    }
  }

  private void applyStep(RowGroupPlan plan, FilterStep step) {
    long startNanos = System.nanoTime();
    int[] passedRows = rowsByGeneration[generation];
    int passedCount = step.selectRows(readColumns(plan, step.columnIndexes), passedRows);
    step.recordRun(rowCount, passedCount, System.nanoTime() - startNanos);
    startGeneration(passedCount);
  }

  /** Keeps the first {@code passedCount} rows that the current generation's array lists. */
  private void startGeneration(int passedCount) {
    int[] passedRows = rowsByGeneration[generation];
    if (passedCount == rowCount) {
      return;
    }
    for (int earlier = 0; earlier < generation; earlier++) {
      if (hasVectors[earlier]) {
        keepRows(rowsByGeneration[earlier], passedRows, passedCount);
      }
    }
    if (hasSelection) {
      keepRows(selection, passedRows, passedCount);
    } else {
      System.arraycopy(passedRows, 0, selection, 0, passedCount);
    }
    hasSelection = true;
    rowCount = passedCount;
    generation++;
  }

  private static void keepRows(int[] rows, int[] ascendingIndexes, int count) {
    for (int i = 0; i < count; i++) {
      rows[i] = rows[ascendingIndexes[i]];
    }
  }

  /** Returns the rows that are left of the columns at {@code columnIndexes}. */
  private RowBatch readColumns(RowGroupPlan plan, int[] columnIndexes) {
    ColumnVector[] vectors = new ColumnVector[columnIndexes.length];
    for (int i = 0; i < vectors.length; i++) {
      int index = columnIndexes[i];
      ColumnVector vector = readVectors[index];
      if (vector == null) {
        try {
          vector = sources.get(index).readRows(block, hasSelection ? selection : null, rowCount);
        } catch (RuntimeException failure) {
          throw plan.file.describeFailure(failure);
        }
        readVectors[index] = vector;
        readGenerations[index] = generation;
        hasVectors[generation] = true;
      }
      vectors[i] =
          readGenerations[index] == generation
              ? vector
              : selector.selectRows(
                  index, vector, rowsByGeneration[readGenerations[index]], rowCount);
    }
    return RowBatch.of(rowCount, vectors);
  }

  long getRetainedBytes() {
    return sources.stream().mapToLong(ColumnSource::getRetainedBytes).sum();
  }
}
