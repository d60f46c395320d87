package io.crossdock.execution.shuffle;

import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;

/** Groups the rows of a batch by the hash partition of their keys, with a stable counting sort. */
final class RowPartitioner {
  private final int[] keyIndexes;
  private final int partitionCount;
  private final VectorHasher hasher = new VectorHasher();
  private int[] bucketStarts = new int[0];
  private long[] hashes = new long[0];
  private int[] buckets = new int[0];
  private int[] rows = new int[0];

  RowPartitioner(int[] keyIndexes, int partitionCount) {
    this.keyIndexes = keyIndexes;
    this.partitionCount = partitionCount;
  }

  /**
   * Returns the row indexes of {@code batch} ordered by bucket, valid until the next call. A row's
   * bucket is {@code (partition - firstPartition) >> shift}, which must be below {@code
   * bucketCount}.
   */
  int[] sortRows(RowBatch batch, int firstPartition, int shift, int bucketCount) {
    int rowCount = batch.rowCount();
    if (rows.length < rowCount) {
      int capacity = Math.max(rowCount, rows.length + rows.length / 2);
      hashes = new long[capacity];
      buckets = new int[capacity];
      rows = new int[capacity];
    }
    if (bucketStarts.length < bucketCount + 2) {
      bucketStarts = new int[bucketCount + 2];
    }
    hasher.hashRows(batch.selectColumns(keyIndexes).columns(), rowCount, hashes);
    for (int row = 0; row < rowCount; row++) {
      buckets[row] =
          (VectorHasher.getPartition(hashes[row], partitionCount) - firstPartition) >> shift;
    }
    // Counts are shifted by two, so that the scatter pass leaves each bucket's start in its own
    // slot.
    int[] starts = bucketStarts;
    Arrays.fill(starts, 0);
    for (int row = 0; row < rowCount; row++) {
      starts[buckets[row] + 2]++;
    }
    for (int slot = 2; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    for (int row = 0; row < rowCount; row++) {
      rows[starts[buckets[row] + 1]++] = row;
    }
    return rows;
  }

  /** Returns the offset of a bucket in the last result of {@link #sortRows}. */
  int getStart(int bucket) {
    return bucketStarts[bucket];
  }

  int getRowCount(int bucket) {
    return bucketStarts[bucket + 1] - bucketStarts[bucket];
  }
}
