package io.crossdock.execution.expression;

import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code OR} as a filter. A term sees only the rows that no earlier term selected. */
final class DisjunctionFilter implements RowFilter {
  private final List<RowFilter> terms;
  private final RowMarks marks = new RowMarks();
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
        openCount = removeRows(batch, openRows, openCount, selectedRows, selectedCount, openRows);
      }
    }
    return removeRows(batch, selection, count, openRows, openCount, output);
  }

  /** Writes {@code rows} without {@code removedRows} and returns their count. */
  private int removeRows(
      RowBatch batch, int[] rows, int count, int[] removedRows, int removedCount, int[] output) {
    byte[] isRemoved = marks.markRows(batch, removedRows, removedCount);
    int outputCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      output[outputCount] = row;
      outputCount += 1 - isRemoved[row];
    }
    marks.clearRows(removedRows, removedCount);
    return outputCount;
  }
}
