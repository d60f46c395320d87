package io.crossdock.storage;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.crossdock.storage.BlobReader.StreamConsumer;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.services.s3.S3Utilities;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Range reads from one S3 server. A scan reads many ranges of each object, so one request without a
 * range is signed, and a read skips the SDK's request pipeline. The signature is in the headers,
 * because a bucket policy can deny presigned URLs. Thread-safe.
 */
final class S3RangeReader {
  /** S3 accepts a signature for 15 minutes, which must also cover the skew of the clocks. */
  private static final Duration SIGNATURE_REUSE_PERIOD = Duration.ofMinutes(1);

  private static final int MAX_CACHED_REQUESTS = 1_000;
  private static final int MAX_SMALL_READ_BYTES = 128 << 10;
  private static final int MAX_ERROR_BYTES = 1_000;
  private static final int PARTIAL_CONTENT = 206;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");

  /** A signature expires with its temporary credentials, whose successors have another key id. */
  private record SignatureKey(S3ObjectName name, String accessKeyId) {}

  private final S3Utilities utilities;
  private final String region;
  private final AwsCredentialsProvider credentials;
  private final SdkHttpClient httpClient;
  private final LoadingCache<SignatureKey, SdkHttpRequest> signedRequests;

  S3RangeReader(S3Utilities utilities, S3Config config, SdkHttpClient httpClient) {
    credentials = config.credentials();
    region = config.region();
    this.utilities = utilities;
    this.httpClient = httpClient;
    signedRequests =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_REQUESTS)
            .expireAfterWrite(SIGNATURE_REUSE_PERIOD)
            .build(key -> signRequest(key.name()));
  }

  private SdkHttpRequest signRequest(S3ObjectName name) {
    URL url = utilities.getUrl(object -> object.bucket(name.bucket()).key(name.key()));
    return AwsV4HttpSigner.create()
        .sign(request ->
            request
                .identity(credentials.resolveCredentials())
                .request(
                    SdkHttpRequest.builder()
                        .method(SdkHttpMethod.GET)
                        .uri(URI.create(url.toString()))
                        .build())
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, region)
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
        .request();
  }

  /**
   * Passes a range to {@code consumer}. Returns false without calling it if the object ends within
   * the range, and throws {@link S3Exception} for an error reply.
   */
  boolean readRange(
      S3ObjectName name, long contentVersion, long position, int length, StreamConsumer consumer)
      throws IOException {
    SdkHttpRequest.Builder request =
        signedRequests
            .get(new SignatureKey(name, credentials.resolveCredentials().accessKeyId()))
            .toBuilder()
            .putHeader("Range", "bytes=" + position + "-" + (position + length - 1));
    if (length <= MAX_SMALL_READ_BYTES && request.protocol().equals("http")) {
      // Garage leaves Nagle's algorithm on, so on a reused connection a small body waits 40 ms for
      // the delayed acknowledgement of its header. Without TLS, the next connection is cheap.
      request.putHeader("Connection", "close");
    }
    HttpExecuteResponse response =
        httpClient
            .prepareRequest(HttpExecuteRequest.builder().request(request.build()).build())
            .call();
    int statusCode = response.httpResponse().statusCode();
    try (InputStream body =
        response
            .responseBody()
            .map(InputStream.class::cast)
            .orElseGet(InputStream::nullInputStream)) {
      // A server may answer a range that covers the whole object with 200.
      if (statusCode == PARTIAL_CONTENT || (statusCode == 200 && position == 0)) {
        if (BlobInfo.isVerifiable(contentVersion)
            && response
                .httpResponse()
                .firstMatchingHeader("ETag")
                .filter(tag -> BlobInfo.computeVersion(tag) != contentVersion)
                .isPresent()) {
          throw new BlobChangedException(name.toString());
        }
        boolean isComplete =
            response
                    .httpResponse()
                    .firstMatchingHeader("Content-Length")
                    .map(Long::valueOf)
                    .orElse(Long.MAX_VALUE)
                >= length;
        if (isComplete) {
          consumer.consumeStream(body);
        }
        return isComplete;
      }
      String error = new String(body.readNBytes(MAX_ERROR_BYTES), StandardCharsets.UTF_8);
      Matcher code = ERROR_CODE.matcher(error);
      throw S3Exception.builder()
          .statusCode(statusCode)
          .awsErrorDetails(
              AwsErrorDetails.builder()
                  .serviceName("S3")
                  .errorCode(code.find() ? code.group(1) : "")
                  .errorMessage(error)
                  .build())
          .build();
    }
  }
}
