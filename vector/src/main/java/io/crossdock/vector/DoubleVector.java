package io.crossdock.vector;

import java.util.Arrays;

/** DOUBLE values, and REAL values widened exactly to 64 bits. */
public final class DoubleVector extends FlatVector {
  private double[] values = new double[0];

  public DoubleVector(DataType type) {
    super(type, PhysicalType.DOUBLE);
  }

  /** Returns the backing array, which is replaced when the vector grows. */
  public double[] getValues() {
    return values;
  }

  public void appendDouble(double value) {
    int row = addRow();
    values[row] = value;
  }

  @Override
  public double getDouble(int row) {
    return values[row];
  }

  @Override
  void growValues(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  void copyRange(FlatVector source, int offset, int count, int targetRow) {
    System.arraycopy(((DoubleVector) source).values, offset, values, targetRow, count);
  }

  @Override
  void copyRows(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    double[] input = ((DoubleVector) source).values;
    double[] output = values;
    for (int i = 0; i < count; i++) {
      output[targetRow + i] = input[rows[offset + i]];
    }
  }

  @Override
  long getValueBytes() {
    return (long) values.length * Double.BYTES;
  }
}
