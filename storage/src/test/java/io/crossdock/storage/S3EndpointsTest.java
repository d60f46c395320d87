package io.crossdock.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.storage.S3Endpoints.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3EndpointsTest {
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
      Endpoint first = endpoints.acquireEndpoint();
      endpoints.releaseEndpoint(
          first, System.nanoTime() - Duration.ofSeconds(latencySeconds).toNanos(), hasFailed);
      assertThat(Stream.generate(endpoints::acquireEndpoint).limit(4).filter(first::equals))
          .hasSize(expectedRequestCount);
    }
  }
}
