package io.crossdock.execution.join;

import io.crossdock.execution.sort.Pivots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The search structures of a {@link RangeCondition}. A position is an index into the rows of the
 * table's {@link JoinTable.RowIndex}. Immutable.
 */
final class RangeIndex {
  /** The keys of one tree node fill a cache line. */
  private static final int FAN_OUT_BITS = 3;

  private static final int FAN_OUT = 1 << FAN_OUT_BITS;

  final RangeCondition condition;

  /** By position; ascending within the rows of one equality key. */
  private final long[] sortKeys;

  /** Level 0 has the secondary keys by position, and each further level the maxima of its nodes. */
  private final long[][] maxima;

  /** By position, the greatest secondary key since the first row of the equality key. */
  private final long[] runningMaxima;

  RangeIndex(
      RangeCondition condition, long[] sortKeys, long[] secondaryKeys, long[] runningMaxima) {
    this.condition = condition;
    this.runningMaxima = runningMaxima;
    this.sortKeys = sortKeys;
    List<long[]> levels = new ArrayList<>();
    levels.add(secondaryKeys);
    while (levels.getLast().length > 1) {
      levels.add(computeMaxima(levels.getLast()));
    }
    maxima = levels.toArray(long[][]::new);
  }

  private static long[] computeMaxima(long[] keys) {
    long[] parents = new long[Math.ceilDiv(keys.length, FAN_OUT)];
    Arrays.fill(parents, Long.MIN_VALUE);
    for (int i = 0; i < keys.length; i++) {
      parents[i >> FAN_OUT_BITS] = Math.max(parents[i >> FAN_OUT_BITS], keys[i]);
    }
    return parents;
  }

  /**
   * For each of the first {@code count} of {@code rows}, advances {@code positions[row]} past the
   * sort keys below {@code keys[row]}, and equal ones if {@code skipsEqual}, by at most {@code
   * lengths[row]}, which must be positive and is overwritten. The binary searches are interleaved
   * so that their cache misses overlap.
   */
  void skipKeys(
      int[] rows, int count, long[] keys, boolean skipsEqual, int[] positions, int[] lengths) {
    for (int lengthBits = 2; lengthBits > 1; ) {
      lengthBits = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        int half = lengths[row] >>> 1;
        positions[row] +=
            half & computeSkipMask(sortKeys[positions[row] + half], keys[row], skipsEqual);
        lengths[row] -= half;
        lengthBits |= lengths[row];
      }
    }
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      positions[row] -= computeSkipMask(sortKeys[positions[row]], keys[row], skipsEqual);
    }
  }

  private static int computeSkipMask(long sortKey, long key, boolean skipsEqual) {
    return skipsEqual
        ? ~Pivots.computeLessMask(key, sortKey)
        : Pivots.computeLessMask(sortKey, key);
  }

  /**
   * Returns the last position from {@code start} to {@code last} whose secondary key is at least
   * {@code minKey}, or a position below {@code start}.
   */
  int findLastPosition(int start, int last, long minKey) {
    if (last < start || runningMaxima[last] < minKey) {
      return -1;
    }
    return maxima[0][last] >= minKey ? last : searchTree(last, minKey);
  }

  /** Requires a position up to {@code last} whose secondary key is at least {@code minKey}. */
  private int searchTree(int last, long minKey) {
    int level = 0;
    int index = last;
    while (true) {
      if (maxima[level][index] >= minKey) {
        if (level == 0) {
          return index;
        }
        level--;
        index = Math.min(index * FAN_OUT + FAN_OUT, maxima[level].length) - 1;
      } else if (index % FAN_OUT == 0) {
        level++;
        index = index / FAN_OUT - 1;
      } else {
        index--;
      }
    }
  }

  long getRetainedBytes() {
    return Long.BYTES
        * ((long) sortKeys.length
            + runningMaxima.length
            + Arrays.stream(maxima).mapToLong(level -> level.length).sum());
  }
}
