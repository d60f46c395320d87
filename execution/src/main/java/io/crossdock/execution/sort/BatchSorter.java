package io.crossdock.execution.sort;

import io.crossdock.plan.Column;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Sorts the rows of a flat batch one key word at a time. A pass packs each row's word with its
 * index into a {@code long} and sorts those, which the JDK does with SIMD instructions. Only rows
 * that are still tied go on to the next word.
 */
public final class BatchSorter {
  /** One ordering of a range by one key word. */
  private record Pass(int termIndex, int level, int depth, boolean hasDroppedBits) {}

  private static final int ALL_WORDS_EQUAL = -1;
  private static final int INSERTION_SORT_LIMIT = 6;
  // Bounds the recursion on long common prefixes and on wide rows.
  private static final int MAX_DEPTH = 64;

  /** A longer range is partitioned before it is sorted, so that no step takes long. */
  private static final int MAX_STEP_ROW_COUNT = 1 << 19;

  private static final int PIVOT_SAMPLE_SIZE = 31;

  /** A stack, so that a step's own steps precede those that were pending before it. */
  private final Deque<Runnable> pendingSteps = new ArrayDeque<>();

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
    int[] permutation = IntStream.range(0, input.rowCount()).toArray();
    startSort(input, permutation, sortedCount);
    while (!isFinished()) {
      runStep();
    }
    return permutation;
  }

  /**
   * Starts to sort {@code selectedRows} of {@code input} in place. A small sort finishes in this
   * call, and a large one needs {@link #runStep} until {@link #isFinished}.
   */
  public void startSort(RowBatch input, int[] selectedRows, long sortedCount) {
    pendingSteps.clear();
    batch = input;
    rows = selectedRows;
    words = words.length < rows.length ? new long[rows.length] : words;
    indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(input.rowCount());
    limit = (int) Math.min(sortedCount, rows.length);
    pendingSteps.push(() -> sortRange(0, rows.length, 0, 0, 0));
    runStep();
  }

  public boolean isFinished() {
    return pendingSteps.isEmpty();
  }

  /**
   * Continues an unfinished sort with at most a few linear passes, or the sort of a short range.
   */
  public void runStep() {
    pendingSteps.pop().run();
    if (isFinished()) {
      batch = RowBatch.of(0);
    }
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
    int droppedBits = packWords(term, column, start, end, level);
    Pass pass = new Pass(termIndex, level, depth, droppedBits > 0);
    if (end - start > MAX_STEP_ROW_COUNT) {
      pendingSteps.push(() -> sortTies(start, end, pass));
      if (droppedBits != ALL_WORDS_EQUAL) {
        pendingSteps.push(() -> sortWords(start, end));
      }
    } else {
      if (droppedBits != ALL_WORDS_EQUAL) {
        sortWords(start, end);
      }
      sortTies(start, end, pass);
    }
  }

  /** Sorts each run of rows that {@code pass} left tied. */
  private void sortTies(int from, int end, Pass pass) {
    int termIndex = pass.termIndex();
    int level = pass.level();
    int depth = pass.depth();
    SortTerm term = order.terms()[termIndex];
    FlatVector column = (FlatVector) batch.getColumn(term.columnIndex());
    int start = from;
    while (start < end) {
      if (start - from > MAX_STEP_ROW_COUNT) {
        int resumeIndex = start;
        pendingSteps.push(() -> sortTies(resumeIndex, end, pass));
        return;
      }
      int tieEnd = start + 1;
      while (tieEnd < end && (words[tieEnd] ^ words[start]) >>> indexBits == 0) {
        tieEnd++;
      }
      if (tieEnd - start > 1) {
        if (pass.hasDroppedBits()) {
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

  /**
   * Packs the leading bits of the words' range with the row indexes. Returns how many low bits did
   * not fit, or {@link #ALL_WORDS_EQUAL}.
   */
  private int packWords(SortTerm term, FlatVector column, int from, int to, int level) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      long word = term.computeWord(column, rows[i], level);
      min = Math.min(min, word);
      max = Math.max(max, word);
      words[i] = word;
    }
    if (min >= max) {
      return ALL_WORDS_EQUAL;
    }
    int droppedBits = Math.max(0, indexBits + 1 - Long.numberOfLeadingZeros(max - min));
    for (int i = from; i < to; i++) {
      words[i] = (((words[i] - min) >>> droppedBits) << indexBits) | rows[i];
    }
    return droppedBits;
  }

  private void sortWords(int from, int to) {
    if (to - from > MAX_STEP_ROW_COUNT) {
      int split = partitionWords(from, to);
      pendingSteps.push(() -> sortWords(split, to));
      pendingSteps.push(() -> sortWords(from, split));
      return;
    }
    Arrays.sort(words, from, to);
    for (int i = from; i < to; i++) {
      rows[i] = (int) (words[i] & ((1L << indexBits) - 1));
    }
  }

  /**
   * Moves the words below a sampled median to the front, and returns their end. Packed words are
   * distinct, so neither part is empty.
   */
  private int partitionWords(int from, int to) {
    long[] sample = new long[PIVOT_SAMPLE_SIZE];
    int stride = (to - from) / sample.length;
    Arrays.setAll(
        sample, i -> words[from + i * stride + ThreadLocalRandom.current().nextInt(stride)]);
    Arrays.sort(sample);
    long pivot = sample[sample.length / 2];
    int split = from;
    for (int i = from; i < to; i++) {
      long word = words[i];
      words[i] = words[split];
      words[split] = word;
      split += word < pivot ? 1 : 0;
    }
    return split;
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
