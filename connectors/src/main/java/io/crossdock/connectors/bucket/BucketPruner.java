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

  List<PlannedBlock> planBlocks(BucketIndex.Group group) {
    List<PlannedBlock> blocks = new ArrayList<>();
    for (int block = 0; block < group.rowCounts().length; block++) {
      BitSet unproven = findUnprovenConjuncts(group, block);
      if (unproven != null) {
        blocks.add(new PlannedBlock(block, unproven));
      }
    }
    return blocks;
  }

  /** Returns null if no row can match. */
  private @Nullable BitSet findUnprovenConjuncts(BucketIndex.Group group, int block) {
    BitSet unproven = new BitSet();
    for (int i = 0; i < conjuncts.size(); i++) {
      Match match = evaluateConjunct(conjuncts.get(i), group, block);
      if (match == Match.NONE) {
        return null;
      }
      unproven.set(i, match == Match.SOME);
    }
    return unproven;
  }

  /** Tries each value that the run column can have in the block. */
  private Match evaluateConjunct(Expression conjunct, BucketIndex.Group group, int block) {
    BucketIndex.Extent runs =
        runColumnIndex < 0 ? null : group.extents().get(storedIndexes[runColumnIndex]);
    int firstRun = runs == null ? 0 : (int) runs.minima()[block];
    int lastRun = runs == null ? 0 : (int) runs.maxima()[block];
    Match match = evaluateConjunct(conjunct, group, block, firstRun);
    for (int run = firstRun + 1; run <= lastRun && match != Match.SOME; run++) {
      match = evaluateConjunct(conjunct, group, block, run) == match ? match : Match.SOME;
    }
    return match;
  }

  private Match evaluateConjunct(Expression conjunct, BucketIndex.Group group, int block, int run) {
    return StatisticsFilter.evaluatePredicate(
        conjunct,
        column -> {
          int index = columns.indexOf(column);
          return index == runColumnIndex
              ? ColumnBounds.ofConstant(runValues.get(run))
              : getBounds(group.extents().get(storedIndexes[index]), block);
        });
  }

  private static ColumnBounds getBounds(BucketIndex.Extent extent, int block) {
    long min = extent.minima()[block];
    long max = extent.maxima()[block];
    return min > max
        ? ColumnBounds.UNKNOWN
        : new ColumnBounds(
            new ScalarValue.LongValue(min), new ScalarValue.LongValue(max), false, true);
  }
}
