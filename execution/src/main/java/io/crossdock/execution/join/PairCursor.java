package io.crossdock.execution.join;

import io.crossdock.execution.hash.IdSelection;
import io.crossdock.vector.RowBatch;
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

  final int[] probeRows = new int[RowBatch.MAX_ROW_COUNT];
  final int[] buildRows = new int[RowBatch.MAX_ROW_COUNT];

  private final JoinTable table;
  private int row;

  /** The number of the current probe row's pairs that were returned. */
  private int pairOffset;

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
   * Like {@link #findPairs}, for the pairs of UNMATCHED probe rows in which either row has a NULL
   * key.
   */
  int findNullKeyPairs(int[] keyIds, int rowCount, byte[] outcomes) {
    int[] nullKeyRows = table.nullKeyRows.getValues();
    int count = 0;
    for (; row < rowCount; row++, pairOffset = 0) {
      if (outcomes[row] != UNMATCHED) {
        continue;
      }
      boolean isNullKey = keyIds[row] == NULL_KEY;
      int end = isNullKey ? table.rowCount : table.nullKeyRows.getSize();
      for (; pairOffset < end && count < probeRows.length; pairOffset++, count++) {
        probeRows[count] = row;
        buildRows[count] = isNullKey ? pairOffset : nullKeyRows[pairOffset];
      }
      if (pairOffset < end) {
        break;
      }
    }
    return count;
  }
}
