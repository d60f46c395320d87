package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.function.LongToIntFunction;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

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

  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> HALF_INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(Math.max(64, LONGS.vectorBitSize() / 2)));

  private static final int RUN_SAMPLE_COUNT = 8;
  private static final int RUN_SAMPLE_DISTANCE = 8;
  private static final int MAX_DIRECTORY_RANGE_PER_PAGE = 8;
  private static final int MAX_DIRECTORY_RANGE = 1 << 20;

  private long[] pagesBySlot = {EMPTY, EMPTY};

  /** The first code of the page in each slot, or -1. */
  private int[] codesBySlot = {-1, -1};

  private long[] pagesById = new long[0];
  private int pageCount;

  /**
   * While the pages are close together, -1 and then the first code of each page from {@link
   * #firstDirectoryPage}. It takes far less of the CPU cache than the slots.
   */
  private int @Nullable [] directory;

  private long firstDirectoryPage;

  public int getCodeCount() {
    return pageCount << PAGE_BITS;
  }

  /** Returns the value of a code that does not stand for NULL. */
  public long getValue(int code) {
    return pagesById[code >>> PAGE_BITS] << PAGE_BITS | (code & OFFSET_MASK);
  }

  /** Returns the code of {@code value}, or -1 if its page is absent. */
  public int findCode(long value) {
    return codesBySlot[findSlot(value >> PAGE_BITS)] | ((int) value & OFFSET_MASK);
  }

  /** Returns the code of {@code value}, after adding its page if that is absent. */
  public int addValue(long value) {
    return addPage(value >> PAGE_BITS) | ((int) value & OFFSET_MASK);
  }

  /** Returns true if a sample shows that most values are in the page of their predecessors. */
  public static boolean hasPageRuns(long[] values, int count) {
    int startCount = count - RUN_SAMPLE_DISTANCE;
    int matchCount = 0;
    for (int i = 0; startCount >= RUN_SAMPLE_COUNT && i < RUN_SAMPLE_COUNT; i++) {
      // Equally spaced samples of whole pages could all fall on page boundaries.
      int row = VectorHasher.getPartition(i * MULTIPLIER, startCount);
      long difference = values[row] ^ values[row + RUN_SAMPLE_DISTANCE];
      matchCount += difference >>> PAGE_BITS == 0 ? 1 : 0;
    }
    return matchCount > RUN_SAMPLE_COUNT / 2;
  }

  /** Writes the code of each row to {@code state}. The code of a row without a page is -1. */
  void computeCodes(KeyLookup state, ColumnVector key, int rowCount, boolean addsPages) {
    long[] values = IntegerColumns.readValues(key, rowCount, state.hashes);
    boolean[] nulls = IntegerColumns.readNulls(key, rowCount, state.nulls);
    int[] codes = state.arrayCodes;
    if (addsPages) {
      addCodes(values, nulls, rowCount, codes, this::addValue);
    } else {
      findCodes(values, rowCount, codes);
    }
    for (int row = 0; nulls != null && row < rowCount; row++) {
      if (nulls[row]) {
        codes[row] = addsPages ? addPage(NULL_PAGE) : codesBySlot[findSlot(NULL_PAGE)];
      }
    }
  }

  /**
   * Writes the code of each value that is not NULL.
   *
   * @param adder returns the code of a value whose page may be absent, or -1 to leave it so
   */
  public void addCodes(
      long[] values,
      boolean @Nullable [] nulls,
      int rowCount,
      int[] codes,
      LongToIntFunction adder) {
    if (nulls == null && prefersRuns(values, rowCount)) {
      convertRuns(values, rowCount, codes, adder);
      return;
    }
    findCodes(values, rowCount, codes);
    int end = IdSelection.hasNegativeId(codes, rowCount) ? rowCount : 0;
    for (int row = 0; row < end; row++) {
      if (codes[row] < 0 && (nulls == null || !nulls[row])) {
        codes[row] = adder.applyAsInt(values[row]);
      }
    }
  }

  /** Writes the code of each value, or -1. */
  public void findCodes(long[] values, int rowCount, int[] codes) {
    if (prefersRuns(values, rowCount)) {
      convertRuns(values, rowCount, codes, this::findCode);
    } else if (directory != null) {
      findCodesInDirectory(directory, values, rowCount, codes);
    } else {
      findCodesInSlots(values, rowCount, codes);
    }
  }

  private static boolean prefersRuns(long[] values, int rowCount) {
    return LONGS.length() >= 4 && hasPageRuns(values, rowCount);
  }

  /** Writes the codes that {@code lookup} gives, and calls it about once per run in one page. */
  private static void convertRuns(
      long[] values, int rowCount, int[] codes, LongToIntFunction lookup) {
    int row = 0;
    while (row <= rowCount - LONGS.length()) {
      long firstValue = values[row] & ~OFFSET_MASK;
      row = convertRun(values, row, rowCount, firstValue, lookup.applyAsInt(firstValue), codes);
    }
    for (; row < rowCount; row++) {
      codes[row] = lookup.applyAsInt(values[row]);
    }
  }

  /** Returns the first row that is in another page, or that no whole vector covers. */
  private static int convertRun(
      long[] values, int start, int end, long firstValue, long firstCode, int[] codes) {
    int row = start;
    for (; row <= end - LONGS.length(); row += LONGS.length()) {
      LongVector offsets = LongVector.fromArray(LONGS, values, row).sub(firstValue);
      ((IntVector) offsets.or(firstCode).convertShape(VectorOperators.L2I, HALF_INTS, 0))
          .intoArray(codes, row);
      var isOutside = offsets.compare(VectorOperators.UGT, OFFSET_MASK);
      if (isOutside.anyTrue()) {
        return row + isOutside.firstTrue();
      }
    }
    return row;
  }

  private void findCodesInDirectory(int[] firstCodes, long[] values, int rowCount, int[] codes) {
    IntegerColumns.computeOffsets(
        values,
        firstDirectoryPage << PAGE_BITS,
        (firstCodes.length - 1) << PAGE_BITS,
        rowCount,
        codes);
    for (int row = 0; row < rowCount; row++) {
      codes[row] = firstCodes[(codes[row] >> PAGE_BITS) + 1] | (codes[row] & OFFSET_MASK);
    }
  }

  private void findCodesInSlots(long[] values, int rowCount, int[] codes) {
    long[] pages = pagesBySlot;
    int[] firstCodes = codesBySlot;
    int shift = getHashShift();
    for (int row = 0; row < rowCount; row++) {
      long page = values[row] >> PAGE_BITS;
      int slot = (int) ((page * MULTIPLIER) >>> shift);
      codes[row] =
          firstCodes[pages[slot] == page ? slot : findSlot(page)]
              | ((int) values[row] & OFFSET_MASK);
    }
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
      pagesById[pageCount] = page;
      codesBySlot[slot] = pageCount << PAGE_BITS;
      addToDirectory(pageCount++);
    }
    return codesBySlot[slot];
  }

  private void addToDirectory(int pageId) {
    long offset = pagesById[pageId] - firstDirectoryPage;
    if (directory != null && Long.compareUnsigned(offset, directory.length - 1L) < 0) {
      directory[(int) offset + 1] = pageId << PAGE_BITS;
    } else if (pagesById[pageId] != NULL_PAGE) {
      directory = null;
    }
  }

  /** Leaves room on both sides for the pages that precede the next rebuild. */
  private void rebuildDirectory() {
    var pages =
        Arrays.stream(pagesById, 0, pageCount)
            .filter(page -> page != NULL_PAGE)
            .summaryStatistics();
    long size = pages.getMax() - pages.getMin() + 1;
    directory = null;
    if (pages.getCount() > 0
        && size <= Math.min(MAX_DIRECTORY_RANGE, MAX_DIRECTORY_RANGE_PER_PAGE * pages.getCount())) {
      firstDirectoryPage = pages.getMin() - size;
      directory = new int[3 * (int) size + 1];
      Arrays.fill(directory, -1);
      for (int pageId = 0; pageId < pageCount; pageId++) {
        addToDirectory(pageId);
      }
    }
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
    pagesById = Arrays.copyOf(pagesById, pagesBySlot.length / MIN_SLOTS_PER_PAGE);
    rebuildDirectory();
  }

  public long getRetainedBytes() {
    return (long) pagesBySlot.length * (Long.BYTES + Integer.BYTES)
        + (long) pagesById.length * Long.BYTES
        + (directory == null ? 0 : (long) directory.length * Integer.BYTES);
  }
}
