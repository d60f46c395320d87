package io.crossdock.plan.scan;

import io.crossdock.plan.Split;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The splits of a block that one scan reads.
 *
 * @param indexes null for all splits. Must not be changed
 */
public record SplitSelection(SplitBlock block, @Nullable BitSet indexes) {
  public int countSplits() {
    return indexes == null ? block.getSplits().size() : indexes.cardinality();
  }

  /** Returns the first selected index from {@code firstIndex} on, or -1. */
  public int findNextIndex(int firstIndex) {
    if (indexes != null) {
      return indexes.nextSetBit(firstIndex);
    }
    return firstIndex < block.getSplits().size() ? firstIndex : -1;
  }

  public IntStream streamIndexes() {
    return indexes == null ? IntStream.range(0, block.getSplits().size()) : indexes.stream();
  }

  public Stream<Split> streamSplits() {
    return streamIndexes().mapToObj(block.getSplits()::get);
  }

  public long estimateRowCount() {
    return indexes == null
        ? block.getTotalRowCount()
        : indexes.stream().mapToLong(block::getRowCount).sum();
  }

  /**
   * Adds each split's rows and {@code overheadRowCount} to the element of its shard. The length of
   * {@code rowCountsByShard} is the shard count.
   */
  public void addRowCounts(long[] rowCountsByShard, long overheadRowCount) {
    for (int index = findNextIndex(0); index >= 0; index = findNextIndex(index + 1)) {
      int shard = ShardSet.findShard(block.getPlacementHash(index), rowCountsByShard.length);
      rowCountsByShard[shard] += block.getRowCount(index) + overheadRowCount;
    }
  }
}
