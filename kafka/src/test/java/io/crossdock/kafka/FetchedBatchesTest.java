package io.crossdock.kafka;

import static org.assertj.core.api.Assertions.assertThat;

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
    assertThat(batches.findGapEnd(3, NO_STOP, true)).isEqualTo(4);
    assertThat(batches.findGapEnd(4, NO_STOP, true)).isEqualTo(-1);
    assertThat(batches.findGapEnd(0, 2, true)).isEqualTo(-1);
    assertThat(batches.findGapEnd(0, 3, true)).isEqualTo(3);
  }

  @Test
  void markersAndAbortedRecordsAreNoGaps() {
    batches.markCommitted(addRecords(0));
    addMarker(1, ControlRecordType.COMMIT);
    addRecords(2, 4);
    addMarker(5, ControlRecordType.ABORT);
    assertThat(batches.findGapEnd(0, NO_STOP, false)).isEqualTo(-1);
  }

  @Test
  void gapBeforeAMarkerBelongsToItsTransaction() {
    addMarker(2, ControlRecordType.COMMIT);
    addMarker(5, ControlRecordType.ABORT);
    assertThat(batches.findGapEnd(0, NO_STOP, true)).isEqualTo(2);
    assertThat(batches.findGapEnd(2, NO_STOP, true)).isEqualTo(-1);
    assertThat(batches.findGapEnd(2, NO_STOP, false)).isEqualTo(5);
  }

  @Test
  void gapBeforeTheStartOfAnAbortedTransactionCounts() {
    batches.addAbortedTransactions(
        List.of(new AbortedTransaction().setProducerId(PRODUCER_ID).setFirstOffset(1)));
    addMarker(3, ControlRecordType.ABORT);
    assertThat(batches.findGapEnd(0, NO_STOP, true)).isEqualTo(3);
    assertThat(batches.findGapEnd(1, NO_STOP, true)).isEqualTo(-1);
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
