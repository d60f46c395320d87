package io.crossdock.execution.hash;

import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.PhysicalType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads vectors of physical type BOOLEAN, INT or LONG as {@code long} arrays, in any encoding. */
public final class IntegerColumns {
  private IntegerColumns() {}

  public static boolean isSupported(DataType type) {
    PhysicalType physicalType = type.getPhysicalType();
    return physicalType == PhysicalType.LONG
        || physicalType == PhysicalType.INT
        || physicalType == PhysicalType.BOOLEAN;
  }

  /**
   * Returns the vector's own array or else {@code scratch}, filled. The values of NULL rows are
   * arbitrary.
   */
  public static long[] readValues(ColumnVector column, int rowCount, long[] scratch) {
    if (column instanceof LongVector longs) {
      return longs.getValues();
    } else if (column instanceof IntVector ints) {
      widenValues(ints.getValues(), rowCount, scratch);
    } else if (column instanceof DictionaryVector dictionary
        && column.getBase() instanceof IntVector ints) {
      gatherValues(ints.getValues(), dictionary.getIndexes(), rowCount, scratch);
    } else if (column instanceof DictionaryVector dictionary
        && column.getBase() instanceof LongVector longs) {
      gatherValues(longs.getValues(), dictionary.getIndexes(), rowCount, scratch);
    } else if (column instanceof ConstantVector) {
      Arrays.fill(scratch, 0, rowCount, readValue(column, 0));
    } else {
      for (int row = 0; row < rowCount; row++) {
        scratch[row] = readValue(column, row);
      }
    }
    return scratch;
  }

  /**
   * Returns the vector's own NULL flags, or {@code scratch}, filled, or null if no row is NULL.
   * Accepts any type.
   */
  public static boolean @Nullable [] readNulls(
      ColumnVector column, int rowCount, boolean[] scratch) {
    boolean[] nulls = column.getBase().getNulls();
    if (nulls == null || column instanceof FlatVector) {
      return nulls;
    }
    if (column instanceof DictionaryVector dictionary) {
      int[] indexes = dictionary.getIndexes();
      boolean hasNull = false;
      for (int row = 0; row < rowCount; row++) {
        boolean isNull = nulls[indexes[row]];
        scratch[row] = isNull;
        hasNull |= isNull;
      }
      return hasNull ? scratch : null;
    }
    Arrays.fill(scratch, 0, rowCount, nulls[0]);
    return scratch;
  }

  private static long readValue(ColumnVector column, int row) {
    if (column.getBase() instanceof BooleanVector) {
      return column.getBoolean(row) ? 1 : 0;
    }
    return column.getLong(row);
  }

  /** Replaces the contents of {@code output} with the first {@code count} of {@code values}. */
  public static void writeValues(long[] values, int count, FlatVector output) {
    output.reset(count);
    if (output instanceof LongVector longs) {
      System.arraycopy(values, 0, longs.getValues(), 0, count);
    } else if (output instanceof IntVector ints) {
      narrowValues(values, count, ints.getValues());
    } else {
      boolean[] booleans = ((BooleanVector) output).getValues();
      for (int row = 0; row < count; row++) {
        booleans[row] = values[row] != 0;
      }
    }
  }

  /** Writes each value's offset in the range of {@code size} values from {@code min}, or -1. */
  public static void computeOffsets(long[] values, long min, int size, int count, int[] offsets) {
    long lastOffset = size - 1L;
    for (int i = 0; i < count; i++) {
      long offset = values[i] - min;
      offsets[i] = (int) (offset | ((offset | (lastOffset - offset)) >> 63));
    }
  }

  /** Like the other overload. Requires that the range ends within {@code int}. */
  public static void computeOffsets(int[] values, int min, int size, int count, int[] offsets) {
    int lastOffset = size - 1;
    for (int i = 0; i < count; i++) {
      int offset = values[i] - min;
      offsets[i] = offset | ((offset | (lastOffset - offset)) >> 31);
    }
  }

  static void narrowValues(long[] values, int rowCount, int[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = (int) values[row];
    }
  }

  public static void widenValues(int[] values, int rowCount, long[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = values[row];
    }
  }

  private static void gatherValues(int[] values, int[] indexes, int rowCount, long[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = values[indexes[row]];
    }
  }

  static void gatherValues(long[] values, int[] indexes, int rowCount, long[] output) {
    for (int row = 0; row < rowCount; row++) {
      output[row] = values[indexes[row]];
    }
  }
}
