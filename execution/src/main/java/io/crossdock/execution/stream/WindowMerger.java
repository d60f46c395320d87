package io.crossdock.execution.stream;

import io.crossdock.plan.stream.WindowLayout;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Merges the states of slices into every window that contains them. Not thread-safe. */
public final class WindowMerger {
  private final WindowLayout layout;
  private final RowSelector selector;
  private final LongVector windows = new LongVector(DataType.BIGINT);
  private final LongVector sliceScratch = new LongVector(DataType.BIGINT);
  private int[] rows = new int[0];

  public WindowMerger(WindowLayout layout, List<DataType> stateTypes) {
    this.layout = layout;
    selector = new RowSelector(stateTypes);
  }

  /**
   * Merges a state batch of slices into the windows of {@code target} from {@code firstWindow} to
   * {@code lastWindow}, and sets the bit of each changed group.
   *
   * @return the number of merged rows
   */
  public long mergeSlices(
      RowBatch states, long firstWindow, long lastWindow, GroupState target, BitSet changedGroups) {
    int rowCount = states.rowCount();
    if (rows.length < rowCount) {
      rows = new int[rowCount];
    }
    long[] slices = ((LongVector) states.getColumn(0).flatten(sliceScratch)).getValues();
    long mergedCount = 0;
    for (long pass = 0; ; pass++) {
      // Each pass takes one window of each row: its earliest in the range, then the next.
      windows.reset(rowCount);
      long[] windowValues = windows.getValues();
      int count = 0;
      for (int row = 0; row < rowCount; row++) {
        long window = Math.max(firstWindow, layout.getFirstWindow(slices[row])) + pass;
        windowValues[count] = window;
        rows[count] = row;
        count += window <= Math.min(lastWindow, layout.getLastWindow(slices[row])) ? 1 : 0;
      }
      if (count == 0) {
        return mergedCount;
      }
      windows.resize(count);
      List<ColumnVector> columns =
          new ArrayList<>(
              (count == rowCount ? states : selector.selectRows(states, rows, count)).columns());
      columns.set(0, windows);
      int[] groupIds = target.mergeStates(new RowBatch(columns, count));
      for (int i = 0; i < count; i++) {
        changedGroups.set(groupIds[i]);
      }
      mergedCount += count;
    }
  }
}
