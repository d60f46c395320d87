package io.crossdock.vector;

import java.util.Arrays;

/**
 * A vector whose rows are ranges of one buffer. Ranges may overlap and have any order. A NULL row
 * also has a valid range, normally an empty one.
 */
public abstract sealed class VariableWidthVector extends FlatVector
    permits BytesVector, ArrayVector {
  int[] starts = new int[0];
  int[] lengths = new int[0];

  VariableWidthVector(DataType type, PhysicalType physicalType) {
    super(type, physicalType);
  }

  /** Returns the backing array of range starts, which is replaced when the vector grows. */
  public final int[] getStarts() {
    return starts;
  }

  /** Returns the backing array of range lengths, which is replaced when the vector grows. */
  public final int[] getLengths() {
    return lengths;
  }

  /** Appends a row whose contents are already in the buffer. */
  public final void appendView(int start, int length) {
    int row = addRow();
    starts[row] = start;
    lengths[row] = length;
  }

  @Override
  final void growValues(int capacity) {
    starts = Arrays.copyOf(starts, capacity);
    lengths = Arrays.copyOf(lengths, capacity);
  }

  @Override
  final void clearValues(int offset, int count) {
    Arrays.fill(starts, offset, offset + count, 0);
    Arrays.fill(lengths, offset, offset + count, 0);
  }

  final long getRangeBytes() {
    return 2L * starts.length * Integer.BYTES;
  }
}
