package io.crossdock.execution.stream;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.plan.Column;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The groups of a view's aggregation, in the engine's group table and accumulators. The first key
 * is a slice or window number. A <i>state batch</i> has that number, the other keys and the
 * aggregate states. Not thread-safe.
 */
public final class GroupState {
  private final AggregationTable table;
  private final int[] chunkIds = new int[RowBatch.MAX_ROW_COUNT];

  /**
   * {@code inputColumns} is the layout for {@link #addRows}, or empty if only states are merged.
   */
  public GroupState(AggregationPlan plan, List<Column> inputColumns) {
    List<DataType> keyTypes =
        Stream.concat(Stream.of(DataType.BIGINT), plan.groupKeys().stream().map(Column::type))
            .toList();
    table = new AggregationTable(keyTypes, plan.calls(), inputColumns, Long.MAX_VALUE);
  }

  /** Returns the column types of a state batch. */
  public List<DataType> getStateTypes() {
    return table.getStateTypes();
  }

  public int getGroupCount() {
    return table.getGroupCount();
  }

  /** Returns the slice or window number of each group, valid until the next change. */
  public long[] getTimeKeys() {
    return ((LongVector) table.getAllKeys().getColumn(0)).getValues();
  }

  /** Returns the keys of all groups without the first key, valid until the next change. */
  public List<? extends ColumnVector> getOtherKeys() {
    RowBatch keys = table.getAllKeys();
    return keys.columns().subList(1, keys.getColumnCount());
  }

  public void addRows(List<? extends ColumnVector> keys, RowBatch batch) {
    table.addRows(table.addGroups(new RowBatch(keys, batch.rowCount())), batch);
  }

  /** Adds the only group of a global aggregation, with no rows. */
  public void addEmptyGroup() {
    table.addGroups(
        RowBatch.of(1, ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(0), 1)));
  }

  /** Merges a state batch, and returns the group id of each row, valid until the next change. */
  public int[] mergeStates(RowBatch states) {
    return table.mergeStates(states);
  }

  /**
   * Returns the state batch of the groups {@code ids[offset]} to {@code ids[offset + count - 1]},
   * valid until the next read.
   */
  public RowBatch readStates(int[] ids, int offset, int count) {
    System.arraycopy(ids, offset, chunkIds, 0, count);
    return table.readStates(chunkIds, count);
  }

  public RowBatch readKeys(int[] ids, int count) {
    return new RowBatch(table.readKeys(ids, count), count);
  }

  /**
   * Returns one vector per aggregate call. Throws {@code QueryException} if a result is out of
   * range.
   */
  public List<FlatVector> readResults(int[] ids, int count) {
    return table.readResults(ids, count);
  }

  /**
   * Returns the ascending ids of the groups whose first key is from {@code first} to {@code last}.
   */
  public int[] findGroups(long first, long last) {
    long[] timeKeys = getTimeKeys();
    int[] ids = new int[getGroupCount()];
    int count = 0;
    for (int id = 0; id < ids.length; id++) {
      ids[count] = id;
      count += timeKeys[id] >= first && timeKeys[id] <= last ? 1 : 0;
    }
    return count == ids.length ? ids : Arrays.copyOf(ids, count);
  }

  /** Returns the number of groups of each value of the first key. */
  public NavigableMap<Long, Long> countGroupsByTimeKey() {
    long[] sortedKeys = Arrays.copyOf(getTimeKeys(), getGroupCount());
    Arrays.sort(sortedKeys);
    NavigableMap<Long, Long> counts = new TreeMap<>();
    int runStart = 0;
    for (int i = 1; i <= sortedKeys.length; i++) {
      if (i == sortedKeys.length || sortedKeys[i] != sortedKeys[runStart]) {
        counts.put(sortedKeys[runStart], (long) i - runStart);
        runStart = i;
      }
    }
    return counts;
  }

  /** Removes all groups and keeps the arrays for reuse. */
  public void clear() {
    table.clear();
  }

  public long getRetainedBytes() {
    return table.getRetainedBytes();
  }
}
