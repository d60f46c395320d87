package io.crossdock.execution.state;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.sort.BatchSorter;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Orders the groups of a table by their {@link StateKey}. Not thread-safe. */
final class SortedGroups {
  private final StateLayout layout;
  private final AggregationTable table;
  private final KeyVector keys = new KeyVector();
  private final BatchSorter sorter = new BatchSorter(KeyVector.COLUMNS, List.of());
  private int[] sortedIds = new int[0];

  SortedGroups(StateLayout layout, long maxTableBytes) {
    this.layout = layout;
    table = layout.createTable(maxTableBytes);
  }

  AggregationTable getTable() {
    return table;
  }

  /** Adds the steps that sort the current groups. The other methods refer to the latest sort. */
  void addSortSteps(StepQueue steps) {
    keys.clear();
    sortedIds = IntStream.range(0, table.getGroupCount()).toArray();
    steps.addStep(
        Step.ofChunks(
            sortedIds.length,
            (offset, count) ->
                layout.computeStateKeys(
                    new RowBatch(table.readKeys(copyIds(offset, count), count), count), keys)));
    steps.addAction(() -> sorter.startSort(keys.getBatch(), sortedIds, sortedIds.length));
    steps.addStep(() -> {
      if (!sorter.isFinished()) {
        sorter.runStep();
      }
      return sorter.isFinished();
    });
  }

  /** Returns the keys by group id. */
  KeyVector getKeys() {
    return keys;
  }

  int getId(int rank) {
    return sortedIds[rank];
  }

  int[] copyIds(int firstRank, int count) {
    return Arrays.copyOfRange(sortedIds, firstRank, firstRank + count);
  }

  /** Returns the number of groups before {@code key}. */
  int findRank(StateKey key) {
    return keys.countKeysBefore(key, this::getId);
  }

  long getRetainedBytes() {
    // The sorter has as many words as the keys.
    return table.getRetainedBytes()
        + 2 * keys.getRetainedBytes()
        + (long) sortedIds.length * Integer.BYTES;
  }
}
