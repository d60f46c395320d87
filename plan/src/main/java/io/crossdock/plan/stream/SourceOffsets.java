package io.crossdock.plan.stream;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The prefix of a topic that an output has consumed.
 *
 * @param topicId detects a topic that was deleted and created again; null if Kafka has confirmed no
 *     offset
 * @param positions by partition id; an absent partition starts at offset 0
 * @param schemaFingerprints of the registry's schemas that the output has read, by id; detects
 *     another registry. It keeps only the highest ids, and is empty before cluster version 5
 * @param appliedVersions by the id of an Avro schema, the last version of its subject whose
 *     defaults and names all of its events have had. It keeps only the highest ids
 */
public record SourceOffsets(
    @Nullable String topicId,
    Map<Integer, Position> positions,
    Map<Integer, Long> schemaFingerprints,
    Map<Integer, Integer> appliedVersions) {
  /** Part of the error of an output that can have missed a tombstone. */
  public static final String TOMBSTONE_ERROR = "which can include tombstones";

  /** The sync time of such an output, which no later delete.retention.ms covers. */
  public static final long EXPIRED_SYNC_MILLIS = 0;

  public static final SourceOffsets UNRESOLVED = new SourceOffsets(null, Map.of());

  /** The id that a Kafka client reports for every topic of a broker without topic ids. */
  public static final String ZERO_TOPIC_ID = "AAAAAAAAAAAAAAAAAAAAAA";

  private static final int MAX_FINGERPRINT_COUNT = 16;

  public SourceOffsets {
    // Stored offsets can lack these components. Cluster version 5 applied no later version.
    schemaFingerprints = keepHighestIds(Objects.requireNonNullElse(schemaFingerprints, Map.of()));
    appliedVersions =
        keepHighestIds(
            Objects.requireNonNullElse(
                appliedVersions,
                schemaFingerprints.keySet().stream().collect(Collectors.toMap(id -> id, _ -> 0))));
  }

  public SourceOffsets(
      @Nullable String topicId,
      Map<Integer, Position> positions,
      Map<Integer, Long> schemaFingerprints) {
    this(topicId, positions, schemaFingerprints, Map.of());
  }

  public SourceOffsets(@Nullable String topicId, Map<Integer, Position> positions) {
    this(topicId, positions, Map.of());
  }

  private static <T> Map<Integer, T> keepHighestIds(Map<Integer, T> valuesById) {
    if (valuesById.size() <= MAX_FINGERPRINT_COUNT) {
      return valuesById;
    }
    TreeMap<Integer, T> highest = new TreeMap<>(valuesById);
    while (highest.size() > MAX_FINGERPRINT_COUNT) {
      highest.pollFirstEntry();
    }
    return highest;
  }

  public SourceOffsets withAppliedVersions(Map<Integer, Integer> versions) {
    return new SourceOffsets(topicId, positions, schemaFingerprints, versions);
  }

  /**
   * The next record to read.
   *
   * @param leaderEpoch that of the last consumed record, or -1; detects a truncated log
   * @param timeMillis the timestamp of the last consumed record, or the last time at which the
   *     partition had no unread record
   * @param backlogEndOffset the partition's end when the output was created or skipped its missing
   *     offsets. Without a primary key, compaction may remove only the records before it. Null if
   *     unknown, as before cluster version 5
   */
  public record Position(
      long nextOffset, int leaderEpoch, long timeMillis, @Nullable Long backlogEndOffset) {
    public Position(long nextOffset, int leaderEpoch, long timeMillis) {
      this(nextOffset, leaderEpoch, timeMillis, null);
    }

    /** The leader epoch is unknown at any other offset. */
    public Position withNextOffset(long offset) {
      return offset == nextOffset ? this : new Position(offset, -1, timeMillis, backlogEndOffset);
    }

    public Position withLeaderEpoch(int epoch) {
      return new Position(nextOffset, epoch, timeMillis, backlogEndOffset);
    }

    public Position withBacklogEndOffset(@Nullable Long offset) {
      return new Position(nextOffset, leaderEpoch, timeMillis, offset);
    }
  }

  /**
   * Returns these offsets, with the positions of {@code newer} replacing those of the same
   * partitions.
   */
  public SourceOffsets mergeWith(SourceOffsets newer) {
    Map<Integer, Position> merged = new TreeMap<>(positions);
    merged.putAll(newer.positions);
    // The readers of one topic learn its assigned id at different times.
    boolean keepsId = newer.topicId == null || (newer.hasZeroTopicId() && topicId != null);
    Map<Integer, Long> fingerprints = new TreeMap<>(schemaFingerprints);
    fingerprints.putAll(newer.schemaFingerprints);
    Map<Integer, Integer> versions = new TreeMap<>(appliedVersions);
    newer.appliedVersions.forEach((id, version) -> versions.merge(id, version, Math::min));
    return new SourceOffsets(keepsId ? topicId : newer.topicId, merged, fingerprints, versions);
  }

  /** Returns the error of an output whose broker reports {@link #ZERO_TOPIC_ID}. */
  public static String describeMissingTopicId(String topic) {
    return "the broker reports no id for topic \"%s\", so events would be lost undetected if the topic were created again; upgrade the broker (Kafka 2.8 or later), and then run RESUME JOB if the topic is still the same, or else replace this output"
        .formatted(topic);
  }

  /** Returns the lower position of each partition that both have. */
  public SourceOffsets findLowest(SourceOffsets other) {
    Map<Integer, Position> lowest = new TreeMap<>(positions);
    lowest.keySet().retainAll(other.positions.keySet());
    lowest.replaceAll((id, position) ->
        position.nextOffset() <= other.getNextOffset(id)
            ? position
            : requireNonNull(other.positions.get(id)));
    return new SourceOffsets(topicId, lowest, schemaFingerprints, appliedVersions);
  }

  public boolean hasZeroTopicId() {
    return ZERO_TOPIC_ID.equals(topicId);
  }

  /** Replaces {@link #ZERO_TOPIC_ID} with {@code assignedId}, and keeps any other id. */
  public SourceOffsets assignTopicId(String assignedId) {
    return hasZeroTopicId()
        ? new SourceOffsets(assignedId, positions, schemaFingerprints, appliedVersions)
        : this;
  }

  /**
   * {@link #ZERO_TOPIC_ID} matches any id, because a broker's upgrade assigns ids to its topics.
   */
  public boolean hasSameTopic(SourceOffsets other) {
    return Objects.equals(topicId, other.topicId)
        || (topicId != null
            && other.topicId != null
            && (hasZeroTopicId() || other.hasZeroTopicId()));
  }

  /** Returns whether these offsets exceed {@code other} in a partition of the same topic. */
  public boolean isPast(SourceOffsets other) {
    return hasSameTopic(other)
        && positions.keySet().stream().anyMatch(id -> getNextOffset(id) > other.getNextOffset(id));
  }

  public long getNextOffset(int partitionId) {
    Position position = positions.get(partitionId);
    return position == null ? 0 : position.nextOffset();
  }
}
