package io.crossdock.execution.shuffle;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.hash.PagedIndex;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;

/** Computes the partition of each row from the hash of its keys. Not thread-safe. */
public final class RowPartitioner {
  /** Ids that were assigned first are often the busiest, so they are not kept together. */
  private static final long MIN_PAGED_KEY = 1 << 16;

  private final int[] keyIndexes;
  private final int partitionCount;
  private final boolean keepsPages;
  private final int[] partitionsByRange;
  private final VectorHasher hasher = new VectorHasher();
  private final IntVector partitions = new IntVector(DataType.INTEGER);
  private long[] hashes = new long[0];
  private boolean[] nullScratch = new boolean[0];

  /**
   * Creates a partitioner.
   *
   * @param keepsPages true to hash the page of the only key, an integer, so that dense keys stay
   *     dense in their partition; see {@link PagedIndex}
   */
  public RowPartitioner(int[] keyIndexes, int partitionCount, boolean keepsPages) {
    this(keyIndexes, partitionCount, keepsPages, 0);
  }

  /** With a {@code sortRangeCount} above 0, the only key is a range index, which is not hashed. */
  public RowPartitioner(
      int[] keyIndexes, int partitionCount, boolean keepsPages, int sortRangeCount) {
    partitionsByRange = new int[sortRangeCount];
    Arrays.setAll(
        partitionsByRange, range -> (int) ((long) range * partitionCount / sortRangeCount));
    this.keyIndexes = keyIndexes;
    this.partitionCount = partitionCount;
    this.keepsPages = keepsPages;
  }

  /** Returns whether {@code keyTypes} allow {@code keepsPages}. A projection then uses it. */
  public static boolean canKeepPages(List<DataType> keyTypes) {
    return keyTypes.size() == 1 && IntegerColumns.isSupported(keyTypes.getFirst());
  }

  int getPartitionCount() {
    return partitionCount;
  }

  /** Returns the partition of each row, in a vector that the next call reuses. */
  public IntVector computePartitions(RowBatch batch) {
    int rowCount = batch.rowCount();
    if (partitionsByRange.length > 0) {
      ColumnVector ranges = batch.getColumn(keyIndexes[0]);
      partitions.reset(rowCount);
      for (int row = 0; row < rowCount; row++) {
        partitions.getValues()[row] = partitionsByRange[ranges.getInt(row)];
      }
      return partitions;
    }
    if (hashes.length < rowCount) {
      hashes = new long[Math.max(rowCount, Math.min(2 * hashes.length, RowBatch.MAX_ROW_COUNT))];
      nullScratch = new boolean[hashes.length];
    }
    if (keepsPages) {
      hashPages(batch.getColumn(keyIndexes[0]), rowCount);
    } else {
      hasher.hashRows(batch.selectColumns(keyIndexes).columns(), rowCount, hashes);
    }
    partitions.reset(rowCount);
    int[] output = partitions.getValues();
    long[] input = hashes;
    for (int row = 0; row < rowCount; row++) {
      output[row] = VectorHasher.getPartition(input[row], partitionCount);
    }
    return partitions;
  }

  private void hashPages(ColumnVector key, int rowCount) {
    long[] output = hashes;
    long[] values = IntegerColumns.readValues(key, rowCount, output);
    for (int row = 0; row < rowCount; row++) {
      long offsetMask = ((MIN_PAGED_KEY - 1 - values[row]) >> 63) >>> -PagedIndex.PAGE_BITS;
      output[row] = VectorHasher.hashLong(values[row] & ~offsetMask);
    }
    boolean[] nulls = IntegerColumns.readNulls(key, rowCount, nullScratch);
    for (int row = 0; nulls != null && row < rowCount; row++) {
      output[row] = nulls[row] ? 0 : output[row];
    }
  }
}
