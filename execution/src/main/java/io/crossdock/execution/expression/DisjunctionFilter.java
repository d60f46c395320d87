package io.crossdock.execution.expression;

import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code OR} as a filter. A term sees only the rows that no earlier term selected. */
final class DisjunctionFilter implements RowFilter {
  private final List<RowFilter> terms;
  private int[] openRows = new int[0];
  private int[] selectedRows = new int[0];

  DisjunctionFilter(List<RowFilter> terms) {
    this.terms = terms;
  }

  @Override
  public int selectRows(RowBatch batch, int @Nullable [] rows, int count, int[] output) {
    openRows = Selections.ensureLength(openRows, count);
    selectedRows = Selections.ensureLength(selectedRows, count);
    int[] selection = Selections.getRowsOrIdentity(rows, count);
    System.arraycopy(selection, 0, openRows, 0, count);
    int openCount = count;
    for (int i = 0; i < terms.size() && openCount > 0; i++) {
      int selectedCount =
          terms
              .get(i)
              .selectRows(batch, openCount == count ? rows : openRows, openCount, selectedRows);
      if (selectedCount > 0) {
        openCount = removeRows(openRows, openCount, selectedRows, selectedCount, openRows);
      }
    }
    return removeRows(selection, count, openRows, openCount, output);
  }

  /** Writes {@code rows} without their subsequence {@code removedRows} and returns the count. */
  private static int removeRows(
      int[] rows, int count, int[] removedRows, int removedCount, int[] output) {
    int removed = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      output[i - removed] = row;
      removed += removed < removedCount && removedRows[removed] == row ? 1 : 0;
    }
    return count - removedCount;
  }
}
