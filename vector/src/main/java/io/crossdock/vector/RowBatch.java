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

  /** Returns a flat batch that shares no array with this one. */
  public RowBatch copy() {
    return new RowBatch(columns.stream().map(ColumnVector::copy).toList(), rowCount);
  }
}
