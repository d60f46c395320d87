package io.crossdock.execution.hash;

import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of a batch by a hash of their keys that is independent of their shuffle
 * partition. The partitions must not leave the process. Not thread-safe.
 */
public final class LocalPartitioner {
  private final int[] keyIndexes;
  private final int partitionCount;
  private final int depth;
  private final VectorHasher hasher = VectorHasher.createTransient();
  private final BucketSorter sorter = new BucketSorter();
  private long[] hashes = new long[0];
  private int[] partitions = new int[0];

  /**
   * Each {@code depth} has an independent hash function, so that a partition can be divided again.
   */
  public LocalPartitioner(int[] keyIndexes, int partitionCount, int depth) {
    this.keyIndexes = keyIndexes;
    this.partitionCount = partitionCount;
    this.depth = depth;
  }

  /**
   * Returns the first {@code count} of {@code rows}, or the rows from 0 if it is null, ordered by
   * partition. The result is valid until the next call.
   */
  public int[] sortRows(RowBatch batch, int @Nullable [] rows, int count) {
    if (hashes.length < batch.rowCount()) {
      hashes = new long[batch.rowCount()];
      partitions = new int[batch.rowCount()];
    }
    long[] words = hashes;
    hasher.hashRows(batch.selectColumns(keyIndexes).columns(), batch.rowCount(), words);
    for (int row = 0; row < batch.rowCount(); row++) {
      words[row] = VectorHasher.combineHash(words[row], depth);
    }
    for (int i = 0; i < count; i++) {
      partitions[i] = VectorHasher.getPartition(words[rows == null ? i : rows[i]], partitionCount);
    }
    int[] sortedRows = sorter.sortRows(partitions, count, 0, 0, partitionCount);
    for (int i = 0; rows != null && i < count; i++) {
      sortedRows[i] = rows[sortedRows[i]];
    }
    return sortedRows;
  }

  /** Returns the offset of a partition in the last result, or for the partition count its end. */
  public int getStart(int partition) {
    return sorter.getStart(partition);
  }
}
