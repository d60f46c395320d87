package io.crossdock.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class FetchedBatchesTest {
  private static final long PRODUCER_ID = 7;
  private static final long NO_STOP = Long.MAX_VALUE;

  private final FetchedBatches batches = new FetchedBatches();

  @Test
  void gapInABatchCountsOnlyWithinTheRange() {
    batches.markCommitted(addRecords(0, 1, 4, 5));
    assertThat(batches.findGapEnd(3, NO_STOP)).isEqualTo(4);
    assertThat(batches.findGapEnd(4, NO_STOP)).isEqualTo(-1);
    assertThat(batches.findGapEnd(0, 2)).isEqualTo(-1);
    assertThat(batches.findGapEnd(0, 3)).isEqualTo(3);
  }

  @Test
  void markersAndAbortedRecordsAreNoGaps() {
    batches.markCommitted(addRecords(0));
    addMarker(1, ControlRecordType.COMMIT);
    addRecords(2, 4);
    addMarker(5, ControlRecordType.ABORT);
    assertThat(batches.findGapEnd(0, NO_STOP)).isEqualTo(-1);
  }

  /** Another producer can have appended a record while the transaction was open. */
  @Test
  void gapBesideAnAbortedTransactionCounts() {
    addAbortedTransaction(0);
    batches.markCommitted(addRecords(2));
    addMarker(4, ControlRecordType.ABORT);
    assertThat(batches.findGapEnd(0, 3)).isEqualTo(2);
    assertThat(batches.findGapEnd(3, NO_STOP)).isEqualTo(4);
  }

  @Test
  void firstOffsetOfAnAbortedTransactionIsNoGap() {
    addAbortedTransaction(1);
    addMarker(2, ControlRecordType.ABORT);
    assertThat(batches.findGapEnd(0, NO_STOP)).isEqualTo(2);
    assertThat(batches.findGapEnd(1, NO_STOP)).isEqualTo(-1);
  }

  /**
   * The aborted transaction had the offsets 0 and 2. Kafka's reply would be the same if offset 2
   * had had a committed record with the key of offset 3.
   */
  @Test
  @ExpectedFailure("the end of a gap of aborted records")
  void removedRecordsOfAnAbortedTransactionAreNoGap() {
    addAbortedTransaction(0);
    batches.markCommitted(addRecords(1));
    batches.markCommitted(addRecords(3));
    addMarker(4, ControlRecordType.ABORT);
    assertThat(batches.findGapEnd(0, NO_STOP))
        .as("the end of a gap of aborted records")
        .isEqualTo(-1);
  }

  private void addAbortedTransaction(long firstOffset) {
    batches.addAbortedTransactions(
        List.of(new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(firstOffset)));
  }

  private RecordBatch addRecords(long... offsets) {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024), Compression.NONE, TimestampType.CREATE_TIME, offsets[0]);
    for (long offset : offsets) {
      builder.appendWithOffset(offset, new SimpleRecord(0, new byte[1]));
    }
    RecordBatch batch = builder.build().firstBatch();
    batches.addBatch(batch);
    return batch;
  }

  private void addMarker(long offset, ControlRecordType type) {
    batches.addBatch(
        MemoryRecords.withEndTransactionMarker(
                offset, 0, 0, PRODUCER_ID, (short) 0, new EndTransactionMarker(type, 0))
            .firstBatch());
  }
}
