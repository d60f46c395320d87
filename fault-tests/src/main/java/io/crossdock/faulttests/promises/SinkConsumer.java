package io.crossdock.faulttests.promises;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the topic of the workload's Kafka sink with {@code read_committed}. Not thread-safe. */
final class SinkConsumer implements AutoCloseable {
  private final KafkaConsumer<String, String> consumer;
  private final long[] nextSequences = new long[Event.PARTITION_COUNT];
  private final JsonMapper json = new JsonMapper();

  SinkConsumer(String bootstrapServers, String topic) {
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(List.of(new TopicPartition(topic, 0)));
  }

  static String formatCreateSql(String bootstrapServers, String topic) {
    return "CREATE SINK $publish WITH (connector = 'kafka', bootstrap_servers = '%s', topic = '%s') AS SELECT partition_index, sequence_number FROM $second_source"
        .formatted(bootstrapServers.replace("'", "''"), topic);
  }

  /**
   * Reads further messages, and returns the source partitions of which one of the first {@code
   * eventCount} events is missing.
   *
   * @throws IllegalStateException unless the messages are the valid events of each partition, once
   *     and in order
   */
  List<Integer> listLaggingPartitions(long eventCount) {
    ConsumerRecords<String, String> messages;
    do {
      messages = consumer.poll(Duration.ofMillis(500));
      messages.forEach(message -> checkMessage(json.readTree(message.value())));
    } while (!messages.isEmpty());
    return IntStream.range(0, Event.PARTITION_COUNT)
        .filter(partition -> nextSequences[partition] < eventCount)
        .boxed()
        .toList();
  }

  @Override
  public void close() {
    consumer.close();
  }

  private void checkMessage(JsonNode message) {
    int partition = message.path("partition_index").asInt();
    long expected = nextSequences[partition];
    if (message.path("sequence_number").asLong() != expected) {
      throw new IllegalStateException(
          "the Kafka sink published %s instead of sequence number %d".formatted(message, expected));
    }
    nextSequences[partition] = expected + (new Event(partition, expected + 1).isValid() ? 1 : 2);
  }
}
