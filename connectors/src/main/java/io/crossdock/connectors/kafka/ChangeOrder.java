package io.crossdock.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.schema.UnsupportedChangeException;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@link SourceDefinition#TIMESTAMP} and {@link SourceDefinition#POSITION}, which order
 * the changes of different partitions, for the records of a chunk. With LogAppendTime, a record's
 * timestamp depends on its broker, so a Debezium change has the time of its envelope. So has one
 * under a <em>mutable</em> record key, which has a field outside the primary key: the row can
 * continue under another record key, in a partition that a mirror has copied earlier. Not
 * thread-safe. See journal/bugs/debezium-row-vanished-when-its-record-key-changed.md.
 */
final class ChangeOrder {
  /** The fields of Debezium's envelope that {@link #readChange} reads. */
  static final List<DataType.Field> ENVELOPE_FIELDS =
      List.of(
          new DataType.Field("ts_ms", DataType.BIGINT),
          new DataType.Field(
              "source",
              DataType.ofRow(
                  List.of(
                      new DataType.Field("ts_ms", DataType.BIGINT),
                      new DataType.Field("lsn", DataType.BIGINT),
                      new DataType.Field("pos", DataType.BIGINT)))));

  /** The assumed bound on how much the timestamp of a deletion follows its change. */
  private static final long MAX_APPEND_DELAY_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private static final long NO_TIME = -1;

  @SuppressWarnings("ArrayRecordComponent")
  private record Deletion(long offset, byte @Nullable [] key, long timeMillis, long logPosition) {}

  private final boolean hasOriginColumns;
  private final long[] timesMillis = new long[RowBatch.MAX_ROW_COUNT];
  private final long[] logPositions = new long[RowBatch.MAX_ROW_COUNT];
  private final BitSet unpairedTombstones = new BitSet();
  private final Map<Integer, Deletion> lastDeletionsByPartition = new HashMap<>();
  private final Map<Integer, Long> firstOffsetsByPartition = new HashMap<>();

  ChangeOrder(SourceDefinition source) {
    hasOriginColumns = source.hasOriginColumns();
  }

  /** Orders a record by its timestamp, unless one of the other read methods follows. */
  void readRecord(RecordChunk chunk, int recordIndex) {
    if (recordIndex == 0) {
      firstOffsetsByPartition.merge(chunk.getPartitionId(), chunk.getOffset(0), Math::min);
    }
    timesMillis[recordIndex] =
        MetadataColumn.hasTimestamp(chunk, recordIndex)
            ? chunk.getTimestampMillis(recordIndex)
            : NO_TIME;
    logPositions[recordIndex] = 0;
    unpairedTombstones.clear(recordIndex);
    if (!chunk.getPayloads().isNull(recordIndex) && findDeletion(chunk, recordIndex) != null) {
      lastDeletionsByPartition.remove(chunk.getPartitionId());
    }
  }

  /** Returns true if {@link #readChange} has an effect on the record. */
  boolean needsEnvelope(RecordChunk chunk, int recordIndex, boolean hasMutableKey) {
    // A view of an earlier source has stored record timestamps, which would follow these times.
    return chunk.hasLogAppendTime(recordIndex)
        || (hasOriginColumns && (hasMutableKey || chunk.getKey(recordIndex) == null));
  }

  void readChange(RecordChunk chunk, int recordIndex, Map<?, ?> envelope, boolean hasMutableKey) {
    if (!needsEnvelope(chunk, recordIndex, hasMutableKey)) {
      return;
    }
    Map<?, ?> origin = getOrigin(envelope);
    // PostgreSQL's position always increases, whereas MySQL's restarts with each file.
    long sequenceNumber = hasOriginColumns ? readPositive(origin.get("lsn")) : 0;
    logPositions[recordIndex] =
        sequenceNumber > 0 || !hasOriginColumns ? sequenceNumber : readPositive(origin.get("pos"));
    long envelopeMillis = readTimeMillis(envelope);
    if (chunk.hasLogAppendTime(recordIndex) && (envelopeMillis != NO_TIME || sequenceNumber > 0)) {
      timesMillis[recordIndex] = envelopeMillis;
    } else if (hasMutableKey && envelopeMillis != NO_TIME) {
      timesMillis[recordIndex] = Math.min(timesMillis[recordIndex], envelopeMillis);
    }
  }

  /** Follows {@link #readChange} for a deletion. */
  void readDeletion(RecordChunk chunk, int recordIndex, Map<?, ?> envelope, boolean hasMutableKey) {
    if (hasMutableKey
        && chunk.hasLogAppendTime(recordIndex)
        && readTimeMillis(envelope) == NO_TIME) {
      backdateDeletion(recordIndex);
    }
    if (hasMutableKey || chunk.hasLogAppendTime(recordIndex)) {
      lastDeletionsByPartition.put(
          chunk.getPartitionId(),
          new Deletion(
              chunk.getOffset(recordIndex),
              chunk.getKey(recordIndex),
              timesMillis[recordIndex],
              logPositions[recordIndex]));
    }
  }

