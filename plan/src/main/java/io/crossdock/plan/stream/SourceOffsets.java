package io.crossdock.plan.stream;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The prefix of a topic that an output has consumed.
 *
 * @param topicId null until the start offsets are resolved; detects a topic that was deleted and
 *     created again
 * @param positions by partition id; an absent partition starts at offset 0
 */
public record SourceOffsets(@Nullable String topicId, Map<Integer, Position> positions) {
  public static final SourceOffsets UNRESOLVED = new SourceOffsets(null, Map.of());

  /**
   * The next record to read.
   *
   * @param leaderEpoch that of the last consumed record, or -1; detects a truncated log
   * @param timeMillis the timestamp of the last consumed record, or the last time at which the
   *     partition had no unread record
   */
  public record Position(long nextOffset, int leaderEpoch, long timeMillis) {
    /** The leader epoch is unknown at any other offset. */
    public Position withNextOffset(long offset) {
      return offset == nextOffset ? this : new Position(offset, -1, timeMillis);
    }
  }

  /**
   * Returns these offsets, with the positions of {@code newer} replacing those of the same
   * partitions.
   */
  public SourceOffsets mergeWith(SourceOffsets newer) {
    Map<Integer, Position> merged = new TreeMap<>(positions);
    merged.putAll(newer.positions);
    return new SourceOffsets(newer.topicId == null ? topicId : newer.topicId, merged);
  }

  /** Returns whether these offsets exceed {@code other} in a partition of the same topic. */
  public boolean isPast(SourceOffsets other) {
    return Objects.equals(topicId, other.topicId)
        && positions.keySet().stream().anyMatch(id -> getNextOffset(id) > other.getNextOffset(id));
  }

  public long getNextOffset(int partitionId) {
    Position position = positions.get(partitionId);
    return position == null ? 0 : position.nextOffset();
  }
}
