package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thread's scratch state for a {@link GroupTable}. Several lookups can read a table that no
 * longer changes.
 */
public final class KeyLookup {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final GroupTable table;
  private final @Nullable ValueInterner[] interners;
  private final VectorHasher hasher = new VectorHasher();
  private boolean[] nulls = new boolean[0];
  long[] codes = new long[0];

  /** The hashes of the current batch, and before that the values of one of its columns. */
  long[] hashes = new long[0];

  long[] homeSlots = new long[0];
  int[] rows = new int[0];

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
      codes = new long[capacity];
      hashes = new long[capacity];
      homeSlots = new long[capacity];
      nulls = new boolean[capacity];
    }
  }

  /** Fills {@link #codes}. */
  void packKeys(
      KeyPacking packing, List<? extends ColumnVector> keys, int rowCount, boolean addsValues) {
    if (keys.isEmpty()) {
      Arrays.fill(codes, 0, rowCount, 0);
    }
    for (int i = 0; i < keys.size(); i++) {
      packing.packColumn(
          i,
          readValues(i, keys.get(i), rowCount, addsValues),
          readNulls(keys.get(i), rowCount),
          rowCount,
          codes);
    }
  }

  /**
   * Extends {@code range} to the integers that stand for the values of key column {@code index}.
   */
  void extendRange(int index, ColumnVector column, int rowCount, ValueRange range) {
    range.addValues(
        readValues(index, column, rowCount, true), readNulls(column, rowCount), rowCount);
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
   * count. Skips group -1.
   */
  int findMismatches(List<? extends ColumnVector> keys, int rowCount, int[] groupIds) {
    long[] differences = codes;
    Arrays.fill(differences, 0, rowCount, 0);
    for (int i = 0; i < keys.size(); i++) {
      KeyComparison.markDifferences(
          keys.get(i), table.getKeyColumn(i), groupIds, rowCount, differences);
    }
    int mismatchCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (differences[row] != 0 && groupIds[row] >= 0) {
        rows[mismatchCount++] = row;
      }
    }
    return mismatchCount;
  }

  long getRetainedBytes() {
    return rows.length * (3L * Long.BYTES + Integer.BYTES + 1);
  }

  private long[] readValues(int index, ColumnVector column, int rowCount, boolean addsValues) {
    GroupTable valueTable = table.getValueTable(index);
    if (valueTable == null) {
      return IntegerColumns.readValues(column, rowCount, hashes);
    }
    ValueInterner interner = interners[index];
    if (interner == null || interner.getTable() != valueTable) {
      interner = new ValueInterner(valueTable, column.getType());
      interners[index] = interner;
    }
    int[] ids = interner.internValues(column, rowCount, addsValues);
    long[] values = hashes;
    for (int row = 0; row < rowCount; row++) {
      // The id of an absent value, -1, is in no stored key.
      values[row] = ids[row];
    }
    return values;
  }

  private boolean @Nullable [] readNulls(ColumnVector column, int rowCount) {
    return IntegerColumns.isSupported(column.getType())
        ? IntegerColumns.readNulls(column, rowCount, nulls)
        : null;
  }
}
