package io.crossdock.connectors.kafka;

import io.crossdock.plan.stream.SourceOffsets;
import java.util.Map;

/**
 * Offsets whose records Kafka's compaction had removed when they were fetched.
 *
 * @param endOffset follows the last of them
 * @param expiryMillis no tombstone is among them if the keys that it deletes still had their rows
 *     at this time, or if it was appended later. It is known only for a source with a primary key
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
}
