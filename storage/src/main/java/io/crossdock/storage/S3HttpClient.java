package io.crossdock.storage;

import java.time.Duration;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

/**
 * Sends each request with the path that was signed. The SDK's Apache client changes {@code //} to
 * {@code /%2F}, for which Garage computes another signature.
 */
final class S3HttpClient implements SdkHttpClient {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(10);

  /** The congestion windows limit the connections, so that no request waits for the pool. */
  private final SdkHttpClient pooledClient =
      Apache5HttpClient.builder()
          .maxConnections(Integer.MAX_VALUE)
          .connectionTimeout(CONNECTION_TIMEOUT)
          .socketTimeout(SOCKET_TIMEOUT)
          .expectContinueEnabled(false)
          .build();

  private final SdkHttpClient verbatimPathClient =
      UrlConnectionHttpClient.builder()
          .connectionTimeout(CONNECTION_TIMEOUT)
          .socketTimeout(SOCKET_TIMEOUT)
          .build();

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return (request.httpRequest().encodedPath().contains("//") ? verbatimPathClient : pooledClient)
        .prepareRequest(request);
  }

  @Override
  public void close() {
    pooledClient.close();
    verbatimPathClient.close();
  }
}
