package io.crossdock.vector;

import java.util.List;

/**
 * Vectors of equal length. A batch can have rows and no columns.
 *
 * <p>A batch is borrowed: its producer may overwrite the vectors when it is next called. A consumer
 * never modifies them, and copies the rows that it retains.
 */
public record RowBatch(List<? extends ColumnVector> columns, int rowCount) {
  /** The row count that producers do not exceed. */
  public static final int MAX_ROW_COUNT = 4096;

  /** The flat size to which a batch of several rows is limited before it is copied. */
  public static final int MAX_BYTES = 4 << 20;

  /** For rows up to this size, {@link #MAX_ROW_COUNT} alone bounds the size of a batch. */
  public static final int MAX_NARROW_ROW_BYTES = MAX_BYTES / MAX_ROW_COUNT;

  public static RowBatch of(int rowCount, ColumnVector... columns) {
    return new RowBatch(List.of(columns), rowCount);
  }

  public ColumnVector getColumn(int index) {
    return columns.get(index);
  }

  public int getColumnCount() {
    return columns.size();
  }

  /** Returns a batch of the columns at {@code indexes}, without copying values. */
  public RowBatch selectColumns(int[] indexes) {
    ColumnVector[] selected = new ColumnVector[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      selected[i] = columns.get(indexes[i]);
    }
    return of(rowCount, selected);
  }

  /** Returns the size of a flat copy of {@code row}. */
  public long getRowBytes(int row) {
    long byteCount = 0;
    for (ColumnVector column : columns) {
      byteCount += column.getRowBytes(row);
    }
    return byteCount;
  }

  /** See {@link ColumnVector#getMaxRowBytes}. */
  public long getMaxRowBytes() {
    long byteCount = 0;
    for (ColumnVector column : columns) {
      byteCount += column.getMaxRowBytes();
    }
    return byteCount;
  }

  /**
   * Returns how many rows from {@code offset} have a flat copy of at most {@code maxBytes}: from 1
   * to {@link #MAX_ROW_COUNT}. Requires a row at {@code offset}.
   */
  public int countRowsWithin(int offset, long maxBytes) {
    int maxCount = Math.min(rowCount - offset, MAX_ROW_COUNT);
    // The bound reads all rows, so it is not computed again for each part of a batch.
    if (offset == 0 && getMaxRowBytes() * maxCount <= maxBytes) {
      return maxCount;
    }
    long byteCount = getRowBytes(offset);
    for (int count = 1; count < maxCount; count++) {
      byteCount += getRowBytes(offset + count);
      if (byteCount > maxBytes) {
        return count;
      }
    }
    return maxCount;
  }

  /** Returns a flat batch that shares no array with this one. */
  public RowBatch copy() {
    return new RowBatch(columns.stream().map(ColumnVector::copy).toList(), rowCount);
  }
}
