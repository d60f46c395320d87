package io.crossdock.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Removes what a versioned bucket keeps of deleted and overwritten objects. A bucket's owner can
 * prevent that with a policy or Object Lock. Thread-safe. Methods block.
 */
final class S3Versions {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Versions.class);
  private static final Duration OVERWRITE_BACKOFF = Duration.ofHours(1);
  private static final Duration DELETION_BACKOFF = Duration.ofSeconds(10);
  private static final int NOT_IMPLEMENTED_STATUS = 501;

  /** A few locked objects must not stop the deletion in their directory. */
  private static final int MAX_REFUSALS_PER_DIRECTORY = 100;

  /** The bucket has denied a request, or does not implement it. */
  private static final class RefusalException extends IOException {
    final boolean isDenied;
    final long timeNanos = System.nanoTime();

    RefusalException(String bucket, S3Exception reply) {
      super(
          "bucket %s refuses to list or delete versions: %s".formatted(bucket, reply.getMessage()));
      isDenied = reply.statusCode() != NOT_IMPLEMENTED_STATUS;
    }

    boolean isWithin(Duration backoff) {
      return System.nanoTime() - timeNanos < backoff.toNanos();
    }
  }

  private final S3Requests requests;
  private volatile @Nullable RefusalException overwriteRefusal;
  private volatile @Nullable RefusalException deletionRefusal;
  private volatile BiConsumer<String, String> refusalListener = (_, _) -> {};

  S3Versions(S3Requests requests) {
    this.requests = requests;
  }

  void setRefusalListener(BiConsumer<String, String> listener) {
    refusalListener = listener;
  }

  /** The bucket may have no versioning, so a refusal only suspends these calls. */
  void cleanUpOverwrite(S3ObjectName name) throws IOException {
    RefusalException previous = overwriteRefusal;
    if (previous == null || !previous.isWithin(OVERWRITE_BACKOFF)) {
      try {
        deleteOldVersions(name);
      } catch (RefusalException refusal) {
        overwriteRefusal = refusal;
        if (refusal.isDenied) {
          LOGGER.warn("Any old versions of {} stay: {}", name, refusal.getMessage());
        }
      }
    }
  }

  /** Passes the key to the listener if the bucket refuses it, or has just refused another. */
  void cleanUpDeletion(S3ObjectName name) throws IOException {
    RefusalException refusal = deletionRefusal;
    if (refusal == null || !refusal.isWithin(DELETION_BACKOFF)) {
      try {
        deleteOldVersions(name);
        return;
      } catch (RefusalException e) {
        refusal = e;
        deletionRefusal = e;
      }
    }
    refusalListener.accept(name.toString(), String.valueOf(refusal.getMessage()));
  }

  /**
   * Applies {@link #deleteOldVersions} to the deleted keys that start with that of {@code prefix}.
   */
  void deleteVersionsBelow(S3ObjectName prefix) throws IOException {
    List<RefusalException> refusals = new ArrayList<>();
    String keyMarker = null;
    do {
      ListObjectVersionsResponse page = listVersions(prefix, keyMarker);
      for (DeleteMarkerEntry marker : page.deleteMarkers()) {
        try {
          if (marker.isLatest()) {
            deleteOldVersions(new S3ObjectName(prefix.bucket(), marker.key()));
          }
        } catch (RefusalException refusal) {
          refusals.add(refusal);
          if (refusals.size() == MAX_REFUSALS_PER_DIRECTORY) {
            throw refusal;
          }
        }
      }
      // A key's latest version is its first, so the next page can start after that key.
      keyMarker =
          isComplete(page)
              ? null
              : S3Requests.requireInReply(page.nextKeyMarker(), "NextKeyMarker");
    } while (keyMarker != null);
    if (!refusals.isEmpty()) {
      throw refusals.getFirst();
    }
  }

  /**
   * Deletes the noncurrent versions and the delete markers of one key. A refusal is an exception.
   */
  void deleteOldVersions(S3ObjectName name) throws IOException {
    ListObjectVersionsResponse page;
    List<String> versionIds;
    do {
      page = listVersions(name, null);
      versionIds = selectVersionIds(page, name.key());
      for (String versionId : versionIds) {
        deleteVersion(name, versionId);
      }
    } while (!versionIds.isEmpty() && !isComplete(page));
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

  private ListObjectVersionsResponse listVersions(S3ObjectName prefix, @Nullable String keyMarker)
      throws IOException {
    AtomicReference<@Nullable S3Exception> refusal = new AtomicReference<>();
    return requests
        .sendListing(
            prefix.toString(),
            catchRefusal(
                refusal,
                client ->
                    client.listObjectVersions(request ->
                        request.bucket(prefix.bucket()).prefix(prefix.key()).keyMarker(keyMarker))))
        .orElseThrow(() -> new RefusalException(prefix.bucket(), requireNonNull(refusal.get())));
  }

  private void deleteVersion(S3ObjectName name, String versionId) throws IOException {
    AtomicReference<@Nullable S3Exception> refusal = new AtomicReference<>();
    var _ =
        requests
            .sendWrite(
                name.toString(),
                0,
                catchRefusal(
                    refusal,
                    client ->
                        client.deleteObject(request ->
                            request.bucket(name.bucket()).key(name.key()).versionId(versionId))))
            .orElseThrow(() -> new RefusalException(name.bucket(), requireNonNull(refusal.get())));
  }

  /**
   * Stores a refusal in {@code refusal}, so that {@link S3Requests} does not repeat the request.
   * Object Lock refuses with status 403 on Amazon S3, and with InvalidRequest on MinIO.
   */
  private static <T> S3Requests.Request<Optional<T>> catchRefusal(
      AtomicReference<@Nullable S3Exception> refusal, S3Requests.Request<T> request) {
    return client -> {
      try {
        return Optional.of(request.send(client));
      } catch (S3Exception reply) {
        if (reply.statusCode() != 403
            && reply.statusCode() != NOT_IMPLEMENTED_STATUS
            && (reply.awsErrorDetails() == null
                || !"InvalidRequest".equals(reply.awsErrorDetails().errorCode()))) {
          throw reply;
        }
        refusal.set(reply);
        return Optional.empty();
      }
    };
  }
}
