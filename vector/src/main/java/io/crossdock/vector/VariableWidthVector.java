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

  @Override
  final void selectValues(FlatVector source, int[] rows, int count) {
    VariableWidthVector input = (VariableWidthVector) source;
    borrowBuffer(input);
    int[] inputStarts = input.starts;
    int[] inputLengths = input.lengths;
    int[] outputStarts = starts;
    int[] outputLengths = lengths;
    for (int i = 0; i < count; i++) {
      outputStarts[i] = inputStarts[rows[i]];
      outputLengths[i] = inputLengths[rows[i]];
    }
  }

  /** Makes the ranges refer to the buffer of {@code source} until the next reset. */
  abstract void borrowBuffer(VariableWidthVector source);

  final long getRangeArrayBytes() {
    return 2L * starts.length * Integer.BYTES;
  }
}
