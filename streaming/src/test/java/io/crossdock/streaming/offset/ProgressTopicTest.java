package io.crossdock.streaming.offset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgressTopicTest {
  /** Kafka's protocol requests the brokers' default with -1. */
  @ParameterizedTest
  @CsvSource({"1, 1, -1", "2, 1, 2", "3, 1, 3", "2, 3, -1", "5, 3, 5"})
  void hasTheReplicationFactorOfTheSinksTopic(
      int replicaCount, int defaultCount, short expectedFactor) {
    List<Node> replicas =
        IntStream.range(0, replicaCount).mapToObj(id -> new Node(id, "broker", 9092)).toList();
    TopicDescription topic =
        new TopicDescription(
            "output",
            false,
            List.of(new TopicPartitionInfo(0, replicas.getFirst(), replicas, replicas)));
    assertThat(
            TopicInspector.defineProgressTopic("progress", topic, defaultCount).replicationFactor())
        .isEqualTo(expectedFactor);
  }
}
