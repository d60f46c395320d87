package io.crossdock.connectors.bucket;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.parquet.pruning.StatisticsFilter.Match;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the blocks of one bucket that can have rows of a scan, by their bounds. */
final class BucketPruner {
  /** A block that may have matching rows, and the conjuncts that its bounds do not prove. */
  record PlannedBlock(int index, BitSet conjuncts) {}

  private record BlockRange(BucketIndex.Group group, int firstBlock, int endBlock) {
    /** The range has no bounds if one of its blocks has none. */
    ChunkEncoder.Bounds findBounds(int storedIndex) {
      BucketIndex.Extent extent = group.extents().get(storedIndex);
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      for (int block = firstBlock; block < endBlock; block++) {
        if (extent.minima()[block] > extent.maxima()[block]) {
          return new ChunkEncoder.Bounds(Long.MAX_VALUE, Long.MIN_VALUE);
        }
        min = Math.min(min, extent.minima()[block]);
        max = Math.max(max, extent.maxima()[block]);
      }
      return new ChunkEncoder.Bounds(min, max);
    }
  }

  private final List<Column> columns;
  private final List<Expression> conjuncts;
  private final int[] storedIndexes;
  private final int runColumnIndex;
  private final List<ScalarValue> runValues;

  /**
   * Creates the pruner of a bucket.
   *
   * @param storedIndexes for each of {@code columns}, the index of its extents
   * @param runColumnIndex an index into {@code columns}, or -1
   */
  BucketPruner(
      List<Column> columns,
      List<Expression> conjuncts,
      int[] storedIndexes,
      int runColumnIndex,
      List<ScalarValue> runValues) {
    this.columns = columns;
    this.conjuncts = conjuncts;
    this.storedIndexes = storedIndexes;
    this.runColumnIndex = runColumnIndex;
    this.runValues = runValues;
  }

  /**
   * The bounds of the whole group decide most conjuncts, and only the others are tried per block.
   */
  List<PlannedBlock> planBlocks(BucketIndex.Group group) {
    int blockCount = group.rowCounts().length;
    BitSet allConjuncts = new BitSet();
    allConjuncts.set(0, conjuncts.size());
    BitSet groupConjuncts =
        findUnprovenConjuncts(allConjuncts, new BlockRange(group, 0, blockCount));
    List<PlannedBlock> blocks = new ArrayList<>();
    for (int block = 0; groupConjuncts != null && block < blockCount; block++) {
      BitSet unproven =
          findUnprovenConjuncts(groupConjuncts, new BlockRange(group, block, block + 1));
      if (unproven != null) {
        blocks.add(new PlannedBlock(block, unproven));
      }
    }
    return blocks;
  }

  /** Returns null if no row can match. */
  private @Nullable BitSet findUnprovenConjuncts(BitSet candidates, BlockRange blocks) {
    BitSet unproven = new BitSet();
    for (int i = candidates.nextSetBit(0); i >= 0; i = candidates.nextSetBit(i + 1)) {
      Match match = evaluateConjunct(conjuncts.get(i), blocks);
      if (match == Match.NONE) {
        return null;
      }
      unproven.set(i, match == Match.SOME);
    }
    return unproven;
  }

  /** Tries each value that the run column can have in the blocks. */
  private Match evaluateConjunct(Expression conjunct, BlockRange blocks) {
    ChunkEncoder.Bounds runs =
        runColumnIndex < 0
            ? new ChunkEncoder.Bounds(0, 0)
            : blocks.findBounds(storedIndexes[runColumnIndex]);
    Match match = evaluateConjunct(conjunct, blocks, (int) runs.min());
    for (int run = (int) runs.min() + 1; run <= runs.max() && match != Match.SOME; run++) {
      match = evaluateConjunct(conjunct, blocks, run) == match ? match : Match.SOME;
    }
    return match;
  }

  private Match evaluateConjunct(Expression conjunct, BlockRange blocks, int run) {
    return StatisticsFilter.evaluatePredicate(
        conjunct,
        column -> {
          int index = columns.indexOf(column);
          return index == runColumnIndex
              ? ColumnBounds.ofConstant(runValues.get(run))
              : toColumnBounds(blocks.findBounds(storedIndexes[index]));
        });
  }

  private static ColumnBounds toColumnBounds(ChunkEncoder.Bounds bounds) {
    long min = bounds.min();
    long max = bounds.max();
    return min > max
        ? ColumnBounds.UNKNOWN
        : new ColumnBounds(
            new ScalarValue.LongValue(min), new ScalarValue.LongValue(max), false, true);
  }
}
