package io.crossdock.vector;

import java.util.Arrays;

/** BOOLEAN values. */
public final class BooleanVector extends FlatVector {
  private boolean[] values = new boolean[0];

  public BooleanVector(DataType type) {
    super(type, PhysicalType.BOOLEAN);
  }

  /** Returns the backing array, which is replaced when the vector grows. */
  public boolean[] getValues() {
    return values;
  }

  public void appendBoolean(boolean value) {
    int row = addRow();
    values[row] = value;
  }

  @Override
  public boolean getBoolean(int row) {
    return values[row];
  }

  @Override
  void growValues(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  void copyRange(FlatVector source, int offset, int count, int targetRow) {
    System.arraycopy(((BooleanVector) source).values, offset, values, targetRow, count);
  }

  @Override
  void copyRows(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    boolean[] input = ((BooleanVector) source).values;
    boolean[] output = values;
    for (int i = 0; i < count; i++) {
      output[targetRow + i] = input[rows[offset + i]];
    }
  }

  @Override
  long getValueBytes() {
    return values.length;
  }
}
