package io.crossdock.execution.join;

import io.crossdock.execution.hash.IdSelection;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the pairs of a probe batch and the build rows with equal keys, in groups of at most
 * one batch.
 */
final class PairCursor {
  // The outcome of a probe row, which only increases.
  static final byte UNMATCHED = 0;
  static final byte UNKNOWN = 1;
  static final byte MATCHED = 2;

  /**
   * The key id of a probe row that has NULL in a key that does not match NULL. An absent key has
   * -1.
   */
  static final int NULL_KEY = -2;

  private static final int FIRST_CANDIDATE_COUNT = 8;

  final int[] probeRows = new int[RowBatch.MAX_ROW_COUNT];
  final int[] buildRows = new int[RowBatch.MAX_ROW_COUNT];

  private final JoinTable table;
  private int row;

  /** The number of the current probe row's pairs that were returned. */
  private int pairOffset;

  // The position of the current probe row in the table's PartialKeyIndex.
  private int nextChain;
  private int nextEntry;

  PairCursor(JoinTable table) {
    this.table = table;
  }

  void reset() {
    row = 0;
    pairOffset = 0;
  }

  boolean isExhausted(int rowCount) {
    return row == rowCount;
  }

  /**
   * Fills the arrays with the next pairs and returns their count.
   *
   * @param outcomes if not null, probe rows that are MATCHED in it may be skipped
   */
  int findPairs(int[] keyIds, int rowCount, byte @Nullable [] outcomes) {
    JoinTable.RowIndex index = table.rowIndex;
    return index == null
        ? findUniquePairs(keyIds, rowCount)
        : findIndexedPairs(index.offsets(), index.rows(), keyIds, rowCount, outcomes);
  }

  private int findUniquePairs(int[] keyIds, int rowCount) {
    row = rowCount;
    return IdSelection.selectFoundRows(keyIds, rowCount, probeRows, buildRows);
  }

  private int findIndexedPairs(
      int[] offsets, int[] rows, int[] keyIds, int rowCount, byte @Nullable [] outcomes) {
    int count = 0;
    for (; row < rowCount; row++, pairOffset = 0) {
      int keyId = keyIds[row];
      if (keyId < 0 || (outcomes != null && outcomes[row] == MATCHED)) {
        continue;
      }
      int start = offsets[keyId] + pairOffset;
      int remainingCount = offsets[keyId + 1] - start;
      int pairCount = Math.min(remainingCount, probeRows.length - count);
      for (int i = 0; i < pairCount; i++) {
        probeRows[count + i] = row;
        buildRows[count + i] = rows[start + i];
      }
      count += pairCount;
      if (pairCount < remainingCount) {
        pairOffset += pairCount;
        break;
      }
    }
    return count;
  }

  /**
   * Like {@link #findPairs}, for the candidates of UNMATCHED probe rows in which either row has a
   * NULL key. One pair can decide a row, so the number of a row's pairs doubles with each call.
   */
  int findNullKeyPairs(
      List<? extends ColumnVector> keys, int[] keyIds, int rowCount, byte[] outcomes) {
    PartialKeyIndex index = Objects.requireNonNull(table.partialKeys);
    int count = 0;
    for (; row < rowCount; row++, pairOffset = 0) {
      if (outcomes[row] != UNMATCHED || (keyIds[row] != NULL_KEY && !table.hasNullKey)) {
        continue;
      }
      if (pairOffset == 0) {
        nextChain = 0;
        nextEntry = PartialKeyIndex.NO_ENTRY;
      }
      int end = count + Math.min(probeRows.length - count, FIRST_CANDIDATE_COUNT + pairOffset);
      while (findCandidate(index, keys)) {
        if (count == end) {
          return count;
        }
        probeRows[count] = row;
        buildRows[count++] = index.getRow(nextEntry);
        nextEntry = index.getNextEntry(nextEntry);
        pairOffset++;
      }
    }
    return count;
  }

  /** Moves to the next chain of the current probe row if necessary; false after the last. */
  private boolean findCandidate(PartialKeyIndex index, List<? extends ColumnVector> keys) {
    while (nextEntry == PartialKeyIndex.NO_ENTRY && nextChain < index.getChainCount()) {
      nextEntry = index.findFirstEntry(keys, row, nextChain++);
    }
    return nextEntry != PartialKeyIndex.NO_ENTRY;
  }
}
