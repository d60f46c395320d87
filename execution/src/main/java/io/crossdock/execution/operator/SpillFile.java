package io.crossdock.execution.operator;

import io.crossdock.vector.RowBatch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Rows that an operator has moved out of memory, by partition. It is written, sealed and then read.
 * No method blocks.
 */
public interface SpillFile extends AutoCloseable {
  /** Copies 1 to {@link RowBatch#MAX_ROW_COUNT} rows to the end of {@code partition}. */
  void append(int partition, RowBatch batch);

  /**
   * Returns a future while too many bytes wait for the disk, and otherwise null. Appending stays
   * possible.
   */
  @Nullable CompletableFuture<?> getBlockingFuture();

  /** Ends writing. */
  void seal();

  /**
   * Returns the rows of {@code partition} in the order of appending. Can be called repeatedly after
   * {@link #seal}.
   */
  default SourceOperator openPartition(int partition) {
    return openPartitions(partition, partition + 1);
  }

  /**
   * Like {@link #openPartition}, for the partitions from {@code start} to before {@code end}, which
   * must have been written one after another.
   */
  SourceOperator openPartitions(int start, int end);

  /** Deletes the rows. */
  @Override
  void close();
}
