package io.crossdock.bench.data;

import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Copies generated files to the Garage nodes of a cluster. */
public final class DatasetUploader {
  private DatasetUploader() {}

  /**
   * Copies the files below {@code directory} to the s3:// URL {@code location}.
   *
   * @param environment the variables of {@code cluster env}
   */
  public static void uploadFiles(
      Path directory, String location, Map<String, String> environment, Shard shard)
      throws IOException {
    Progress.printStep("Uploading to %s", location);
    URI target = URI.create(location);
    String[] endpoints = getVariable(environment, "CROSSDOCK_S3_ENDPOINTS").split(",");
    try (Stream<Path> paths = Files.walk(directory);
        S3Client client =
            S3Client.builder()
                .endpointOverride(URI.create(endpoints[shard.index() % endpoints.length]))
                .forcePathStyle(true)
                // A socket write to a stalled server has no timeout of its own.
                .overrideConfiguration(
                    options -> options.apiCallAttemptTimeout(Duration.ofMinutes(3)))
                .region(Region.US_EAST_1)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .credentialsProvider(
                    StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(
                            readSecret(environment, "CROSSDOCK_S3_ACCESS_KEY_ID_FILE"),
                            readSecret(environment, "CROSSDOCK_S3_SECRET_ACCESS_KEY_FILE"))))
                .build()) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        client.putObject(
            request ->
                request
                    .bucket(target.getHost())
                    .key(target.getPath().substring(1) + "/" + directory.relativize(file)),
            file);
      }
    }
  }

  private static String readSecret(Map<String, String> environment, String name)
      throws IOException {
    return Files.readString(Path.of(getVariable(environment, name))).strip();
  }

  private static String getVariable(Map<String, String> environment, String name) {
    String value = environment.get(name);
    if (value == null) {
      throw new BenchmarkException(
          "'cluster env' prints no " + name + "; the cluster needs Garage");
    }
    return value;
  }
}
