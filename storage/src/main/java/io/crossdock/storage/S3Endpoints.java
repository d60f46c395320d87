package io.crossdock.storage;

import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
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
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Sends idempotent S3 requests to one of several equivalent servers. A connection error, a timeout
 * or a 5xx reply moves this and all later requests to the next server.
 */
final class S3Endpoints implements AutoCloseable {
  /** One request, including the reading of its response body. */
  interface Request<T> {
    T send(S3Client client) throws IOException;
  }

  private static final Duration RETRY_PERIOD = Duration.ofSeconds(30);

  private final SdkHttpClient httpClient =
      Apache5HttpClient.builder()
          .maxConnections(128)
          .connectionTimeout(Duration.ofSeconds(2))
          .socketTimeout(Duration.ofSeconds(10))
          .expectContinueEnabled(false)
          .build();
  private final List<S3Client> clients = new ArrayList<>();
  private final AtomicInteger currentIndex = new AtomicInteger();

  S3Endpoints(S3Config config) {
    for (String endpoint : config.endpoints()) {
      clients.add(
          createBuilder(config)
              .endpointOverride(URI.create(endpoint))
              .forcePathStyle(true)
              .build());
    }
    if (clients.isEmpty()) {
      clients.add(createBuilder(config).build());
    }
    currentIndex.set(ThreadLocalRandom.current().nextInt(clients.size()));
  }

  private S3ClientBuilder createBuilder(S3Config config) {
    // Garage rejects the SDK's default trailing checksums and chunked payload signatures.
    return S3Client.builder()
        .httpClient(httpClient)
        .region(Region.of(config.region()))
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(config.accessKeyId(), config.secretAccessKey())))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
        .overrideConfiguration(override -> override.retryStrategy(AwsRetryStrategy.doNotRetry()));
  }

  <T> T send(String location, Request<T> request) throws IOException {
    long deadlineNanos = System.nanoTime() + RETRY_PERIOD.toNanos();
    for (int attempt = 1; ; attempt++) {
      int index = currentIndex.get();
      try {
        return request.send(clients.get(index));
      } catch (SdkException | IOException failure) {
        if (failure instanceof S3Exception reply && reply.statusCode() == 404) {
          throw new NoSuchFileException(location, null, reply.getMessage());
        }
        if (!isRetryable(failure) || System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              "S3 request for %s failed after %d attempts: %s"
                  .formatted(location, attempt, failure.getMessage()),
              failure);
        }
      }
      currentIndex.compareAndSet(index, (index + 1) % clients.size());
      if (attempt % clients.size() == 0) {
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
  public void close() {
    clients.forEach(S3Client::close);
    httpClient.close();
  }
}
