package io.crossdock.execution.sort;

import io.crossdock.plan.Column;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sorts the rows of a flat batch one key word at a time. A pass packs each row's word, and those of
 * later keys if they fit, with its index into a {@code long} and sorts those, which the JDK does
 * with SIMD instructions. Only rows that are still tied go on to the next word.
 */
public final class BatchSorter {
  /** One ordering of a range, which ends with the given word of a term. */
  private record Pass(
      int termIndex, int level, int depth, boolean hasDroppedBits, boolean isAllTied) {}

  /** While a range's key has at most this many bits more than a row index, ties are likely. */
  private static final int TIE_MARGIN_BITS = 12;

  private static final int MIN_PACKED_BITS = 8;
  private static final int INSERTION_SORT_LIMIT = 3;
  // Bounds the recursion on long common prefixes and on wide rows.
  private static final int MAX_DEPTH = 64;

  /** A longer range is partitioned before it is sorted, so that no step takes long. */
  private static final int MAX_STEP_ROW_COUNT = 1 << 19;

  /** The rows that one step sorts or merges by comparison, which is slower than by words. */
  private static final int MAX_COMPARED_ROW_COUNT = 1 << 14;

  /** A stack, so that a step's own steps precede those that were pending before it. */
  private final Deque<Runnable> pendingSteps = new ArrayDeque<>();

  private final RowOrder order;
  private final FlatVector[] termColumns;
  private RowBatch batch = RowBatch.of(0);
  private int[] rows = new int[0];
  private long[] words = new long[0];
  private long[] nextWords = new long[0];
  private int indexBits;
  private int limit;

  /** Orders rows of {@code columns} by {@code keys}, and then by the other columns. */
  public BatchSorter(List<Column> columns, List<SortKey> keys) {
    this(RowOrder.of(columns, keys, true));
  }

  BatchSorter(RowOrder order) {
    this.order = order;
    termColumns = new FlatVector[order.terms().length];
  }

  /** Returns a new permutation of the rows, of which the first {@code sortedCount} are in order. */
  public int[] sortRows(RowBatch input, long sortedCount) {
    int[] permutation = IntStream.range(0, input.rowCount()).toArray();
    sortSelectedRows(input, permutation, sortedCount);
    return permutation;
  }

  void sortSelectedRows(RowBatch input, int[] selectedRows, long sortedCount) {
    startSort(input, selectedRows, sortedCount);
    while (!isFinished()) {
      runStep();
    }
  }

