package io.crossdock.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses records of Kafka's message format 2 in place. It decompresses a batch in parts, so its
 * memory follows the largest record. The current record is valid until the next one is read. Not
 * thread-safe.
 */
public final class RecordCursor implements AutoCloseable {
  private static final int WINDOW_BYTES = 32 << 10;
  private static final int MAX_VARINT_BYTES = 5;
  private static final Field BATCH_BUFFER =
      PrivateFields.getField(DefaultRecordBatch.class, "buffer");

  private final BufferSupplier buffers = BufferSupplier.create();
  private final byte[] window = new byte[WINDOW_BYTES];
  private Iterator<RecordBatch> batches = Collections.emptyIterator();

  // The current batch. Its unparsed bytes are those from position to limit, and then the stream's.
  private InputStream stream = InputStream.nullInputStream();
  private byte[] data = window;
  private int position;
  private int limit;
  private int remainingCount;
  private long baseOffset;
  private long baseTimestampMillis;
  private boolean hasLogAppendTime;
  private int leaderEpoch;

  // The current record.
  private long offset;
  private long timestampMillis;
  private int keyStart;
  private int keyLength;
  private int valueStart;
  private int valueLength;

  /** Replaces the unread records by those of {@code newBatches}, whose buffers are on the heap. */
  public void setBatches(List<RecordBatch> newBatches) {
    close();
    batches = newBatches.iterator();
    remainingCount = 0;
  }

  /** Moves to the next record, or returns false if there is none. */
  public boolean readRecord() {
    while (remainingCount == 0) {
      if (!startNextBatch()) {
        return false;
      }
    }
    // The smallest record is longer than the longest length.
    requireBytes(MAX_VARINT_BYTES);
    int length = (int) readVarint();
    requireBytes(length);
    int end = position + length;
    // The attributes are unused.
    position++;
    long timestampDelta = readVarint();
    timestampMillis = baseTimestampMillis + (hasLogAppendTime ? 0 : timestampDelta);
    offset = baseOffset + readVarint();
    keyLength = (int) readVarint();
    keyStart = skipBytes(keyLength, end);
    valueLength = (int) readVarint();
    valueStart = skipBytes(valueLength, end);
    position = end;
    if (--remainingCount == 0) {
      checkBatchEnd();
    }
    return true;
  }

  public long getOffset() {
    return offset;
  }

  /** Returns true if the broker has set the record's timestamp. */
  public boolean hasLogAppendTime() {
    return hasLogAppendTime;
  }

  /** Returns -1 if the record has no timestamp. */
  public long getTimestampMillis() {
    return timestampMillis;
  }

  /** Returns -1 if the record has no leader epoch. */
  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  /** Returns a negative number for a tombstone. */
  public int getValueLength() {
    return valueLength;
  }

  public @Nullable ByteBuffer getKey() {
    return keyLength < 0 ? null : ByteBuffer.wrap(data, keyStart, keyLength);
  }

  public @Nullable ByteBuffer getValue() {
    return valueLength < 0 ? null : ByteBuffer.wrap(data, valueStart, valueLength);
  }

  public void copyValue(byte[] output, int outputOffset) {
    System.arraycopy(data, valueStart, output, outputOffset, valueLength);
  }

  public byte @Nullable [] copyKey() {
    return copyBytes(keyStart, keyLength);
  }

  public List<Header> copyHeaders() {
    int end = position;
    position = valueStart + Math.max(0, valueLength);
    List<Header> headers = new ArrayList<>();
    for (long count = readVarint(); count > 0; count--) {
      int nameLength = (int) readVarint();
      String name =
          new String(data, skipBytes(nameLength, end), nameLength, StandardCharsets.UTF_8);
      int length = (int) readVarint();
      headers.add(new RecordHeader(name, copyBytes(skipBytes(length, end), length)));
    }
    position = end;
    return headers;
  }

  /** Releases the current batch. */
  @Override
  public void close() {
    Utils.closeQuietly(stream, "the decompressor of a record batch");
    stream = InputStream.nullInputStream();
    data = window;
    position = 0;
    limit = 0;
  }

  private boolean startNextBatch() {
    close();
    if (!batches.hasNext()) {
      batches = Collections.emptyIterator();
      return false;
    }
    RecordBatch next = batches.next();
    DefaultRecordBatch batch =
        next instanceof DefaultRecordBatch current ? current : convertLegacyBatch(next);
    remainingCount = batch.countOrNull();
    baseOffset = batch.baseOffset();
    hasLogAppendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    baseTimestampMillis = hasLogAppendTime ? batch.maxTimestamp() : batch.baseTimestamp();
    leaderEpoch = batch.partitionLeaderEpoch();
    if (batch.compressionType() == CompressionType.NONE || remainingCount == 0) {
      ByteBuffer buffer = (ByteBuffer) PrivateFields.readField(batch, BATCH_BUFFER);
      data = buffer.array();
      position = buffer.arrayOffset() + DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
      limit = buffer.arrayOffset() + buffer.limit();
    } else {
      stream = batch.recordInputStream(buffers);
    }
    return true;
  }

  private static DefaultRecordBatch convertLegacyBatch(RecordBatch batch) {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(batch.sizeInBytes()),
            Compression.NONE,
            TimestampType.CREATE_TIME,
            batch.baseOffset());
    for (Record record : batch) {
      record.ensureValid();
      builder.appendWithOffset(
          record.offset(),
          Math.max(RecordBatch.NO_TIMESTAMP, record.timestamp()),
          record.key(),
          record.value());
    }
    return (DefaultRecordBatch) builder.build().firstBatch();
  }

  private void requireBytes(int count) {
    if (count > limit - position) {
      fillWindow(count);
    }
  }

  private void fillWindow(int minCount) {
    byte[] target = minCount <= WINDOW_BYTES ? window : new byte[minCount];
    System.arraycopy(data, position, target, 0, limit - position);
    data = target;
    limit -= position;
    position = 0;
    limit += readStream(target, limit);
    if (limit < minCount) {
      throw createError("ends inside a record");
    }
  }

  private void checkBatchEnd() {
    if (position < limit || readStream(new byte[1], 0) > 0) {
      throw createError("has bytes after its last record");
    }
  }

  private int readStream(byte[] output, int outputOffset) {
    try {
      return stream.readNBytes(output, outputOffset, output.length - outputOffset);
    } catch (IOException e) {
      throw new KafkaException("cannot decompress the record batch at offset " + baseOffset, e);
    }
  }

  /** Reads a zigzag-encoded integer of up to 64 bits. */
  private long readVarint() {
    byte[] bytes = data;
    int index = position;
    byte next = bytes[index++];
    long bits = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      next = bytes[index++];
      bits |= (next & 0x7FL) << shift;
    }
    position = index;
    return (bits >>> 1) ^ -(bits & 1);
  }

  /** Skips a field of a record that ends at {@code end}, and returns the field's start. */
  private int skipBytes(int length, int end) {
    int start = position;
    int byteCount = Math.max(0, length);
    if (byteCount > (long) end - start) {
      throw createError("has a field that exceeds its record");
    }
    position += byteCount;
    return start;
  }

  private byte @Nullable [] copyBytes(int start, int length) {
    return length < 0 ? null : Arrays.copyOfRange(data, start, start + length);
  }

  private InvalidRecordException createError(String problem) {
    return new InvalidRecordException(
        "the record batch at offset %d %s".formatted(baseOffset, problem));
  }
}
