package io.crossdock.connectors.kafka;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Up to 4,096 consecutive committed records of one partition. It may have none. */
public final class RecordChunk {
  // On a small heap, G1 gives an array of 512 KiB or more whole regions, which wastes memory.
  private static final int MAX_BYTES = 480 << 10;

  private final BytesVector payloads = new BytesVector(DataType.BYTEA);
  private final long[] offsets = new long[RowBatch.MAX_ROW_COUNT];
  private final int[] leaderEpochs = new int[RowBatch.MAX_ROW_COUNT];
  private int partitionId;
  private LogPosition nextPosition = new LogPosition(0, -1);
  private long endOffset;
  private long lastTimestampMillis;

  RecordChunk() {
    payloads.allocateData(MAX_BYTES);
  }

  public int getPartitionId() {
    return partitionId;
  }

  public int getRecordCount() {
    return payloads.getSize();
  }

  public long getOffset(int recordIndex) {
    return offsets[recordIndex];
  }

  /** Returns -1 if the record has no leader epoch. */
  public int getLeaderEpoch(int recordIndex) {
    return leaderEpochs[recordIndex];
  }

  /** Returns the record values. A tombstone is NULL. */
  public BytesVector getPayloads() {
    return payloads;
  }

  /** Returns the position after the records and after any transaction markers that follow them. */
  public LogPosition getNextPosition() {
    return nextPosition;
  }

  /** Returns the last known end of the partition's committed records, or -1. */
  public long getEndOffset() {
    return endOffset;
  }

  /** Returns the timestamp of the last record, or -1. */
  public long getLastTimestampMillis() {
    return lastTimestampMillis;
  }

  /** Returns true if a large record has grown the buffer, which a reused chunk would retain. */
  boolean isOversized() {
    return payloads.getDataSize() > MAX_BYTES;
  }

  void reset(int newPartitionId, long newEndOffset) {
    partitionId = newPartitionId;
    endOffset = newEndOffset;
    lastTimestampMillis = -1;
    payloads.clear();
  }

  boolean hasRoomFor(ConsumerRecord<?, ByteBuffer> record) {
    int length = record.value() == null ? 0 : record.value().remaining();
    return payloads.getSize() == 0
        || (payloads.getSize() < offsets.length && length <= MAX_BYTES - payloads.getDataSize());
  }

  void appendRecord(ConsumerRecord<?, ByteBuffer> record) {
    offsets[payloads.getSize()] = record.offset();
    leaderEpochs[payloads.getSize()] = record.leaderEpoch().orElse(-1);
    lastTimestampMillis = record.timestamp();
    ByteBuffer value = record.value();
    if (value == null) {
      payloads.appendNull();
      return;
    }
    int length = value.remaining();
    int start = payloads.allocateData(length);
    value.get(payloads.getData(), start, length);
    payloads.appendView(start, length);
  }

  void setNextPosition(LogPosition position) {
    nextPosition = position;
  }
}
