package io.crossdock.execution.aggregate.collecting;

import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.aggregate.accumulator.NonNullRows;
import io.crossdock.execution.hash.GroupTable;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes each distinct argument row of a group to another accumulator once. The state is the
 * distinct rows, as one array per argument.
 */
public final class DistinctAccumulator extends ListAccumulator {
  private final Accumulator delegate;
  private final GroupTable seenRows;
  private final RowSelector selector;
  private final IntVector groupColumn = new IntVector(DataType.INTEGER);
  private int[] entryIds = new int[0];
  private int[] newRows = new int[0];

  public DistinctAccumulator(Accumulator delegate, List<DataType> argumentTypes) {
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
      linkEntry(newGroupIds[i]);
    }
    delegate.ensureGroupCount(getGroupCount());
    delegate.addRows(
        newGroupIds,
        selector.selectRows(new RowBatch(arguments, rowCount), newRows, newCount).columns(),
        newCount);
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    NonNullRows rows = stateRows.load(groupIds, states, rowCount);
    IntVector elementGroupIds = new IntVector(DataType.INTEGER);
    List<FlatVector> arguments =
        states.stream().map(state -> FlatVector.create(state.getType().getElementType())).toList();
    for (int row = 0; row < rows.getRowCount(); row++) {
      for (int i = 0; i < arguments.size(); i++) {
        ArrayVector arrays = (ArrayVector) rows.getColumn(i);
        arguments
            .get(i)
            .appendRange(arrays.getElements(), arrays.getStarts()[row], arrays.getLengths()[row]);
      }
      while (elementGroupIds.getSize() < arguments.getFirst().getSize()) {
        elementGroupIds.appendInt(rows.getGroupIds()[row]);
      }
    }
    addRows(elementGroupIds.getValues(), arguments, elementGroupIds.getSize());
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    states.forEach(FlatVector::clear);
    for (int row = 0; row < count; row++) {
      int[] entries = listEntries(groupIds[row]);
      for (int i = 0; i < states.size(); i++) {
        ArrayVector arrays = (ArrayVector) states.get(i);
        arrays.appendView(arrays.getElements().getSize(), entries.length);
        arrays.getElements().appendRows(seenRows.getKeyColumn(i), entries, 0, entries.length);
      }
    }
  }

  @Override
  public boolean prepareResults(int[] groupIds, int count) {
    delegate.ensureGroupCount(getGroupCount());
    return delegate.prepareResults(groupIds, count);
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    delegate.ensureGroupCount(getGroupCount());
    delegate.readResults(groupIds, count, results);
  }

  @Override
  public void clear() {
    super.clear();
    seenRows.clear();
    delegate.clear();
  }

  @Override
  public long getRetainedBytes() {
    return super.getRetainedBytes() + seenRows.getRetainedBytes() + delegate.getRetainedBytes();
  }
}
