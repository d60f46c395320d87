package io.crossdock.execution.sort;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Locates the rows of a batch among a few sorted boundary rows, one word of the normalized key at a
 * time. Each row has an interval of the boundaries that equal it so far, and leaves the search when
 * that is empty. Not thread-safe.
 */
final class BoundarySearch {
  /** Values that share more words are compared row by row. */
  private static final int MAX_LEVEL_COUNT = 32;

  /** The level whose word orders NULL and other values. */
  private static final int NULL_LEVEL = -1;

  /**
   * One word of each boundary, and a sentinel.
   *
   * @param runEnds for each boundary, the index of the next one with another word
   */
  private record Step(long[] words, int[] runEnds) {}

  private final RowOrder order;
  private final Map<Integer, Step> steps = new HashMap<>();
  private RowBatch boundaries = RowBatch.of(0);
  private int firstBoundary;
  private int boundaryCount;
  private int[] lows = new int[0];
  private int[] highs = new int[0];

  /** The rows that have a further word in the current term. */
  private int[] activeRows = new int[0];

  /** The rows that equal a boundary in all of the current term. */
  private int[] tiedRows = new int[0];

  private int tiedCount;
  private int[] baseRows = new int[0];
  private long[] words = new long[0];

  BoundarySearch(RowOrder order) {
    this.order = order;
  }

  /** Borrows {@code count} sorted rows from {@code firstRow}, which must not change. */
  void setBoundaries(RowBatch rows, int firstRow, int count) {
    boundaries = rows;
    firstBoundary = firstRow;
    boundaryCount = count;
    steps.clear();
  }

  /** Returns the number of boundaries that do not follow each row, valid until the next call. */
  int[] countBoundaries(RowBatch batch) {
    int rowCount = batch.rowCount();
    ensureCapacity(rowCount);
    Arrays.fill(lows, 0, rowCount, 0);
    Arrays.fill(highs, 0, rowCount, boundaryCount);
    int[] rows = tiedRows;
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
    tiedCount = boundaryCount == 0 ? 0 : rowCount;
    for (int termIndex = 0; termIndex < order.terms().length && tiedCount > 0; termIndex++) {
      searchTerm(batch, termIndex);
    }
    for (int i = 0; i < tiedCount; i++) {
      lows[tiedRows[i]] = highs[tiedRows[i]];
    }
    return lows;
  }

  private void ensureCapacity(int rowCount) {
    if (lows.length < rowCount) {
      int capacity = Math.max(rowCount, Math.min(2 * lows.length, RowBatch.MAX_ROW_COUNT));
      lows = new int[capacity];
      highs = new int[capacity];
      activeRows = new int[capacity];
      tiedRows = new int[capacity];
      baseRows = new int[capacity];
      words = new long[capacity];
    }
  }

  private void searchTerm(RowBatch batch, int termIndex) {
    int[] previousRows = activeRows;
    activeRows = tiedRows;
    tiedRows = previousRows;
    int count = tiedCount;
    tiedCount = 0;
    SortTerm term = order.terms()[termIndex];
    ColumnVector column = batch.getColumn(term.columnIndex());
    FlatVector base = column.getBase();
    if (!term.isBitwise() && !base.getType().isNested()) {
      if (base.mayHaveNulls() || boundaries.getColumn(term.columnIndex()).mayHaveNulls()) {
        count = searchLevel(column, termIndex, NULL_LEVEL, count);
      }
      int levelCount = term.hasOnlyPrefix(base) ? 1 : MAX_LEVEL_COUNT;
      for (int level = 0; level < levelCount && count > 0; level++) {
        count = searchLevel(column, termIndex, level, count);
      }
    }
    for (int i = 0; i < count; i++) {
      searchByComparison(batch, activeRows[i], termIndex);
    }
  }

