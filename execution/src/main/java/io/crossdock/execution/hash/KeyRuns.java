package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.Arrays;
import java.util.List;

/**
 * Reduces a batch of integer keys to its runs of equal keys, as sorted input has them. Inserting
 * each row of a run would wait for the store of the previous row. Not thread-safe.
 */
final class KeyRuns {
  private static final int SAMPLED_ROW_COUNT = 64;

  private final RowSelector selector;
  private final long[] valueScratch = new long[RowBatch.MAX_ROW_COUNT];
  private final long[] differences = new long[RowBatch.MAX_ROW_COUNT];
  private final int[] runsByRow = new int[RowBatch.MAX_ROW_COUNT];

  /** The last row of each run, and then its group id. */
  private final int[] runValues = new int[RowBatch.MAX_ROW_COUNT];

  KeyRuns(List<DataType> types) {
    selector = new RowSelector(types);
  }

  /** Returns true if most of the first rows repeat their predecessor. */
  static boolean hasRuns(List<? extends ColumnVector> keys, int rowCount) {
    if (keys.isEmpty()
        || rowCount < RowBatch.MAX_ROW_COUNT / 8
        || rowCount > RowBatch.MAX_ROW_COUNT) {
      return false;
    }
    long changeMask = 0;
    for (ColumnVector key : keys) {
      if (!(key instanceof LongVector || key instanceof IntVector)
          || !IntegerColumns.isSupported(key.getType())
          || key.mayHaveNulls()) {
        return false;
      }
      for (int row = 0; row < SAMPLED_ROW_COUNT; row++) {
        changeMask |= key.getLong(row) == key.getLong(row + 1) ? 0 : 1L << row;
      }
    }
    return Long.bitCount(changeMask) < SAMPLED_ROW_COUNT / 3;
  }

  /** Like {@link GroupTable#addRows}, for a batch that {@link #hasRuns}. */
  void addRows(GroupTable table, List<? extends ColumnVector> keys, int rowCount, int[] groupIds) {
    Arrays.fill(differences, 0, rowCount, 0);
    for (ColumnVector key : keys) {
      long[] values = IntegerColumns.readValues(key, rowCount, valueScratch);
      for (int row = 1; row < rowCount; row++) {
        differences[row] |= values[row] ^ values[row - 1];
      }
    }
    int run = 0;
    for (int row = 0; row < rowCount; row++) {
      // The end of a run is unpredictable, so there is no branch.
      run += (int) ((differences[row] | -differences[row]) >>> 63);
      runsByRow[row] = run;
      runValues[run] = row;
    }
    table.addEachRow(
        selector.selectRows(new RowBatch(keys, rowCount), runValues, run + 1).columns(),
        run + 1,
        runValues);
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = runValues[runsByRow[row]];
    }
  }
}
