package io.crossdock.execution.aggregate;

import io.crossdock.execution.hash.GroupTable;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.List;

/** Passes each distinct argument row of a group to another accumulator once. Not mergeable. */
final class DistinctAccumulator implements Accumulator {
  private final Accumulator delegate;
  private final GroupTable seenRows;
  private final RowSelector selector;
  private final IntVector groupColumn = new IntVector(DataType.INTEGER);
  private int[] entryIds = new int[0];
  private int[] newRows = new int[0];

  DistinctAccumulator(Accumulator delegate, List<DataType> argumentTypes) {
    this.delegate = delegate;
    List<DataType> keyTypes = new ArrayList<>(argumentTypes);
    keyTypes.add(DataType.INTEGER);
    seenRows = new GroupTable(keyTypes);
    selector = new RowSelector(argumentTypes);
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    if (entryIds.length < rowCount) {
      entryIds = new int[rowCount];
      newRows = new int[rowCount];
    }
    groupColumn.reset(rowCount);
    System.arraycopy(groupIds, 0, groupColumn.getValues(), 0, rowCount);
    List<ColumnVector> keys = new ArrayList<>(arguments);
    keys.add(groupColumn);
    int oldCount = seenRows.getGroupCount();
    seenRows.addRows(keys, rowCount, entryIds);
    int newCount = seenRows.getGroupCount() - oldCount;
    for (int row = 0; row < rowCount; row++) {
      if (entryIds[row] >= oldCount) {
        newRows[entryIds[row] - oldCount] = row;
      }
    }
    int[] newGroupIds = entryIds;
    for (int i = 0; i < newCount; i++) {
      newGroupIds[i] = groupIds[newRows[i]];
    }
    delegate.addRows(
        newGroupIds,
        selector.selectRows(new RowBatch(arguments, rowCount), newRows, newCount).columns(),
        newCount);
  }

  @Override
  public void ensureGroupCount(int groupCount) {
    delegate.ensureGroupCount(groupCount);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    delegate.readResults(groupIds, count, results);
  }

  @Override
  public void clear() {
    seenRows.clear();
    delegate.clear();
  }

  @Override
  public long getRetainedBytes() {
    return seenRows.getRetainedBytes() + delegate.getRetainedBytes();
  }
}