  /** Narrows the intervals of {@code count} active rows, and returns how many stay active. */
  private int searchLevel(ColumnVector column, int termIndex, int level, int count) {
    SortTerm term = order.terms()[termIndex];
    FlatVector base = column.getBase();
    int[] rows = getBaseRows(column, count);
    if (level == NULL_LEVEL) {
      for (int i = 0; i < count; i++) {
        words[i] = computeNullWord(term, base.isNull(rows[i]));
      }
    } else {
      term.computeWords(base, rows, 0, count, level, words, 0);
    }
    Step step =
        steps.computeIfAbsent(
            termIndex * (MAX_LEVEL_COUNT + 1) + level, _ -> createStep(term, level));
    int equalCount =
        boundaryCount == 1 ? compareWithWord(step.words()[0], count) : narrowIntervals(step, count);
    if (level != NULL_LEVEL && SortTerm.hasOneWord(base)) {
      System.arraycopy(activeRows, 0, tiedRows, tiedCount, equalCount);
      tiedCount += equalCount;
      return 0;
    }
    rows = getBaseRows(column, equalCount);
    boolean isInexact = term.hasOnlyPrefix(base);
    int activeCount = 0;
    for (int i = 0; i < equalCount; i++) {
      if (level == NULL_LEVEL
          ? !base.isNull(rows[i])
          : isInexact || term.hasNextWord(base, rows[i], level)) {
        activeRows[activeCount++] = activeRows[i];
      } else {
        tiedRows[tiedCount++] = activeRows[i];
      }
    }
    return activeCount;
  }

  private int[] getBaseRows(ColumnVector column, int count) {
    if (column instanceof FlatVector) {
      return activeRows;
    }
    for (int i = 0; i < count; i++) {
      baseRows[i] = column.getBaseIndex(activeRows[i]);
    }
    return baseRows;
  }

  private static long computeNullWord(SortTerm term, boolean isNull) {
    return isNull == term.nullsFirst() ? 0 : 1;
  }

  /** A boundary without a word at {@code level} is in no interval, so its entry is arbitrary. */
  private Step createStep(SortTerm term, int level) {
    ColumnVector column = boundaries.getColumn(term.columnIndex());
    Step step = new Step(new long[boundaryCount + 1], new int[boundaryCount + 1]);
    for (int i = boundaryCount - 1; i >= 0; i--) {
      int row = column.getBaseIndex(firstBoundary + i);
      boolean isNull = column.getBase().isNull(row);
      if (level == NULL_LEVEL) {
        step.words()[i] = computeNullWord(term, isNull);
      } else if (!isNull && (level == 0 || term.hasNextWord(column.getBase(), row, level - 1))) {
        step.words()[i] = term.computeWord(column.getBase(), row, level);
      }
      boolean continuesRun = i + 1 < boundaryCount && step.words()[i] == step.words()[i + 1];
      step.runEnds()[i] = continuesRun ? step.runEnds()[i + 1] : i + 1;
    }
    return step;
  }

  private int compareWithWord(long boundaryWord, int count) {
    int[] rows = activeRows;
    int equalCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      lows[row] = -computeLessMask(boundaryWord, words[i]);
      rows[equalCount] = row;
      equalCount += computeEqualBit(boundaryWord, words[i]);
    }
    return equalCount;
  }

  private int narrowIntervals(Step step, int count) {
    long[] boundaryWords = step.words();
    int[] rows = activeRows;
    int maxLength = 0;
    for (int i = 0; i < count; i++) {
      maxLength = Math.max(maxLength, highs[rows[i]] - lows[rows[i]]);
    }
    // One step of the binary search for all rows at a time has no branch and overlaps its loads.
    for (int distance = Integer.highestOneBit(maxLength); distance > 0; distance /= 2) {
      for (int i = 0; i < count; i++) {
        int position = lows[rows[i]] + distance - 1;
        int insideMask = (position - highs[rows[i]]) >> 31;
        lows[rows[i]] +=
            distance & insideMask & computeLessMask(boundaryWords[position & insideMask], words[i]);
      }
    }
    int equalCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[equalCount] = row;
      equalCount +=
          computeEqualBit(boundaryWords[lows[row]], words[i]) & (lows[row] - highs[row]) >>> 31;
      highs[row] = Math.min(highs[row], step.runEnds()[lows[row]]);
    }
    return equalCount;
  }

  private static int computeLessMask(long left, long right) {
    long difference = left - right;
    return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >> 63);
  }

  private static int computeEqualBit(long left, long right) {
    long difference = left ^ right;
    return (int) (~(difference | -difference) >>> 63);
  }

  private void searchByComparison(RowBatch batch, int row, int firstTerm) {
    for (int high = highs[row]; lows[row] < high; ) {
      int middle = (lows[row] + high) >>> 1;
      if (order.compareRows(boundaries, firstBoundary + middle, batch, row, firstTerm) <= 0) {
        lows[row] = middle + 1;
      } else {
        high = middle;
      }
    }
  }
}
