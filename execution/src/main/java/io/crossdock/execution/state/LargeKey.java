package io.crossdock.execution.state;

import com.google.common.collect.Comparators;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A changed key that has many blocks, and so is read in ranges. Without a {@link RowLayout#order},
 * the prefix of all of its rows is 0.
 *
 * @param changedRows the key's sorted rows in {@code changes}
 */
@SuppressWarnings("ArrayRecordComponent")
record LargeKey(RowStore store, WeightedRows changes, int[] changedRows) {
  /** A range costs about two blocks of each file, so a smaller key is read whole. */
  private static final int MIN_BLOCK_COUNT = 3;

  /**
   * Adds the steps that add those of the ascending {@code keyHashes} that are large to {@code
   * output}.
   */
  static void addSearchSteps(RowStore store, long[] keyHashes, Set<Long> output) {
    for (StateFile file : store.runs.listFiles()) {
      long firstHash = RowLayout.getKeyHash(file.getSegment().minHash());
      int firstKey =
          KeyVector.findPartitionPoint(0, keyHashes.length, i -> keyHashes[i] < firstHash);
      if (firstKey == keyHashes.length || keyHashes[firstKey] > file.getSegment().maxHash()) {
        continue;
      }
      store.reader.addLoadSteps(List.of(file));
      store.steps.addAction(() -> {
        KeyVector index = store.reader.getBlockIndex(file);
        long previousHash = -1;
        int blockCount = 0;
        for (int block = 0; block < index.getSize(); block++) {
          long keyHash = RowLayout.getKeyHash(index.getHash(block, store.layout));
          blockCount = keyHash == previousHash ? blockCount + 1 : 1;
          previousHash = keyHash;
          if (blockCount == MIN_BLOCK_COUNT && Arrays.binarySearch(keyHashes, keyHash) >= 0) {
            output.add(keyHash);
          }
        }
      });
    }
  }

  /** Returns the keys of the consolidated {@code changes} that have {@code keyHash}. */
  static List<LargeKey> listKeys(RowStore store, WeightedRows changes, long keyHash) {
    int[] sorted = changes.getSortedRows();
    int[] rows =
        Arrays.copyOfRange(
            sorted,
            changes.countRowsBefore(sorted, keyHash),
            changes.countRowsBefore(sorted, keyHash + RowLayout.ROW_HASH_MASK + 1));
    List<LargeKey> keys = new ArrayList<>();
    while (rows.length > 0) {
      IntPredicate hasKey = new LargeKey(store, changes, rows).createKeyTest(changes.getBatch());
      keys.add(new LargeKey(store, changes, Arrays.stream(rows).filter(hasKey).toArray()));
      rows = Arrays.stream(rows).filter(hasKey.negate()).toArray();
    }
    return keys;
  }

  record Identity(long hash, List<ScalarValue> values) {}

  Identity getIdentity() {
    return new Identity(
        getHash(),
        store.layout.keyIndexes().stream()
            .map(index -> ScalarValue.readRow(changes.getColumn(index), changedRows[0]))
            .toList());
  }

  private long getHash() {
    return RowLayout.getKeyHash(changes.getHashes()[changedRows[0]]);
  }

  /** Returns the position of the first row whose prefix is at least {@code prefix}. */
  StateKey getPosition(long prefix) {
    return createPosition(prefix, getHash());
  }

  StateKey getEndPosition() {
    return createPosition(Long.MAX_VALUE, getHash() | RowLayout.ROW_HASH_MASK).getSuccessor();
  }

  private StateKey createPosition(long prefix, long hash) {
    return store.layout.createKey(store.layout.order() == null ? 0 : prefix, hash);
  }

  /** Returns the changed rows from {@code start} to before {@code end}. */
  int[] selectChanges(StateKey start, StateKey end) {
    return Arrays.copyOfRange(changedRows, countChangesBefore(start), countChangesBefore(end));
  }

  /**
   * Adds the steps that replace the rows of {@code buffer} by the consolidated ones from {@code
   * start} to at most {@code blockCount} blocks of each run after {@code position}. {@code
   * listener} receives the exclusive end.
   */
  void addLoadSteps(
      StateKey start,
      StateKey position,
      int blockCount,
      WeightedRows buffer,
      Consumer<StateKey> listener) {
    List<StateRun> runs = store.runs.listRuns();
    StateKey[] end = {getEndPosition()};
    runs.forEach(run -> addLimitSteps(run, position, blockCount, end));
    store.steps.addAction(() -> {
      buffer.clear();
      store.reader.addReadSteps(
          runs.stream()
              .flatMap(run ->
                  run.getFilesFrom(start).stream()
                      .takeWhile(file -> file.getFirstKey().isBefore(end[0])))
              .toList(),
          file -> store.reader.listBlocks(file, Comparators.max(start, file.getFirstKey()), end[0]),
          (file, stored) -> {
            int[] rows =
                IntStream.range(
                        store.layout.countRowsBefore(
                            stored, Comparators.max(start, file.getFirstKey())),
                        store.layout.countRowsBefore(stored, end[0]))
                    .filter(createKeyTest(stored))
                    .toArray();
            store.loadRows(buffer, stored, rows, rows.length);
          });
    });
    buffer.addConsolidationSteps(store.steps);
    store.steps.addAction(() -> listener.accept(end[0]));
  }

  /**
   * Lowers {@code end[0]} to the first key of the block of {@code run} that is {@code blockCount}
   * after {@code position}.
   */
  private void addLimitSteps(StateRun run, StateKey position, int blockCount, StateKey[] end) {
    run.findFirstFile(position, end[0])
        .ifPresent(file -> {
          store.reader.addLoadSteps(List.of(file));
          store.steps.addAction(() -> {
            KeyVector index = store.reader.getBlockIndex(file);
            int block =
                index.countKeysBefore(Comparators.max(position, file.getFirstKey()).getSuccessor())
                    + blockCount
                    - 1;
            if (block < index.getSize()) {
              end[0] = Comparators.min(end[0], index.getKey(block));
            } else {
              addLimitSteps(run, file.getEndKey(), block - index.getSize() + 1, end);
            }
          });
        });
  }

  private int countChangesBefore(StateKey position) {
    return KeyVector.findPartitionPoint(
        0, changedRows.length, i -> changes.getStateKey(changedRows[i]).isBefore(position));
  }

  /** Other keys can have the same hash. */
  private IntPredicate createKeyTest(RowBatch batch) {
    return row -> {
      for (int index : store.layout.keyIndexes()) {
        FlatVector key = changes.getColumn(index);
        ColumnVector other = batch.getColumn(index);
        boolean isNull = key.isNull(changedRows[0]);
        if (isNull != other.isNull(row)
            || (!isNull && ValueOrder.compareRows(key, changedRows[0], other, row) != 0)) {
          return false;
        }
      }
      return true;
    };
  }
}
