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

  /** Adds the steps that sort all groups. */
  void addSortSteps(StepQueue steps) {
    addSortSteps(IntStream.range(0, table.getGroupCount()).toArray(), steps);
  }

  /** Adds the steps that sort {@code ids} in place. Ranks refer to the latest sort. */
  void addSortSteps(int[] ids, StepQueue steps) {
    sortedIds = ids;
    int firstId = keys.getSize();
    steps.addStep(
        Step.ofChunks(
            table.getGroupCount() - firstId,
            (offset, count) -> {
              int[] newIds = IntStream.range(firstId + offset, firstId + offset + count).toArray();
              layout.computeStateKeys(
                  new RowBatch(table.readStoredKeys(newIds, count), count), keys);
            }));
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

  int getSortedCount() {
    return sortedIds.length;
  }

  int getId(int rank) {
    return sortedIds[rank];
  }

  int[] copyIds(int firstRank, int count) {
    return Arrays.copyOfRange(sortedIds, firstRank, firstRank + count);
  }

  /** Returns the number of groups before {@code key}. */
  int findRank(StateKey key) {
    return KeyVector.findPartitionPoint(
        0, sortedIds.length, rank -> keys.isBefore(getId(rank), key));
  }

  /** Removes all groups and keeps the arrays for reuse. */
  void clear() {
    table.clear();
    keys.clear();
  }

  long getRetainedBytes() {
    // The sorter has as many words as the keys.
    return table.getRetainedBytes()
        + 2 * keys.getRetainedBytes()
        + (long) sortedIds.length * Integer.BYTES;
  }
}
