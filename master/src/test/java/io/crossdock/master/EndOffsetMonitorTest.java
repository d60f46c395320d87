package io.crossdock.master;

import static io.crossdock.metadata.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.connectors.kafka.EndOffsetMonitor;
import io.crossdock.connectors.kafka.TopicReader;
import io.crossdock.plan.SourceDefinition;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EndOffsetMonitorTest {
  /** A partition is idle only for a reader that has reached this end. */
  @Test
  void endFollowsTheRecordsThatAFollowerLacks() throws IOException {
    try (StubKafkaBroker broker = new StubKafkaBroker()) {
      broker.appendEvents(1, 2);
      broker.setUnreplicatedRecordCount(3);
      SourceDefinition source =
          new SourceDefinition(
              "events",
              List.of(),
              null,
              0,
              Map.of("topic", "events", "bootstrap_servers", "127.0.0.1:" + broker.getPort()));
      try (TopicReader reader =
              new TopicReader(source, null, _ -> true, Map.of(), Map.of(), false);
          EndOffsetMonitor monitor = new EndOffsetMonitor(source)) {
        waitUntil(() -> reader.getPartitionCount() > 0);
        monitor.updateLeaders(reader);
        monitor.setPartitionIds(Set.of(0));
        waitUntil(() -> !monitor.getConfirmedEnds().offsets().isEmpty());
        assertThat(monitor.getConfirmedEnds().offsets()).isEqualTo(Map.of(0, 5L));
      }
    }
  }
}
