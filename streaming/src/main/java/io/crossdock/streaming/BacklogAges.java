package io.crossdock.streaming;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;

/**
 * Measures how long an output has stayed at one offset before the end of a partition. That is a
 * lower bound of its lag, also if its worker cannot reach Kafka and knows no later event.
 * Thread-safe.
 */
final class BacklogAges {
  private record Key(String outputId, String sourceId, int partitionId) {}

  private record Observation(long committedOffset, long timeNanos) {}

  /** The expiry removes the entries of dropped outputs. */
  private final Cache<Key, Observation> firstObservations =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofHours(1)).build();

  /**
   * Returns the time since {@code checkpointId} was first seen as a sink's oldest unpublished one.
   */
  Duration recordUnpublishedBatch(String outputId, long checkpointId) {
    return recordBacklog(outputId, outputId, 0, checkpointId);
  }

  /** Returns the time since the partition was first seen to end after {@code committedOffset}. */
  Duration recordBacklog(String outputId, String sourceId, int partitionId, long committedOffset) {
    Observation first =
        firstObservations
            .asMap()
            .merge(
                new Key(outputId, sourceId, partitionId),
                new Observation(committedOffset, System.nanoTime()),
                (earlier, current) ->
                    earlier.committedOffset() == committedOffset ? earlier : current);
    return Duration.ofNanos(System.nanoTime() - requireNonNull(first).timeNanos());
  }
}
