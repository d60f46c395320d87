package io.crossdock.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordCursorTest {
  @ParameterizedTest
  @CsvSource({
    "0,none",
    "0,gzip",
    "1,none",
    "1,snappy",
    "2,none",
    "2,gzip",
    "2,snappy",
    "2,lz4",
    "2,zstd"
  })
  void readsTheSameRecordsAsTheClient(byte magic, String codec) {
    Random random = new Random(1);
    List<RecordBatch> batches = new ArrayList<>();
    long offset = 1L << 40;
    for (int i = 0; i < 20; i++) {
      MemoryRecordsBuilder builder =
          MemoryRecords.builder(
              ByteBuffer.allocate(1024),
              magic,
              Compression.of(codec).build(),
              i % 3 == 0 ? TimestampType.LOG_APPEND_TIME : TimestampType.CREATE_TIME,
              offset,
              1234,
              magic == 2 ? i : -1);
      for (int count = 1 << (i % 10); count > 0; count--) {
        Header[] headers = new Header[magic == 2 ? random.nextInt(3) : 0];
        Arrays.setAll(headers, index -> new RecordHeader("é" + index, createBytes(random)));
        builder.appendWithOffset(
            offset, random.nextLong(1L << 41), createBytes(random), createBytes(random), headers);
        offset += random.nextInt(1, 4);
      }
      builder.build().batches().forEach(batches::add);
    }
    try (RecordCursor cursor = new RecordCursor()) {
      cursor.setBatches(batches);
      for (RecordBatch batch : batches) {
        for (Record record : batch) {
          assertThat(cursor.readRecord()).isTrue();
          assertThat(cursor.getOffset()).isEqualTo(record.offset());
          assertThat(cursor.getTimestampMillis()).isEqualTo(record.timestamp());
          assertThat(cursor.getLeaderEpoch()).isEqualTo(batch.partitionLeaderEpoch());
          assertThat(cursor.copyKey()).isEqualTo(Utils.toNullableArray(record.key()));
          assertThat(cursor.copyHeaders()).containsExactly(record.headers());
          assertThat(cursor.getValueLength()).isEqualTo(record.valueSize());
          if (record.hasValue()) {
            byte[] value = new byte[record.valueSize()];
            cursor.copyValue(value, 0);
            assertThat(ByteBuffer.wrap(value)).isEqualTo(record.value());
          }
        }
      }
      assertThat(cursor.readRecord()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"none,1", "none,3", "none,-1", "lz4,1", "lz4,3"})
  void rejectsWrongRecordCount(String codec, int declaredCount) {
    MemoryRecords records =
        MemoryRecords.withRecords(
            Compression.of(codec).build(),
            new SimpleRecord(new byte[9]),
            new SimpleRecord(new byte[9]));
    records.buffer().putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, declaredCount);
    try (RecordCursor cursor = new RecordCursor()) {
      cursor.setBatches(List.of(records.firstBatch()));
      assertThatThrownBy(() -> IntStream.range(0, 3).forEach(_ -> cursor.readRecord()))
          .isInstanceOf(InvalidRecordException.class);
    }
  }

  private static byte[] createBytes(Random random) {
    byte[] bytes = new byte[random.nextInt(random.nextInt(100) == 0 ? 200_000 : 300)];
    random.nextBytes(bytes);
    return random.nextInt(5) == 0 ? null : bytes;
  }
}
