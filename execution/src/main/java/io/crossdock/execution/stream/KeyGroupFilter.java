package io.crossdock.execution.stream;

import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.VectorHasher;
import java.util.List;

/**
 * Selects the groups of one key group from states that were stored with another number of key
 * groups. Not thread-safe.
 */
public final class KeyGroupFilter {
  private final int keyCount;
  private final int keyGroup;
  private final int keyGroupCount;
  private final RowSelector selector;
  private final VectorHasher hasher = new VectorHasher();
  private final long[] hashes = new long[RowBatch.MAX_ROW_COUNT];
  private final int[] selectedRows = new int[RowBatch.MAX_ROW_COUNT];

  /** Requires that {@code plan} has a key that is not a window bound. */
  public KeyGroupFilter(
      AggregationPlan plan, List<DataType> stateTypes, int keyGroup, int keyGroupCount) {
    this.keyGroup = keyGroup;
    this.keyGroupCount = keyGroupCount;
    keyCount = plan.groupKeys().size();
    selector = new RowSelector(stateTypes);
  }

  /**
   * Returns the rows of a state batch whose first key is from {@code first} to {@code last}, valid
   * until the next call.
   */
  public RowBatch selectGroups(RowBatch states, long first, long last) {
    hasher.hashRows(states.columns().subList(1, 1 + keyCount), states.rowCount(), hashes);
    ColumnVector timeKeys = states.getColumn(0);
    int count = 0;
    for (int row = 0; row < states.rowCount(); row++) {
      long timeKey = timeKeys.getLong(row);
      if (timeKey >= first
          && timeKey <= last
          && VectorHasher.getPartition(hashes[row], keyGroupCount) == keyGroup) {
        selectedRows[count++] = row;
      }
    }
    return selector.selectRows(states, selectedRows, count);
  }
}
