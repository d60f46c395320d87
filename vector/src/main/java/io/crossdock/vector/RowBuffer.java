package io.crossdock.vector;

import java.util.List;

/** Accumulates copies of rows in flat vectors, which it reuses after {@link #clear}. */
public final class RowBuffer {
  /** The size of longer strings varies too much to be extrapolated. */
  private static final int MAX_RESERVED_VALUE_BYTES = 64;

  private final List<FlatVector> columns;
  private int rowCount;
  private int reservedRowCount;

  public RowBuffer(List<DataType> types) {
    columns = types.stream().map(FlatVector::create).toList();
  }

  public void appendBatch(RowBatch batch) {
    appendRange(batch, 0, batch.rowCount());
  }

  public void appendRange(RowBatch batch, int offset, int count) {
    for (int i = 0; i < columns.size(); i++) {
      columns.get(i).appendRange(batch.getColumn(i), offset, count);
    }
    rowCount += count;
  }

  /** Appends the rows {@code rows[offset]} to {@code rows[offset + count - 1]} of {@code batch}. */
  public void appendRows(RowBatch batch, int[] rows, int offset, int count) {
    for (int i = 0; i < columns.size(); i++) {
      columns.get(i).appendRows(batch.getColumn(i), rows, offset, count);
    }
    rowCount += count;
  }

  /**
   * Makes room for {@code count} more rows. Up to {@code expectedRowCount}, the vectors grow
   * fourfold, which allocates and copies far less than their own growth.
   */
  public void reserveRows(int count, int expectedRowCount) {
    int requiredCount = rowCount + count;
    if (requiredCount > reservedRowCount) {
      reservedRowCount =
          Math.max(requiredCount, (int) Math.min(4L * rowCount, expectedRowCount + 2L * count));
      for (FlatVector column : columns) {
        column.ensureCapacity(reservedRowCount);
        if (column instanceof BytesVector strings
            && rowCount >= RowBatch.MAX_ROW_COUNT
            && strings.getDataSize() <= (long) rowCount * MAX_RESERVED_VALUE_BYTES) {
          strings.ensureDataCapacity(
              (int) Math.min(1 << 30, (long) strings.getDataSize() * reservedRowCount / rowCount));
        }
      }
    }
  }

  public void appendValues(List<ScalarValue> row) {
    for (int i = 0; i < columns.size(); i++) {
      row.get(i).appendTo(columns.get(i));
    }
    rowCount++;
  }

  public FlatVector getColumn(int index) {
    return columns.get(index);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns a view of all rows, valid until the buffer changes. */
  public RowBatch getBatch() {
    return new RowBatch(columns, rowCount);
  }

  public long getRetainedBytes() {
    long byteCount = 0;
    for (FlatVector column : columns) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }

  public void clear() {
    columns.forEach(FlatVector::clear);
    rowCount = 0;
  }
}
