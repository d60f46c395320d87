package io.crossdock.execution.state;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The current state of the groups in one interval of a merge. Not thread-safe. */
final class GroupChunk {
  private final StateLayout layout;
  private final SortedGroups groups;
  private final RowSelector selector;
  private final BitSet rejectedGroups = new BitSet();
  private final BitSet emptyGroups = new BitSet();

  /** Whether a group whose states are all zero is equivalent to an absent one. */
  private final boolean findsEmptyGroups;

  GroupChunk(StateLayout layout, boolean findsEmptyGroups) {
    this.layout = layout;
    this.findsEmptyGroups = findsEmptyGroups;
    groups = new SortedGroups(layout, RunRewriter.MAX_CHUNK_BYTES);
    selector = new RowSelector(layout.getStoredTypes());
  }

  AggregationTable getTable() {
    return groups.getTable();
  }

  /**
   * Copies the selected rows to the table. No deletion vector marks a superseded group that has no
   * row, but the newer runs are read first, so such a group is present already or stays superseded.
   */
  void addRows(RowBatch stored, int[] selectedRows, int selectedCount) {
    AggregationTable table = groups.getTable();
    int[] locations = StateLayout.getLocations(stored);
    int[] presentIds = null;
    int count = 0;
    for (int i = 0; i < selectedCount; i++) {
      int row = selectedRows[i];
      if (presentIds == null && locations[row] == StateFile.NO_LOCATION) {
        presentIds = table.findGroups(table.getKeys(stored));
      }
      if (presentIds == null || presentIds[row] < 0) {
        selectedRows[count++] = row;
      }
    }
    if (count == 0) {
      return;
    }
    int[] ids = table.mergeStates(selector.selectRows(stored, selectedRows, count));
    for (int i = 0; i < count; i++) {
      if (locations[selectedRows[i]] == StateFile.NO_LOCATION) {
        rejectedGroups.set(ids[i]);
        if (findsEmptyGroups && hasZeroStates(stored, selectedRows[i])) {
          emptyGroups.set(ids[i]);
        }
      }
    }
  }

  /**
   * Adds the steps that write the groups. See {@link StateFileWriter#createAppendStep}.
   *
   * @param isOldestRun whether no older state remains that an empty group must hide
   */
  void addWriteSteps(
      StateFileWriter writer,
      boolean isOldestRun,
      @Nullable ResultProjector projector,
      BiConsumer<int[], RowBatch> listener,
      StepQueue steps) {
    IntStream ids = IntStream.range(0, getTable().getGroupCount());
    groups.addSortSteps(
        (isOldestRun && !emptyGroups.isEmpty() ? ids.filter(id -> !emptyGroups.get(id)) : ids)
            .toArray(),
        steps);
    steps.addAction(
        () -> steps.addStep(writer.createAppendStep(groups, projector, rejectedGroups, listener)));
  }

  /** Removes all groups and keeps the arrays for reuse. */
  void clear() {
    groups.clear();
    rejectedGroups.clear();
    emptyGroups.clear();
  }

  long getRetainedBytes() {
    return groups.getRetainedBytes();
  }

  private boolean hasZeroStates(RowBatch stored, int row) {
    for (ColumnVector state :
        stored.columns().subList(layout.getKeyTypes().size(), stored.getColumnCount() - 1)) {
      int index = state.getBaseIndex(row);
      long bits =
          state.getBase() instanceof Int128Vector wide
              ? wide.getHighs()[index] | wide.getLows()[index]
              : state.getLong(row);
      if (bits != 0 && !state.isNull(row)) {
        return false;
      }
    }
    return true;
  }
}
