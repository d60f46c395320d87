package io.crossdock.execution.state;

import io.crossdock.plan.stream.WindowLayout;
import io.crossdock.vector.RowBatch;

/**
 * A batch of partial states whose first key is a slice number, and the windows to which they apply:
 * those from {@code minWindow} to {@code maxWindow} that contain the slice.
 */
public record WindowedStates(RowBatch states, WindowLayout layout, long minWindow, long maxWindow) {
  /** Exceeds {@link #getLastWindow} if the row applies to no window. */
  long getFirstWindow(int row) {
    return Math.max(minWindow, layout.getFirstWindow(states.getColumn(0).getLong(row)));
  }

  long getLastWindow(int row) {
    return Math.min(maxWindow, layout.getLastWindow(states.getColumn(0).getLong(row)));
  }
}
