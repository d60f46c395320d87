package io.crossdock.execution.state;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.hash.IdSelection;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the stored states of a table's groups into it, and marks them as superseded. A group's
 * newest stored row has its whole state, so the search for it ends there. Not thread-safe.
 */
final class StateLookup {
  /** The binary search for one key costs about as much as this many probes of the table. */
  private static final int PROBES_PER_SEARCH = 16;

  private final SortedGroups groups;
  private final StateLayout layout;
  private final KeyVector keys;
  private final StateFileReader reader;
  private final CheckpointBuilder checkpoint;
  private final StateStore.FlushListener listener;
  private final RowSelector candidateSelector;
  private final RowSelector selector;
  private final BitSet foundGroups = new BitSet();
  private final int[] foundRows = new int[StateFileWriter.MAX_BLOCK_ROW_COUNT];

  /** The first group that is not before the latest block. A file's blocks arrive in key order. */
  private int blockRank;

  private @Nullable StateFile latestFile;

  StateLookup(
      SortedGroups groups,
      StateLayout layout,
      StateFileReader reader,
      CheckpointBuilder checkpoint,
      StateStore.FlushListener listener) {
    this.groups = groups;
    this.layout = layout;
    this.reader = reader;
    this.checkpoint = checkpoint;
    this.listener = listener;
    keys = groups.getKeys();
    candidateSelector = new RowSelector(layout.getStoredTypes());
    selector = new RowSelector(layout.getStoredTypes());
  }

  /** Looks up the groups that are not resident, which must be sorted when the steps run. */
  void addLookupSteps(ResidentGroups residents, RunSet runs, StepQueue steps) {
    foundGroups.set(0, residents.getCount());
    steps.addAction(() -> skipGroupsFrom(residents.getNonResidentEndKey()));
    for (StateRun run : runs.listRunsThrough(residents.getLastNonResidentRunNumber())) {
      steps.addAction(() -> {
        List<StateFile> files =
            run.getFilesFrom(keys.getKey(groups.getId(0))).stream()
                .filter(this::overlapsMissingGroup)
                .toList();
        reader.addReadSteps(files, file -> selectBlocks(file).stream().toArray(), this::mergeBlock);
        steps.addAction(
            () -> files.stream().filter(StateFile::isFullySuperseded).forEach(runs::removeFile));
      });
    }
  }

  private void skipGroupsFrom(StateKey start) {
    for (int rank = groups.findRank(start); rank < groups.getSortedCount(); rank++) {
      foundGroups.set(groups.getId(rank));
    }
  }

  private boolean overlapsMissingGroup(StateFile file) {
    return IntStream.range(groups.findRank(file.getFirstKey()), groups.findRank(file.getEndKey()))
        .anyMatch(rank -> !foundGroups.get(groups.getId(rank)));
  }

  private BitSet selectBlocks(StateFile file) {
    KeyVector firstKeys = reader.getBlockIndex(file);
    int blockCount = firstKeys.getSize();
    BitSet blocks = new BitSet(blockCount);
    int block = 0;
    int endRank = groups.findRank(file.getEndKey());
    int rank = groups.findRank(file.getFirstKey());
    while (rank < endRank) {
      int id = groups.getId(rank);
      if (foundGroups.get(id)) {
        rank++;
        continue;
      }
      while (block + 1 < blockCount && firstKeys.isBefore(block + 1, keys, id)) {
        block++;
      }
      blocks.set(block);
      // Rows with equal hashes can continue in the next blocks.
      for (int next = block + 1; next < blockCount && !keys.isBefore(id, firstKeys, next); next++) {
        blocks.set(next);
      }
      if (block + 1 == blockCount) {
        break;
      }
      rank = findRankFrom(rank + 1, firstKeys.getKey(block + 1));
    }
    return blocks;
  }

  /**
   * Probes the table with all rows of a block, or with few keys only with those of their hashes.
   */
  private void mergeBlock(StateFile file, RowBatch stored) {
    int rowCount = stored.rowCount();
    IntFunction<StateKey> keyByRow = layout.createKeyFunction(stored);
    blockRank = findRankFrom(file == latestFile ? blockRank : 0, keyByRow.apply(0));
    latestFile = file;
    StateKey end = keyByRow.apply(rowCount - 1).getSuccessor();
    if (isRankBefore(blockRank + rowCount / PROBES_PER_SEARCH, end)) {
      mergeRows(file, stored);
      return;
    }
    int count = 0;
    int row = 0;
    for (int rank = blockRank; isRankBefore(rank, end); rank++) {
      if (!foundGroups.get(groups.getId(rank))) {
        StateKey key = keys.getKey(groups.getId(rank));
        row =
            KeyVector.findPartitionPoint(
                row, rowCount, index -> keyByRow.apply(index).isBefore(key));
        while (row < rowCount && keyByRow.apply(row).equals(key)) {
          foundRows[count++] = row++;
        }
      }
    }
    if (count > 0) {
      mergeRows(file, candidateSelector.selectRows(stored, foundRows, count));
    }
  }

  /** Returns the first rank from {@code start} that is not before {@code key}, which is near. */
  private int findRankFrom(int start, StateKey key) {
    int distance = 1;
    while (isRankBefore(start + distance - 1, key)) {
      distance *= 2;
    }
    return KeyVector.findPartitionPoint(
        start + distance / 2, start + distance - 1, rank -> isRankBefore(rank, key));
  }

  private boolean isRankBefore(int rank, StateKey key) {
    return rank < groups.getSortedCount() && keys.isBefore(groups.getId(rank), key);
  }

  private void mergeRows(StateFile file, RowBatch stored) {
    AggregationTable table = groups.getTable();
    int[] ids = table.findGroups(table.getKeys(stored));
    int[] locations = StateLayout.getLocations(stored);
    int matchCount = IdSelection.selectFoundRows(ids, stored.rowCount(), foundRows, ids);
    boolean isTrimmed = file.isTrimmed();
    int count = 0;
    for (int i = 0; i < matchCount; i++) {
      int id = ids[i];
      if (!foundGroups.get(id) && !(isTrimmed && keys.isBefore(id, file.getFirstKey()))) {
        foundGroups.set(id);
        file.deleteRow(locations[foundRows[i]]);
        ids[count] = id;
        foundRows[count++] = foundRows[i];
      }
    }
    if (count > 0) {
      RowBatch found = selector.selectRows(stored, foundRows, count);
      table.updateKeyMinimums(ids, found);
      table.mergeStates(ids, found);
      listener.onStoredStates(ids, found);
      file.addSupersededRows(count);
      checkpoint.markChanged(file);
    }
  }
}
