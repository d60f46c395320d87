package io.crossdock.execution.join;

import java.util.BitSet;

/**
 * The outcome of each probe row, kept between the passes of a join that reads its probe side once
 * per block of its build side.
 */
final class ProbeOutcomes {
  private final BitSet matchedRows = new BitSet();
  private final BitSet unknownRows = new BitSet();
  private int offset;
  private boolean isLastPass;

  void startPass(boolean isLast) {
    offset = 0;
    isLastPass = isLast;
  }

  boolean isLastPass() {
    return isLastPass;
  }

  /**
   * Combines the outcomes of the next {@code count} probe rows with those of earlier passes, in
   * both directions.
   */
  void mergeOutcomes(byte[] outcomes, int count) {
    int end = Math.addExact(offset, count);
    for (int row = 0; row < count; row++) {
      if (outcomes[row] != PairCursor.UNMATCHED) {
        (outcomes[row] == PairCursor.MATCHED ? matchedRows : unknownRows).set(offset + row);
      }
      outcomes[row] =
          matchedRows.get(offset + row)
              ? PairCursor.MATCHED
              : unknownRows.get(offset + row) ? PairCursor.UNKNOWN : PairCursor.UNMATCHED;
    }
    offset = end;
  }
}
