package io.crossdock.storage;

import static io.crossdock.storage.S3Requests.requireInReply;

import io.crossdock.storage.RequestQueue.Permit;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * Writes one S3 object. Above the size of one part it is a multipart upload, with as many
 * concurrent parts as the congestion window admits. Not thread-safe.
 */
final class S3Upload extends BlobWriter {
  /** S3 requires at least 5 MiB in each part but the last, and allows 10,000 parts. */
  private static final int MIN_PART_BYTES = 5 << 20;

  /**
   * A multipart upload takes three round trips, so a checkpoint starts one only above this size.
   */
  private static final int FIRST_CHECKPOINT_PART_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / (128 << 20), MIN_PART_BYTES >> 20, 12) << 20;

  private static final int MAX_PART_BYTES = 1 << 30;

  private static final Duration DUPLICATE_PART_TIMEOUT = Duration.ofSeconds(20);
  private static final Counter WRITTEN_BYTES = Counter.forName("store_written_bytes");

  /** The user metadata by which a multipart upload recognizes its object. */
  private static final String WRITE_TOKEN_KEY = "crossdock-write-token";

  private record RunningPart(Thread thread, Future<CompletedPart> result) {}

  private final S3BlobStore store;
  private final S3Requests requests;
  private final String location;
  private final S3ObjectName name;
  private final boolean isReplacing;
  private final String writeToken = UUID.randomUUID().toString();
  private final List<CompletedPart> completedParts = new ArrayList<>();
  private final Queue<RunningPart> runningParts = new ArrayDeque<>();
  private UploadBuffer buffer = new UploadBuffer();
  private int partBytes =
      RemoteOperation.isWorkerCheckpoint() ? FIRST_CHECKPOINT_PART_BYTES : MIN_PART_BYTES;
  private long position;
  private @Nullable String uploadId;
  private Consumer<String> uploadListener = _ -> {};

  /**
   * With {@code isReplacing}, a small object is a multipart upload too. That completes at most
   * once, whereas each duplicate of a PutObject writes the object again.
   */
  S3Upload(S3BlobStore store, S3Requests requests, String location, boolean isReplacing) {
    this.isReplacing = isReplacing;
    this.store = store;
    this.requests = requests;
    this.location = location;
    this.name = S3ObjectName.parse(location);
  }

  /**
   * Returns the size of the part that starts at {@code position}: a whole number of pages, which
   * grows with the object so that 10,000 parts hold 4 TiB.
   */
  static int computePartBytes(long position) {
    return Math.clamp(
        position / 1024 / UploadBuffer.PAGE_BYTES * UploadBuffer.PAGE_BYTES,
        MIN_PART_BYTES,
        MAX_PART_BYTES);
  }

  @Override
  public void setUploadListener(Consumer<String> listener) {
    uploadListener = listener;
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      if (buffer.getSizeBytes() == partBytes) {
        startPart();
        partBytes = computePartBytes(position + done);
      }
      done += buffer.appendBytes(bytes, offset + done, length - done);
    }
    position += length;
    WRITTEN_BYTES.add(length);
  }

  private void startPart() throws IOException {
    if (uploadId == null) {
      if (name.key().chars().anyMatch(code -> code < ' ' && "\t\n\r".indexOf(code) < 0)) {
        throw new IOException(
            "the key of %s has a control character that the XML of a multipart upload cannot represent"
                .formatted(location));
      }
      uploadId =
          requests.sendWrite(
              location,
              0,
              client ->
                  requireInReply(
                      client
                          .createMultipartUpload(request ->
                              request
                                  .bucket(name.bucket())
                                  .key(name.key())
                                  .metadata(Map.of(WRITE_TOKEN_KEY, writeToken)))
                          .uploadId(),
                      "UploadId"));
      uploadListener.accept(uploadId);
    }
    while (!runningParts.isEmpty() && runningParts.element().result().isDone()) {
      awaitOldestPart();
    }
    UploadBuffer body = buffer;
    buffer = new UploadBuffer();
    UploadPartRequest request =
        UploadPartRequest.builder()
            .bucket(name.bucket())
            .key(name.key())
            .uploadId(uploadId)
            .partNumber(completedParts.size() + runningParts.size() + 1)
            .contentMD5(body.computeMd5())
            .overrideConfiguration(body::setTimeout)
            .build();
    Permit permit = requests.acquireWritePermit(body.getSizeBytes());
    FutureTask<CompletedPart> task =
        new FutureTask<>(() ->
            CompletedPart.builder()
                .eTag(
                    requests.send(
                        location,
                        permit,
                        client ->
                            requireInReply(
                                client.uploadPart(request, body.createBody()).eTag(), "ETag")))
                .partNumber(request.partNumber())
                .build());
    runningParts.add(new RunningPart(RemoteOperation.getCurrent().startThread(task), task));
  }

  private void awaitOldestPart() throws IOException {
    RunningPart part = runningParts.element();
    // An earlier operation may have started the part, which then does not see this one's
    // cancellation.
    RemoteOperation.getCurrent().result().whenComplete((_, _) -> part.thread().interrupt());
    try {
      completedParts.add(part.result().get());
      runningParts.remove();
    } catch (ExecutionException failure) {
      throw new IOException(failure.getMessage(), failure);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during the upload of " + location);
    }
  }

  @Override
  public void commit() throws IOException {
    if (isReplacing && position == 0) {
      replaceWithEmptyObject();
      return;
    } else if (uploadId == null && !isReplacing) {
      PutObjectRequest request =
          PutObjectRequest.builder()
              .bucket(name.bucket())
              .key(name.key())
              .contentMD5(buffer.computeMd5())
              .overrideConfiguration(buffer::setTimeout)
              .build();
      requests.sendWrite(
          location,
          buffer.getSizeBytes(),
          client -> requireInReply(client.putObject(request, buffer.createBody()).eTag(), "ETag"));
      return;
    }
    startPart();
    while (!runningParts.isEmpty()) {
      awaitOldestPart();
    }
    CompleteMultipartUploadRequest request =
        CompleteMultipartUploadRequest.builder()
            .bucket(name.bucket())
            .key(name.key())
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(completedParts))
            .build();
    try {
      long startNanos = System.nanoTime();
      requests.sendWrite(location, 0, client -> completeUpload(client, request, startNanos));
    } catch (NoSuchFileException unknownUpload) {
      // A retry reports an unknown upload if the first attempt completed it and lost the reply.
      if (store
          .findHead(location)
          .filter(head -> writeToken.equals(head.metadata().get(WRITE_TOKEN_KEY)))
          .isEmpty()) {
        throw unknownUpload;
      }
    }
    uploadId = null;
  }

  /** Returns the entity tag. {@link S3Requests} repeats the request after an IOException. */
  private String completeUpload(
      S3Client client, CompleteMultipartUploadRequest request, long startNanos) throws IOException {
    try {
      return requireInReply(client.completeMultipartUpload(request).eTag(), "ETag");
    } catch (S3Exception reply) {
      // Garage reports InvalidPart while it receives a delayed duplicate of a part. A task then
      // writes another file, but nothing repeats an export.
      if (isReplacing
          && reply.awsErrorDetails() != null
          && "InvalidPart".equals(reply.awsErrorDetails().errorCode())
          && System.nanoTime() - startNanos < DUPLICATE_PART_TIMEOUT.toNanos()) {
        throw new IOException(reply.getMessage(), reply);
      }
      throw reply;
    }
  }

  /**
   * Garage refuses an empty part, so this copies a temporary object. A duplicate of that request
   * fails once its source is deleted.
   */
  private void replaceWithEmptyObject() throws IOException {
    String prefix = name.key().substring(0, name.key().lastIndexOf('/') + 1);
    S3ObjectName source = new S3ObjectName(name.bucket(), prefix + "." + writeToken + ".empty");
    CopyObjectRequest request =
        CopyObjectRequest.builder()
            .sourceBucket(source.bucket())
            .sourceKey(source.key())
            .destinationBucket(name.bucket())
            .destinationKey(name.key())
            .build();
    store.writeAll(source.toString(), new byte[0]);
    try (Closeable _ = () -> store.delete(source.toString())) {
      requests.sendWrite(
          location,
          0,
          client ->
              requireInReply(
                  requireInReply(client.copyObject(request).copyObjectResult(), "result").eTag(),
                  "ETag"));
    }
  }

  @Override
  public void close() throws IOException {
    runningParts.forEach(part -> part.thread().interrupt());
    runningParts.clear();
    String abortedId = uploadId;
    uploadId = null;
    if (abortedId != null) {
      abortUpload(requests, name, abortedId);
    }
  }

  static void abortUpload(S3Requests requests, S3ObjectName name, String uploadId)
      throws IOException {
    try {
      requests.sendWrite(
          name.toString(),
          0,
          client ->
              client.abortMultipartUpload(
                  request -> request.bucket(name.bucket()).key(name.key()).uploadId(uploadId)));
    } catch (NoSuchFileException e) {
      // The upload has already ended.
    }
  }
}
