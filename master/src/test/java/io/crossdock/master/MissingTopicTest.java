package io.crossdock.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.kafka.LeaderClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class MissingTopicTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void onlyAMajorityOfTheBrokersConfirmsAMissingTopic() throws Exception {
    try (StubKafkaBroker stale = new StubKafkaBroker();
        StubKafkaBroker current = stale.startNextLeader();
        LeaderClient client =
            new LeaderClient(Map.of("bootstrap.servers", "127.0.0.1:" + stale.getPort()))) {
      List<Node> brokers =
          List.of(
              new Node(0, "127.0.0.1", stale.getPort()),
              new Node(1, "127.0.0.1", current.getPort()));
      stale.forgetTopic();
      assertThat(client.confirmMissingTopic("events", brokers, TIMEOUT)).isFalse();
      current.forgetTopic();
      assertThat(client.confirmMissingTopic("events", brokers, TIMEOUT)).isTrue();
    }
  }
}