  /**
   * Starts to sort {@code selectedRows} of {@code input} in place. A small sort finishes in this
   * call, and a large one needs {@link #runStep} until {@link #isFinished}.
   */
  public void startSort(RowBatch input, int[] selectedRows, long sortedCount) {
    pendingSteps.clear();
    batch = input;
    Arrays.setAll(termColumns, i -> (FlatVector) input.getColumn(order.terms()[i].columnIndex()));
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
      Arrays.fill(termColumns, null);
    }
  }

  long getRetainedBytes() {
    return ((long) words.length + nextWords.length) * Long.BYTES;
  }

  private void sortRange(int from, int to, int termIndex, int level, int depth) {
    if (to - from < 2 || from >= limit || termIndex == order.terms().length) {
      return;
    }
    SortTerm term = order.terms()[termIndex];
    FlatVector column = getColumn(termIndex);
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
    if (end - start < 2) {
      return;
    }
    Pass pass = packWords(start, end, termIndex, level, depth);
    if (end - start > MAX_STEP_ROW_COUNT) {
      pendingSteps.push(() -> sortTies(start, end, pass));
      if (!pass.isAllTied()) {
        pendingSteps.push(() -> sortWords(start, end));
      }
    } else {
      if (!pass.isAllTied()) {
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
    FlatVector column = getColumn(termIndex);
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
        } else if (term.hasOnlyPrefix(column)) {
          sortByComparison(start, tieEnd, termIndex);
        } else if (term.hasNextWord(column, rows[start], level)) {
          sortRange(start, tieEnd, termIndex, level + 1, depth + 1);
        } else {
          sortRange(start, tieEnd, termIndex + 1, 0, depth + 1);
        }
      }
      start = tieEnd;
    }
  }

  /** Packs the leading bits of the keys, from a word of a term, with the row indexes. */
  private Pass packWords(int from, int to, int firstTermIndex, int firstLevel, int depth) {
    int count = to - from;
    int availableBits = Long.SIZE - 1 - indexBits;
    int termIndex = firstTermIndex;
    order.terms()[termIndex].computeWords(
        getColumn(termIndex), rows, from, to, firstLevel, words, from);
    int usedBits = normalizeWords(words, from, to, availableBits);
    while (count <= MAX_STEP_ROW_COUNT
        && usedBits
            <= Math.min(
                availableBits - MIN_PACKED_BITS,
                Integer.SIZE - Integer.numberOfLeadingZeros(count) + TIE_MARGIN_BITS)
        && canPackNextTerm(termIndex)) {
      termIndex++;
      nextWords = nextWords.length < count ? new long[count] : nextWords;
      order.terms()[termIndex].computeWords(getColumn(termIndex), rows, from, to, 0, nextWords, 0);
      int lastBits = normalizeWords(nextWords, 0, count, availableBits - usedBits);
      appendBits(from, count, Math.min(lastBits, availableBits - usedBits));
      usedBits += lastBits;
    }
    long[] packedWords = words;
    for (int i = from; i < to; i++) {
      packedWords[i] = (packedWords[i] << indexBits) | rows[i];
    }
    int level = termIndex == firstTermIndex ? firstLevel : 0;
    return new Pass(termIndex, level, depth, usedBits > availableBits, usedBits == 0);
  }

  private boolean canPackNextTerm(int termIndex) {
    return termIndex + 1 < order.terms().length
        && SortTerm.hasOneWord(getColumn(termIndex))
        && !getColumn(termIndex + 1).mayHaveNulls()
        && !getColumn(termIndex + 1).getType().isNested();
  }

  private void appendBits(int from, int count, int bitCount) {
    long[] packedWords = words;
    long[] bits = nextWords;
    for (int i = 0; i < count; i++) {
      packedWords[from + i] = (packedWords[from + i] << bitCount) | bits[i];
    }
  }

  /**
   * Reduces a range of words to the bits in which they differ, and keeps the first {@code maxBits}
   * of those. Returns the number of bits before that truncation.
   */
  private static int normalizeWords(long[] values, int from, int to, int maxBits) {
    long first = values[from];
    long min = first;
    long max = first;
    long differences = 0;
    for (int i = from; i < to; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
      differences |= values[i] ^ first;
    }
    int commonLowBits = differences == 0 ? 0 : Long.numberOfTrailingZeros(differences);
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(max - min) - commonLowBits;
    int shift = commonLowBits + Math.max(0, bitCount - maxBits);
    for (int i = from; i < to; i++) {
      values[i] = (values[i] - min) >>> shift;
    }
    return bitCount;
  }

  private FlatVector getColumn(int termIndex) {
    return termColumns[termIndex];
  }

  private void sortWords(int from, int to) {
    if (to - from > MAX_STEP_ROW_COUNT) {
      // Packed words are distinct, so neither part is empty.
      int split = Pivots.partitionBelow(words, from, to, Pivots.sampleMedian(words, from, to));
      pendingSteps.push(() -> sortWords(split, to));
      pendingSteps.push(() -> sortWords(from, split));
      return;
    }
    Arrays.sort(words, from, to);
    for (int i = from; i < to; i++) {
      rows[i] = (int) (words[i] & ((1L << indexBits) - 1));
    }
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

  /**
   * Merges the sorted rows in {@code words[leftStart, middle)} and {@code rows[rightStart, to)}
   * into the range of {@link #rows} that ends at {@code to}.
   */
  private void mergeRanges(int leftStart, int middle, int rightStart, int to, int termIndex) {
    int left = leftStart;
    int right = rightStart;
    for (int count = 0; left < middle && count < MAX_COMPARED_ROW_COUNT; count++) {
      int target = left + (right - middle);
      boolean isLeftFirst =
          right == to
              || order.compareRows(batch, (int) words[left], batch, rows[right], termIndex) <= 0;
      rows[target] = isLeftFirst ? (int) words[left++] : rows[right++];
    }
    if (left < middle) {
      int nextLeft = left;
      int nextRight = right;
      pendingSteps.push(() -> mergeRanges(nextLeft, middle, nextRight, to, termIndex));
    }
  }

  private void sortByComparison(int from, int to, int termIndex) {
    if (to - from > MAX_COMPARED_ROW_COUNT) {
      int middle = (from + to) >>> 1;
      pendingSteps.push(() -> {
        for (int i = from; i < middle; i++) {
          words[i] = rows[i];
        }
        mergeRanges(from, middle, middle, to, termIndex);
      });
      pendingSteps.push(() -> sortByComparison(middle, to, termIndex));
      pendingSteps.push(() -> sortByComparison(from, middle, termIndex));
      return;
    }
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
