package io.crossdock.execution.sort;

import io.crossdock.plan.Column;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sorts the rows of a flat batch one key word at a time. A pass packs each row's word with its
 * index into a {@code long} and sorts those, which the JDK does with SIMD instructions. Only rows
 * that are still tied go on to the next word.
 */
public final class BatchSorter {
  private static final int INSERTION_SORT_LIMIT = 6;
  // Bounds the recursion on long common prefixes and on wide rows.
  private static final int MAX_DEPTH = 64;

  private final RowOrder order;
  private RowBatch batch = RowBatch.of(0);
  private int[] rows = new int[0];
  private long[] words = new long[0];
  private int indexBits;
  private int limit;

  /** Orders rows of {@code columns} by {@code keys}, and then by the other columns. */
  public BatchSorter(List<Column> columns, List<SortKey> keys) {
    this(RowOrder.of(columns, keys));
  }

  BatchSorter(RowOrder order) {
    this.order = order;
  }

  /** Returns a new permutation of the rows, of which the first {@code sortedCount} are in order. */
  public int[] sortRows(RowBatch input, long sortedCount) {
    batch = input;
    rows = IntStream.range(0, input.rowCount()).toArray();
    words = words.length < rows.length ? new long[rows.length] : words;
    indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length);
    limit = (int) Math.min(sortedCount, rows.length);
    sortRange(0, rows.length, 0, 0, 0);
    batch = RowBatch.of(0);
    return rows;
  }

  long getRetainedBytes() {
    return (long) words.length * Long.BYTES;
  }

  private void sortRange(int from, int to, int termIndex, int level, int depth) {
    if (to - from < 2 || from >= limit || termIndex == order.terms().length) {
      return;
    }
    SortTerm term = order.terms()[termIndex];
    FlatVector column = (FlatVector) batch.getColumn(term.columnIndex());
    if (to - from <= INSERTION_SORT_LIMIT || depth == MAX_DEPTH || column.getType().isNested()) {
      sortByComparison(from, to, termIndex);
      return;
    }
    int split =
        column.mayHaveNulls()
            ? partitionNulls(column, from, to, term.nullsFirst())
            : term.nullsFirst() ? from : to;
    sortRange(
        term.nullsFirst() ? from : split,
        term.nullsFirst() ? split : to,
        termIndex + 1,
        0,
        depth + 1);
    int start = term.nullsFirst() ? split : from;
    int end = term.nullsFirst() ? to : split;
    int droppedBits = sortByWord(term, column, start, end, level);
    while (start < end) {
      int tieEnd = start + 1;
      while (tieEnd < end && (words[tieEnd] ^ words[start]) >>> indexBits == 0) {
        tieEnd++;
      }
      if (tieEnd - start > 1) {
        if (droppedBits > 0) {
          sortRange(start, tieEnd, termIndex, level, depth + 1);
        } else if (term.hasNextWord(column, rows[start], level)) {
          sortRange(start, tieEnd, termIndex, level + 1, depth + 1);
        } else {
          sortRange(start, tieEnd, termIndex + 1, 0, depth + 1);
        }
      }
      start = tieEnd;
    }
  }

  /** Sorts by the leading bits of the words' range, and returns how many low bits did not fit. */
  private int sortByWord(SortTerm term, FlatVector column, int from, int to, int level) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      long word = term.computeWord(column, rows[i], level);
      min = Math.min(min, word);
      max = Math.max(max, word);
      words[i] = word;
    }
    if (min >= max) {
      return 0;
    }
    int droppedBits = Math.max(0, indexBits + 1 - Long.numberOfLeadingZeros(max - min));
    for (int i = from; i < to; i++) {
      words[i] = (((words[i] - min) >>> droppedBits) << indexBits) | rows[i];
    }
    Arrays.sort(words, from, to);
    for (int i = from; i < to; i++) {
      rows[i] = (int) (words[i] & ((1L << indexBits) - 1));
    }
    return droppedBits;
  }

  /** Moves the NULL rows to one end, and returns the index at which the second part starts. */
  private int partitionNulls(FlatVector column, int from, int to, boolean nullsFirst) {
    int split = from;
    for (int i = from; i < to; i++) {
      int row = rows[i];
      if (column.isNull(row) == nullsFirst) {
        rows[i] = rows[split];
        rows[split++] = row;
      }
    }
    return split;
  }

  private void sortByComparison(int from, int to, int termIndex) {
    if (to - from > INSERTION_SORT_LIMIT) {
      Integer[] boxedRows = Arrays.stream(rows, from, to).boxed().toArray(Integer[]::new);
      Arrays.sort(
          boxedRows, (left, right) -> order.compareRows(batch, left, batch, right, termIndex));
      for (int i = from; i < to; i++) {
        rows[i] = boxedRows[i - from];
      }
      return;
    }
    for (int i = from + 1; i < to; i++) {
      int row = rows[i];
      int position = i;
      for (;
          position > from
              && order.compareRows(batch, rows[position - 1], batch, row, termIndex) > 0;
          position--) {
        rows[position] = rows[position - 1];
      }
      rows[position] = row;
    }
  }
}
