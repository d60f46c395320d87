package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * The topic of a Kafka sink, as a consumer of committed records sees it. Both have the same name.
 */
final class SinkTopic {
  private final StreamFixture fixture;
  private final String name;

  SinkTopic(StreamFixture fixture, String name, int partitionCount) throws Exception {
    this.fixture = fixture;
    this.name = name;
    fixture.createTopic(name, partitionCount);
  }

  /** Each option is {@code name = value}. */
  String formatCreateSink(String query, String... options) {
    return "CREATE SINK %s WITH (connector = 'kafka', bootstrap_servers = '%s', topic = '%s'%s) AS %s"
        .formatted(
            name,
            fixture.getCluster().getBootstrapServers(),
            name,
            Stream.of(options).map(", "::concat).collect(Collectors.joining()),
            query);
  }

  /** Waits until the sink has published every event, and returns all messages. */
  List<ConsumerRecord<String, String>> readRecords() throws Exception {
    // A sink that reads only tables has no offsets.
    if (!fixture
        .queryRows("SELECT 1 FROM system.source_offsets WHERE view_name = '%s'".formatted(name))
        .isEmpty()) {
      fixture.waitUntilCommitted(name);
    }
    TestCluster.waitUntil(
        name + " has published every checkpoint",
        () -> {
          String state =
              fixture
                  .queryRows(
                      "SELECT unpublished_checkpoints, state, error FROM system.streams WHERE name = '%s'"
                          .formatted(name))
                  .getFirst();
          assertThat(state).doesNotContain("|failed|");
          return state.startsWith("0|");
        });
    return readPublishedRecords();
  }

  /** Returns the messages that the topic has now. */
  List<ConsumerRecord<String, String>> readPublishedRecords() throws Exception {
    return readTopic(name);
  }

  /** Omits the tombstones that confirm the end offset. */
  List<ConsumerRecord<String, String>> readProgressRecords() throws Exception {
    return readTopic("crossdock-progress-" + name).stream()
        .filter(record -> record.value() != null)
        .toList();
  }

  private List<ConsumerRecord<String, String>> readTopic(String topic) throws Exception {
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                fixture.getCluster().getBootstrapServers(),
                "isolation.level",
                "read_committed",
                "fetch.max.wait.ms",
                20),
            new StringDeserializer(),
            new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      for (TopicPartition partition : partitions) {
        long endOffset =
            fixture
                .getAdmin()
                .listOffsets(Map.of(partition, OffsetSpec.latest()))
                .partitionResult(partition)
                .get()
                .offset();
        while (consumer.position(partition) < endOffset) {
          consumer.poll(Duration.ofMillis(50)).forEach(records::add);
        }
      }
      return records;
    }
  }

  /** Returns each message as its key and its value, with single instead of double quotes. */
  List<String> readMessages() throws Exception {
    return readRecords().stream()
        .map(record -> (record.key() + " " + record.value()).replace('"', '\''))
        .toList();
  }

  /** Returns the values that a compaction of the topic would keep. */
  Collection<String> readLatestValues() throws Exception {
    Map<String, String> values = new HashMap<>();
    readRecords().forEach(record -> values.compute(record.key(), (_, _) -> record.value()));
    return values.values();
  }
}
