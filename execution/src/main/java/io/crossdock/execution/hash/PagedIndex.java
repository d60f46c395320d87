package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import java.util.Arrays;

/**
 * Maps the values of one integer column to dense codes, if they occupy runs of consecutive values,
 * as surrogate keys do. Only the number of a value's page is hashed, in a table that is small
 * enough for the CPU cache. The code is the id of the page, followed by the offset in it.
 */
public final class PagedIndex {
  /** A page has the values that differ only in this many low bits. */
  public static final int PAGE_BITS = 8;

  private static final int OFFSET_MASK = (1 << PAGE_BITS) - 1;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  // No shifted value equals these.
  private static final long EMPTY = Long.MIN_VALUE;
  private static final long NULL_PAGE = Long.MAX_VALUE;

  /** A low load factor makes the branch on the home slot predictable. */
  private static final int MIN_SLOTS_PER_PAGE = 8;

  private long[] pagesBySlot = {EMPTY, EMPTY};

  /** The first code of the page in each slot, or -1. */
  private int[] codesBySlot = {-1, -1};

  private int pageCount;

  int getCodeCount() {
    return pageCount << PAGE_BITS;
  }

  /** Writes the code of each row to {@code state}. The code of a row without a page is -1. */
  void computeCodes(KeyLookup state, ColumnVector key, int rowCount, boolean addsPages) {
    long[] values = IntegerColumns.readValues(key, rowCount, state.hashes);
    boolean[] nulls = IntegerColumns.readNulls(key, rowCount, state.nulls);
    state.resetWords(1, rowCount);
    long[] codes = state.getCodes();
    boolean hasAllPages = findCodes(values, rowCount, codes);
    if (nulls == null && (hasAllPages || !addsPages)) {
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      if (nulls != null && nulls[row]) {
        codes[row] = addsPages ? addPage(NULL_PAGE) : codesBySlot[findSlot(NULL_PAGE)];
      } else if (codes[row] < 0 && addsPages) {
        codes[row] = addPage(values[row] >> PAGE_BITS) | (values[row] & OFFSET_MASK);
      }
    }
  }

  /** Returns true if every value has a page. */
  private boolean findCodes(long[] values, int rowCount, long[] codes) {
    long[] pages = pagesBySlot;
    int[] firstCodes = codesBySlot;
    int shift = getHashShift();
    long sign = 0;
    for (int row = 0; row < rowCount; row++) {
      long page = values[row] >> PAGE_BITS;
      int slot = (int) ((page * MULTIPLIER) >>> shift);
      long code =
          firstCodes[pages[slot] == page ? slot : findSlot(page)] | (values[row] & OFFSET_MASK);
      codes[row] = code;
      sign |= code;
    }
    return sign >= 0;
  }

  private int getHashShift() {
    return Long.numberOfLeadingZeros(pagesBySlot.length - 1L);
  }

  /** Returns the slot of {@code page}, or the empty one that it would take. */
  private int findSlot(long page) {
    int slot = (int) ((page * MULTIPLIER) >>> getHashShift());
    while (pagesBySlot[slot] != page && pagesBySlot[slot] != EMPTY) {
      slot = (slot + 1) & (pagesBySlot.length - 1);
    }
    return slot;
  }

  /** Returns the first code of {@code page}, which is added if it is absent. */
  private int addPage(long page) {
    if ((pageCount + 1) * MIN_SLOTS_PER_PAGE > pagesBySlot.length) {
      growTable();
    }
    int slot = findSlot(page);
    if (pagesBySlot[slot] == EMPTY) {
      pagesBySlot[slot] = page;
      codesBySlot[slot] = pageCount++ << PAGE_BITS;
    }
    return codesBySlot[slot];
  }

  private void growTable() {
    long[] oldPages = pagesBySlot;
    int[] oldCodes = codesBySlot;
    pagesBySlot = new long[Math.max(4 * MIN_SLOTS_PER_PAGE, 2 * oldPages.length)];
    codesBySlot = new int[pagesBySlot.length];
    Arrays.fill(pagesBySlot, EMPTY);
    Arrays.fill(codesBySlot, -1);
    for (int oldSlot = 0; oldSlot < oldPages.length; oldSlot++) {
      if (oldPages[oldSlot] != EMPTY) {
        int slot = findSlot(oldPages[oldSlot]);
        pagesBySlot[slot] = oldPages[oldSlot];
        codesBySlot[slot] = oldCodes[oldSlot];
      }
    }
  }

  long getRetainedBytes() {
    return (long) pagesBySlot.length * (Long.BYTES + Integer.BYTES);
  }
}
