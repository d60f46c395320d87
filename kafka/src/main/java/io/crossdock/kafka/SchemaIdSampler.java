package io.crossdock.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Finds schema ids of a topic, which can confirm its registry. */
public final class SchemaIdSampler {
  private static final int MAX_ID_COUNT = 16;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private SchemaIdSampler() {}

  /** Returns ids of the first values of each partition. Blocks. */
  public static Set<Integer> sampleSchemaIds(
      Map<String, Object> consumerProperties, String topic, int partitionCount) {
    Map<String, Object> properties = new HashMap<>(consumerProperties);
    properties.put("auto.offset.reset", "earliest");
    properties.put("max.partition.fetch.bytes", 64 << 10);
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount).mapToObj(id -> new TopicPartition(topic, id)).toList();
    Set<Integer> schemaIds = new LinkedHashSet<>();
    KafkaConsumer<ByteBuffer, ByteBuffer> consumer =
        KafkaClients.createConsumer(
            properties, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    try {
      consumer.assign(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions, TIMEOUT);
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (consumer.paused().size() < partitionCount && System.nanoTime() - deadlineNanos < 0) {
        ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(POLL_TIMEOUT);
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
          int schemaId = RegistryClient.findSchemaId(record.value());
          if (schemaId > 0 && schemaIds.size() < MAX_ID_COUNT) {
            schemaIds.add(schemaId);
          }
        }
        consumer.pause(records.partitions());
        endOffsets.forEach((partition, endOffset) -> {
          if (consumer.position(partition, TIMEOUT) >= endOffset) {
            consumer.pause(List.of(partition));
          }
        });
      }
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
    return schemaIds;
  }
}
