package io.crossdock.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.storage.S3Endpoints.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3EndpointsTest {
  @Test
  void failedServerThatAnswersPrecedesASilentOne() throws Exception {
    try (FakeS3Server server = new FakeS3Server();
        ServerSocket silentServer = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        S3Endpoints endpoints =
            new S3Endpoints(
                new S3Config(
                    List.of(
                        server.getEndpoint(), "http://127.0.0.1:" + silentServer.getLocalPort()),
                    "us-east-1",
                    "key",
                    "secret"))) {
      Endpoint silent = endpoints.acquireEndpoint(false);
      Endpoint answering = endpoints.acquireEndpoint(false);
      assertThat(answering.client.serviceClientConfiguration().endpointOverride())
          .contains(URI.create(server.getEndpoint()));
      endpoints.releaseEndpoint(silent, System.nanoTime(), true);
      // As with deletions that keep timing out, the server that answers has always failed last.
      Instant deadline = Instant.now().plusSeconds(60);
      do {
        assertThat(Instant.now()).as("the time of the selection").isBefore(deadline);
        endpoints.releaseEndpoint(answering, System.nanoTime(), true);
        Thread.sleep(100);
      } while (endpoints.acquireEndpoint(false).equals(silent));
    }
  }

  @Test
  void checkpointsStopUsingTheSlowerServers() throws IOException {
    try (FakeS3Server server = new FakeS3Server();
        S3Endpoints endpoints =
            new S3Endpoints(
                new S3Config(
                    Collections.nCopies(16, server.getEndpoint()), "us-east-1", "key", "secret"))) {
      List<Endpoint> all =
          Stream.generate(() -> endpoints.acquireEndpoint(true)).limit(16).toList();
      List<Endpoint> slow = all.subList(0, 2);
      for (Endpoint endpoint : all) {
        long latencyNanos = slow.contains(endpoint) ? 1_900_000_000 : 300_000_000;
        endpoints.releaseEndpoint(endpoint, System.nanoTime() - latencyNanos, false);
      }
      assertThat(Stream.generate(() -> endpoints.acquireEndpoint(true)).limit(16))
          .doesNotContainAnyElementsOf(slow);
      assertThat(endpoints.acquireEndpoint(false)).isIn(slow);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false, 2", "30, false, 0", "0, true, 0"})
  void avoidsOnlyASlowOrFailedServer(
      int latencySeconds, boolean hasFailed, int expectedRequestCount) throws IOException {
    try (FakeS3Server server = new FakeS3Server();
        S3Endpoints endpoints =
            new S3Endpoints(
                new S3Config(
                    List.of(server.getEndpoint(), server.getEndpoint()),
                    "us-east-1",
                    "key",
                    "secret"))) {
      Endpoint first = endpoints.acquireEndpoint(false);
      endpoints.releaseEndpoint(
          first, System.nanoTime() - Duration.ofSeconds(latencySeconds).toNanos(), hasFailed);
      assertThat(
              Stream.generate(() -> endpoints.acquireEndpoint(false))
                  .limit(4)
                  .filter(first::equals))
          .hasSize(expectedRequestCount);
    }
  }
}
