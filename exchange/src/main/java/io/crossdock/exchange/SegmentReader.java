package io.crossdock.exchange;

import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.BlockDecoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a list of segments. One thread calls it at a time, and no method blocks. Within
 * a segment, rows arrive by partition and then in the order of writing.
 */
public final class SegmentReader implements AutoCloseable {
  private final BlockFetcher fetcher;
  private final BlockDecoder decoder;
  private final List<DataType> types;
  private final boolean ownsFetcher;
  private int lastBlockBytes;
  private byte[] lastPage = new byte[0];

  SegmentReader(BlockFetcher fetcher, List<DataType> types) {
    this(fetcher, types, true);
  }

  private SegmentReader(BlockFetcher fetcher, List<DataType> types, boolean ownsFetcher) {
    this.fetcher = fetcher;
    this.types = types;
    this.ownsFetcher = ownsFetcher;
    decoder = new BlockDecoder(types);
  }

  /**
   * Returns a reader for another thread. Each block goes to one of the siblings, which must not be
   * used after this reader is closed.
   */
  public SegmentReader createSibling() {
    return new SegmentReader(fetcher, types, false);
  }

  /**
   * Returns the rows of the next block, valid until the next call, or null if none is ready.
   *
   * @throws SegmentLostException if a segment has no readable copy
   */
  public @Nullable RowBatch pollBatch() {
    Block block = fetcher.pollBlock();
    if (block == null) {
      return null;
    }
    lastBlockBytes = block.length();
    lastPage = block.bytes();
    return decoder.decode(block.bytes(), block.offset());
  }

  /** Estimates the memory of the reader, in addition to that of its last batch. */
  public long estimateBufferBytes() {
    return lastBlockBytes
        + decoder.getBufferBytes()
        + fetcher.estimatePrefetchedBytes(lastBlockBytes);
  }

  /**
   * Like {@link #estimateBufferBytes}, for a reader without siblings whose consumer pauses: counts
   * the heap space of the whole pages that its blocks are part of.
   */
  public long estimateHeapBytes() {
    return decoder.getBufferBytes() + fetcher.estimateHeapBytes(lastPage);
  }

  public boolean isFinished() {
    return fetcher.isFinished();
  }

  /** Returns a future if no block is ready, and otherwise null. The future never fails. */
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return fetcher.getBlockingFuture();
  }

  /** Returns true if a copy of a segment was missing, unreachable or damaged. */
  public boolean hasFailedCopy() {
    return fetcher.hasFailedCopy();
  }

  @Override
  public void close() {
    if (ownsFetcher) {
      fetcher.close();
    }
  }
}
