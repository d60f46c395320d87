package io.crossdock.exchange;

import io.crossdock.vector.RowBatch;

/** Encodes rows as blocks of numbered partitions. A batch may have any number of rows. */
public interface PartitionWriter {
  void appendBatch(int partition, RowBatch batch);

  /** Appends the rows {@code rows[offset]} to {@code rows[offset + count - 1]} of {@code batch}. */
  void appendRows(int partition, RowBatch batch, int[] rows, int offset, int count);
}
