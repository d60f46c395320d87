package io.crossdock.storage;

import static io.crossdock.storage.S3Requests.requireInReply;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Objects in an S3 service. */
final class S3BlobStore implements BlobStore {
  static final String SCHEME = "s3://";

  private static final Counter READ_BYTES = Counter.forName("store_read_bytes");

  private final S3Requests requests;
  private final S3Versions versions;
  private final S3Deletions deletions;

  S3BlobStore(S3Config config) {
    requests = new S3Requests(config, S3Requests.THROTTLING_TIMEOUT);
    versions = new S3Versions(requests);
    deletions = new S3Deletions(requests, versions, config.isAmazon());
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
    return listObjects(toPrefix(directory), minCount);
  }

  @Override
  public List<BlobInfo> listByPrefix(String directory, String namePrefix) throws IOException {
    return listObjects(toPrefix(directory) + namePrefix, Integer.MAX_VALUE);
  }

  private List<BlobInfo> listObjects(String prefix, int minCount) throws IOException {
    S3ObjectName name = S3ObjectName.parse(prefix);
    List<BlobInfo> blobs = new ArrayList<>();
    String nextToken = null;
    do {
      String token = nextToken;
      ListObjectsV2Response page =
          requests.sendListing(
              prefix,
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
    deletions.deleteObject(S3ObjectName.parse(location));
  }

  @Override
  public void deletePermanently(String location) throws IOException {
    deletions.deletePermanently(S3ObjectName.parse(location));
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

  @Override
  public void deleteAll(List<String> locations) throws IOException {
    for (List<S3ObjectName> names :
        locations.stream()
            .map(S3ObjectName::parse)
            .collect(Collectors.groupingBy(S3ObjectName::bucket))
            .values()) {
      deletions.deleteObjects(names);
    }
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
          requests.sendListing(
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
