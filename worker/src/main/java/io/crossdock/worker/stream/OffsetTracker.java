package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.kafka.CompactedRange;
import io.crossdock.connectors.kafka.LogPosition;
import io.crossdock.connectors.kafka.MissingOffsetsException;
import io.crossdock.connectors.kafka.RecordChunk;
import io.crossdock.plan.stream.SourceOffsets;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The offsets of one output in this worker's partitions. Not thread-safe. */
final class OffsetTracker {
  /** The offsets without the details that do not decide which records are read next. */
  record ReadPosition(@Nullable String topicId, Map<Integer, Long> nextOffsets) {
    /**
     * Returns the number of records between two positions, or {@link Long#MAX_VALUE} if they have
     * different topics or partitions.
     */
    long getDistance(ReadPosition other) {
      if (!Objects.equals(topicId, other.topicId)
          || !nextOffsets.keySet().equals(other.nextOffsets.keySet())) {
        return Long.MAX_VALUE;
      }
      return nextOffsets.entrySet().stream()
          .mapToLong(entry ->
              Math.abs(entry.getValue() - requireNonNull(other.nextOffsets.get(entry.getKey()))))
          .sum();
    }
  }

  private final Map<Integer, SourceOffsets.Position> positions = new TreeMap<>();
  private final Set<Integer> exhaustedPartitions = new HashSet<>();
  private final Map<Integer, Long> schemaFingerprints = new TreeMap<>();
  private final String topic;

  /** False if Kafka has confirmed no start offset, so that any partition can have a backlog. */
  private final boolean knowsInitialPartitions;

  private @Nullable String topicId;

  OffsetTracker(String topic, SourceOffsets committed, IntPredicate isLocalPartition) {
    this.topic = topic;
    topicId = committed.topicId();
    knowsInitialPartitions = topicId != null;
    schemaFingerprints.putAll(committed.schemaFingerprints());
    positions.putAll(committed.positions());
    positions.keySet().removeIf(partitionId -> !isLocalPartition.test(partitionId));
  }

  /**
   * Advances past {@code chunk}, and returns the number of its leading records that the output had
   * already consumed.
   */
  int consumeChunk(RecordChunk chunk, @Nullable String chunkTopicId) {
    SourceOffsets.Position previous = positions.get(chunk.getPartitionId());
    long firstOffset = previous == null ? 0 : previous.nextOffset();
    int consumedCount = 0;
    while (consumedCount < chunk.getRecordCount() && chunk.getOffset(consumedCount) < firstOffset) {
      consumedCount++;
    }
    // A shared reader has validated only the position of the output that is furthest behind.
    int previousEpoch = getPosition(chunk.getPartitionId()).leaderEpoch();
    if (consumedCount > 0
        && previousEpoch >= 0
        && chunk.getLeaderEpoch(consumedCount - 1) > previousEpoch) {
      throw new MissingOffsetsException(
          topic,
          Map.of(
              chunk.getPartitionId(),
              "the log was truncated below offset %d and written again".formatted(firstOffset)),
          null);
    }
    LogPosition next = chunk.getNextPosition();
    if (next.nextOffset() >= firstOffset) {
      topicId = chunkTopicId;
      schemaFingerprints.putAll(chunk.getSchemaFingerprints());
      long timeMillis =
          chunk.getLastTimestampMillis() >= 0 || previous == null
              ? chunk.getLastTimestampMillis()
              : previous.timeMillis();
      positions.put(
          chunk.getPartitionId(),
          new SourceOffsets.Position(
              next.nextOffset(),
              next.nextOffset() == firstOffset ? previousEpoch : next.leaderEpoch(),
              timeMillis < 0 ? System.currentTimeMillis() : timeMillis,
              findBacklogEndOffset(chunk)));
      if (next.nextOffset() >= chunk.getEndOffset()) {
        exhaustedPartitions.add(chunk.getPartitionId());
      } else {
        exhaustedPartitions.remove(chunk.getPartitionId());
      }
    }
    return consumedCount;
  }

  /**
   * Throws 55000 if compaction has removed an unread event after the backlog. Must precede {@link
   * #consumeChunk}.
   */
  void checkCompaction(RecordChunk chunk) {
    CompactedRange compacted = chunk.getCompactedRange();
    Long backlogEndOffset = compacted == null ? null : findBacklogEndOffset(chunk);
    if (compacted != null
        && backlogEndOffset != null
        && compacted.endOffset()
            > Math.max(backlogEndOffset, getPosition(chunk.getPartitionId()).nextOffset())) {
      throw new MissingOffsetsException(
          topic,
          Map.of(
              chunk.getPartitionId(),
              "compaction has removed unread records up to offset %d, which can have been committed, and the source has no primary key; set the topic's min.compaction.lag.ms above the longest delay of its readers"
                  .formatted(compacted.endOffset() - 1)),
          null);
    }
  }

  /** An unknown backlog ends at the first known end of the partition. */
  private @Nullable Long findBacklogEndOffset(RecordChunk chunk) {
    SourceOffsets.Position position = positions.get(chunk.getPartitionId());
    if (position == null && knowsInitialPartitions) {
      return 0L;
    }
    if (position != null && position.backlogEndOffset() != null) {
      return position.backlogEndOffset();
    }
    return chunk.getEndOffset() < 0 ? null : chunk.getEndOffset();
  }

  LogPosition getPosition(int partitionId) {
    SourceOffsets.Position position = positions.get(partitionId);
    return position == null
        ? new LogPosition(0, -1)
        : new LogPosition(position.nextOffset(), position.leaderEpoch());
  }

  ReadPosition getReadPosition() {
    return new ReadPosition(
        topicId,
        positions.entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().nextOffset())));
  }

  SourceOffsets getOffsets() {
    Map<Integer, SourceOffsets.Position> copy = new TreeMap<>(positions);
    copy.replaceAll((partitionId, position) ->
        exhaustedPartitions.contains(partitionId)
            ? new SourceOffsets.Position(
                position.nextOffset(),
                position.leaderEpoch(),
                System.currentTimeMillis(),
                position.backlogEndOffset())
            : position);
    return new SourceOffsets(topicId, copy, new TreeMap<>(schemaFingerprints));
  }
}
