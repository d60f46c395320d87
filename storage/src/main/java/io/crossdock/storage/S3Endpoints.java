package io.crossdock.storage;

import io.crossdock.storage.BlobReader.StreamConsumer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * Sends each idempotent S3 request to the least busy of several equivalent servers, so a stalled
 * server receives few. After a connection error, a timeout or a 5xx reply, the request moves to
 * another server, and the failed one is avoided for a while. A server that was slow or failed
 * recently counts as busier, because it may be waiting for a silent member of its cluster.
 */
final class S3Endpoints implements AutoCloseable {
  /** One request, including the reading of its response body. */
  interface Request<T> {
    T send(S3Client client) throws IOException;
  }

  private interface Attempt<T> {
    T send(Endpoint endpoint) throws IOException;
  }

  private static final Duration RETRY_PERIOD = Duration.ofSeconds(30);
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(30);
  private static final Duration SLOW_REQUEST_DURATION = Duration.ofSeconds(2);
  private static final Duration PENALTY_DURATION = Duration.ofSeconds(60);
  private static final int SLOW_PENALTY_REQUEST_COUNT = 8;
  private static final int FAILURE_PENALTY_REQUEST_COUNT = 16;

  /** One server. The mutable fields are guarded by the enclosing object. */
  private static final class Endpoint {
    final S3Client client;
    final PresignedReader reader;
    int requestCount;
    long avoidedUntilNanos = System.nanoTime();
    int penaltyRequestCount;
    long penaltyEndNanos = System.nanoTime();

    Endpoint(S3Client client, PresignedReader reader) {
      this.client = client;
      this.reader = reader;
    }

    int getLoad(long nowNanos) {
      return requestCount + (penaltyEndNanos - nowNanos > 0 ? penaltyRequestCount : 0);
    }
  }

  private final SdkHttpClient httpClient =
      Apache5HttpClient.builder()
          .maxConnections(128)
          .connectionTimeout(Duration.ofSeconds(2))
          .socketTimeout(Duration.ofSeconds(10))
          .expectContinueEnabled(false)
          .build();
  private final List<Endpoint> endpoints = new ArrayList<>();

  S3Endpoints(S3Config config) {
    config.endpoints().forEach(url -> endpoints.add(createEndpoint(config, URI.create(url))));
    if (endpoints.isEmpty()) {
      endpoints.add(createEndpoint(config, null));
    }
  }

  /** If every server has failed recently, returns the one that failed first. */
  private synchronized Endpoint acquireEndpoint() {
    long nowNanos = System.nanoTime();
    Collections.rotate(endpoints, 1);
    Endpoint endpoint =
        Collections.min(
            endpoints,
            Comparator.comparingLong(
                    (Endpoint candidate) -> Math.max(0, candidate.avoidedUntilNanos - nowNanos))
                .thenComparingInt(candidate -> candidate.getLoad(nowNanos)));
    endpoint.requestCount++;
    return endpoint;
  }

  private synchronized void releaseEndpoint(Endpoint endpoint, long startNanos, boolean hasFailed) {
    long nowNanos = System.nanoTime();
    endpoint.requestCount--;
    endpoint.avoidedUntilNanos = nowNanos + (hasFailed ? FAILURE_BACKOFF.toNanos() : 0);
    boolean isSlow = nowNanos - startNanos > SLOW_REQUEST_DURATION.toNanos();
    endpoint.penaltyRequestCount =
        hasFailed ? FAILURE_PENALTY_REQUEST_COUNT : isSlow ? SLOW_PENALTY_REQUEST_COUNT : 0;
    endpoint.penaltyEndNanos = nowNanos + PENALTY_DURATION.toNanos();
  }

  private Endpoint createEndpoint(S3Config config, @Nullable URI url) {
    AwsCredentialsProvider credentials =
        StaticCredentialsProvider.create(
            AwsBasicCredentials.create(config.accessKeyId(), config.secretAccessKey()));
    // Garage rejects the SDK's default trailing checksums and chunked payload signatures.
    S3Configuration service =
        S3Configuration.builder()
            .chunkedEncodingEnabled(false)
            .pathStyleAccessEnabled(url != null)
            .build();
    S3ClientBuilder client =
        S3Client.builder()
            .httpClient(httpClient)
            .region(Region.of(config.region()))
            .credentialsProvider(credentials)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(service)
            .overrideConfiguration(
                override -> override.retryStrategy(AwsRetryStrategy.doNotRetry()));
    S3Presigner.Builder presigner =
        S3Presigner.builder()
            .region(Region.of(config.region()))
            .credentialsProvider(credentials)
            .serviceConfiguration(service);
    if (url != null) {
      client.endpointOverride(url);
      presigner.endpointOverride(url);
    }
    return new Endpoint(client.build(), new PresignedReader(presigner.build(), httpClient));
  }

  /** Passes a range to {@code consumer}, or returns false if the object ends within it. */
  boolean readRange(
      S3ObjectName name, long contentVersion, long position, int length, StreamConsumer consumer)
      throws IOException {
    return sendWithRetries(
        name.toString(),
        endpoint -> endpoint.reader.readRange(name, contentVersion, position, length, consumer));
  }

  <T> T send(String location, Request<T> request) throws IOException {
    return sendWithRetries(location, endpoint -> request.send(endpoint.client));
  }

  private <T> T sendWithRetries(String location, Attempt<T> request) throws IOException {
    long deadlineNanos = System.nanoTime() + RETRY_PERIOD.toNanos();
    for (int attempt = 1; ; attempt++) {
      Endpoint endpoint = acquireEndpoint();
      long startNanos = System.nanoTime();
      boolean hasFailed = false;
      try {
        return request.send(endpoint);
      } catch (BlobChangedException failure) {
        throw failure;
      } catch (SdkException | IOException failure) {
        hasFailed = isRetryable(failure);
        if (failure instanceof S3Exception reply && reply.statusCode() == 404) {
          throw new NoSuchFileException(location, null, reply.getMessage());
        }
        if (!hasFailed || System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "S3 request for %s failed after %d attempts: %s"
                  .formatted(location, attempt, failure.getMessage()),
              failure);
        }
      } finally {
        releaseEndpoint(endpoint, startNanos, hasFailed);
      }
      if (attempt % endpoints.size() == 0) {
        sleepMillis(Math.min(1_000, 50L * attempt));
      }
    }
  }

  private static boolean isRetryable(Exception failure) {
    return !(failure instanceof S3Exception reply)
        || reply.statusCode() >= 500
        || reply.isThrottlingException();
  }

  private static void sleepMillis(long millis) throws IOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted between S3 attempts", e);
    }
  }

  @Override
  public synchronized void close() {
    endpoints.forEach(endpoint -> {
      endpoint.client.close();
      endpoint.reader.close();
    });
    httpClient.close();
  }
}
