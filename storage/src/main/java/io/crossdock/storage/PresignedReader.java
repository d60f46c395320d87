package io.crossdock.storage;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.crossdock.storage.BlobReader.StreamConsumer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * Range reads from one S3 server. A scan reads many ranges of each object, so the object's URL is
 * signed once, and a read skips the SDK's request pipeline. Thread-safe.
 */
final class PresignedReader implements AutoCloseable {
  private static final Duration SIGNATURE_DURATION = Duration.ofHours(1);
  private static final int MAX_CACHED_REQUESTS = 1_000;
  private static final int MAX_SMALL_READ_BYTES = 128 << 10;
  private static final int MAX_ERROR_BYTES = 1_000;
  private static final int PARTIAL_CONTENT = 206;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");

  /** A signature expires with its temporary credentials, whose successors have another key id. */
  private record SignatureKey(S3ObjectName name, String accessKeyId) {}

  private final S3Presigner presigner;
  private final AwsCredentialsProvider credentials;
  private final SdkHttpClient httpClient;
  private final LoadingCache<SignatureKey, SdkHttpRequest> signedRequests;

  PresignedReader(
      S3Presigner presigner, AwsCredentialsProvider credentials, SdkHttpClient httpClient) {
    this.credentials = credentials;
    this.presigner = presigner;
    this.httpClient = httpClient;
    signedRequests =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_REQUESTS)
            .expireAfterWrite(SIGNATURE_DURATION.dividedBy(2))
            .build(key -> signRequest(key.name()));
  }

  private SdkHttpRequest signRequest(S3ObjectName name) {
    return presigner
        .presignGetObject(request ->
            request
                .signatureDuration(SIGNATURE_DURATION)
                .getObjectRequest(object -> object.bucket(name.bucket()).key(name.key())))
        .httpRequest();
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

  @Override
  public void close() {
    presigner.close();
  }
}
