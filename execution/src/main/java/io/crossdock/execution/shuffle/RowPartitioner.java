package io.crossdock.execution.shuffle;

import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;

/** Groups row indexes by the hash partition of their keys, with a stable counting sort. */
final class RowPartitioner {
  private final int[] keyIndexes;
  private final int partitionCount;
  private final VectorHasher hasher = new VectorHasher();
  private final int[] partitionStarts;
  private long[] hashes = new long[0];
  private int[] partitions = new int[0];
  private int[] rows = new int[0];
  private int rowCount;

  RowPartitioner(int[] keyIndexes, int partitionCount) {
    this.keyIndexes = keyIndexes;
    this.partitionCount = partitionCount;
    partitionStarts = new int[partitionCount + 2];
  }

  /** Assigns partitions to the rows of {@code batch}, which are numbered after the earlier rows. */
  void addRows(RowBatch batch) {
    int count = batch.rowCount();
    if (hashes.length < count) {
      hashes = new long[Math.max(count, 2 * hashes.length)];
    }
    if (partitions.length < rowCount + count) {
      partitions = Arrays.copyOf(partitions, Math.max(rowCount + count, 2 * partitions.length));
    }
    hasher.hashRows(batch.selectColumns(keyIndexes).columns(), count, hashes);
    for (int row = 0; row < count; row++) {
      partitions[rowCount + row] = VectorHasher.getPartition(hashes[row], partitionCount);
    }
    rowCount += count;
  }

  /** Returns the added rows in partition order, and starts the numbering again. */
  int[] sortRows() {
    if (rows.length < rowCount) {
      rows = new int[partitions.length];
    }
    // Counts are shifted by two, so that the scatter pass leaves each partition's start in its own
    // slot.
    int[] starts = partitionStarts;
    Arrays.fill(starts, 0);
    for (int row = 0; row < rowCount; row++) {
      starts[partitions[row] + 2]++;
    }
    for (int slot = 2; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    for (int row = 0; row < rowCount; row++) {
      rows[starts[partitions[row] + 1]++] = row;
    }
    rowCount = 0;
    return rows;
  }

  /** Returns the offset of a partition in the last result of {@link #sortRows}. */
  int getStart(int partition) {
    return partitionStarts[partition];
  }

  int getRowCount(int partition) {
    return partitionStarts[partition + 1] - partitionStarts[partition];
  }
}
