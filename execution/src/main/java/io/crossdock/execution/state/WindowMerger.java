package io.crossdock.execution.state;

import io.crossdock.execution.stream.Step;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.List;

/** Merges the states of slices into every window that contains them. Not thread-safe. */
final class WindowMerger {
  private final StateStore groups;
  private final RowSelector selector;
  private final LongVector nextWindows = new LongVector(DataType.BIGINT);
  private final LongVector lastWindows = new LongVector(DataType.BIGINT);
  private final LongVector selectedWindows = new LongVector(DataType.BIGINT);
  private final IntVector selectedRows = new IntVector(DataType.INTEGER);

  WindowMerger(StateStore groups) {
    this.groups = groups;
    selector = new RowSelector(groups.getTable().getStateTypes());
  }

  /**
   * Returns a step that merges {@code states}, which are the rows of {@code input} with the columns
   * of the store. It must finish before the next call.
   */
  Step createMergeStep(WindowedStates input, RowBatch states) {
    nextWindows.clear();
    lastWindows.clear();
    for (int row = 0; row < states.rowCount(); row++) {
      nextWindows.appendLong(input.getFirstWindow(row));
      lastWindows.appendLong(input.getLastWindow(row));
    }
    return () -> mergeNextWindows(states);
  }

  /** Merges rows into the next of their windows. Returns true if no row had one left. */
  private boolean mergeNextWindows(RowBatch states) {
    int rowCount = states.rowCount();
    selectedWindows.reset(rowCount);
    selectedRows.reset(rowCount);
    long[] next = nextWindows.getValues();
    long[] last = lastWindows.getValues();
    long[] windows = selectedWindows.getValues();
    int[] rows = selectedRows.getValues();
    int maxCount = groups.getMaxInputRowCount();
    int count = 0;
    for (int row = 0; row < rowCount && count < maxCount; row++) {
      if (next[row] <= last[row]) {
        windows[count] = next[row]++;
        rows[count++] = row;
      }
    }
    if (count == 0) {
      return true;
    }
    selectedWindows.resize(count);
    List<ColumnVector> columns =
        new ArrayList<>(
            (count == rowCount ? states : selector.selectRows(states, rows, count)).columns());
    columns.set(0, selectedWindows);
    groups.markChanged(groups.getTable().mergeStates(new RowBatch(columns, count)), count);
    groups.addFlushStepsIfFull();
    return false;
  }
}
