package io.crossdock.streaming.offset;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.SourceDefinition;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class TopicInspectorTest {
  private static final int SOURCE_COUNT = 20;

  /** No broker answers, so each one is contacted only if no request waits for another. */
  @Test
  void requestsEndOffsetsOfAllSourcesConcurrently() throws Exception {
    List<ServerSocket> brokers = new ArrayList<>();
    try (AdminClients clients = new AdminClients(new SecretCipher("secret"))) {
      Map<String, SourceDefinition> sources = new HashMap<>();
      for (int index = 0; index < SOURCE_COUNT; index++) {
        brokers.add(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
        Map<String, String> options =
            Map.of(
                "topic",
                "events",
                "bootstrap_servers",
                "127.0.0.1:" + brokers.getLast().getLocalPort());
        sources.put("job-" + index, new SourceDefinition("events", List.of(), null, 0, options));
      }
      FutureTask<?> request =
          new FutureTask<>(
              () -> new TopicInspector(clients, 1).readEndOffsets(sources, Duration.ofHours(1)));
      Thread.startVirtualThread(request);
      try {
        for (ServerSocket broker : brokers) {
          broker.setSoTimeout(120_000);
          broker.accept().close();
        }
        assertThat(request).isNotDone();
      } finally {
        request.cancel(true);
      }
    } finally {
      for (ServerSocket broker : brokers) {
        broker.close();
      }
    }
  }
}
