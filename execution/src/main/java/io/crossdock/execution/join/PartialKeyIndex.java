package io.crossdock.execution.join;

import io.crossdock.plan.JoinKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the build rows that can make a mark NULL, as in {@code (a, b) NOT IN (...)}: either row has
 * a NULL key, and they agree on the other keys. Rows are in hash chains by the value of one key, so
 * a chain holds candidates, which the join's condition then tests.
 *
 * <p>A row without NULL is in one chain per key, and in the chain of all such rows. Any other row
 * is in the chain of the value of its first known key, and in the chain of all rows with that first
 * known key. The keys that match NULL are not among these keys: they are part of every chain's
 * hash.
 */
final class PartialKeyIndex {
  static final int NO_ENTRY = -1;

  /** The kinds of chain. */
  private static final int COMPLETE_BY_VALUE = 0;

  private static final int PARTIAL_BY_VALUE = 1;
  private static final int PARTIAL_BY_KEY = 2;

  private final int[] keyIndexes;
  private final int[] nullMatchingIndexes;
  private final IntVector entryRows = new IntVector(DataType.INTEGER);

  /** Until {@link #linkEntries}, each entry's hash; then the next entry of its chain. */
  private final IntVector entryLinks = new IntVector(DataType.INTEGER);

  private int[] firstEntries = new int[0];

  PartialKeyIndex(List<JoinKey> keys) {
    keyIndexes = IntStream.range(0, keys.size()).filter(i -> !keys.get(i).matchesNull()).toArray();
    nullMatchingIndexes =
        IntStream.range(0, keys.size()).filter(i -> keys.get(i).matchesNull()).toArray();
  }

  /** Returns the peak size of the index, which includes the growth of its arrays. */
  static long estimateBytes(int keyCount, int rowCount) {
    return 6L * Integer.BYTES * (keyCount + 1) * rowCount;
  }

  void addRows(List<? extends ColumnVector> columns, int firstRow, int count) {
    for (int row = 0; row < count; row++) {
      if (isComplete(columns, row)) {
        for (int key = 0; key <= keyIndexes.length; key++) {
          addEntry(hashValue(COMPLETE_BY_VALUE, columns, key, row), firstRow + row);
        }
      } else {
        int key = findFirstKnownKey(columns, row);
        if (key < keyIndexes.length) {
          addEntry(hashValue(PARTIAL_BY_VALUE, columns, key, row), firstRow + row);
        }
        addEntry(hashChain(PARTIAL_BY_KEY, key, columns, row), firstRow + row);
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
    return keyIndexes.length + 2;
  }

  /** Returns the start of one of the chains of a probe row. */
  int findFirstEntry(List<? extends ColumnVector> columns, int row, int chain) {
    long hash;
    if (chain <= keyIndexes.length) {
      hash =
          chain < keyIndexes.length && isKnown(columns, chain, row)
              ? hashValue(PARTIAL_BY_VALUE, columns, chain, row)
              : hashChain(PARTIAL_BY_KEY, chain, columns, row);
    } else if (isComplete(columns, row)) {
      return NO_ENTRY;
    } else {
      hash = hashValue(COMPLETE_BY_VALUE, columns, findFirstKnownKey(columns, row), row);
    }
    return firstEntries[getBucket((int) (hash >>> 32))];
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

  private void addEntry(long hash, int row) {
    entryLinks.appendInt((int) (hash >>> 32));
    entryRows.appendInt(row);
  }

  private int getBucket(int hash) {
    return Integer.remainderUnsigned(hash, firstEntries.length);
  }

  private boolean isKnown(List<? extends ColumnVector> columns, int key, int row) {
    return !columns.get(keyIndexes[key]).isNull(row);
  }

  private boolean isComplete(List<? extends ColumnVector> columns, int row) {
    int key = 0;
    while (key < keyIndexes.length && isKnown(columns, key, row)) {
      key++;
    }
    return key == keyIndexes.length;
  }

  /** Returns the key count if there is none. */
  private int findFirstKnownKey(List<? extends ColumnVector> columns, int row) {
    int key = 0;
    while (key < keyIndexes.length && !isKnown(columns, key, row)) {
      key++;
    }
    return key;
  }

  /** The key after the last has no value, so its chain has all rows. */
  private long hashValue(int kind, List<? extends ColumnVector> columns, int key, int row) {
    long hash = hashChain(kind, key, columns, row);
    return key == keyIndexes.length ? hash : combineValue(hash, columns.get(keyIndexes[key]), row);
  }

  private long hashChain(int kind, int key, List<? extends ColumnVector> columns, int row) {
    long hash = VectorHasher.hashLong((key + 1L) * 4 + kind);
    for (int index : nullMatchingIndexes) {
      hash = combineValue(hash, columns.get(index), row);
    }
    return hash;
  }

  private static long combineValue(long hash, ColumnVector column, int row) {
    return VectorHasher.combineHash(
        hash, VectorHasher.computeWord(column.getBase(), column.getBaseIndex(row)));
  }
}
