package io.crossdock.connectors.kafka;

import io.crossdock.connectors.schema.SchemaRegistry;
import io.crossdock.kafka.RecordCursor;
import io.crossdock.plan.RecordField;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.text.Utf8;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Up to 4,096 consecutive committed records of one partition. It may have none. */
public final class RecordChunk {
  // On a small heap, G1 gives an array of 512 KiB or more whole regions, which wastes memory.
  private static final int MAX_BYTES = 480 << 10;

  /** The heap size of a header, apart from its name and value. */
  private static final int HEADER_OVERHEAD_BYTES = 128;

  /** What the chunks of a source contain. {@code registry} has the schemas of their records. */
  record Layout(
      boolean hasKeys,
      boolean hasHeaders,
      int maxRecordCount,
      SourceEncoding encoding,
      @Nullable SchemaRegistry registry) {
    static Layout ofSource(SourceDefinition source, Map<Integer, Long> schemaFingerprints) {
      SourceEncoding encoding = SourceEncoding.parseOptions(source.options());
      return new Layout(
          !source.primaryKey().isEmpty() || source.metadataColumns().containsValue(RecordField.KEY),
          source.metadataColumns().containsValue(RecordField.HEADERS),
          // An update of a primary key has two rows.
          RowBatch.MAX_ROW_COUNT
              / (encoding.envelope() == SourceEncoding.Envelope.DEBEZIUM ? 2 : 1),
          encoding,
          encoding.registryUrl() == null
              ? null
              : new SchemaRegistry(encoding.registryUrl(), source, schemaFingerprints));
    }
  }

  private final BytesVector payloads = new BytesVector(DataType.BYTEA);
  private final long[] offsets = new long[RowBatch.MAX_ROW_COUNT];
  private final int[] leaderEpochs = new int[RowBatch.MAX_ROW_COUNT];
  private final long[] timestamps = new long[RowBatch.MAX_ROW_COUNT];
  private final boolean[] hasLogAppendTimes = new boolean[RowBatch.MAX_ROW_COUNT];
  private final List<byte @Nullable []> keys = new ArrayList<>();
  private final List<Map<String, byte @Nullable []>> headers = new ArrayList<>();
  private Layout layout = new Layout(false, false, 0, SourceEncoding.parseOptions(Map.of()), null);
  private long metadataBytes;
  private int partitionId;
  private int partitionCount;
  private LogPosition nextPosition = new LogPosition(0, -1);
  private long fetchOffset;
  private long endOffset;
  private long stopOffset;
  private @Nullable CompactedRange compactedRange;

  /** The records that {@link #deferRecords} has removed. */
  private @Nullable RecordChunk remainder;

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

  /** Returns the offset from which the chunk's fetch has read. */
  long getFetchOffset() {
    return fetchOffset;
  }

  /** Returns the offset at which the reader will stop, or {@link Long#MAX_VALUE}. */
  long getStopOffset() {
    return stopOffset;
  }

  /** Returns what compaction has removed from this chunk's fetch. */
  public @Nullable CompactedRange getCompactedRange() {
    return compactedRange;
  }

  /** Returns the timestamp of the last record, or -1. */
  public long getLastTimestampMillis() {
    return getRecordCount() == 0 ? -1 : getTimestampMillis(getRecordCount() - 1);
  }

  /** Returns -1 if the record has no timestamp. */
  long getTimestampMillis(int recordIndex) {
    return timestamps[recordIndex];
  }

  boolean hasLogAppendTime(int recordIndex) {
    return hasLogAppendTimes[recordIndex];
  }

  /** Returns the topic's partition count when the chunk was read, or 0 if it is unknown. */
  int getPartitionCount() {
    return partitionCount;
  }

