package io.crossdock.worker.derived;

import com.google.common.util.concurrent.RateLimiter;
import io.crossdock.connectors.bucket.BucketFile;
import io.crossdock.protocol.derived.FetchBuckets;
import io.crossdock.rpc.Connection;
import io.crossdock.rpc.Lane;
import io.crossdock.rpc.MessageContext;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.IoClass;
import io.crossdock.storage.IoScheduler;
import io.crossdock.worker.context.WorkerContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Copies bucket files between workers. Thread-safe. */
final class BucketTransfers {
  private static final int REQUEST_BYTES = 1 << 20;

  /** Bounds the dirty pages for which a checkpoint's sync can wait. */
  private static final int SYNC_BYTES = 4 * REQUEST_BYTES;

  /** About a core's share of a network interface, and a tenth of its time. */
  private static final double BYTES_PER_CORE_SECOND = 32 << 20;

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** A request to the holder of a bucket. */
  sealed interface BucketRequest {
    String partId();

    int bucket();

    /** Answered by the bucket's {@link BucketFile.Index}. */
    record ReadBucketIndex(String partId, int bucket) implements BucketRequest {}

    /** Answered by itself, with the bytes as payload. */
    record ReadBucketBytes(String partId, int bucket, long position, int length)
        implements BucketRequest {}
  }

  private final Transport transport;
  private final IoScheduler ioScheduler;
  private final LocalBuckets buckets;
  private final RateLimiter byteLimiter;

  BucketTransfers(WorkerContext worker, LocalBuckets buckets) {
    transport = worker.transport();
    ioScheduler = worker.ioScheduler();
    this.buckets = buckets;
    byteLimiter = RateLimiter.create(BYTES_PER_CORE_SECOND * worker.config().coreCount());
  }

  void registerHandlers() {
    transport.registerHandler(
        BucketRequest.class,
        (request, origin) ->
            ioScheduler.run(
                IoClass.BATCH, () -> runRequest(origin, () -> serveRequest(request, origin))));
    transport.registerHandler(
        FetchBuckets.class,
        (request, origin) ->
            Thread.ofVirtual()
                .name("bucket-fetcher")
                .start(() ->
                    runRequest(
                        origin,
                        () -> {
                          for (FetchBuckets.Source source : request.sources()) {
                            fetchBucket(request.partId(), source);
                          }
                          origin.reply(request);
                        })));
  }

  private static void runRequest(MessageContext origin, IoScheduler.IoAction action) {
    try {
      action.run();
    } catch (IOException | RuntimeException failure) {
      origin.replyFailure(failure);
    }
  }

  private void serveRequest(BucketRequest request, MessageContext origin) throws IOException {
    BucketFile file = buckets.acquireBucket(request.partId(), request.bucket());
    if (file == null) {
      throw new IOException(
          "bucket %d of the copy part %s does not exist"
              .formatted(request.bucket(), request.partId()));
    }
    try {
      if (request instanceof BucketRequest.ReadBucketBytes range) {
        origin.reply(request, ByteBuffer.wrap(file.readBytes(range.position(), range.length())));
      } else if (file.hasValidChecksums()) {
        origin.reply(file.getIndex());
      } else {
        buckets.discardBucket(file);
        throw new IOException(
            "bucket %d of the copy part %s has a wrong checksum"
                .formatted(request.bucket(), request.partId()));
      }
    } finally {
      file.release();
    }
  }

  private void fetchBucket(String partId, FetchBuckets.Source source) throws IOException {
    if (buckets.trySetRole(partId, source.bucket(), source.isReplica())) {
      return;
    }
    Connection holder = transport.getConnection(source.holder());
    BucketFile.Index index =
        holder
            .request(
                Lane.BATCH,
                new BucketRequest.ReadBucketIndex(partId, source.bucket()),
                BucketFile.Index.class,
                TIMEOUT)
            .join()
            .message();
    buckets.requireSpace(index.sizeBytes(), source.isReplica());
    Path path = Files.createFile(buckets.createPath());
    try {
      for (long position = 0; position < index.sizeBytes(); position += REQUEST_BYTES) {
        int length = (int) Math.min(REQUEST_BYTES, index.sizeBytes() - position);
        byteLimiter.acquire(length);
        byte[] bytes =
            holder
                .request(
                    Lane.BATCH,
                    new BucketRequest.ReadBucketBytes(partId, source.bucket(), position, length),
                    BucketRequest.ReadBucketBytes.class,
                    TIMEOUT)
                .join()
                .payload();
        boolean syncs = (position + length) % SYNC_BYTES == 0;
        ioScheduler
            .run(IoClass.BATCH, () -> BucketFile.appendBytes(path, bytes, length, syncs))
            .join();
      }
      buckets.addBucket(
          new BucketFile(path, index.withPart(buckets.internPart(index.part()))),
          source.isReplica());
    } catch (IOException | RuntimeException failure) {
      Files.deleteIfExists(path);
      throw failure;
    }
  }
}
