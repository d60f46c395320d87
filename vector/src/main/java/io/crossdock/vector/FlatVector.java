package io.crossdock.vector;

import io.crossdock.vector.memory.HeapGuard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A vector with one array entry per row. It is also its own builder, and keeps its arrays for
 * reuse.
 *
 * <p>A kernel calls {@link #reset} and fills the arrays; other code calls {@link #clear} and
 * appends. The fixed-width value of a NULL row is arbitrary, so it must never cause an error.
 */
public abstract sealed class FlatVector extends ColumnVector
    permits BooleanVector,
        IntVector,
        LongVector,
        DoubleVector,
        Int128Vector,
        VariableWidthVector,
        RowVector {
  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 16;

  /** The bound of the first {@code rowCount} rows, for the contents of {@code version}. */
  private record EntryBound(long version, int rowCount, long maxBytes) {}

  final int fixedRowBytes;
  private int capacity;
  private long version;

  /** Threads that share a dictionary may race to store equal values. */
  private @Nullable EntryBound entryBound;

  // While hasNulls is true, nulls covers the capacity and is false at and after size.
  private boolean[] nulls = new boolean[0];
  private boolean hasNulls;
  private int[] indexScratch = new int[0];

  FlatVector(DataType type, PhysicalType physicalType) {
    super(type);
    fixedRowBytes = physicalType.fixedBytes;
    if (type.getPhysicalType() != physicalType) {
      throw new IllegalArgumentException(
          "type %s is not stored as %s".formatted(type, physicalType));
    }
  }

  /** Returns an empty vector of the class that stores {@code type}. */
  public static FlatVector create(DataType type) {
    return switch (type.getPhysicalType()) {
      case BOOLEAN -> new BooleanVector(type);
      case INT -> new IntVector(type);
      case LONG -> new LongVector(type);
      case DOUBLE -> new DoubleVector(type);
      case INT128 -> new Int128Vector(type);
      case BYTES -> new BytesVector(type);
      case ARRAY -> new ArrayVector(type);
      case ROW -> new RowVector(type);
    };
  }

  @Override
  public final FlatVector getBase() {
    return this;
  }

  @Override
  public final int getBaseIndex(int row) {
    return row;
  }

  @Override
  public final boolean mayHaveNulls() {
    return hasNulls;
  }

  @Override
  public final boolean isNull(int row) {
    return hasNulls && nulls[row];
  }

  /** Returns the NULL flags, or null if no row is NULL. */
  public final boolean @Nullable [] getNulls() {
    return hasNulls ? nulls : null;
  }

  /** Returns the NULL flags for writing below {@link #getSize()}. They start as false. */
  public final boolean[] getMutableNulls() {
    if (!hasNulls) {
      if (nulls.length < capacity) {
        nulls = new boolean[capacity];
      } else {
        Arrays.fill(nulls, 0, capacity, false);
      }
      hasNulls = true;
    }
    return nulls;
  }

  public final void setNull(int row) {
    getMutableNulls()[row] = true;
    clearValues(row, 1);
  }

  /** Removes all rows. */
  public final void clear() {
    reset(0);
  }

  /**
   * Discards the contents and leaves {@code rowCount} non-NULL rows of arbitrary value to be set.
   */
  public final void reset(int rowCount) {
    hasNulls = false;
    size = 0;
    version++;
    resetValues();
    resize(rowCount);
  }

  /** Changes the row count and keeps the remaining rows. Added rows are non-NULL and arbitrary. */
  public final void resize(int rowCount) {
    ensureCapacity(rowCount);
    if (rowCount < size) {
      version++;
      if (hasNulls) {
        Arrays.fill(nulls, rowCount, size, false);
      }
    }
    size = rowCount;
  }

  public final void ensureCapacity(int rowCount) {
    if (rowCount > capacity) {
      growCapacity(getGrownCapacity(capacity, rowCount));
    }
  }

  private void growCapacity(int newCapacity) {
    HeapGuard.checkGrowth((long) capacity * fixedRowBytes, (long) newCapacity * fixedRowBytes);
    growValues(newCapacity);
    if (hasNulls) {
      nulls = Arrays.copyOf(nulls, newCapacity);
    }
    capacity = newCapacity;
  }

  /** Returns a number that changes whenever rows are removed, for caches of the contents. */
  public final long getVersion() {
    return version;
  }

  public final void appendNull() {
    appendNulls(1);
  }

  public final void appendNulls(int count) {
    int targetRow = size;
    resize(size + count);
    Arrays.fill(getMutableNulls(), targetRow, size, true);
    clearValues(targetRow, count);
    appendNullChildren(count);
  }

  /** Appends a copy of one row of {@code source}, which has the same physical type. */
  public final void appendRow(ColumnVector source, int row) {
    appendRange(source.getBase(), source.getBaseIndex(row), 1);
  }

  /** Appends copies of {@code count} consecutive rows of {@code source}. */
  public final void appendRange(ColumnVector source, int offset, int count) {
    switch (source) {
      case FlatVector flat -> {
        int targetRow = size;
        resize(size + count);
        copyRange(flat, offset, count, targetRow);
        if (flat.hasNulls) {
          System.arraycopy(flat.nulls, offset, getMutableNulls(), targetRow, count);
        }
      }
      case DictionaryVector dictionary ->
          appendFlatRows(dictionary.getBase(), dictionary.getIndexes(), offset, count);
      case ConstantVector constant -> appendRepeated(constant.getBase(), 0, count);
    }
  }

  /**
   * Appends copies of the rows {@code rows[offset]} to {@code rows[offset + count - 1]} of {@code
   * source}.
   */
  public final void appendRows(ColumnVector source, int[] rows, int offset, int count) {
    switch (source) {
      case FlatVector flat -> appendFlatRows(flat, rows, offset, count);
      case DictionaryVector dictionary -> {
        int[] indexes = dictionary.getIndexes();
        int[] baseRows = getIndexScratch(count);
        for (int i = 0; i < count; i++) {
          baseRows[i] = indexes[rows[offset + i]];
        }
        appendFlatRows(dictionary.getBase(), baseRows, 0, count);
      }
      case ConstantVector constant -> appendRepeated(constant.getBase(), 0, count);
    }
  }

  /** Appends {@code count} copies of one row of {@code source}. */
  public final void appendRepeated(ColumnVector source, int row, int count) {
    int[] baseRows = getIndexScratch(count);
    Arrays.fill(baseRows, 0, count, source.getBaseIndex(row));
    appendFlatRows(source.getBase(), baseRows, 0, count);
  }

  /**
   * Replaces the contents with the first {@code count} of the {@code rows} of {@code source}, and
   * returns this vector. String data and array elements are borrowed, so the rows are valid only
   * until {@code source} changes, and none can be appended.
   */
  public final FlatVector selectRows(FlatVector source, int[] rows, int count) {
    reset(count);
    selectValues(source, rows, count);
    copyNulls(source, rows, 0, count, 0);
    return this;
  }

  @Override
  public final long getMaxRowBytes() {
    return getMaxRowBytesFrom(0);
  }

  /** Like {@link #getMaxRowBytes}, but reads each row only once. Rows must not be set after it. */
  public final long getMaxEntryBytes() {
    EntryBound bound = entryBound;
    if (bound == null || bound.version() != version) {
      bound = new EntryBound(version, 0, 0);
    }
    if (bound.rowCount() < size) {
      bound =
          new EntryBound(
              version, size, Math.max(bound.maxBytes(), getMaxRowBytesFrom(bound.rowCount())));
      entryBound = bound;
    }
    return bound.maxBytes();
  }

  long getMaxRowBytesFrom(int firstRow) {
    return fixedRowBytes;
  }

  /** Returns the size of a flat copy of {@code count} consecutive rows. */
  long getRangeBytes(int offset, int count) {
    return (long) fixedRowBytes * count;
  }

  @Override
  public final long getRetainedBytes() {
    return getValueBytes() + nulls.length + (long) indexScratch.length * Integer.BYTES;
  }

  private void appendFlatRows(FlatVector source, int[] rows, int offset, int count) {
    int targetRow = size;
    resize(size + count);
    copyRows(source, rows, offset, count, targetRow);
    copyNulls(source, rows, offset, count, targetRow);
  }

  private void copyNulls(FlatVector source, int[] rows, int offset, int count, int targetRow) {
    if (source.hasNulls) {
      boolean[] input = source.nulls;
      boolean[] output = getMutableNulls();
      for (int i = 0; i < count; i++) {
        output[targetRow + i] = input[rows[offset + i]];
      }
    }
  }

  private int[] getIndexScratch(int count) {
    if (indexScratch.length < count) {
      indexScratch = new int[getGrownCapacity(indexScratch.length, count)];
    }
    return indexScratch;
  }

  /** Adds one non-NULL row and returns its index. The arrays may be replaced. */
  final int addRow() {
    ensureCapacity(size + 1);
    return size++;
  }

  /** Returns a capacity of at least {@code required} that keeps the cost of growth amortized. */
  static int getGrownCapacity(int capacity, long required) {
    if (required > MAX_CAPACITY) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a vector of %d entries exceeds the limit of %d".formatted(required, MAX_CAPACITY));
    }
    return (int) Math.min(MAX_CAPACITY, Math.max(required, capacity + capacity / 2L));
  }

  abstract void growValues(int capacity);

  abstract void copyRange(FlatVector source, int offset, int count, int targetRow);

  abstract void copyRows(FlatVector source, int[] rows, int offset, int count, int targetRow);

  abstract long getValueBytes();

  void selectValues(FlatVector source, int[] rows, int count) {
    copyRows(source, rows, 0, count, 0);
  }

  /** Discards variable-width data and child rows. */
  void resetValues() {}

  /** Makes the values of NULL rows safe to copy. */
  void clearValues(int offset, int count) {}

  /** Keeps children that have one entry per row aligned after NULL rows were appended. */
  void appendNullChildren(int count) {}
}
