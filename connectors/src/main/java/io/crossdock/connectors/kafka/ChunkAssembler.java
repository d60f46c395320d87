package io.crossdock.connectors.kafka;

import io.crossdock.kafka.RecordCursor;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses fetched records into one reused chunk. The decoder's thread calls it, so the chunk
 * is still in that core's cache when it is decoded. Not thread-safe.
 */
final class ChunkAssembler implements AutoCloseable {
  private final FetchQueue queue;
  private final RecordChunk.Layout layout;
  private final RecordCursor cursor = new RecordCursor();
  private RecordChunk chunk = new RecordChunk();

  /** If not null, the cursor is at the first of its records that no chunk has had. */
  private @Nullable FetchedRecords unfinishedRecords;

  ChunkAssembler(FetchQueue queue, RecordChunk.Layout layout) {
    this.queue = queue;
    this.layout = layout;
  }

  boolean hasUnfinishedRecords() {
    return unfinishedRecords != null || chunk.getRemainder() != null;
  }

  /** Returns the next chunk, valid until the next call, or null if the queue is empty. */
  @Nullable RecordChunk pollChunk() {
    RecordChunk remainder = chunk.getRemainder();
    if (remainder != null) {
      chunk = remainder;
      return chunk;
    }
    if (chunk.isOversized()) {
      chunk = new RecordChunk();
    }
    FetchedRecords records = unfinishedRecords == null ? queue.pollRecords() : unfinishedRecords;
    if (records == null) {
      return null;
    }
    chunk.reset(layout, records);
    if (unfinishedRecords == null) {
      cursor.setBatches(records.batches());
    } else {
      chunk.appendRecord(cursor);
    }
    unfinishedRecords = chunk.appendRecords(records, cursor) ? records : null;
    return chunk;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