  void setPartitionCount(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  byte @Nullable [] getKey(int recordIndex) {
    return keys.get(recordIndex);
  }

  /** The last header of each name counts. */
  Map<String, byte @Nullable []> getHeaders(int recordIndex) {
    return headers.get(recordIndex);
  }

  /** Returns the source's current options, which can be newer than those of an output's plan. */
  SourceEncoding getEncoding() {
    return layout.encoding();
  }

  /** See {@link SchemaRegistry#getFingerprints}. */
  public Map<Integer, Long> getSchemaFingerprints() {
    SchemaRegistry registry = getRegistry();
    return registry == null ? Map.of() : registry.getFingerprints();
  }

  @Nullable SchemaRegistry getRegistry() {
    return layout.registry();
  }

  /** Returns true if a large record has grown the buffer, which a reused chunk would retain. */
  boolean isOversized() {
    return payloads.getDataSize() > MAX_BYTES;
  }

  void reset(Layout newLayout, FetchedRecords records) {
    partitionId = records.partitionId();
    fetchOffset = records.firstOffset();
    endOffset = records.endOffset();
    stopOffset = records.stopOffset();
    compactedRange = records.compactedRange();
    layout = newLayout;
    metadataBytes = 0;
    keys.clear();
    headers.clear();
    payloads.clear();
  }

  /**
   * Appends the next of {@code records}, and sets the position. Returns true if the cursor's
   * current record did not fit.
   */
  boolean appendRecords(FetchedRecords records, RecordCursor cursor) {
    while (records.readRecord(cursor)) {
      if (!hasRoomFor(Math.max(0, cursor.getValueLength()))) {
        endAtLastRecord();
        return true;
      }
      appendRecord(cursor);
    }
    nextPosition = records.nextPosition();
    return false;
  }

  /** Moves the records from {@code firstIndex}, which is not 0, to the reader's next chunk. */
  void deferRecords(int firstIndex) {
    RecordChunk next = new RecordChunk();
    next.payloads.clear();
    next.layout = layout;
    next.partitionId = partitionId;
    next.partitionCount = partitionCount;
    next.nextPosition = nextPosition;
    next.fetchOffset = fetchOffset;
    next.endOffset = endOffset;
    next.stopOffset = stopOffset;
    next.compactedRange = compactedRange;
    next.remainder = remainder;
    for (int i = firstIndex; i < getRecordCount(); i++) {
      next.offsets[i - firstIndex] = offsets[i];
      next.leaderEpochs[i - firstIndex] = leaderEpochs[i];
      next.timestamps[i - firstIndex] = timestamps[i];
      next.hasLogAppendTimes[i - firstIndex] = hasLogAppendTimes[i];
      next.payloads.appendRow(payloads, i);
      if (layout.hasKeys()) {
        next.keys.add(keys.get(i));
      }
      if (layout.hasHeaders()) {
        next.headers.add(headers.get(i));
      }
    }
    remainder = next;
    payloads.resize(firstIndex);
    endAtLastRecord();
  }

  @Nullable RecordChunk getRemainder() {
    return remainder;
  }

  private void endAtLastRecord() {
    int lastIndex = getRecordCount() - 1;
    nextPosition = new LogPosition(offsets[lastIndex] + 1, leaderEpochs[lastIndex]);
  }

  private boolean hasRoomFor(int length) {
    return payloads.getSize() == 0
        || (payloads.getSize() < layout.maxRecordCount()
            && length + metadataBytes <= MAX_BYTES - payloads.getDataSize());
  }

  void appendRecord(RecordCursor record) {
    offsets[payloads.getSize()] = record.getOffset();
    leaderEpochs[payloads.getSize()] = record.getLeaderEpoch();
    timestamps[payloads.getSize()] = record.getTimestampMillis();
    hasLogAppendTimes[payloads.getSize()] = record.hasLogAppendTime();
    if (layout.hasKeys()) {
      byte[] key = record.copyKey();
      metadataBytes += key == null ? 0 : key.length;
      keys.add(key);
    }
    if (layout.hasHeaders()) {
      appendHeaders(record);
    }
    int length = record.getValueLength();
    if (length < 0) {
      payloads.appendNull();
      return;
    }
    int start = payloads.allocateData(length);
    record.copyValue(payloads.getData(), start);
    payloads.appendView(start, length);
  }

  private void appendHeaders(RecordCursor record) {
    headers.add(new LinkedHashMap<>());
    for (Header header : record.copyHeaders()) {
      metadataBytes +=
          HEADER_OVERHEAD_BYTES
              + header.key().length()
              + (header.value() == null ? 0 : header.value().length);
      headers.getLast().put(Utf8.replaceNul(header.key()), header.value());
    }
  }
}
