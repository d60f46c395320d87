package io.crossdock.storage;

import java.net.URI;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * Access to an S3 service.
 *
 * @param endpoints URLs of equivalent servers; empty for the AWS endpoint of {@code region}
 */
public record S3Config(List<String> endpoints, String region, AwsCredentialsProvider credentials) {
  public S3Config(
      List<String> endpoints, String region, String accessKeyId, String secretAccessKey) {
    this(
        endpoints,
        region,
        StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKeyId, secretAccessKey)));
  }

  /** Uses the AWS SDK's provider chain, which can query the machine's metadata service. */
  public static S3Config withDefaultCredentials(List<String> endpoints, String region) {
    return new S3Config(endpoints, region, DefaultCredentialsProvider.builder().build());
  }

  /** Returns true if every endpoint is Amazon's, whose throughput grows with the connections. */
  boolean isAmazon() {
    return endpoints.stream()
        .map(url -> String.valueOf(URI.create(url).getHost()))
        .allMatch(host -> host.matches("(?i).*\\.amazonaws\\.com(\\.cn)?"));
  }

  @Override
  public String toString() {
    return "S3Config[endpoints=%s, region=%s]".formatted(endpoints, region);
  }
}
