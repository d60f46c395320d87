package io.crossdock.connectors.bucket;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers the values of a run column in the order of their first occurrence. Not thread-safe. */
final class RunDictionary {
  /** The statistics that chose the column were far off if it has more values. */
  private static final int MAX_VALUE_COUNT = RowBatch.MAX_ROW_COUNT;

  final List<ScalarValue> values = new ArrayList<>();
  private final Map<ScalarValue, Integer> indexesByValue = new HashMap<>();
  private final IntVector output = new IntVector(DataType.INTEGER);

  /** Returns the index of each row's value, in a vector that the next call reuses. */
  IntVector encodeRows(ColumnVector column, int rowCount) {
    output.reset(rowCount);
    int[] indexes = output.getValues();
    int[] indexesByBaseRow = new int[column.getBase().getSize()];
    Arrays.fill(indexesByBaseRow, -1);
    for (int row = 0; row < rowCount; row++) {
      int baseRow = column.getBaseIndex(row);
      if (indexesByBaseRow[baseRow] < 0) {
        indexesByBaseRow[baseRow] =
            indexesByValue.computeIfAbsent(ScalarValue.readRow(column, row), this::addValue);
      }
      indexes[row] = indexesByBaseRow[baseRow];
    }
    return output;
  }

  private int addValue(ScalarValue value) {
    if (values.size() == MAX_VALUE_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the run column has more than %d values".formatted(MAX_VALUE_COUNT));
    }
    values.add(value);
    return values.size() - 1;
  }
}
