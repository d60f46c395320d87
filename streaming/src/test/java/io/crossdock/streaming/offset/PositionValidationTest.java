package io.crossdock.streaming.offset;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.stream.SourceOffsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class PositionValidationTest {
  /** Validates all sought positions in one round trip. Every 40th log ends at offset 3. */
  private static final class ValidatingConsumer extends MockConsumer<String, String> {
    private final Set<TopicPartition> unvalidated = new HashSet<>();
    private int roundTripCount;

    ValidatingConsumer() {
      super("none");
    }

    @Override
    public synchronized void seek(TopicPartition partition, OffsetAndMetadata offset) {
      unvalidated.add(partition);
    }

    @Override
    public synchronized void seek(TopicPartition partition, long offset) {
      unvalidated.remove(partition);
    }

    @Override
    public synchronized long position(TopicPartition partition, Duration timeout) {
      if (unvalidated.contains(partition)) {
        roundTripCount++;
        unvalidated.removeIf(other -> other.partition() % 40 != 0);
        if (!unvalidated.isEmpty()) {
          TopicPartition truncated = unvalidated.iterator().next();
          throw new LogTruncationException(
              Map.of(truncated, 10L), Map.of(truncated, new OffsetAndMetadata(3)));
        }
      }
      return 10;
    }
  }

  @Test
  void needsARoundTripPerTruncationAndNotPerPartition() {
    Map<Integer, SourceOffsets.Position> positions = new HashMap<>();
    for (int id = 0; id < 100; id++) {
      positions.put(id, new SourceOffsets.Position(10, 1, 0));
    }
    ValidatingConsumer consumer = new ValidatingConsumer();
    consumer.assign(
        positions.keySet().stream().map(id -> new TopicPartition("events", id)).toList());
    assertThat(TopicInspector.validatePositions(consumer, positions, Duration.ZERO))
        .hasSize(100)
        .allSatisfy(
            (id, position) -> assertThat(position.nextOffset()).isEqualTo(id % 40 == 0 ? 3 : 10));
    assertThat(consumer.roundTripCount).isLessThanOrEqualTo(4);
  }
}
