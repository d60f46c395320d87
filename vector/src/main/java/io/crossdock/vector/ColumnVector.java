package io.crossdock.vector;

/**
 * The values of one column for a range of rows. Not thread-safe while it is written.
 *
 * <p>The per-row accessors work on every encoding and serve cold paths. A kernel switches on the
 * encoding, or calls {@link #flatten}, and then loops over the backing arrays.
 */
public abstract sealed class ColumnVector permits FlatVector, DictionaryVector, ConstantVector {
  private final DataType type;
  int size;

  ColumnVector(DataType type) {
    this.type = type;
  }

  public final DataType getType() {
    return type;
  }

  public final int getSize() {
    return size;
  }

  /**
   * Returns the vector that holds the values and NULL flags: itself, a dictionary or a constant.
   */
  public abstract FlatVector getBase();

  /** Returns the index in {@link #getBase()} of the value of {@code row}. */
  public abstract int getBaseIndex(int row);

  /** Returns false only if no row is NULL. */
  public boolean mayHaveNulls() {
    return getBase().mayHaveNulls();
  }

  public boolean isNull(int row) {
    return getBase().isNull(getBaseIndex(row));
  }

  public boolean getBoolean(int row) {
    return ((BooleanVector) getBase()).getBoolean(getBaseIndex(row));
  }

  public int getInt(int row) {
    return ((IntVector) getBase()).getInt(getBaseIndex(row));
  }

  /** Returns the value of an INT or LONG vector. */
  public long getLong(int row) {
    return getBase() instanceof IntVector ints
        ? ints.getInt(getBaseIndex(row))
        : ((LongVector) getBase()).getLong(getBaseIndex(row));
  }

  public double getDouble(int row) {
    return ((DoubleVector) getBase()).getDouble(getBaseIndex(row));
  }

  public String getString(int row) {
    return ((BytesVector) getBase()).getString(getBaseIndex(row));
  }

  /** Returns this vector if it is flat, and otherwise {@code scratch}, refilled with its values. */
  public final FlatVector flatten(FlatVector scratch) {
    if (this instanceof FlatVector flat) {
      return flat;
    }
    scratch.clear();
    scratch.appendRange(this, 0, size);
    return scratch;
  }

  /** Returns a new flat vector that shares no array with this one. */
  public final FlatVector copy() {
    FlatVector copy = FlatVector.create(type);
    copy.appendRange(this, 0, size);
    return copy;
  }

  /** Returns the size of a flat copy of {@code row}. */
  public long getRowBytes(int row) {
    return getBase().getRangeBytes(getBaseIndex(row), 1);
  }

  /** Returns an upper bound of {@link #getRowBytes}, at a fraction of the cost of the sum. */
  public abstract long getMaxRowBytes();

  /** Returns the size of the arrays that this vector references. */
  public abstract long getRetainedBytes();
}
