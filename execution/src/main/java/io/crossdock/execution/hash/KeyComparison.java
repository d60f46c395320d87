package io.crossdock.execution.hash;

import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.ValueOrder;
import org.jspecify.annotations.Nullable;

/** Compares a column of a batch with the stored keys of the rows' candidate groups. */
public final class KeyComparison {
  private KeyComparison() {}

  /**
   * Makes {@code differences[row]} non-zero where the values differ. Rows with a negative id get an
   * arbitrary result. Requires one stored key.
   */
  static void markDifferences(
      ColumnVector column, FlatVector stored, int[] groupIds, int rowCount, long[] differences) {
    FlatVector base = column.getBase();
    int[] indexes = column instanceof DictionaryVector dictionary ? dictionary.getIndexes() : null;
    if (base instanceof BytesVector bytes
        && bytes.getType().hasByteOrder()
        && !(column instanceof ConstantVector)) {
      compareBytes(bytes, indexes, (BytesVector) stored, groupIds, rowCount, differences);
    } else if (column instanceof ConstantVector && base.isNull(0)) {
      for (int row = 0; row < rowCount; row++) {
        differences[row] |= stored.isNull(Math.max(groupIds[row], 0)) ? 0 : 1;
      }
    } else if (!hasOneWord(base)) {
      compareValues(column, stored, groupIds, rowCount, differences);
    } else if (base.mayHaveNulls() || stored.mayHaveNulls() || column instanceof ConstantVector) {
      compareWords(column, stored, groupIds, rowCount, differences);
    } else if (base instanceof LongVector longs) {
      compareLongs(
          longs.getValues(),
          indexes,
          ((LongVector) stored).getValues(),
          groupIds,
          rowCount,
          differences);
    } else if (base instanceof IntVector ints) {
      compareInts(
          ints.getValues(),
          indexes,
          ((IntVector) stored).getValues(),
          groupIds,
          rowCount,
          differences);

    } else {
      compareWords(column, stored, groupIds, rowCount, differences);
    }
  }

  private static boolean hasOneWord(FlatVector vector) {
    return vector instanceof LongVector
        || vector instanceof IntVector
        || vector instanceof DoubleVector
        || vector instanceof BooleanVector;
  }

  private static void compareWords(
      ColumnVector column, FlatVector stored, int[] groupIds, int rowCount, long[] differences) {
    FlatVector values = column.getBase();
    int[] indexes = column instanceof DictionaryVector dictionary ? dictionary.getIndexes() : null;
    int rowMask = column instanceof ConstantVector ? 0 : -1;
    boolean[] nulls = values.getNulls();
    boolean[] storedNulls = stored.getNulls();
    for (int row = 0; row < rowCount; row++) {
      int index = indexes == null ? row & rowMask : indexes[row];
      int groupId = Math.max(groupIds[row], 0);
      long nullBit = nulls != null && nulls[index] ? 1 : 0;
      long storedNullBit = storedNulls != null && storedNulls[groupId] ? 1 : 0;
      differences[row] |=
          (nullBit ^ storedNullBit)
              | ((readWord(values, index) ^ readWord(stored, groupId)) & (nullBit - 1));
    }
  }

  private static long readWord(FlatVector vector, int row) {
    if (vector instanceof LongVector longs) {
      return longs.getValues()[row];
    } else if (vector instanceof IntVector ints) {
      return ints.getValues()[row];
    } else if (vector instanceof DoubleVector doubles) {
      // Adding 0.0 turns -0.0 into 0.0, and the conversion gives all NaNs the same bits.
      return Double.doubleToLongBits(doubles.getValues()[row] + 0.0);
    }
    return ((BooleanVector) vector).getValues()[row] ? 1 : 0;
  }

  private static void compareLongs(
      long[] values,
      int @Nullable [] indexes,
      long[] stored,
      int[] groupIds,
      int rowCount,
      long[] differences) {
    for (int row = 0; row < rowCount; row++) {
      differences[row] |=
          values[indexes == null ? row : indexes[row]] ^ stored[Math.max(groupIds[row], 0)];
    }
  }

  private static void compareInts(
      int[] values,
      int @Nullable [] indexes,
      int[] stored,
      int[] groupIds,
      int rowCount,
      long[] differences) {
    for (int row = 0; row < rowCount; row++) {
      differences[row] |=
          values[indexes == null ? row : indexes[row]] ^ stored[Math.max(groupIds[row], 0)];
    }
  }

  private static void compareBytes(
      BytesVector values,
      int @Nullable [] indexes,
      BytesVector stored,
      int[] groupIds,
      int rowCount,
      long[] differences) {
    stored.prefetchValues(groupIds, 0, rowCount);
    for (int row = 0; row < rowCount; row++) {
      int groupId = groupIds[row];
      if (groupId >= 0) {
        int index = indexes == null ? row : indexes[row];
        differences[row] |=
            values.isNull(index) || stored.isNull(groupId)
                ? Boolean.compare(values.isNull(index), stored.isNull(groupId))
                : values.computeDifference(index, stored, groupId);
      }
    }
  }

  private static void compareValues(
      ColumnVector column, FlatVector stored, int[] groupIds, int rowCount, long[] differences) {
    for (int row = 0; row < rowCount; row++) {
      if (groupIds[row] >= 0) {
        differences[row] |= ValueOrder.compareRows(column, row, stored, groupIds[row]);
      }
    }
  }
}
