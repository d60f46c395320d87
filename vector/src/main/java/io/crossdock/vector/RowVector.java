package io.crossdock.vector;

import java.util.List;

/**
 * ROW values, as one vector per field. Each field has an entry for every row, NULL rows included. A
 * reset empties the fields: the writer appends to each and then sets the row count with {@link
 * #resize}.
 */
public final class RowVector extends FlatVector {
  private final List<FlatVector> fields;

  public RowVector(DataType type) {
    super(type, PhysicalType.ROW);
    fields = type.fields().stream().map(field -> FlatVector.create(field.type())).toList();
  }

  public List<FlatVector> getFields() {
    return fields;
  }

  @Override
  void growValues(int capacity) {}

  @Override
  void resetValues() {
    fields.forEach(FlatVector::clear);
  }

  @Override
  void appendNullChildren(int count) {
    fields.forEach(field -> field.appendNulls(count));
  }

  @Override
  void copyRange(FlatVector source, int offset, int count, int targetRow) {
    for (int i = 0; i < fields.size(); i++) {
      fields.get(i).resize(targetRow);
      fields.get(i).appendRange(((RowVector) source).fields.get(i), offset, count);
    }
  }

  @Override
  void copyRows(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    for (int i = 0; i < fields.size(); i++) {
      fields.get(i).resize(targetRow);
      fields.get(i).appendRows(((RowVector) source).fields.get(i), rows, offset, count);
    }
  }

  @Override
  void selectValues(FlatVector source, int[] rows, int count) {
    for (int i = 0; i < fields.size(); i++) {
      fields.get(i).selectRows(((RowVector) source).fields.get(i), rows, count);
    }
  }

  @Override
  long getMaxRowBytesFrom(int firstRow) {
    return fixedRowBytes
        + fields.stream().mapToLong(field -> field.getMaxRowBytesFrom(firstRow)).sum();
  }

  @Override
  long getRangeBytes(int offset, int count) {
    long byteCount = super.getRangeBytes(offset, count);
    for (FlatVector field : fields) {
      byteCount += field.getRangeBytes(offset, count);
    }
    return byteCount;
  }

  @Override
  long getValueBytes() {
    return fields.stream().mapToLong(FlatVector::getRetainedBytes).sum();
  }
}
