package io.crossdock.vector;

/**
 * ARRAY and MAP values, as ranges of one element vector that the vector owns or borrows. A map's
 * elements are (key, value) rows.
 */
public final class ArrayVector extends VariableWidthVector {
  private final FlatVector ownedElements;
  private FlatVector elements;

  public ArrayVector(DataType type) {
    super(type, PhysicalType.ARRAY);
    ownedElements = FlatVector.create(type.getElementType());
    elements = ownedElements;
  }

  /** Returns the elements. To add an array, append to them and then call {@link #appendView}. */
  public FlatVector getElements() {
    return elements;
  }

  @Override
  void resetValues() {
    elements = ownedElements;
    elements.clear();
  }

  @Override
  void borrowBuffer(VariableWidthVector source) {
    elements = ((ArrayVector) source).elements;
  }

  @Override
  long getMaxRowBytesFrom(int firstRow) {
    long maxBytes = 0;
    for (int row = firstRow; row < size; row++) {
      if (row == firstRow || starts[row] != starts[row - 1] || lengths[row] != lengths[row - 1]) {
        maxBytes = Math.max(maxBytes, getRangeBytes(row, 1));
      }
    }
    return maxBytes;
  }

  @Override
  long getRangeBytes(int offset, int count) {
    long byteCount = super.getRangeBytes(offset, count);
    for (int row = offset; row < offset + count; row++) {
      byteCount += isNull(row) ? 0 : elements.getRangeBytes(starts[row], lengths[row]);
    }
    return byteCount;
  }

  @Override
  void copyRange(FlatVector source, int offset, int count, int targetRow) {
    for (int i = 0; i < count; i++) {
      copyValue((ArrayVector) source, offset + i, targetRow + i);
    }
  }

  @Override
  void copyRows(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    for (int i = 0; i < count; i++) {
      copyValue((ArrayVector) source, rows[offset + i], targetRow + i);
    }
  }

  private void copyValue(ArrayVector input, int inputRow, int targetRow) {
    if (elements != ownedElements) {
      throw new IllegalStateException("cannot write to a vector that borrows its elements");
    }
    starts[targetRow] = elements.getSize();
    lengths[targetRow] = input.isNull(inputRow) ? 0 : input.lengths[inputRow];
    if (lengths[targetRow] > 0) {
      elements.appendRange(input.elements, input.starts[inputRow], lengths[targetRow]);
    }
  }

  @Override
  long getValueBytes() {
    return getRangeArrayBytes() + ownedElements.getRetainedBytes();
  }
}
