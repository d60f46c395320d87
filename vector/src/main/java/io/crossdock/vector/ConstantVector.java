package io.crossdock.vector;

/** A vector whose rows all have one value, possibly NULL. */
public final class ConstantVector extends ColumnVector {
  private final FlatVector value;

  /** Repeats row 0 of {@code value}. */
  public ConstantVector(FlatVector value, int rowCount) {
    super(value.getType());
    this.value = value;
    size = rowCount;
  }

  public static ConstantVector of(DataType type, ScalarValue value, int rowCount) {
    FlatVector base = FlatVector.create(type);
    value.appendTo(base);
    return new ConstantVector(base, rowCount);
  }

  /** Changes the row count and returns this vector. */
  public ConstantVector resize(int rowCount) {
    size = rowCount;
    return this;
  }

  @Override
  public FlatVector getBase() {
    return value;
  }

  @Override
  public int getBaseIndex(int row) {
    return 0;
  }

  @Override
  public long getMaxRowBytes() {
    return getRowBytes(0);
  }

  @Override
  public long getRetainedBytes() {
    return value.getRetainedBytes();
  }
}
