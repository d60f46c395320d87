package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.PhysicalType;
import org.jspecify.annotations.Nullable;

/**
 * The buffered rows of one column, for random access. Strings that arrive dictionary-encoded and
 * have few distinct values stay encoded, so that later operators can cache their work per value.
 * Any number of threads can read it after the last append.
 */
public final class ColumnStore {
  private static final int MAX_DISTINCT_COUNT = 4096;

  private final DataType type;
  private FlatVector values;
  private @Nullable ValueInterner interner;
  private NarrowIds valueIds = new NarrowIds();

  /**
   * Replaces {@link #values} while 128-bit values are not NULL and fit 64 bits, as most sums do.
   */
  private @Nullable LongVector lows;

  public ColumnStore(DataType type) {
    lows = type.getPhysicalType() == PhysicalType.INT128 ? new LongVector(DataType.BIGINT) : null;
    this.type = type;
    values = FlatVector.create(type);
  }

  public void appendRows(ColumnVector source, int rowCount) {
    if (lows != null
        && source instanceof Int128Vector wide
        && !wide.mayHaveNulls()
        && wide.fitsLongs(rowCount)) {
      lows.resize(lows.getSize() + rowCount);
      System.arraycopy(wide.getLows(), 0, lows.getValues(), lows.getSize() - rowCount, rowCount);
      return;
    }
    if (lows != null) {
      values = createFlatView();
      lows = null;
    }
    if (interner == null
        && values.getSize() == 0
        && source instanceof DictionaryVector
        && type.hasByteOrder()) {
      interner = new ValueInterner(type);
      values = interner.getValues();
    }
    if (interner == null) {
      values.appendRange(source, 0, rowCount);
      return;
    }
    int[] ids = interner.internValues(source, rowCount, true).getValues();
    if (values.getSize() <= MAX_DISTINCT_COUNT) {
      valueIds.appendIds(ids, rowCount, values.getSize());
    } else {
      FlatVector flat = FlatVector.create(type);
      flat.appendRows(values, valueIds.copyRange(0, valueIds.getSize()), 0, valueIds.getSize());
      flat.appendRows(values, ids, 0, rowCount);
      values = flat;
      interner = null;
      valueIds = new NarrowIds();
    }
  }

  /** Makes room for {@code rowCount} rows in all that resemble those so far. */
  public void ensureCapacity(int rowCount) {
    if (interner != null) {
      valueIds.ensureCapacity(rowCount);
    } else {
      (lows != null ? lows : values).ensureCapacity(rowCount);
    }
  }

  /** Replaces the contents of {@code output} with a range of rows, and returns it. */
  public FlatVector readRange(int offset, int count, FlatVector output) {
    output.clear();
    if (lows != null && output instanceof Int128Vector wide) {
      wide.reset(count);
      System.arraycopy(lows.getValues(), offset, wide.getLows(), 0, count);
      wide.extendSigns();
    } else if (interner == null) {
      output.appendRange(values, offset, count);
    } else {
      output.appendRows(values, valueIds.copyRange(offset, count), 0, count);
    }
    return output;
  }

  /**
   * Returns the first {@code count} of {@code rows} in one of the two scratch vectors. Strings and
   * nested values are not copied.
   */
  public ColumnVector gatherRows(
      int[] rows, int count, FlatVector flat, DictionaryVector dictionary) {
    if (lows != null && flat instanceof Int128Vector wide) {
      wide.reset(count);
      IntegerColumns.gatherValues(lows.getValues(), rows, count, wide.getLows());
      wide.extendSigns();
      return wide;
    }
    if (type.getPhysicalType() != PhysicalType.BYTES && !type.isNested()) {
      flat.clear();
      flat.appendRows(values, rows, 0, count);
      return flat;
    }
    int[] indexes = dictionary.reset(values, count);
    if (interner == null) {
      System.arraycopy(rows, 0, indexes, 0, count);
    } else {
      valueIds.gatherIds(rows, count, indexes);
    }
    return dictionary;
  }

  /** Returns all rows. Strings are not copied. */
  public FlatVector createFlatView() {
    if (lows != null) {
      return readRange(0, lows.getSize(), FlatVector.create(type));
    }
    return interner == null
        ? values
        : FlatVector.create(type)
            .selectRows(values, valueIds.copyRange(0, valueIds.getSize()), valueIds.getSize());
  }

  public long getBytesWithFlatView() {
    return getRetainedBytes()
        + 2L * Integer.BYTES * valueIds.getSize()
        + (lows == null ? 0 : 2L * Long.BYTES * lows.getSize());
  }

  public long getRetainedBytes() {
    return values.getRetainedBytes()
        + valueIds.getRetainedBytes()
        + (lows == null ? 0 : lows.getRetainedBytes());
  }
}
