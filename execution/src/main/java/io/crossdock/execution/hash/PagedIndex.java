package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import java.util.List;

/**
 * Maps the values of one integer column to dense codes, if they occupy runs of consecutive values,
 * as surrogate keys do. Only the number of a value's page is hashed, in a table that is small
 * enough for the CPU cache. The code is the id of the page, followed by the offset in it.
 */
public final class PagedIndex {
  /** A page has the values that differ only in this many low bits. */
  public static final int PAGE_BITS = 8;

  private static final int OFFSET_MASK = (1 << PAGE_BITS) - 1;

  private final GroupTable pages = GroupTable.createPageTable();

  int getCodeCount() {
    return pages.getGroupCount() << PAGE_BITS;
  }

  /**
   * Writes the code of each row to {@code state}. The code of a row without a page is -1.
   *
   * @param pageIds scratch space for {@code rowCount} ids
   */
  void computeCodes(
      KeyLookup state, ColumnVector key, int rowCount, int[] pageIds, boolean addsPages) {
    long[] values = IntegerColumns.readValues(key, rowCount, state.hashes);
    boolean[] nulls = IntegerColumns.readNulls(key, rowCount, state.nulls);
    state.resetWords(1, rowCount);
    long[] codes = state.getCodes();
    for (int row = 0; row < rowCount; row++) {
      codes[row] = values[row] >> PAGE_BITS;
    }
    if (nulls != null) {
      System.arraycopy(nulls, 0, state.words.getFirst().getMutableNulls(), 0, rowCount);
    }
    if (addsPages) {
      pages.addRows(List.of(state.words.getFirst()), rowCount, pageIds);
    } else {
      state.findWords(pages, rowCount, pageIds);
    }
    combineCodes(values, pageIds, rowCount, codes);
    for (int row = 0; nulls != null && row < rowCount; row++) {
      codes[row] = nulls[row] ? Math.max(-1, pageIds[row] << PAGE_BITS) : codes[row];
    }
  }

  private static void combineCodes(long[] values, int[] pageIds, int rowCount, long[] codes) {
    for (int row = 0; row < rowCount; row++) {
      long pageId = pageIds[row];
      codes[row] = (pageId << PAGE_BITS) | (values[row] & OFFSET_MASK) | (pageId >> 63);
    }
  }

  long getRetainedBytes() {
    return pages.getRetainedBytes();
  }
}
