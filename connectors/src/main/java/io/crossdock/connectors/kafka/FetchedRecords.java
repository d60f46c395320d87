package io.crossdock.connectors.kafka;

import io.crossdock.kafka.RecordCursor;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The records of one partition from {@code firstOffset} to before {@code nextPosition}.
 *
 * @param batches still compressed. They can also have records outside that range
 * @param endOffset see {@link RecordChunk#getEndOffset}
 * @param stopOffset see {@link RecordChunk#getStopOffset}
 * @param compactedRange see {@link RecordChunk#getCompactedRange}
 */
record FetchedRecords(
    int partitionId,
    List<RecordBatch> batches,
    long firstOffset,
    LogPosition nextPosition,
    long endOffset,
    long stopOffset,
    @Nullable CompactedRange compactedRange) {
  long getSizeBytes() {
    return batches.stream().mapToLong(RecordBatch::sizeInBytes).sum();
  }

  /** Moves a {@code cursor} over the batches to the next record of the range, if any. */
  boolean readRecord(RecordCursor cursor) {
    while (cursor.readRecord()) {
      if (cursor.getOffset() >= firstOffset) {
        return cursor.getOffset() < nextPosition.nextOffset();
      }
    }
    return false;
  }
}
