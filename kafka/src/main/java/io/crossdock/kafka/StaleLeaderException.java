package io.crossdock.kafka;

import com.google.common.collect.Sets;
import java.util.Set;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A broker validated a position whose leader epoch is later than its own, so it has not yet learned
 * that it was replaced. A new consumer can succeed. See journal/stall-after-broker-pause.md.
 */
public final class StaleLeaderException extends KafkaException {
  private final transient Set<TopicPartition> partitions;

  private StaleLeaderException(Set<TopicPartition> partitions) {
    super(
        "the leader of %s has an older leader epoch than the requested offset: the broker is stale, or Kafka was restored from a backup"
            .formatted(partitions));
    this.partitions = Set.copyOf(partitions);
  }

  public Set<TopicPartition> getPartitions() {
    return partitions;
  }

  /**
   * Returns null if {@code failure} does not come from a stale leader. A leader reports an end
   * offset for every epoch up to its own. For a later epoch it reports none, which the consumer
   * treats as a truncation without a divergent offset.
   */
  public static @Nullable StaleLeaderException detectStaleLeader(
      OffsetOutOfRangeException failure) {
    if (!(failure instanceof LogTruncationException truncation)) {
      return null;
    }
    Set<TopicPartition> partitions =
        Sets.difference(truncation.partitions(), truncation.divergentOffsets().keySet());
    return partitions.isEmpty() ? null : new StaleLeaderException(partitions);
  }
}
