package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.List;

/**
 * Reduces a batch of one integer key to its runs of equal values, as sorted input has them.
 * Inserting each row of a run would wait for the store of the previous row. Not thread-safe.
 */
final class KeyRuns {
  private static final int SAMPLED_ROW_COUNT = 32;

  private final FlatVector runKeys;
  private final long[] valueScratch = new long[RowBatch.MAX_ROW_COUNT];
  private final int[] runsByRow = new int[RowBatch.MAX_ROW_COUNT];

  /** The last row of each run, and then its group id. */
  private final int[] runValues = new int[RowBatch.MAX_ROW_COUNT];

  KeyRuns(DataType type) {
    runKeys = FlatVector.create(type);
  }

  /** Returns true if most of the first rows of {@code key} repeat their predecessor. */
  static boolean hasRuns(ColumnVector key, int rowCount) {
    if (!(key instanceof LongVector || key instanceof IntVector)
        || !IntegerColumns.isSupported(key.getType())
        || key.mayHaveNulls()
        || rowCount < RowBatch.MAX_ROW_COUNT / 8
        || rowCount > RowBatch.MAX_ROW_COUNT) {
      return false;
    }
    int repeatCount = 0;
    for (int row = 0; row < SAMPLED_ROW_COUNT; row++) {
      repeatCount += key.getLong(row) == key.getLong(row + 1) ? 1 : 0;
    }
    return repeatCount > SAMPLED_ROW_COUNT * 2 / 3;
  }

  /** Like {@link GroupTable#addRows}, for a batch that {@link #hasRuns}. */
  void addRows(GroupTable table, ColumnVector key, int rowCount, int[] groupIds) {
    long[] values = IntegerColumns.readValues(key, rowCount, valueScratch);
    int run = 0;
    long previous = values[0];
    for (int row = 0; row < rowCount; row++) {
      // The end of a run is unpredictable, so there is no branch.
      long difference = values[row] ^ previous;
      previous = values[row];
      run += (int) ((difference | -difference) >>> 63);
      runsByRow[row] = run;
      runValues[run] = row;
    }
    runKeys.clear();
    runKeys.appendRows(key, runValues, 0, run + 1);
    table.addEachRow(List.of(runKeys), run + 1, runValues);
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = runValues[runsByRow[row]];
    }
  }
}
