package io.crossdock.vector;

/**
 * ARRAY and MAP values, as ranges of one element vector. A map's elements are (key, value) rows.
 */
public final class ArrayVector extends VariableWidthVector {
  private final FlatVector elements;

  public ArrayVector(DataType type) {
    super(type, PhysicalType.ARRAY);
    elements = FlatVector.create(type.getElementType());
  }

  /** Returns the elements. To add an array, append to them and then call {@link #appendView}. */
  public FlatVector getElements() {
    return elements;
  }

  @Override
  void resetValues() {
    elements.clear();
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
    starts[targetRow] = elements.getSize();
    lengths[targetRow] = input.isNull(inputRow) ? 0 : input.lengths[inputRow];
    if (lengths[targetRow] > 0) {
      elements.appendRange(input.elements, input.starts[inputRow], lengths[targetRow]);
    }
  }

  @Override
  long getValueBytes() {
    return getRangeBytes() + elements.getRetainedBytes();
  }
}
