package io.crossdock.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;

/**
 * Selects the least busy of several equivalent S3 servers, so that a stalled one receives few
 * requests. A server that has failed is avoided for a while, and until it has answered a probe. One
 * whose replies take seconds counts as busier, because it may be waiting for a silent member of its
 * cluster. Thread-safe.
 */
final class S3Endpoints implements AutoCloseable {
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(30);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** The latency of an unused server decays with this time constant, so that it is tried again. */
  private static final Duration LATENCY_DECAY_TIME = Duration.ofSeconds(10);

  /** Smaller differences are ignored, so that healthy servers get equal loads. */
  private static final Duration SLOW_LATENCY = Duration.ofSeconds(1);

  /** Latency beyond {@link #SLOW_LATENCY} counts as one running request per this time. */
  private static final Duration LATENCY_PER_REQUEST = Duration.ofMillis(50);

  /** For a checkpoint's request, all latency counts, as one running request per this time. */
  private static final Duration URGENT_LATENCY_PER_REQUEST = Duration.ofMillis(200);

  /** Long, because each new trial of a slow server delays a whole checkpoint. */
  private static final Duration URGENT_LATENCY_DECAY_TIME = Duration.ofMinutes(10);

  private static final double LATENCY_SMOOTHING_FACTOR = 0.5;

  /** One server. The mutable fields are guarded by the enclosing object. */
  static final class Endpoint {
    final S3Client client;
    final S3RangeReader reader;
    private final @Nullable URI url;
    private @Nullable Thread prober;
    private int requestCount;
    private double meanLatencyNanos;
    private long lastReplyNanos = System.nanoTime();
    private long avoidedUntilNanos = lastReplyNanos;

    private Endpoint(@Nullable URI url, S3Client client, S3RangeReader reader) {
      this.url = url;
      this.client = client;
      this.reader = reader;
    }

    private double getLatencyNanos(long nowNanos, Duration decayTime) {
      return meanLatencyNanos
          * Math.exp((double) (lastReplyNanos - nowNanos) / decayTime.toNanos());
    }

    private double getLoad(long nowNanos, boolean isUrgent) {
      return requestCount
          + (isUrgent
              ? getLatencyNanos(nowNanos, URGENT_LATENCY_DECAY_TIME)
                  / URGENT_LATENCY_PER_REQUEST.toNanos()
              : 0)
          + Math.max(0, getLatencyNanos(nowNanos, LATENCY_DECAY_TIME) - SLOW_LATENCY.toNanos())
              / LATENCY_PER_REQUEST.toNanos();
    }
  }

  private final SdkHttpClient httpClient = new S3HttpClient();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private boolean isClosed;

  S3Endpoints(S3Config config) {
    config.endpoints().forEach(url -> endpoints.add(createEndpoint(config, URI.create(url))));
    if (endpoints.isEmpty()) {
      endpoints.add(createEndpoint(config, null));
    }
  }

  /**
   * If every server has failed recently, returns the first to fail of those that answer.
   *
   * @param isUrgent whether latency matters more than equal loads, as for a checkpoint, which waits
   *     for the slowest of its requests
   */
  synchronized Endpoint acquireEndpoint(boolean isUrgent) {
    long nowNanos = System.nanoTime();
    Collections.rotate(endpoints, 1);
    Endpoint endpoint =
        Collections.min(
            endpoints,
            Comparator.comparing((Endpoint candidate) -> candidate.prober != null)
                .thenComparingLong(candidate -> Math.max(0, candidate.avoidedUntilNanos - nowNanos))
                .thenComparingDouble(candidate -> candidate.getLoad(nowNanos, isUrgent)));
    endpoint.requestCount++;
    return endpoint;
  }

  synchronized void releaseEndpoint(Endpoint endpoint, long startNanos, boolean hasFailed) {
    long nowNanos = System.nanoTime();
    endpoint.requestCount--;
    endpoint.avoidedUntilNanos = nowNanos + (hasFailed ? FAILURE_BACKOFF.toNanos() : 0);
    double previousNanos = endpoint.getLatencyNanos(nowNanos, LATENCY_DECAY_TIME);
    endpoint.meanLatencyNanos =
        previousNanos + LATENCY_SMOOTHING_FACTOR * (nowNanos - startNanos - previousNanos);
    endpoint.lastReplyNanos = nowNanos;
    if (hasFailed && endpoint.prober == null && endpoints.size() > 1 && !isClosed) {
      endpoint.prober = Thread.ofVirtual().name("s3-probe").start(() -> awaitReply(endpoint));
    }
  }

  /**
   * A timeout does not tell a silent server from one that waits for a silent member of its cluster.
   * Only the latter answers an unsigned request, which it refuses without asking the others.
   */
  private void awaitReply(Endpoint endpoint) {
    try {
      while (!sendProbe(requireNonNull(endpoint.url))) {
        Thread.sleep(PROBE_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      synchronized (this) {
        endpoint.prober = null;
      }
    }
  }

  /** Returns whether the server has replied, with any status. */
  private boolean sendProbe(URI url) {
    SdkHttpRequest request = SdkHttpRequest.builder().method(SdkHttpMethod.HEAD).uri(url).build();
    try {
      httpClient
          .prepareRequest(HttpExecuteRequest.builder().request(request).build())
          .call()
          .responseBody()
          .ifPresent(AbortableInputStream::abort);
      return true;
    } catch (IOException | IllegalStateException _) {
      // A closed client throws the latter.
      return false;
    }
  }

  private Endpoint createEndpoint(S3Config config, @Nullable URI url) {
    AwsCredentialsProvider credentials = config.credentials();
    // Garage rejects the SDK's default trailing checksums and chunked payload signatures.
    S3Configuration service =
        S3Configuration.builder()
            .chunkedEncodingEnabled(false)
            .pathStyleAccessEnabled(url != null)
            .build();
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClient(httpClient)
            .region(Region.of(config.region()))
            .credentialsProvider(credentials)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(service)
            .overrideConfiguration(
                override -> override.retryStrategy(AwsRetryStrategy.doNotRetry()));
    if (url != null) {
      builder.endpointOverride(url);
    }
    S3Client client = builder.build();
    return new Endpoint(url, client, new S3RangeReader(client.utilities(), config, httpClient));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    endpoints.forEach(endpoint -> {
      if (endpoint.prober != null) {
        endpoint.prober.interrupt();
      }
      endpoint.client.close();
    });
    httpClient.close();
  }
}
