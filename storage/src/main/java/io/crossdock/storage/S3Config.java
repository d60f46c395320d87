package io.crossdock.storage;

import java.util.List;

/**
 * Access to an S3 service.
 *
 * @param endpoints URLs of equivalent servers, used in rotation; empty for the AWS endpoint of
 *     {@code region}
 */
public record S3Config(
    List<String> endpoints, String region, String accessKeyId, String secretAccessKey) {
  @Override
  public String toString() {
    return "S3Config[endpoints=%s, region=%s]".formatted(endpoints, region);
  }
}
