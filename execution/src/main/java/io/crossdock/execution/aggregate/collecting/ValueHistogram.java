package io.crossdock.execution.aggregate.collecting;

import io.crossdock.vector.LongVector;
import java.util.Arrays;

/**
 * The counts of up to {@link #MAX_CELL_COUNT} distinct doubles. Beyond that, a cell has all values
 * that differ only in their last {@code droppedBits} bits, and keeps the one nearest to zero. That
 * number is the lowest at which the cells fit, so no order of additions and merges changes it.
 */
final class ValueHistogram {
  static final int MAX_CELL_COUNT = 4096;

  /** Leaves 9 significant bits, so that a cell spans at most 0.4%. More cells can remain then. */
  private static final int MAX_DROPPED_BITS = 44;

  /** The low bits of a state's first word. They are 0, unlike the count of a packed cell. */
  private static final int PACKED_COUNT_BITS = 44;

  private static final int OBJECT_BYTES = 96;
  private static final long[] EMPTY = new long[0];

  /** The values in ascending order, as results of {@link #flipNegative}. */
  private long[] keys = EMPTY;

  private long[] counts = EMPTY;
  private long[] pendingKeys = EMPTY;
  private int pendingCount;
  private int droppedBits;

  void addValue(double value) {
    if (pendingCount == MAX_CELL_COUNT) {
      mergePendingKeys();
    } else if (pendingCount == pendingKeys.length) {
      pendingKeys = Arrays.copyOf(pendingKeys, Math.max(2, 2 * pendingCount));
    }
    pendingKeys[pendingCount++] = flipNegative(Double.doubleToLongBits(value + 0.0));
  }

  /** Appends {@code droppedBits}, and then the key and the count of each cell. */
  void writeState(LongVector words) {
    mergePendingKeys();
    words.appendLong((long) droppedBits << PACKED_COUNT_BITS);
    for (int i = 0; i < keys.length; i++) {
      words.appendLong(keys[i]);
      words.appendLong(counts[i]);
    }
  }

  /** Adds a result of {@link #writeState}, or the state of cluster version 5 or earlier. */
  void mergeState(LongVector words, int start, int length) {
    if (length == 0) {
      return;
    }
    // An earlier state has one word per cell: the 20 high bits of its key, and its count.
    boolean isPacked = SketchAccumulator.getNumber(words.getLong(start)) != 0;
    long[] otherKeys = new long[isPacked ? length : length / 2];
    long[] otherCounts = new long[otherKeys.length];
    for (int i = 0; i < otherKeys.length; i++) {
      if (isPacked) {
        long cell = words.getLong(start + i);
        otherKeys[i] = flipNegative(flipNegative(cell) >> PACKED_COUNT_BITS << PACKED_COUNT_BITS);
        otherCounts[i] = SketchAccumulator.getNumber(cell);
      } else {
        otherKeys[i] = words.getLong(start + 1 + 2 * i);
        otherCounts[i] = words.getLong(start + 2 + 2 * i);
      }
    }
    if (!isPacked) {
      droppedBits = Math.max(droppedBits, (int) (words.getLong(start) >> PACKED_COUNT_BITS));
    }
    mergeCells(otherKeys, otherCounts);
  }

  boolean isEmpty() {
    return keys.length == 0 && pendingCount == 0;
  }

  /** Returns the value of the cell that has the result of {@code percentile_disc}. */
  double findPercentile(double fraction) {
    mergePendingKeys();
    long rowCount = Arrays.stream(counts).sum();
    long rank = Math.min(rowCount, (long) Math.ceil(fraction * (double) rowCount));
    int index = 0;
    for (; rank > counts[index]; index++) {
      rank -= counts[index];
    }
    return Double.longBitsToDouble(flipNegative(keys[index]));
  }

  long getRetainedBytes() {
    return OBJECT_BYTES + (2L * keys.length + pendingKeys.length) * Long.BYTES;
  }

  private void mergePendingKeys() {
    if (pendingCount > 0) {
      long[] newKeys = Arrays.copyOf(pendingKeys, pendingCount);
      long[] newCounts = new long[pendingCount];
      Arrays.sort(newKeys);
      Arrays.fill(newCounts, 1);
      pendingCount = 0;
      mergeCells(newKeys, newCounts);
    }
  }

  private void mergeCells(long[] otherKeys, long[] otherCounts) {
    long[] allKeys = new long[keys.length + otherKeys.length];
    long[] allCounts = new long[allKeys.length];
    for (int i = 0, own = 0, other = 0; i < allKeys.length; i++) {
      boolean isOwn =
          other == otherKeys.length || (own < keys.length && keys[own] < otherKeys[other]);
      allKeys[i] = isOwn ? keys[own] : otherKeys[other];
      allCounts[i] = isOwn ? counts[own++] : otherCounts[other++];
    }
    int cellCount = combineCells(allKeys, allCounts, allKeys.length);
    while (cellCount > MAX_CELL_COUNT && droppedBits < MAX_DROPPED_BITS) {
      droppedBits++;
      cellCount = combineCells(allKeys, allCounts, cellCount);
    }
    keys = Arrays.copyOf(allKeys, cellCount);
    counts = Arrays.copyOf(allCounts, cellCount);
  }

  /** Combines the sorted keys of each cell in place, and returns the number of cells. */
  private int combineCells(long[] sortedKeys, long[] keyCounts, int keyCount) {
    int last = -1;
    for (int i = 0; i < keyCount; i++) {
      if (last < 0 || sortedKeys[i] >> droppedBits != sortedKeys[last] >> droppedBits) {
        last++;
        sortedKeys[last] = sortedKeys[i];
        keyCounts[last] = keyCounts[i];
      } else {
        sortedKeys[last] = sortedKeys[i] < 0 ? sortedKeys[i] : sortedKeys[last];
        keyCounts[last] += keyCounts[i];
      }
    }
    return last + 1;
  }

  /** Converts between the bits of a double and a number with the same order, in both directions. */
  private static long flipNegative(long bits) {
    return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
  }
}
