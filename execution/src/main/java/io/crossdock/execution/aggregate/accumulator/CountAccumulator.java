package io.crossdock.execution.aggregate.accumulator;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import java.util.List;
import java.util.Objects;

/** Counts the rows in which no argument is NULL. */
public final class CountAccumulator extends WordAccumulator {
  public CountAccumulator(StateWords store) {
    super(store);
  }

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    long[] counts = store.getWords();
    int stride = store.getStride();
    if (!mayHaveNulls(arguments) && store.getGroupCount() == 1) {
      counts[offset] += rowCount;
    } else if (!mayHaveNulls(arguments) && FewGroups.isFaster(store.getGroupCount(), rowCount)) {
      for (int groupId = 0; groupId < store.getGroupCount(); groupId++) {
        counts[groupId * stride + offset] += FewGroups.countRows(groupIds, rowCount, groupId);
      }
    } else if (!mayHaveNulls(arguments)) {
      for (int row = 0; row < rowCount; row++) {
        counts[groupIds[row] * stride + offset]++;
      }
    } else if (arguments.size() == 1 && arguments.getFirst() instanceof FlatVector flat) {
      boolean[] nulls = Objects.requireNonNull(flat.getNulls());
      for (int row = 0; row < rowCount; row++) {
        counts[groupIds[row] * stride + offset] += nulls[row] ? 0 : 1;
      }
    } else {
      NonNullRows rows = argumentRows.load(groupIds, arguments, rowCount);
      addRows(rows.getGroupIds(), List.of(), rows.getRowCount());
    }
  }

  @Override
  public boolean marksGroups(List<? extends ColumnVector> inputs, boolean areStates) {
    return !areStates && !mayHaveNulls(inputs);
  }

  private static boolean mayHaveNulls(List<? extends ColumnVector> arguments) {
    for (ColumnVector argument : arguments) {
      if (argument.mayHaveNulls()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    NonNullRows rows = stateRows.load(groupIds, states, rowCount);
    int[] groups = rows.getGroupIds();
    long[] values = rows.getLongs(0);
    long[] counts = store.getWords();
    int stride = store.getStride();
    for (int row = 0, end = rows.getRowCount(); row < end; row++) {
      counts[groups[row] * stride + offset] += values[row];
    }
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    readResults(groupIds, count, states.getFirst());
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    gatherWords(groupIds, count, AbstractAccumulator.resetLongs(results, count));
  }

  public long getCount(int groupId) {
    return getWord(groupId);
  }
}
