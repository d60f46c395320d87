package io.crossdock.vector;

import java.util.Arrays;

/** SMALLINT, INTEGER and DATE values. */
public final class IntVector extends FlatVector {
  private int[] values = new int[0];

  public IntVector(DataType type) {
    super(type, PhysicalType.INT);
  }

  /** Returns the backing array, which is replaced when the vector grows. */
  public int[] getValues() {
    return values;
  }

  public void appendInt(int value) {
    int row = addRow();
    values[row] = value;
  }

  @Override
  public int getInt(int row) {
    return values[row];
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
    System.arraycopy(((IntVector) source).values, offset, values, targetRow, count);
  }

  @Override
  void copyRows(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    int[] input = ((IntVector) source).values;
    int[] output = values;
    for (int i = 0; i < count; i++) {
      output[targetRow + i] = input[rows[offset + i]];
    }
  }

  @Override
  long getValueBytes() {
    return (long) values.length * Integer.BYTES;
  }
}
