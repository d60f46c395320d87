package io.crossdock.execution.hash;

import java.util.Arrays;

/** Groups row indexes by a small integer, with a stable counting sort. Not thread-safe. */
public final class BucketSorter {
  private int[] bucketStarts = new int[0];
  private int[] rows = new int[0];

  /**
   * Returns the row indexes ordered by bucket, valid until the next call. A row's bucket is {@code
   * (keys[row] - firstKey) >> shift}, which must be below {@code bucketCount}.
   */
  public int[] sortRows(int[] keys, int rowCount, int firstKey, int shift, int bucketCount) {
    if (rows.length < rowCount) {
      rows = new int[Math.max(rowCount, rows.length + rows.length / 2)];
    }
    if (bucketStarts.length < bucketCount + 2) {
      bucketStarts = new int[bucketCount + 2];
    }
    // Counts are shifted by two, so that the scatter pass leaves each bucket's start in its own
    // slot.
    int[] starts = bucketStarts;
    Arrays.fill(starts, 0, bucketCount + 2, 0);
    for (int row = 0; row < rowCount; row++) {
      starts[((keys[row] - firstKey) >> shift) + 2]++;
    }
    for (int slot = 2; slot < bucketCount + 2; slot++) {
      starts[slot] += starts[slot - 1];
    }
    int[] output = rows;
    for (int row = 0; row < rowCount; row++) {
      output[starts[((keys[row] - firstKey) >> shift) + 1]++] = row;
    }
    return output;
  }

  /** Returns the offset of a bucket in the last result of {@link #sortRows}. */
  public int getStart(int bucket) {
    return bucketStarts[bucket];
  }

  public int getRowCount(int bucket) {
    return bucketStarts[bucket + 1] - bucketStarts[bucket];
  }
}
