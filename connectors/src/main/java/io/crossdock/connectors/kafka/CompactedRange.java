package io.crossdock.connectors.kafka;

import io.crossdock.plan.stream.SourceOffsets;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Offsets whose records Kafka's compaction had removed when they were fetched.
 *
 * @param endOffset follows the last of them
 * @param expiryMillis no tombstone is among them if the keys that it deletes still had their rows
 *     at this time, or if it was appended later
 */
public record CompactedRange(long endOffset, long expiryMillis) {
  /**
   * Throws 55000 if a reader that was current at {@code syncMillis} can have missed a tombstone.
   */
  public void checkTombstones(String topic, int partitionId, long syncMillis) {
    if (expiryMillis > syncMillis || syncMillis == SourceOffsets.EXPIRED_SYNC_MILLIS) {
      throw new MissingOffsetsException(
          topic,
          Map.of(
              partitionId,
              "compaction has removed unread records before offset %d, %s because the reader was further behind than delete.retention.ms; read the topic again from its start"
                  .formatted(endOffset, SourceOffsets.TOMBSTONE_ERROR)),
          null);
    }
  }

  /**
   * Returns the end of the last gap in {@code batches} that can be within the range of offsets, or
   * -1. They must be all batches of a fetch, also the aborted ones and the transaction markers.
   */
  static long findGapEnd(List<RecordBatch> batches, long startOffset, long stopOffset) {
    long gapEndOffset = -1;
    long nextOffset = startOffset;
    for (RecordBatch batch : batches) {
      if (nextOffset >= stopOffset) {
        break;
      }
      Integer recordCount = batch.countOrNull();
      if (recordCount != null && recordCount < batch.nextOffset() - batch.baseOffset()) {
        gapEndOffset = batch.nextOffset();
      } else if (batch.baseOffset() > nextOffset) {
        gapEndOffset = batch.baseOffset();
      }
      nextOffset = batch.nextOffset();
    }
    return Math.min(gapEndOffset, stopOffset);
  }
}
