package io.crossdock.execution.stream;

import io.crossdock.execution.aggregate.AggregateSet;
import io.crossdock.execution.hash.GroupTable;
import io.crossdock.plan.Column;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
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
  private final int keyCount;
  private final List<DataType> stateTypes;
  private final GroupTable table;
  private final AggregateSet aggregates;
  private final RowSelector keySelector;
  private int[] groupIds = new int[0];
  private final int[] chunkIds = new int[RowBatch.MAX_ROW_COUNT];

  /**
   * {@code inputColumns} is the layout for {@link #addRows}, or empty if only states are merged.
   */
  public GroupState(AggregationPlan plan, List<Column> inputColumns) {
    List<DataType> keyTypes =
        Stream.concat(Stream.of(DataType.BIGINT), plan.groupKeys().stream().map(Column::type))
            .toList();
    keyCount = keyTypes.size();
    table = new GroupTable(keyTypes);
    aggregates = new AggregateSet(plan.calls(), inputColumns);
    keySelector = new RowSelector(keyTypes);
    stateTypes = Stream.concat(keyTypes.stream(), aggregates.getStateTypes().stream()).toList();
  }

  /** Returns the column types of a state batch. */
  public List<DataType> getStateTypes() {
    return stateTypes;
  }

  public int getGroupCount() {
    return table.getGroupCount();
  }

  /** Returns the slice or window number of each group, valid until the next change. */
  public long[] getTimeKeys() {
    return ((LongVector) table.getKeyColumn(0)).getValues();
  }

  /** Returns the keys of all groups without the first key, valid until the next change. */
  public List<? extends ColumnVector> getOtherKeys() {
    return table.getKeys().columns().subList(1, keyCount);
  }

  public void addRows(List<? extends ColumnVector> keys, RowBatch batch) {
    addGroups(keys, batch.rowCount());
    aggregates.addRows(groupIds, batch);
  }

  /** Adds the only group of a global aggregation, with no rows. */
  public void addEmptyGroup() {
    addGroups(List.of(ConstantVector.of(DataType.BIGINT, new ScalarValue.LongValue(0), 1)), 1);
  }

  /** Merges a state batch, and returns the group id of each row, valid until the next change. */
  public int[] mergeStates(RowBatch states) {
    addGroups(states.columns().subList(0, keyCount), states.rowCount());
    aggregates.mergeStates(
        groupIds, states.columns().subList(keyCount, states.getColumnCount()), states.rowCount());
    return groupIds;
  }

  /**
   * Returns the state batch of the groups {@code ids[offset]} to {@code ids[offset + count - 1]},
   * valid until the next read.
   */
  public RowBatch readStates(int[] ids, int offset, int count) {
    System.arraycopy(ids, offset, chunkIds, 0, count);
    List<ColumnVector> columns = new ArrayList<>(readKeys(chunkIds, count).columns());
    columns.addAll(aggregates.readStates(chunkIds, count));
    return new RowBatch(columns, count);
  }

  public RowBatch readKeys(int[] ids, int count) {
    return keySelector.selectRows(table.getKeys(), ids, count);
  }

  /**
   * Returns one vector per aggregate call. Throws {@code QueryException} if a result is out of
   * range.
   */
  public List<FlatVector> readResults(int[] ids, int count) {
    return aggregates.readResults(ids, count);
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
    aggregates.clear();
  }

  public long getRetainedBytes() {
    return table.getRetainedBytes() + aggregates.getRetainedBytes();
  }

  private void addGroups(List<? extends ColumnVector> keys, int rowCount) {
    if (groupIds.length < rowCount) {
      groupIds = new int[Math.max(rowCount, RowBatch.MAX_ROW_COUNT)];
    }
    table.addRows(keys, rowCount, groupIds);
    aggregates.ensureGroupCount(table.getGroupCount());
  }
}
