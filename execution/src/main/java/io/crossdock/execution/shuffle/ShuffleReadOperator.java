package io.crossdock.execution.shuffle;

import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SegmentClient;
import io.crossdock.exchange.SegmentReader;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of a {@link SegmentReader} in order, and merges small blocks into larger
 * batches.
 */
public final class ShuffleReadOperator implements SourceOperator {
  /** A block of this size is returned without a copy, and keeps its dictionaries. */
  private static final int MIN_DIRECT_ROW_COUNT = RowBatch.MAX_ROW_COUNT / 8;

  /** Compared with an upper bound of the flat size of the blocks. */
  private static final int MAX_MERGED_BYTES = RowBatch.MAX_BYTES / 2;

  private final SegmentReader reader;
  private final MemoryReservation reservation;
  private final RowBuffer merged;
  private long mergedBytes;
  private boolean isMergedReturned;
  private @Nullable RowBatch pendingBlock;

  /**
   * Opens a reader and takes ownership of {@code reservation}, which accounts for its prefetching.
   */
  public ShuffleReadOperator(
      SegmentClient client,
      List<SegmentRef> segments,
      List<DataType> types,
      ReadOptions options,
      MemoryReservation reservation) {
    this(client.openReader(segments, types, options), types, options.prefetchBytes(), reservation);
  }

  /** Takes ownership of {@code reader} and {@code reservation}. */
  public ShuffleReadOperator(
      SegmentReader reader,
      List<DataType> types,
      int prefetchBytes,
      MemoryReservation reservation) {
    this.reservation = reservation;
    this.reader = reader;
    merged = new RowBuffer(types);
    reservation.forceResize(prefetchBytes);
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (isMergedReturned) {
      merged.clear();
      mergedBytes = 0;
      isMergedReturned = false;
    }
    while (merged.getRowCount() <= RowBatch.MAX_ROW_COUNT - MIN_DIRECT_ROW_COUNT
        && mergedBytes < MAX_MERGED_BYTES) {
      RowBatch block = pendingBlock != null ? pendingBlock : reader.pollBatch();
      pendingBlock = null;
      if (block == null) {
        return reader.isFinished() ? returnMerged() : null;
      }
      long blockBytes =
          block.rowCount() < MIN_DIRECT_ROW_COUNT
              ? block.getMaxRowBytes() * block.rowCount()
              : MAX_MERGED_BYTES;
      if (blockBytes >= MAX_MERGED_BYTES) {
        if (merged.getRowCount() == 0) {
          return block;
        }
        pendingBlock = block;
        break;
      }
      merged.appendBatch(block);
      mergedBytes += blockBytes;
    }
    return returnMerged();
  }

  private @Nullable RowBatch returnMerged() {
    isMergedReturned = true;
    return merged.getRowCount() == 0 ? null : merged.getBatch();
  }

  @Override
  public boolean isFinished() {
    return pendingBlock == null
        && (isMergedReturned || merged.getRowCount() == 0)
        && reader.isFinished();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return pendingBlock != null ? null : reader.getBlockingFuture();
  }

  @Override
  public void close() {
    reader.close();
    reservation.close();
  }
}
