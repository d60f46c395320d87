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

  /** Delete markers can make one page of a listing take two minutes. */
  private static final Duration SLOW_REPLY_TIMEOUT = Duration.ofMinutes(3);

  /** While it is true, requests have {@link #SLOW_REPLY_TIMEOUT}. */
  static final ScopedValue<Boolean> EXPECTS_SLOW_REPLY = ScopedValue.newInstance();

  /** Aborts the requests of the current attempt of a read. */
  static final ScopedValue<ReadDeadlines.Deadline> DEADLINE = ScopedValue.newInstance();

  private final SdkHttpClient pooledClient = createPooledClient(SOCKET_TIMEOUT);
  private final SdkHttpClient slowReplyClient = createPooledClient(SLOW_REPLY_TIMEOUT);

  private final SdkHttpClient verbatimPathClient =
      UrlConnectionHttpClient.builder()
          .connectionTimeout(CONNECTION_TIMEOUT)
          .socketTimeout(SOCKET_TIMEOUT)
          .build();

  /** The congestion windows limit the connections, so that no request waits for the pool. */
  private static SdkHttpClient createPooledClient(Duration socketTimeout) {
    return Apache5HttpClient.builder()
        .maxConnections(Integer.MAX_VALUE)
        .connectionTimeout(CONNECTION_TIMEOUT)
        .socketTimeout(socketTimeout)
        .expectContinueEnabled(false)
        .build();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    SdkHttpClient client =
        request.httpRequest().encodedPath().contains("//")
            ? verbatimPathClient
            : EXPECTS_SLOW_REPLY.orElse(false) ? slowReplyClient : pooledClient;
    ExecutableHttpRequest prepared = client.prepareRequest(request);
    return DEADLINE.isBound() ? DEADLINE.get().applyTo(prepared) : prepared;
  }

  @Override
  public void close() {
    pooledClient.close();
    slowReplyClient.close();
    verbatimPathClient.close();
  }
}
