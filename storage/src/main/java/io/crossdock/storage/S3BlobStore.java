package io.crossdock.storage;

import static io.crossdock.storage.S3Requests.requireInReply;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Objects in an S3 service. */
final class S3BlobStore implements BlobStore {
  static final String SCHEME = "s3://";

  /**
   * Garage deletes a request's keys one after another, so 1,000 would exceed the socket timeout.
   */
  private static final int MAX_KEYS_PER_DELETION = 10;

  /** Of the whole process, because a burst of deletions delays the writes of checkpoints. */
  private static final int MAX_CONCURRENT_DELETIONS = 16;

  private static final Counter READ_BYTES = Counter.forName("store_read_bytes");

  private final S3Requests requests;
  private final S3Versions versions;
  private final Set<String> versionedBuckets = ConcurrentHashMap.newKeySet();
  private final Semaphore deletionPermits = new Semaphore(MAX_CONCURRENT_DELETIONS, true);

  S3BlobStore(S3Config config) {
    requests = new S3Requests(config, S3Requests.THROTTLING_TIMEOUT);
    versions = new S3Versions(requests);
  }

  @Override
  public BlobReader openReader(String location, long contentVersion) {
    S3ObjectName name = S3ObjectName.parse(location);
    return new BlobReader() {
      @Override
      public long getSizeBytes() throws IOException {
        BlobInfo info = findInfo(location).orElseThrow(() -> new NoSuchFileException(location));
        if (BlobInfo.isVerifiable(contentVersion) && info.contentVersion() != contentVersion) {
          throw new BlobChangedException(location);
        }
        return info.sizeBytes();
      }

      @Override
      public void readFully(long position, byte[] destination, int offset, int length)
          throws IOException {
        readStream(
            position, length, input -> BlobReader.readExactly(input, destination, offset, length));
      }

      @Override
      public void readStream(long position, int length, StreamConsumer consumer)
          throws IOException {
        READ_BYTES.add(length);
        if (length == 0) {
          consumer.consumeStream(InputStream.nullInputStream());
        } else if (!requests.readRange(name, contentVersion, position, length, consumer)) {
          throw new EOFException(
              "%s ends within the %d bytes at position %d".formatted(location, length, position));
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void abortUpload(String location, String uploadId) throws IOException {
    S3Upload.abortUpload(requests, S3ObjectName.parse(location), uploadId);
  }

  @Override
  public byte[] readAll(String location) throws IOException {
    S3ObjectName name = S3ObjectName.parse(location);
    return requests.sendRead(
        location,
        client -> {
          ResponseBytes<GetObjectResponse> reply =
              client.getObjectAsBytes(request -> request.bucket(name.bucket()).key(name.key()));
          requireInReply(reply.response().eTag(), "ETag");
          return reply.asByteArrayUnsafe();
        });
  }

  @Override
  public BlobWriter createWriter(String location) {
    return new S3Upload(this, requests, location, false);
  }

  @Override
  public BlobWriter createReplacingWriter(String location) {
    return new S3Upload(this, requests, location, true);
  }

  @Override
  public List<BlobInfo> list(String directory) throws IOException {
    return listFirstObjects(directory, Integer.MAX_VALUE);
  }

  @Override
  public List<BlobInfo> listFirstObjects(String directory, int minCount) throws IOException {
    String prefix = toPrefix(directory);
    S3ObjectName name = S3ObjectName.parse(prefix);
    List<BlobInfo> blobs = new ArrayList<>();
    String nextToken = null;
    do {
      String token = nextToken;
      ListObjectsV2Response page =
          requests.sendListing(
              directory,
              client -> {
                ListObjectsV2Response reply =
                    client.listObjectsV2(request ->
                        request
                            .bucket(name.bucket())
                            .prefix(name.key())
                            .encodingType(EncodingType.URL)
                            .continuationToken(token));
                if (requireInReply(reply.isTruncated(), "IsTruncated")) {
                  requireInReply(reply.nextContinuationToken(), "NextContinuationToken");
                }
                return reply;
              });
      for (S3Object object : page.contents()) {
        blobs.add(
            BlobInfo.of(
                prefix + object.key().substring(name.key().length()),
                object.size(),
                String.valueOf(object.eTag())));
      }
      nextToken = page.nextContinuationToken();
    } while (nextToken != null && blobs.size() < minCount);
    blobs.sort(Comparator.comparing(BlobInfo::location));
    return blobs;
  }

  @Override
  public Optional<BlobInfo> findInfo(String location) throws IOException {
    return findHead(location).map(head -> BlobInfo.of(location, head.contentLength(), head.eTag()));
  }

  Optional<HeadObjectResponse> findHead(String location) throws IOException {
    S3ObjectName name = S3ObjectName.parse(location);
    if (name.key().isEmpty()) {
      return Optional.empty();
    }
    try {
      return requests.sendRead(
          location,
          client -> {
            HeadObjectResponse head =
                client.headObject(request -> request.bucket(name.bucket()).key(name.key()));
            requireInReply(head.eTag(), "ETag");
            return Optional.of(head);
          });
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public void delete(String location) throws IOException {
    S3ObjectName name = S3ObjectName.parse(location);
    deleteCurrentVersion(name);
    deleteHiddenVersions(List.of(name));
  }

  @Override
  public void deletePermanently(String location) throws IOException {
    S3ObjectName name = S3ObjectName.parse(location);
    deleteCurrentVersion(name);
    if (versionedBuckets.contains(name.bucket())) {
      versions.deleteOldVersions(name);
    }
  }

  private void deleteCurrentVersion(S3ObjectName name) throws IOException {
    DeleteObjectResponse reply =
        requests.sendWrite(
            name.toString(),
            0,
            client ->
                client.deleteObject(request -> request.bucket(name.bucket()).key(name.key())));
    if (Boolean.TRUE.equals(reply.deleteMarker())) {
      versionedBuckets.add(name.bucket());
    }
  }

  @Override
  public void deleteOldVersions(String location) throws IOException {
    versions.cleanUpOverwrite(S3ObjectName.parse(location));
  }

  @Override
  public void deleteRetainedVersions(String location) throws IOException {
    if (location.endsWith("/")) {
      versions.deleteVersionsBelow(S3ObjectName.parse(location));
    } else {
      versions.deleteOldVersions(S3ObjectName.parse(location));
    }
  }

  @Override
  public void setRetentionListener(BiConsumer<String, String> listener) {
    versions.setRefusalListener(listener);
  }

  private void deleteHiddenVersions(List<S3ObjectName> deletedNames) throws IOException {
    for (S3ObjectName name : deletedNames) {
      if (versionedBuckets.contains(name.bucket())) {
        versions.cleanUpDeletion(name);
      }
    }
  }

  @Override
  public void deleteAll(List<String> locations) throws IOException {
    Map<String, List<S3ObjectName>> namesByBucket =
        locations.stream()
            .map(S3ObjectName::parse)
            .collect(Collectors.groupingBy(S3ObjectName::bucket));
    try {
      var _ =
          namesByBucket.values().stream()
              .flatMap(names -> names.stream().gather(Gatherers.windowFixed(MAX_KEYS_PER_DELETION)))
              .gather(
                  Gatherers.mapConcurrent(
                      MAX_CONCURRENT_DELETIONS,
                      names -> {
                        deletionPermits.acquireUninterruptibly();
                        try {
                          deleteBatch(names);
                          return names.size();
                        } catch (IOException failure) {
                          throw new UncheckedIOException(failure);
                        } finally {
                          deletionPermits.release();
                        }
                      }))
              .toList();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  private void deleteBatch(List<S3ObjectName> names) throws IOException {
    List<ObjectIdentifier> keys =
        names.stream().map(name -> ObjectIdentifier.builder().key(name.key()).build()).toList();
    DeleteObjectsRequest request =
        DeleteObjectsRequest.builder()
            .bucket(names.getFirst().bucket())
            .delete(deletion -> deletion.objects(keys))
            // The API requires Content-MD5, which the SDK no longer sends by default.
            .overrideConfiguration(override -> override.addPlugin(LegacyMd5Plugin.create()))
            .build();
    DeleteObjectsResponse results =
        requests.sendWrite(
            names.getFirst().toString(),
            0,
            client -> {
              DeleteObjectsResponse reply = client.deleteObjects(request);
              return requireInReply(
                  reply.deleted().isEmpty() && reply.errors().isEmpty() ? null : reply,
                  "result for any key");
            });
    // A reply with status 200 lists the keys that were not deleted.
    for (S3Error error : results.errors()) {
      if (!"NoSuchKey".equals(error.code())) {
        throw new IOException(
            "could not delete key %s of bucket %s: %s"
                .formatted(error.key(), request.bucket(), error.code()));
      }
    }
    if (results.deleted().stream().anyMatch(key -> Boolean.TRUE.equals(key.deleteMarker()))) {
      versionedBuckets.add(request.bucket());
    }
    deleteHiddenVersions(names);
  }

  @Override
  public void abortUploads(String directory) throws IOException {
    S3ObjectName name = S3ObjectName.parse(toPrefix(directory));
    // MinIO treats a prefix as a whole key, but lists all uploads without one.
    if (abortListedUploads(name, name.key()).startsWith("MinIO")) {
      var _ = abortListedUploads(name, "");
    }
  }

  /** Aborts the uploads below {@code name} in one listing, and returns its header Server. */
  private String abortListedUploads(S3ObjectName name, String listedPrefix) throws IOException {
    ListMultipartUploadsRequest.Builder request =
        ListMultipartUploadsRequest.builder().bucket(name.bucket()).prefix(listedPrefix);
    ListMultipartUploadsResponse page;
    do {
      page =
          requests.sendRead(
              name.toString(), client -> client.listMultipartUploads(request.build()));
      for (MultipartUpload upload : page.uploads()) {
        if (upload.key().startsWith(name.key())) {
          S3Upload.abortUpload(
              requests, new S3ObjectName(name.bucket(), upload.key()), upload.uploadId());
        }
      }
      request.keyMarker(page.nextKeyMarker()).uploadIdMarker(page.nextUploadIdMarker());
    } while (Boolean.TRUE.equals(page.isTruncated()));
    return page.sdkHttpResponse().firstMatchingHeader("Server").orElse("");
  }

  private static String toPrefix(String directory) {
    return directory.endsWith("/") ? directory : directory + "/";
  }

  @Override
  public void setWorkerCount(int workerCount) {
    requests.setWorkerCount(workerCount);
  }

  @Override
  public void close() {
    requests.close();
  }
}
