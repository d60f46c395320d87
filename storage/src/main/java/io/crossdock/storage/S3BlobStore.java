package io.crossdock.storage;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Objects in an S3 service. An object above {@link #MIN_PART_BYTES} is written as a multipart
 * upload.
 */
final class S3BlobStore implements BlobStore {
  static final String SCHEME = "s3://";

  /** S3 requires at least 5 MiB in each part but the last, and allows 10,000 parts. */
  private static final int MIN_PART_BYTES = 5 << 20;

  private static final int MAX_PART_BYTES = 1 << 30;
  private static final int MAX_KEYS_PER_DELETION = 1000;

  /** A part is buffered in pages, because G1 needs contiguous free regions for one large array. */
  private static final int PAGE_BYTES = 64 << 10;

  private static final Counter READ_BYTES = Counter.forName("store_read_bytes");
  private static final Counter WRITTEN_BYTES = Counter.forName("store_written_bytes");

  private final S3Endpoints endpoints;

  S3BlobStore(S3Config config) {
    endpoints = new S3Endpoints(config);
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
        } else if (!endpoints.readRange(name, contentVersion, position, length, consumer)) {
          throw new EOFException(
              "%s ends within the %d bytes at position %d".formatted(location, length, position));
        }
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public byte[] readAll(String location) throws IOException {
    S3ObjectName name = S3ObjectName.parse(location);
    return endpoints.send(
        location,
        client ->
            client
                .getObjectAsBytes(request -> request.bucket(name.bucket()).key(name.key()))
                .asByteArrayUnsafe());
  }

  @Override
  public BlobWriter createWriter(String location) {
    return new Upload(location);
  }

  @Override
  public List<BlobInfo> list(String directory) throws IOException {
    String prefix = directory.endsWith("/") ? directory : directory + "/";
    S3ObjectName name = S3ObjectName.parse(prefix);
    List<BlobInfo> blobs = new ArrayList<>();
    String nextToken = null;
    do {
      String token = nextToken;
      ListObjectsV2Response page =
          endpoints.send(
              directory,
              client ->
                  client.listObjectsV2(request ->
                      request.bucket(name.bucket()).prefix(name.key()).continuationToken(token)));
      for (S3Object object : page.contents()) {
        blobs.add(
            BlobInfo.of(
                prefix + object.key().substring(name.key().length()),
                object.size(),
                String.valueOf(object.eTag())));
      }
      nextToken = page.nextContinuationToken();
    } while (nextToken != null);
    blobs.sort(Comparator.comparing(BlobInfo::location));
    return blobs;
  }

  @Override
  public Optional<BlobInfo> findInfo(String location) throws IOException {
    S3ObjectName name = S3ObjectName.parse(location);
    if (name.key().isEmpty()) {
      return Optional.empty();
    }
    try {
      HeadObjectResponse head =
          endpoints.send(
              location,
              client ->
                  client.headObject(request -> request.bucket(name.bucket()).key(name.key())));
      return Optional.of(BlobInfo.of(location, head.contentLength(), String.valueOf(head.eTag())));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public void delete(String location) throws IOException {
    S3ObjectName name = S3ObjectName.parse(location);
    endpoints.send(
        location,
        client -> client.deleteObject(request -> request.bucket(name.bucket()).key(name.key())));
  }

  @Override
  public void deleteAll(List<String> locations) throws IOException {
    Map<String, List<S3ObjectName>> namesByBucket =
        locations.stream()
            .map(S3ObjectName::parse)
            .collect(Collectors.groupingBy(S3ObjectName::bucket));
    for (List<S3ObjectName> names : namesByBucket.values()) {
      for (int start = 0; start < names.size(); start += MAX_KEYS_PER_DELETION) {
        deleteBatch(names.subList(start, Math.min(names.size(), start + MAX_KEYS_PER_DELETION)));
      }
    }
  }

  private void deleteBatch(List<S3ObjectName> names) throws IOException {
    List<ObjectIdentifier> keys =
        names.stream().map(name -> ObjectIdentifier.builder().key(name.key()).build()).toList();
    DeleteObjectsRequest request =
        DeleteObjectsRequest.builder()
            .bucket(names.getFirst().bucket())
            .delete(deletion -> deletion.objects(keys).quiet(true))
            // The API requires Content-MD5, which the SDK no longer sends by default.
            .overrideConfiguration(override -> override.addPlugin(LegacyMd5Plugin.create()))
            .build();
    // A reply with status 200 lists the keys that were not deleted.
    for (S3Error error :
        endpoints
            .send(names.getFirst().toString(), client -> client.deleteObjects(request))
            .errors()) {
      if (!"NoSuchKey".equals(error.code())) {
        throw new IOException(
            "could not delete key %s of bucket %s: %s"
                .formatted(error.key(), request.bucket(), error.code()));
      }
    }
  }

  @Override
  public void close() {
    endpoints.close();
  }

  /**
   * Returns the size of the part that starts at {@code position}: a whole number of pages, which
   * grows with the object so that 10,000 parts hold 4 TiB.
   */
  static int computePartBytes(long position) {
    return Math.clamp(position / 1024 / PAGE_BYTES * PAGE_BYTES, MIN_PART_BYTES, MAX_PART_BYTES);
  }

  private final class Upload extends BlobWriter {
    private final String location;
    private final S3ObjectName name;
    private final List<CompletedPart> parts = new ArrayList<>();
    private final List<byte[]> pages = new ArrayList<>();
    private int partBytes = MIN_PART_BYTES;
    private int bufferedLength;
    private long position;
    private @Nullable String uploadId;

    Upload(String location) {
      this.location = location;
      this.name = S3ObjectName.parse(location);
    }

    @Override
    public long getPosition() {
      return position;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        if (bufferedLength == partBytes) {
          uploadPart();
          partBytes = computePartBytes(position + done);
        }
        if (bufferedLength == pages.size() * PAGE_BYTES) {
          pages.add(new byte[PAGE_BYTES]);
        }
        int pageOffset = bufferedLength % PAGE_BYTES;
        int count = Math.min(length - done, PAGE_BYTES - pageOffset);
        System.arraycopy(bytes, offset + done, pages.getLast(), pageOffset, count);
        bufferedLength += count;
        done += count;
      }
      position += length;
      WRITTEN_BYTES.add(length);
    }

    private RequestBody createBody() {
      return RequestBody.fromContentProvider(
          this::openPages, bufferedLength, "application/octet-stream");
    }

    private void uploadPart() throws IOException {
      if (uploadId == null) {
        uploadId =
            endpoints
                .send(
                    location,
                    client ->
                        client.createMultipartUpload(
                            request -> request.bucket(name.bucket()).key(name.key())))
                .uploadId();
      }
      int partNumber = parts.size() + 1;
      String entityTag =
          endpoints
              .send(
                  location,
                  client ->
                      client.uploadPart(
                          request ->
                              request
                                  .bucket(name.bucket())
                                  .key(name.key())
                                  .uploadId(uploadId)
                                  .partNumber(partNumber),
                          createBody()))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
      bufferedLength = 0;
      pages.clear();
    }

    private InputStream openPages() {
      return new SequenceInputStream(
          Collections.enumeration(
              IntStream.range(0, pages.size())
                  .mapToObj(page ->
                      new ByteArrayInputStream(
                          pages.get(page),
                          0,
                          Math.min(PAGE_BYTES, bufferedLength - page * PAGE_BYTES)))
                  .toList()));
    }

    @Override
    public void commit() throws IOException {
      if (uploadId == null) {
        endpoints.send(
            location,
            client ->
                client.putObject(
                    request -> request.bucket(name.bucket()).key(name.key()), createBody()));
        return;
      }
      uploadPart();
      try {
        endpoints.send(
            location,
            client ->
                client.completeMultipartUpload(request ->
                    request
                        .bucket(name.bucket())
                        .key(name.key())
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(parts))));
      } catch (NoSuchFileException unknownUpload) {
        // A retry reports an unknown upload if the first attempt completed it and lost the reply.
        if (findInfo(location).filter(info -> info.sizeBytes() == position).isEmpty()) {
          throw unknownUpload;
        }
      }
      uploadId = null;
    }

    @Override
    public void close() throws IOException {
      String abortedId = uploadId;
      uploadId = null;
      if (abortedId != null) {
        endpoints.send(
            location,
            client ->
                client.abortMultipartUpload(
                    request -> request.bucket(name.bucket()).key(name.key()).uploadId(abortedId)));
      }
    }
  }
}
