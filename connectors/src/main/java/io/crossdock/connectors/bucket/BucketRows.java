package io.crossdock.connectors.bucket;

import io.crossdock.execution.hash.BucketSorter;
import io.crossdock.plan.table.ProjectionPart;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows of one bucket, read in the order of their run and key. Each run has its own buffer, so
 * that sorting and gathering it stay in the CPU cache. Not thread-safe.
 */
final class BucketRows {
  private final int runColumnIndex;
  private final int sortKeyIndex;
  private final int expectedRowCount;
  private final List<RowBuffer> runs = new ArrayList<>();
  private final BucketSorter runSorter = new BucketSorter();
  private final RowSorter keySorter = new RowSorter();

  /** The row order of each run that is sorted. */
  private final List<int[]> orders = new ArrayList<>();

  private int[] runIndexes = new int[0];
  private int rowCount;

  /**
   * Creates an empty buffer.
   *
   * @param runColumnIndex a column of indexes into a {@link RunDictionary}, or -1
   * @param sortKeyIndex an integer column, or -1
   */
  BucketRows(List<DataType> types, int runColumnIndex, int sortKeyIndex, int expectedRowCount) {
    this.runColumnIndex = runColumnIndex;
    this.sortKeyIndex = sortKeyIndex;
    this.expectedRowCount = expectedRowCount;
    for (int run = 0; run < (runColumnIndex < 0 ? 1 : ProjectionPart.MAX_RUN_COUNT); run++) {
      runs.add(new RowBuffer(types));
    }
  }

  void appendBatch(RowBatch batch) {
    int count = batch.rowCount();
    rowCount += count;
    if (runColumnIndex < 0) {
      reserveRows(0, count).appendBatch(batch);
      return;
    }
    if (runIndexes.length < count) {
      runIndexes = new int[count];
    }
    int[] values = ((IntVector) batch.getColumn(runColumnIndex)).getValues();
    for (int row = 0; row < count; row++) {
      runIndexes[row] = Math.min(values[row], ProjectionPart.MAX_RUN_COUNT - 1);
    }
    int[] rows = runSorter.sortRows(runIndexes, count, 0, 0, runs.size());
    for (int run = 0; run < runs.size(); run++) {
      int runRowCount = runSorter.getRowCount(run);
      if (runRowCount > 0) {
        reserveRows(run, runRowCount).appendRows(batch, rows, runSorter.getStart(run), runRowCount);
      }
    }
  }

  private RowBuffer reserveRows(int run, int count) {
    RowBuffer buffer = runs.get(run);
    buffer.reserveRows(
        count,
        (int) ((long) expectedRowCount * (buffer.getRowCount() + count) / Math.max(1, rowCount)));
    return buffer;
  }

  /** Sorts one run after the last append. Returns false if all were sorted before. */
  boolean sortNextRun() {
    if (orders.size() == runs.size()) {
      return false;
    }
    RowBuffer run = runs.get(orders.size());
    orders.add(
        sortKeyIndex < 0
            ? IntStream.range(0, run.getRowCount()).toArray()
            : keySorter.sortRows(run.getColumn(sortKeyIndex)));
    return true;
  }

  /** Replaces the contents of {@code output} with a range of one column's sorted rows. */
  void readColumn(int column, int firstRow, int count, FlatVector output) {
    output.clear();
    for (int run = 0, offset = firstRow; output.getSize() < count; run++) {
      int[] order = orders.get(run);
      if (offset < order.length) {
        output.appendRows(
            runs.get(run).getColumn(column),
            order,
            offset,
            Math.min(count - output.getSize(), order.length - offset));
      }
      offset = Math.max(0, offset - order.length);
    }
  }

  int getRowCount() {
    return rowCount;
  }

  int getRunRowCount(int run) {
    return runs.get(run).getRowCount();
  }

  long getMaxRowBytes() {
    return runs.stream().mapToLong(run -> run.getBatch().getMaxRowBytes()).max().orElse(0);
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (RowBuffer run : runs) {
      byteCount += run.getRetainedBytes();
    }
    return byteCount;
  }
}
