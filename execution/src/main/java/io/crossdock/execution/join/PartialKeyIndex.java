package io.crossdock.execution.join;

import io.crossdock.plan.JoinKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the build rows that can make a mark NULL, as in {@code (a, b) NOT IN (...)}: either row has
 * a NULL key, and they agree on the other keys. Rows are in hash chains by the value of one key, so
 * a chain holds candidates, which the join's condition then tests.
 *
 * <p>A row without NULL is in one chain per key. Any other row is in the chain of the value of its
 * first known key, and in the chain of all rows with that first known key.
 */
final class PartialKeyIndex {
  static final int NO_ENTRY = -1;

  /** The kinds of chain. */
  private static final int COMPLETE_BY_VALUE = 0;

  private static final int PARTIAL_BY_VALUE = 1;
  private static final int PARTIAL_BY_KEY = 2;

  private final List<JoinKey> keys;
  private final IntVector entryRows = new IntVector(DataType.INTEGER);

  /** Until {@link #linkEntries}, each entry's hash; then the next entry of its chain. */
  private final IntVector entryLinks = new IntVector(DataType.INTEGER);

  private int[] firstEntries = new int[0];

  PartialKeyIndex(List<JoinKey> keys) {
    this.keys = keys;
  }

  /** Returns the peak size of the index, which includes the growth of its arrays. */
  static long estimateBytes(int keyCount, int rowCount) {
    return 6L * Integer.BYTES * Math.max(2, keyCount) * rowCount;
  }

  void addRows(List<? extends ColumnVector> columns, int firstRow, int count) {
    for (int row = 0; row < count; row++) {
      if (isComplete(columns, row)) {
        for (int key = 0; key < keys.size(); key++) {
          addEntry(hashValue(COMPLETE_BY_VALUE, columns, key, row), firstRow + row);
        }
      } else {
        int key = findFirstKnownKey(columns, row);
        if (key < keys.size()) {
          addEntry(hashValue(PARTIAL_BY_VALUE, columns, key, row), firstRow + row);
        }
        addEntry(hashChain(PARTIAL_BY_KEY, key, 0), firstRow + row);
      }
    }
  }

  void linkEntries() {
    firstEntries = new int[Math.max(1, entryRows.getSize())];
    Arrays.fill(firstEntries, NO_ENTRY);
    int[] links = entryLinks.getValues();
    for (int entry = 0; entry < entryRows.getSize(); entry++) {
      int bucket = getBucket(links[entry]);
      links[entry] = firstEntries[bucket];
      firstEntries[bucket] = entry;
    }
  }

  int getChainCount() {
    return keys.size() + 2;
  }

  /** Returns true if a probe row has no known key, so that every build row is a candidate. */
  boolean matchesAllRows(List<? extends ColumnVector> columns, int row) {
    return findFirstKnownKey(columns, row) == keys.size();
  }

  /** Returns the start of one of the chains of a probe row that has a known key. */
  int findFirstEntry(List<? extends ColumnVector> columns, int row, int chain) {
    int hash;
    if (chain <= keys.size()) {
      hash =
          chain < keys.size() && isKnown(columns, chain, row)
              ? hashValue(PARTIAL_BY_VALUE, columns, chain, row)
              : hashChain(PARTIAL_BY_KEY, chain, 0);
    } else if (isComplete(columns, row)) {
      return NO_ENTRY;
    } else {
      hash = hashValue(COMPLETE_BY_VALUE, columns, findFirstKnownKey(columns, row), row);
    }
    return firstEntries[getBucket(hash)];
  }

  int getNextEntry(int entry) {
    return entryLinks.getValues()[entry];
  }

  int getRow(int entry) {
    return entryRows.getValues()[entry];
  }

  long getRetainedBytes() {
    return entryRows.getRetainedBytes()
        + entryLinks.getRetainedBytes()
        + (long) firstEntries.length * Integer.BYTES;
  }

  private void addEntry(int hash, int row) {
    entryLinks.appendInt(hash);
    entryRows.appendInt(row);
  }

  private int getBucket(int hash) {
    return Integer.remainderUnsigned(hash, firstEntries.length);
  }

  private boolean isKnown(List<? extends ColumnVector> columns, int key, int row) {
    return keys.get(key).matchesNull() || !columns.get(key).isNull(row);
  }

  private boolean isComplete(List<? extends ColumnVector> columns, int row) {
    int key = 0;
    while (key < keys.size() && isKnown(columns, key, row)) {
      key++;
    }
    return key == keys.size();
  }

  /** Returns the key count if there is none. */
  private int findFirstKnownKey(List<? extends ColumnVector> columns, int row) {
    int key = 0;
    while (key < keys.size() && !isKnown(columns, key, row)) {
      key++;
    }
    return key;
  }

  private static int hashValue(int kind, List<? extends ColumnVector> columns, int key, int row) {
    ColumnVector column = columns.get(key);
    return hashChain(
        kind, key, VectorHasher.computeWord(column.getBase(), column.getBaseIndex(row)));
  }

  private static int hashChain(int kind, int key, long word) {
    return (int)
        (VectorHasher.combineHash(VectorHasher.hashLong((key + 1L) * 4 + kind), word) >>> 32);
  }
}
