package io.crossdock.master.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.rpc.Failures;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Reads the offset ranges of topics, with one cached admin client per Kafka cluster. Thread-safe.
 */
final class TopicInspector implements AutoCloseable {
  /** The committed records of each partition. */
  record TopicState(String topicId, List<Split.Kafka> partitions) {}

  private final Map<String, Admin> clients = new ConcurrentHashMap<>();

  /** Blocks for up to three times {@code timeout}. */
  TopicState inspectTopic(SourceDefinition source, Duration timeout) {
    String topic = StreamOptions.getTopic(source);
    String servers = StreamOptions.getBootstrapServers(source);
    int timeoutMillis = (int) timeout.toMillis();
    try {
      Admin admin =
          clients.computeIfAbsent(
              servers,
              _ -> Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, servers)));
      TopicDescription description =
          requireNonNull(
              admin
                  .describeTopics(
                      List.of(topic), new DescribeTopicsOptions().timeoutMs(timeoutMillis))
                  .allTopicNames()
                  .get()
                  .get(topic));
      List<TopicPartition> partitions =
          description.partitions().stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      ListOffsetsOptions options =
          new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(timeoutMillis);
      ListOffsetsResult starts =
          admin.listOffsets(
              partitions.stream()
                  .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.earliest())),
              options);
      ListOffsetsResult ends =
          admin.listOffsets(
              partitions.stream()
                  .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest())),
              options);
      List<Split.Kafka> ranges = new ArrayList<>();
      for (TopicPartition partition : partitions) {
        ranges.add(
            new Split.Kafka(
                partition.partition(),
                starts.partitionResult(partition).get().offset(),
                ends.partitionResult(partition).get().offset()));
      }
      return new TopicState(description.topicId().toString(), ranges);
    } catch (ExecutionException | KafkaException e) {
      Throwable cause = Failures.unwrap(e);
      if (cause instanceof UnknownTopicOrPartitionException) {
        throw new QueryException(
            SqlState.UNDEFINED_OBJECT,
            "topic \"%s\" does not exist at %s".formatted(topic, servers),
            cause);
      }
      throw new QueryException(
          SqlState.IO_ERROR,
          "cannot read the offsets of topic \"%s\" at %s: %s"
              .formatted(topic, servers, cause.getMessage()),
          cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new QueryException(
          SqlState.QUERY_CANCELED,
          "interrupted while reading the offsets of topic \"%s\"".formatted(topic),
          e);
    }
  }

  @Override
  public void close() {
    clients.values().forEach(admin -> admin.close(Duration.ZERO));
  }
}
