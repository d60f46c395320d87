package io.crossdock.parquet.read;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds vectors that are mostly NULL, with work per row only for the rows that have a value. */
public final class SparseRows {
  private static final int MIN_ROWS_PER_VALUE = 4;

  private final FlatVector output;
  private int[] valueIndexes = new int[0];
  private int[] outputRows = new int[0];

  public SparseRows(DataType type) {
    output = FlatVector.create(type);
  }

  public static boolean isSparse(DataType type, int valueCount, int rowCount) {
    return switch (type.getPhysicalType()) {
      case INT, LONG, DOUBLE, BYTES -> valueCount <= rowCount / MIN_ROWS_PER_VALUE;
      default -> false;
    };
  }

  /**
   * Finds the values of the rows that {@link ColumnReader#readRows} requests, and returns their
   * count. The first {@code valueCount} of {@code valueRows} are the ascending rows with a value.
   */
  public int selectValues(
      int[] valueRows, int valueCount, int firstRow, int @Nullable [] selection, int count) {
    if (valueIndexes.length < count) {
      valueIndexes = new int[count];
      outputRows = new int[count];
    }
    int position = Arrays.binarySearch(valueRows, 0, valueCount, firstRow);
    int lastRow = firstRow + (selection == null ? count - 1 : selection[count - 1]);
    int selectedCount = 0;
    int outputRow = 0;
    for (int i = position < 0 ? ~position : position;
        i < valueCount && valueRows[i] <= lastRow;
        i++) {
      int offset = valueRows[i] - firstRow;
      while (selection != null && selection[outputRow] < offset) {
        outputRow++;
      }
      if (selection == null || selection[outputRow] == offset) {
        valueIndexes[selectedCount] = i;
        outputRows[selectedCount++] = selection == null ? offset : outputRow;
      }
    }
    return selectedCount;
  }

  /** Returns the ascending indexes of the selected values. The caller may overwrite them. */
  public int[] getValueIndexes() {
    return valueIndexes;
  }

  /** Returns the {@code count} requested rows, given the selected values. Strings are borrowed. */
  public FlatVector expandValues(FlatVector values, int count) {
    output.clear();
    output.appendNulls(count);
    int valueCount = values.getSize();
    int[] rows = outputRows;
    boolean[] nulls = output.getMutableNulls();
    for (int i = 0; i < valueCount; i++) {
      nulls[rows[i]] = false;
    }
    switch (values) {
      case IntVector ints ->
          scatterInts(ints.getValues(), valueCount, ((IntVector) output).getValues());
      case LongVector longs -> {
        long[] target = ((LongVector) output).getValues();
        for (int i = 0; i < valueCount; i++) {
          target[rows[i]] = longs.getValues()[i];
        }
      }
      case DoubleVector doubles -> {
        double[] target = ((DoubleVector) output).getValues();
        for (int i = 0; i < valueCount; i++) {
          target[rows[i]] = doubles.getValues()[i];
        }
      }
      case BytesVector strings -> {
        BytesVector target = (BytesVector) output;
        target.borrowData(strings.getData());
        scatterInts(strings.getStarts(), valueCount, target.getStarts());
        scatterInts(strings.getLengths(), valueCount, target.getLengths());
      }
      default -> throw new IllegalArgumentException(values.getType() + " has no sparse form");
    }
    return output;
  }

  private void scatterInts(int[] values, int count, int[] target) {
    for (int i = 0; i < count; i++) {
      target[outputRows[i]] = values[i];
    }
  }
}