  /**
   * Debezium's tombstone repeats its deletion, which compaction or a restart can hide.
   *
   * @throws UnsupportedChangeException if the row can have moved to another partition before it
   */
  void readTombstone(RecordChunk chunk, int recordIndex, boolean hasMutableKey) {
    Deletion deletion = findDeletion(chunk, recordIndex);
    if (deletion != null) {
      timesMillis[recordIndex] = deletion.timeMillis();
      logPositions[recordIndex] = deletion.logPosition();
      return;
    }
    unpairedTombstones.set(recordIndex, hasMutableKey || chunk.hasLogAppendTime(recordIndex));
    // The row's insertion under its next record key then has the time of its envelope.
    if (hasMutableKey && needsEnvelope(chunk, recordIndex, true)) {
      long offset = chunk.getOffset(recordIndex);
      // If a reader continues exactly here, its predecessor has applied the deletion.
      boolean followsRestart =
          offset > 0
              && offset == chunk.getFetchOffset()
              && offset == requireNonNull(firstOffsetsByPartition.get(chunk.getPartitionId()));
      if (!followsRestart
          && chunk.getPartitionCount() != 1
          && !chunk.getEncoding().estimatesTombstoneOrder()) {
        throw new UnsupportedChangeException(
            "compaction has removed the deletion before this tombstone, and its record key has a field outside the primary key, so the row may since exist under another key in another partition; add that field to the primary key, or set %s = 'estimated' on the source to take the deletion as a minute older than its tombstone"
                .formatted(SourceEncoding.TOMBSTONE_ORDER));
      }
      backdateDeletion(recordIndex);
    }
  }

  /** Returns the partition's last deletion if it precedes the record, and has its key. */
  private @Nullable Deletion findDeletion(RecordChunk chunk, int recordIndex) {
    Deletion deletion = lastDeletionsByPartition.get(chunk.getPartitionId());
    return deletion != null
            && deletion.offset() < chunk.getOffset(recordIndex)
            && Arrays.equals(deletion.key(), chunk.getKey(recordIndex))
        ? deletion
        : null;
  }

  /**
   * The microseconds order the changes within a millisecond. A row that moves to another record key
   * is deleted under the old one first. Without record keys, a deletion is no such move, and
   * follows the row that it deletes, unless log positions decide.
   */
  void appendTimestamp(RecordChunk chunk, int recordIndex, boolean isDeletion, LongVector output) {
    if (timesMillis[recordIndex] == NO_TIME) {
      output.appendNull();
      return;
    }
    int rank =
        !isDeletion || logPositions[recordIndex] != 0
            ? 1
            : chunk.getKey(recordIndex) == null ? 2 : 0;
    output.appendLong(
        TimeUnit.MILLISECONDS.toMicros(timesMillis[recordIndex])
            + (unpairedTombstones.get(recordIndex)
                ? SourceDefinition.UNPAIRED_TOMBSTONE_RANK
                : rank));
  }

  /** The deletion and the insertion of one update have the same log position. */
  void appendPosition(int recordIndex, boolean isDeletion, LongVector output) {
    long position = logPositions[recordIndex];
    output.appendLong(position == 0 ? 0 : 2 * position + (isDeletion ? 0 : 1));
  }

  /** Lets the insertion of a row that moves to another record key follow its deletion. */
  private void backdateDeletion(int recordIndex) {
    if (timesMillis[recordIndex] > MAX_APPEND_DELAY_MILLIS) {
      timesMillis[recordIndex] -= MAX_APPEND_DELAY_MILLIS;
    }
  }

  private static Map<?, ?> getOrigin(Map<?, ?> envelope) {
    return envelope.get("source") instanceof Map<?, ?> fields ? fields : Map.of();
  }

  private static long readTimeMillis(Map<?, ?> envelope) {
    long connectorMillis = readPositive(envelope.get("ts_ms"));
    long millis =
        connectorMillis > 0 ? connectorMillis : readPositive(getOrigin(envelope).get("ts_ms"));
    return millis > 0 && millis < MetadataColumn.END_MILLIS ? millis : NO_TIME;
  }

  /** Returns 0 unless {@code value} is a positive integer. */
  private static long readPositive(@Nullable Object value) {
    return value instanceof Long || value instanceof Integer
        ? Math.max(0, ((Number) value).longValue())
        : 0;
  }
}
