package io.crossdock.storage;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Removes what a versioned bucket keeps of deleted and overwritten objects. A bucket's owner
 * prevents that with a policy or Object Lock, so a refusal is not an error. Thread-safe.
 */
final class S3Versions {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Versions.class);
  private static final Duration REFUSAL_BACKOFF = Duration.ofHours(1);
  private static final int NOT_IMPLEMENTED_STATUS = 501;

  private final S3Requests requests;
  private volatile long backoffEndNanos = System.nanoTime();

  S3Versions(S3Requests requests) {
    this.requests = requests;
  }

  /** Deletes the noncurrent versions and the delete markers of one key. Blocks. */
  void deleteOldVersions(S3ObjectName name) throws IOException {
    while (System.nanoTime() - backoffEndNanos >= 0) {
      Optional<ListObjectVersionsResponse> page =
          requests.sendListing(
              name.toString(),
              ignoreRefusal(
                  name,
                  client ->
                      client.listObjectVersions(
                          request -> request.bucket(name.bucket()).prefix(name.key()))));
      List<String> versionIds =
          page.map(reply -> selectVersionIds(reply, name.key())).orElse(List.of());
      for (String versionId : versionIds) {
        if (!tryDeleteVersion(name, versionId)) {
          return;
        }
      }
      if (versionIds.isEmpty() || isComplete(page.orElseThrow())) {
        return;
      }
    }
  }

  /** The markers are last, because a remaining version would become current without them. */
  private static List<String> selectVersionIds(ListObjectVersionsResponse page, String key) {
    return Stream.concat(
            page.versions().stream()
                .filter(version -> version.key().equals(key) && !version.isLatest())
                .map(ObjectVersion::versionId),
            page.deleteMarkers().stream()
                .filter(marker -> marker.key().equals(key) && isComplete(page))
                .map(DeleteMarkerEntry::versionId))
        .toList();
  }

  private static boolean isComplete(ListObjectVersionsResponse page) {
    return Boolean.FALSE.equals(page.isTruncated());
  }

  private boolean tryDeleteVersion(S3ObjectName name, String versionId) throws IOException {
    return requests
        .sendWrite(
            name.toString(),
            0,
            ignoreRefusal(
                name,
                client ->
                    client.deleteObject(request ->
                        request.bucket(name.bucket()).key(name.key()).versionId(versionId))))
        .isPresent();
  }

  /** Object Lock refuses with status 403 on Amazon S3, and with InvalidRequest on MinIO. */
  private <T> S3Requests.Request<Optional<T>> ignoreRefusal(
      S3ObjectName name, S3Requests.Request<T> request) {
    return client -> {
      try {
        return Optional.of(request.send(client));
      } catch (S3Exception reply) {
        boolean isDenied =
            reply.statusCode() == 403
                || (reply.awsErrorDetails() != null
                    && "InvalidRequest".equals(reply.awsErrorDetails().errorCode()));
        if (isDenied) {
          LOGGER.warn(
              "Bucket {} refuses to list or delete versions, so any old ones stay until a lifecycle rule expires them: {}",
              name.bucket(),
              reply.getMessage());
        } else if (reply.statusCode() != NOT_IMPLEMENTED_STATUS) {
          throw reply;
        }
        backoffEndNanos = System.nanoTime() + REFUSAL_BACKOFF.toNanos();
        return Optional.empty();
      }
    };
  }
}
