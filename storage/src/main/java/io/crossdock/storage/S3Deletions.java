package io.crossdock.storage;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Deletes S3 objects, with the versions that their bucket keeps. Thread-safe. Methods block. */
final class S3Deletions {
  /** Of the whole process, because a burst of deletions delays the writes of checkpoints. */
  private static final int MAX_CONCURRENT_DELETIONS = 16;

  private static final int MIN_BATCH_KEYS = 10;

  /**
   * The keys per request. Garage deletes them one after another, so the API's 1,000 can exceed the
   * socket timeout. Except on Amazon, the limit is therefore what the store deletes in a second.
   */
  static final class BatchLimit {
    private static final int MAX_BATCH_KEYS = 1000;
    private static final Duration TARGET_LATENCY = Duration.ofSeconds(1);

    private final boolean isAmazon;
    private int keyCount = MIN_BATCH_KEYS;

    BatchLimit(boolean isAmazon) {
      this.isAmazon = isAmazon;
    }

    synchronized int getKeyCount() {
      return isAmazon ? MAX_BATCH_KEYS : keyCount;
    }

    /** A small request that is fast shows only the fixed cost, and does not lower the limit. */
    synchronized void recordRequest(int requestKeyCount, Duration latency) {
      long estimate = requestKeyCount * TARGET_LATENCY.toNanos() / Math.max(1, latency.toNanos());
      if (estimate > keyCount || latency.compareTo(TARGET_LATENCY) > 0) {
        keyCount = Math.clamp(estimate, MIN_BATCH_KEYS, MAX_BATCH_KEYS);
      }
    }
  }

  private interface BatchAction {
    void applyTo(List<S3ObjectName> names) throws IOException;
  }

  private final S3Requests requests;
  private final S3Versions versions;
  private final BatchLimit batchLimit;
  private final Set<String> versionedBuckets = ConcurrentHashMap.newKeySet();
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_DELETIONS, true);

  S3Deletions(S3Requests requests, S3Versions versions, boolean isAmazon) {
    this.requests = requests;
    this.versions = versions;
    batchLimit = new BatchLimit(isAmazon);
  }

  /** See {@link BlobStore#delete}. */
  void deleteObject(S3ObjectName name) throws IOException {
    if (deleteCurrentVersion(name)) {
      versions.cleanUpDeletion(name);
    }
  }

  /** See {@link BlobStore#deletePermanently}. */
  void deletePermanently(S3ObjectName name) throws IOException {
    if (deleteCurrentVersion(name)) {
      versions.deleteOldVersions(name);
    }
  }

  /** Returns whether the bucket keeps versions. */
  private boolean deleteCurrentVersion(S3ObjectName name) throws IOException {
    DeleteObjectResponse reply =
        requests.sendWrite(
            name.toString(),
            0,
            client ->
                client.deleteObject(request -> request.bucket(name.bucket()).key(name.key())));
    if (Boolean.TRUE.equals(reply.deleteMarker())) {
      versionedBuckets.add(name.bucket());
    }
    return versionedBuckets.contains(name.bucket());
  }

  /** {@code names} are at least one object, all of one bucket. */
  void deleteObjects(List<S3ObjectName> names) throws IOException {
    int startIndex = 0;
    int keyCount;
    // One request at a time, for as long as the limit doubles.
    do {
      keyCount = batchLimit.getKeyCount();
      int endIndex = Math.min(names.size(), startIndex + keyCount);
      runBatches(names.subList(startIndex, endIndex), keyCount, this::deleteBatch);
      startIndex = endIndex;
    } while (startIndex < names.size() && batchLimit.getKeyCount() >= 2 * keyCount);
    runBatches(
        names.subList(startIndex, names.size()), batchLimit.getKeyCount(), this::deleteBatch);
    if (versionedBuckets.contains(names.getFirst().bucket())) {
      runBatches(
          names,
          MIN_BATCH_KEYS,
          batch -> {
            for (S3ObjectName name : batch) {
              versions.cleanUpDeletion(name);
            }
          });
    }
  }

  private void runBatches(List<S3ObjectName> names, int batchSize, BatchAction action)
      throws IOException {
    try {
      var _ =
          Lists.partition(names, batchSize).stream()
              .gather(
                  Gatherers.mapConcurrent(
                      MAX_CONCURRENT_DELETIONS,
                      batch -> {
                        permits.acquireUninterruptibly();
                        try {
                          action.applyTo(batch);
                          return batch.size();
                        } catch (IOException failure) {
                          throw new UncheckedIOException(failure);
                        } finally {
                          permits.release();
                        }
                      }))
              .toList();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  private void deleteBatch(List<S3ObjectName> names) throws IOException {
    String bucket = names.getFirst().bucket();
    List<String> pendingKeys = new ArrayList<>(Lists.transform(names, S3ObjectName::key));
    while (!pendingKeys.isEmpty()) {
      var _ =
          requests.sendWrite(
              new S3ObjectName(bucket, pendingKeys.getFirst()).toString(),
              0,
              client -> deleteFirstKeys(client, bucket, pendingKeys));
    }
  }

  /** One attempt, which removes the keys that it has deleted from {@code pendingKeys}. */
  private DeleteObjectsResponse deleteFirstKeys(
      S3Client client, String bucket, List<String> pendingKeys) throws IOException {
    List<String> keys =
        pendingKeys.subList(0, Math.min(pendingKeys.size(), batchLimit.getKeyCount()));
    List<ObjectIdentifier> objects =
        keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    DeleteObjectsRequest request =
        DeleteObjectsRequest.builder()
            .bucket(bucket)
            .delete(deletion -> deletion.objects(objects))
            // The API requires Content-MD5, which the SDK no longer sends by default.
            .overrideConfiguration(override -> override.addPlugin(LegacyMd5Plugin.create()))
            .build();
    long startNanos = System.nanoTime();
    DeleteObjectsResponse reply;
    try {
      reply = client.deleteObjects(request);
    } catch (RuntimeException failure) {
      batchLimit.recordRequest(0, Duration.ofNanos(System.nanoTime() - startNanos));
      throw failure;
    }
    Duration latency = Duration.ofNanos(System.nanoTime() - startNanos);
    var _ =
        S3Requests.requireInReply(
            reply.deleted().isEmpty() && reply.errors().isEmpty() ? null : reply,
            "result for any key");
    batchLimit.recordRequest(keys.size(), latency);
    if (reply.deleted().stream().anyMatch(key -> Boolean.TRUE.equals(key.deleteMarker()))) {
      versionedBuckets.add(bucket);
    }
    // A reply with status 200 lists the keys that were not deleted.
    List<S3Error> errors =
        reply.errors().stream().filter(error -> !"NoSuchKey".equals(error.code())).toList();
    keys.clear();
    errors.forEach(error -> keys.add(error.key()));
    List<S3Exception> failures = errors.stream().map(error -> convertError(bucket, error)).toList();
    if (!failures.isEmpty()) {
      throw failures.stream()
          .filter(failure -> !S3Requests.isRetryable(failure))
          .findFirst()
          .orElse(failures.getFirst());
    }
    return reply;
  }

  private static S3Exception convertError(String bucket, S3Error error) {
    return (S3Exception)
        S3Exception.builder()
            .statusCode(200)
            .awsErrorDetails(
                AwsErrorDetails.builder()
                    .serviceName("S3")
                    .errorCode(error.code())
                    .errorMessage(
                        "could not delete key %s of bucket %s: %s"
                            .formatted(error.key(), bucket, error.code()))
                    .build())
            .build();
  }
}
