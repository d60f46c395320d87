package io.crossdock.execution.join;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.hash.IdSelection;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the candidate pairs of a probe batch in a {@link RangeIndex}, from the end of each
 * row's range. If one match decides a row, it visits the undecided rows in rounds, with twice as
 * many candidates per row in each.
 */
final class RangeCursor {
  private final RangeIndex index;
  private final JoinTable.RowIndex rowIndex;
  private final RangeKeyEncoder endEncoder;
  private final @Nullable RangeKeyEncoder startEncoder;
  private final @Nullable RangeKeyEncoder secondaryEncoder;
  private final boolean stopsAtFirstMatch;
  private final boolean[] matchedBuildRows;

  /**
   * Null unless the join outputs only build rows, which need not match twice. Entry {@code p} is a
   * number of positions, from {@code p} down, whose rows are known to be matched.
   */
  private final int @Nullable [] matchedRunLengths;

  // By probe row: its remaining positions, and the keys of the bound that is being searched.
  private final int[] starts = new int[RowBatch.MAX_ROW_COUNT];
  private final int[] ends = new int[RowBatch.MAX_ROW_COUNT];
  private final int[] lengths = new int[RowBatch.MAX_ROW_COUNT];
  private final long[] keys = new long[RowBatch.MAX_ROW_COUNT];

  /** The rows of this round. The first {@link #keptCount} are replaced by those of the next. */
  private final int[] activeRows = new int[RowBatch.MAX_ROW_COUNT];

  private int activeCount;
  private int activeIndex;
  private int keptCount;
  private int pairsPerRow;

  RangeCursor(
      PlanNode.Join join,
      RangeIndex index,
      JoinTable.RowIndex rowIndex,
      boolean[] matchedBuildRows,
      EvaluationContext context) {
    this.index = index;
    this.rowIndex = rowIndex;
    this.matchedBuildRows = matchedBuildRows;
    stopsAtFirstMatch = !join.type().outputsRightColumns();
    matchedRunLengths = join.type().outputsLeftColumns() ? null : new int[matchedBuildRows.length];
    ExpressionCompiler compiler = new ExpressionCompiler(join.left().getOutputColumns(), context);
    RangeCondition.Bound end = index.condition.end();
    endEncoder =
        new RangeKeyEncoder(compiler, end.probeOperand(), end.isUpper(), false, end.isStrict());
    startEncoder = createMinimumEncoder(compiler, index.condition.start());
    secondaryEncoder = createMinimumEncoder(compiler, index.condition.secondary());
  }

  private static @Nullable RangeKeyEncoder createMinimumEncoder(
      ExpressionCompiler compiler, RangeCondition.@Nullable Bound bound) {
    return bound == null
        ? null
        : new RangeKeyEncoder(
            compiler, bound.probeOperand(), !bound.isUpper(), true, bound.isStrict());
  }

  /** Finds the range of each row of {@code batch}. A row with a negative key id has none. */
  void startBatch(RowBatch batch, int[] keyIds) {
    activeCount = IdSelection.selectFoundRows(keyIds, batch.rowCount(), activeRows, lengths);
    pairsPerRow = stopsAtFirstMatch ? 1 : RowBatch.MAX_ROW_COUNT;
    endEncoder.encodeRows(batch, keys, 0);
    resetRanges(keyIds, ends);
    index.skipKeys(activeRows, activeCount, keys, true, ends, lengths);
    resetRanges(keyIds, starts);
    if (startEncoder != null) {
      startEncoder.encodeRows(batch, keys, 0);
      index.skipKeys(activeRows, activeCount, keys, false, starts, lengths);
    }
    if (secondaryEncoder != null) {
      secondaryEncoder.encodeRows(batch, keys, 0);
    }
  }

  private void resetRanges(int[] keyIds, int[] positions) {
    int[] offsets = rowIndex.offsets();
    for (int i = 0; i < activeCount; i++) {
      int row = activeRows[i];
      positions[row] = offsets[keyIds[row]];
      lengths[row] = offsets[keyIds[row] + 1] - positions[row];
    }
  }

  boolean isExhausted() {
    return activeCount == 0;
  }

  /** Fills {@code probeRows} and {@code buildRows} with the next pairs and returns their count. */
  int findPairs(int[] probeRows, int[] buildRows, byte[] outcomes) {
    int[] rows = rowIndex.rows();
    int count = 0;
    for (; activeIndex < activeCount && count < probeRows.length; activeIndex++) {
      int row = activeRows[activeIndex];
      if (stopsAtFirstMatch && outcomes[row] == PairCursor.MATCHED) {
        continue;
      }
      int limit = Math.min(probeRows.length, count + pairsPerRow);
      int position = findCandidate(row, ends[row] - 1);
      for (; position >= starts[row] && count < limit; count++) {
        probeRows[count] = row;
        buildRows[count] = rows[position];
        position = findCandidate(row, position - 1);
      }
      if (position >= starts[row]) {
        ends[row] = position + 1;
        activeRows[keptCount++] = row;
      }
    }
    if (activeIndex == activeCount) {
      activeCount = keptCount;
      activeIndex = 0;
      keptCount = 0;
      pairsPerRow = Math.min(2 * pairsPerRow, RowBatch.MAX_ROW_COUNT);
    }
    return count;
  }

  /**
   * Returns the last candidate of {@code row} up to {@code last}, or a position below its range.
   */
  private int findCandidate(int row, int last) {
    while (true) {
      int position =
          secondaryEncoder == null ? last : index.findLastPosition(starts[row], last, keys[row]);
      if (matchedRunLengths == null || position < starts[row] || !isMatched(position)) {
        return position;
      }
      last = skipMatchedRows(position, matchedRunLengths);
    }
  }

  /** Returns the last unmatched position below {@code last}, or -1, with path compression. */
  private int skipMatchedRows(int last, int[] runLengths) {
    int unmatched = last;
    while (unmatched >= 0 && isMatched(unmatched)) {
      unmatched -= Math.max(1, runLengths[unmatched]);
    }
    for (int position = last; position > unmatched; ) {
      int runLength = Math.max(1, runLengths[position]);
      runLengths[position] = position - unmatched;
      position -= runLength;
    }
    return unmatched;
  }

  private boolean isMatched(int position) {
    return matchedBuildRows[rowIndex.rows()[position]];
  }
}
