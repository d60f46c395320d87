package io.crossdock.execution.stream;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.List;

/** Restores the order of the input rows from which a batch derives. Not thread-safe. */
final class OriginSorter {
  private final RowSelector selector;

  OriginSorter(List<DataType> types) {
    selector = new RowSelector(types);
  }

  /**
   * Returns {@code rows} in a stable order of their last column, which is an index in the input
   * batch. The result is valid until the next call.
   */
  RowBatch sortRows(RowBatch rows) {
    ColumnVector origins = rows.columns().getLast();
    int maxOrigin = 0;
    boolean isSorted = true;
    for (int row = 0; row < rows.rowCount(); row++) {
      isSorted &= origins.getInt(row) >= maxOrigin;
      maxOrigin = Math.max(maxOrigin, origins.getInt(row));
    }
    if (isSorted) {
      return rows;
    }
    int[] offsets = new int[maxOrigin + 2];
    for (int row = 0; row < rows.rowCount(); row++) {
      offsets[origins.getInt(row) + 1]++;
    }
    for (int origin = 1; origin < offsets.length; origin++) {
      offsets[origin] += offsets[origin - 1];
    }
    int[] sortedRows = new int[rows.rowCount()];
    for (int row = 0; row < rows.rowCount(); row++) {
      sortedRows[offsets[origins.getInt(row)]++] = row;
    }
    return selector.selectRows(rows, sortedRows, sortedRows.length);
  }
}
