package io.crossdock.execution.state;

import io.crossdock.execution.stream.StepQueue;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * Reads the rows of some keys from all runs of a {@link RowStore}. It first selects the blocks, and
 * then divides the hashes into intervals whose blocks fit in memory together. Not thread-safe.
 */
final class RowLookup {
  /**
   * Decoded rows, and the results of an operator, are up to this many times larger than their
   * blocks.
   */
  private static final int BUDGET_BYTES_PER_BLOCK_BYTE = 32;

  private static final long MAX_INTERVAL_BYTES = 1 << 20;
  private static final int MAX_INTERVAL_KEY_COUNT = 1 << 14;

  /** Receives the rows of a block that have one of the key hashes. */
  interface BlockListener {
    void onRows(StateFile file, RowBatch stored, int[] rows, int count);
  }

  /** The selected blocks of a file, and the inclusive bounds of their hashes. */
  private record Blocks(IntVector numbers, LongVector firstHashes, LongVector lastHashes) {
    int[] selectNumbers(long startHash, long endHash) {
      int first =
          KeyVector.findPartitionPoint(
              0, numbers.getSize(), i -> lastHashes.getLong(i) < startHash);
      int end =
          KeyVector.findPartitionPoint(
              first, numbers.getSize(), i -> firstHashes.getLong(i) < endHash);
      return Arrays.copyOfRange(numbers.getValues(), first, end);
    }
  }

  private final RowStore store;
  private final StepQueue steps;
  private final long[] keyHashes;
  private final Map<StateFile, Blocks> blocksByFile = new LinkedHashMap<>();
  private final int[] selectedRows = new int[StateFileWriter.MAX_BLOCK_ROW_COUNT];
  private long selectedBytes;

  /** {@code keyHashes} ascend. */
  RowLookup(RowStore store, long[] keyHashes) {
    this.store = store;
    this.keyHashes = keyHashes;
    steps = store.steps;
  }

  /** See {@link RowStore#addLoadSteps}. The store must not change until the steps have run. */
  void addSteps(
      boolean keepsKeysWhole, BlockListener blockListener, LongConsumer intervalListener) {
    for (StateFile file : store.runs.listFiles()) {
      int firstKey =
          countKeysBefore(RowLayout.getKeyHash(store.layout.getHash(file.getFirstKey())));
      int endKey = countKeysBefore(file.getSegment().maxHash() + 1);
      if (firstKey < endKey) {
        store.reader.addLoadSteps(List.of(file));
        // The filter is worth reading unless the blocks of the keys are smaller.
        if ((long) (endKey - firstKey) * store.layout.getTargetBlockBytes()
            > (long) file.getSegment().rowCount() * KeyFilter.BYTES_PER_KEY) {
          store.reader.addFilterLoadSteps(file);
        }
        steps.addAction(() -> selectBlocks(file, firstKey, endKey));
      }
    }
    steps.addAction(() -> {
      long startHash = 0;
      for (long endHash : listIntervalEnds(keepsKeysWhole)) {
        long start = startHash;
        steps.addAction(() -> addReadSteps(start, endHash, blockListener));
        steps.addAction(() -> intervalListener.accept(endHash));
        startHash = endHash;
      }
    });
  }

  private void selectBlocks(StateFile file, int firstKey, int endKey) {
    KeyVector index = store.reader.getBlockIndex(file);
    KeyFilter filter = store.shared.cache().findKeyFilter(file);
    int blockCount = index.getSize();
    Blocks blocks =
        new Blocks(
            new IntVector(DataType.INTEGER),
            new LongVector(DataType.BIGINT),
            new LongVector(DataType.BIGINT));
    // The blocks before it are selected or skipped.
    int block = 0;
    for (int i = firstKey; i < endKey; i++) {
      long keyHash = keyHashes[i];
      if (filter != null && !filter.mayContainKey(keyHash)) {
        continue;
      }
      while (block + 1 < blockCount && index.getHash(block + 1, store.layout) < keyHash) {
        block++;
      }
      for (;
          block < blockCount
              && index.getHash(block, store.layout) <= (keyHash | RowLayout.ROW_HASH_MASK);
          block++) {
        blocks.numbers().appendInt(block);
        blocks.firstHashes().appendLong(index.getHash(block, store.layout));
        blocks
            .lastHashes()
            .appendLong(
                block + 1 < blockCount
                    ? index.getHash(block + 1, store.layout)
                    : file.getSegment().maxHash());
      }
    }
    blocksByFile.put(file, blocks);
    selectedBytes += file.getSegment().sizeBytes() * blocks.numbers().getSize() / blockCount;
  }

  private long[] listIntervalEnds(boolean keepsKeysWhole) {
    long[] blockHashes =
        blocksByFile.values().stream()
            .flatMapToLong(blocks ->
                Arrays.stream(blocks.firstHashes().getValues(), 0, blocks.numbers().getSize()))
            .sorted()
            .toArray();
    long intervalBytes =
        Math.min(MAX_INTERVAL_BYTES, store.context.getBudgetBytes() / BUDGET_BYTES_PER_BLOCK_BYTE);
    // One block of each run is read for both sides of an end.
    long blockCount =
        Math.max(
            store.runs.listRuns().size() + 1,
            blockHashes.length * intervalBytes / (selectedBytes + 1));
    LongStream ends =
        LongStream.concat(
                selectEvery(blockHashes, blockCount),
                selectEvery(keyHashes, MAX_INTERVAL_KEY_COUNT))
            .map(hash -> keepsKeysWhole ? RowLayout.getKeyHash(hash) : hash);
    return LongStream.concat(ends.sorted().distinct(), LongStream.of(Long.MAX_VALUE)).toArray();
  }

  private static LongStream selectEvery(long[] values, long distance) {
    return LongStream.iterate(distance, i -> i < values.length, i -> i + distance)
        .map(i -> values[(int) i]);
  }

  private void addReadSteps(long startHash, long endHash, BlockListener listener) {
    Map<StateFile, int[]> numbersByFile = new LinkedHashMap<>();
    blocksByFile.forEach(
        (file, blocks) -> numbersByFile.put(file, blocks.selectNumbers(startHash, endHash)));
    numbersByFile.values().removeIf(numbers -> numbers.length == 0);
    store.reader.addReadSteps(
        List.copyOf(numbersByFile.keySet()),
        numbersByFile::get,
        (file, stored) -> {
          int count =
              selectRows(
                  stored,
                  store.layout.countRowsBefore(stored, file.getFirstKey()),
                  startHash,
                  endHash);
          if (count > 0) {
            listener.onRows(file, stored, selectedRows, count);
          }
        });
  }

  private int selectRows(RowBatch stored, int firstRow, long startHash, long endHash) {
    long[] hashes = store.layout.getHashes(stored);
    int key = countKeysBefore(RowLayout.getKeyHash(hashes[0]));
    int count = 0;
    for (int row = firstRow; row < stored.rowCount() && key < keyHashes.length; row++) {
      long hash = hashes[row];
      long keyHash = RowLayout.getKeyHash(hash);
      while (key + 1 < keyHashes.length && keyHashes[key] < keyHash) {
        key++;
      }
      selectedRows[count] = row;
      count += keyHashes[key] == keyHash && hash >= startHash && hash < endHash ? 1 : 0;
    }
    return count;
  }

  private int countKeysBefore(long hash) {
    return KeyVector.findPartitionPoint(0, keyHashes.length, i -> keyHashes[i] < hash);
  }
}
