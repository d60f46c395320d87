package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thread's scratch state for a {@link GroupTable}. Several lookups can read a table that no
 * longer changes.
 */
public final class KeyLookup {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final GroupTable table;
  private final VectorHasher hasher = VectorHasher.createTransient();

  private @Nullable KeyLookup wordLookup;
  final @Nullable ValueInterner[] interners;

  /** The packed keys of the current batch. */
  final List<LongVector> words = new ArrayList<>();

  /** The hashes of the current batch, and before that the values of one of its columns. */
  long[] hashes = new long[0];

  long[] homeSlots = new long[0];

  /** The codes of the current batch if they index an array. All are 0 for a key without columns. */
  int[] arrayCodes = new int[0];

  int[] rows = new int[0];
  boolean[] nulls = new boolean[0];

  KeyLookup(GroupTable table, int columnCount) {
    this.table = table;
    interners = new ValueInterner[columnCount];
  }

  /** Sets {@code groupIds[i]} to the id of the key in row {@code i}, or to -1 if it is absent. */
  public void findRows(List<? extends ColumnVector> keys, int rowCount, int[] groupIds) {
    table.findRows(this, keys, rowCount, groupIds);
  }

  void ensureCapacity(int rowCount) {
    if (rows.length < rowCount) {
      int capacity = Math.max(rowCount, Math.min(2 * rows.length, RowBatch.MAX_ROW_COUNT));
      rows = new int[capacity];
      arrayCodes = new int[capacity];
      hashes = new long[capacity];
      homeSlots = new long[capacity];
      nulls = new boolean[capacity];
    }
  }

  /**
   * Returns {@code keys} with each column that is not an integer replaced by the ids of its values.
   */
  List<ColumnVector> internKeys(
      List<? extends ColumnVector> keys, int rowCount, boolean addsValues) {
    List<ColumnVector> integerKeys = new ArrayList<>(keys);
    for (int i = 0; i < keys.size(); i++) {
      GroupTable valueTable = table.getValueTable(i);
      if (valueTable != null) {
        ValueInterner interner = interners[i];
        if (interner == null || interner.getTable() != valueTable) {
          interner = new ValueInterner(valueTable, keys.get(i).getType());
          interners[i] = interner;
        }
        integerKeys.set(i, interner.internValues(keys.get(i), rowCount, addsValues));
      }
    }
    return integerKeys;
  }

  /** Fills {@link #words}. */
  void packKeys(KeyPacking packing, List<? extends ColumnVector> integerKeys, int rowCount) {
    resetWords(packing.getWordCount(), rowCount);
    for (int i = 0; i < integerKeys.size(); i++) {
      ColumnVector column = integerKeys.get(i);
      long[] codes = words.get(packing.getWordIndex(i)).getValues();
      if (isConstantNull(column) && packing.hasOnlyNull(i)) {
        Arrays.fill(codes, 0, packing.startsWord(i) ? rowCount : 0, 0);
        continue;
      }
      packing.packColumn(
          i,
          IntegerColumns.readValues(column, rowCount, hashes),
          IntegerColumns.readNulls(column, rowCount, nulls),
          rowCount,
          codes);
    }
  }

  /** Like {@link #packKeys} for {@link #arrayCodes}. */
  void packArrayCodes(KeyPacking packing, List<? extends ColumnVector> integerKeys, int rowCount) {
    for (int i = 0; i < integerKeys.size(); i++) {
      ColumnVector column = integerKeys.get(i);
      if (isConstantNull(column) && packing.hasOnlyNull(i)) {
        Arrays.fill(arrayCodes, 0, i == 0 ? rowCount : 0, 0);
        continue;
      }
      int[] digits = i == 0 ? arrayCodes : rows;
      if (!(column instanceof IntVector ints
          && packing.tryComputeDigits(i, ints.getValues(), rowCount, digits))) {
        packing.computeDigits(
            i, IntegerColumns.readValues(column, rowCount, hashes), rowCount, digits);
      }
      packing.appendDigits(
          i, digits, IntegerColumns.readNulls(column, rowCount, nulls), rowCount, arrayCodes);
    }
  }

  private static boolean isConstantNull(ColumnVector column) {
    return column instanceof ConstantVector && column.getBase().isNull(0);
  }

  private void resetWords(int wordCount, int rowCount) {
    if (words.size() != wordCount) {
      words.clear();
      Stream.generate(() -> new LongVector(DataType.BIGINT)).limit(wordCount).forEach(words::add);
    }
    for (LongVector word : words) {
      word.reset(rowCount);
    }
  }

  /** Returns the codes of a one-word packing. */
  long[] getCodes() {
    return words.getFirst().getValues();
  }

  /** Returns true if the packing covered every key of the batch. */
  boolean areWordsValid(int rowCount) {
    long sign = 0;
    for (LongVector word : words) {
      long[] codes = word.getValues();
      for (int row = 0; row < rowCount; row++) {
        sign |= codes[row];
      }
    }
    return sign >= 0;
  }

  void findWords(GroupTable wordTable, int rowCount, int[] groupIds) {
    if (wordLookup == null || wordLookup.table != wordTable) {
      wordLookup = wordTable.createLookup();
    }
    wordLookup.findRows(words, rowCount, groupIds);
  }

  void extendRange(ColumnVector integerKey, int rowCount, ValueRange range) {
    range.addValues(
        IntegerColumns.readValues(integerKey, rowCount, hashes),
        IntegerColumns.readNulls(integerKey, rowCount, nulls),
        rowCount);
  }

  /** Fills {@link #hashes} for a table without a packing. */
  void hashKeys(List<? extends ColumnVector> keys, int rowCount) {
    hasher.hashRows(keys, rowCount, hashes);
    // The rows of one exchange partition share their high hash bits, which select the slot.
    for (int row = 0; row < rowCount; row++) {
      hashes[row] *= MULTIPLIER;
    }
  }

  /**
   * Writes the rows whose key differs from that of their group to {@link #rows}, and returns their
   * count. Skips negative ids.
   */
  int findMismatches(List<? extends ColumnVector> keys, int rowCount, int[] groupIds) {
    long[] differences = homeSlots;
    Arrays.fill(differences, 0, rowCount, 0);
    for (int i = 0; i < keys.size(); i++) {
      KeyComparison.markDifferences(
          keys.get(i), table.getKeyColumn(i), groupIds, rowCount, differences);
    }
    int mismatchCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if ((differences[row] & ~(long) (groupIds[row] >> 31)) != 0) {
        rows[mismatchCount++] = row;
      }
    }
    return mismatchCount;
  }

  long getRetainedBytes() {
    long byteCount = rows.length * ((2L + words.size()) * Long.BYTES + 2 * Integer.BYTES + 1);
    for (ValueInterner interner : interners) {
      byteCount += interner == null ? 0 : interner.getRetainedBytes();
    }
    return byteCount;
  }
}
