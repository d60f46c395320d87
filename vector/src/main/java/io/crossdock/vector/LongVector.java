package io.crossdock.vector;

import java.util.Arrays;

/** BIGINT, TIME, TIMESTAMP and TIMESTAMPTZ values, and NUMERIC values of at most 18 digits. */
public final class LongVector extends FlatVector {
  private long[] values = new long[0];

  public LongVector(DataType type) {
    super(type, PhysicalType.LONG);
  }

  /** Returns the backing array, which is replaced when the vector grows. */
  public long[] getValues() {
    return values;
  }

  public void appendLong(long value) {
    int row = addRow();
    values[row] = value;
  }

  @Override
  public long getLong(int row) {
    return values[row];
  }

  @Override
  void growValues(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  void copyRange(FlatVector source, int offset, int count, int targetRow) {
    System.arraycopy(((LongVector) source).values, offset, values, targetRow, count);
  }

  @Override
  void copyRows(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    long[] input = ((LongVector) source).values;
    long[] output = values;
    for (int i = 0; i < count; i++) {
      output[targetRow + i] = input[rows[offset + i]];
    }
  }

  @Override
  long getValueBytes() {
    return (long) values.length * Long.BYTES;
  }
}
