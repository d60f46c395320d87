package io.crossdock.execution.aggregate;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Counts the rows in which no argument is NULL. */
final class CountAccumulator extends AbstractAccumulator {
  private long[] counts = new long[0];

  @Override
  public void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    long[] totals = counts;
    if (!mayHaveNulls(arguments) && getGroupCount() == 1) {
      totals[0] += rowCount;
    } else if (!mayHaveNulls(arguments)) {
      for (int row = 0; row < rowCount; row++) {
        totals[groupIds[row]]++;
      }
    } else if (arguments.size() == 1 && arguments.getFirst() instanceof FlatVector flat) {
      boolean[] nulls = Objects.requireNonNull(flat.getNulls());
      for (int row = 0; row < rowCount; row++) {
        totals[groupIds[row]] += nulls[row] ? 0 : 1;
      }
    } else {
      NonNullRows rows = argumentRows.load(groupIds, arguments, rowCount);
      addRows(rows.getGroupIds(), List.of(), rows.getRowCount());
    }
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
    long[] totals = counts;
    for (int row = 0, end = rows.getRowCount(); row < end; row++) {
      totals[groups[row]] += values[row];
    }
  }

  @Override
  public void readStates(int[] groupIds, int count, List<FlatVector> states) {
    readResults(groupIds, count, states.getFirst());
  }

  @Override
  public void readResults(int[] groupIds, int count, FlatVector results) {
    long[] output = resetLongs(results, count);
    for (int i = 0; i < count; i++) {
      output[i] = counts[groupIds[i]];
    }
  }

  long getCount(int groupId) {
    return counts[groupId];
  }

  @Override
  public long getRetainedBytes() {
    return (long) counts.length * Long.BYTES;
  }

  @Override
  void growArrays(int groupCapacity) {
    counts = Arrays.copyOf(counts, groupCapacity);
  }

  @Override
  void initializeGroups(int start, int end) {
    Arrays.fill(counts, start, end, 0);
  }
}
