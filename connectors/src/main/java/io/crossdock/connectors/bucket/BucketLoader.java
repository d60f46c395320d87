package io.crossdock.connectors.bucket;

import io.crossdock.connectors.bucket.BucketStore.BucketId;
import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.RangeRead;
import io.crossdock.connectors.parquet.FileCache;
import io.crossdock.connectors.parquet.ParquetConnector;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the indexes and extents of buckets for one task, through the worker's memory cache.
 * Thread-safe. No method blocks.
 *
 * <p>Two builds of a bucket have the same rows in different orders. The checksums keep a reader
 * from combining their bytes.
 */
public final class BucketLoader {
  /** Every bucket's first page has at least this many bytes. */
  private static final int FIRST_READ_BYTES = 4000;

  private static final int MAX_INDEX_BYTES = 64 << 20;
  private static final int HEAP_BYTES_PER_INDEX_BYTE = 3;

  /** A bucket's index, and the offset at which its extents start. */
  record OpenBucket(BucketId id, BucketIndex index, int dataOffset, boolean isCached) {}

  private record IndexKey(Blob file) implements FileCache.BlobKey {}

  private record ExtentKey(Blob file, int offset, int checksum) implements FileCache.BlobKey {}

  private final BucketStore store;
  private final FileCache cache;
  private final int minRequestCount;
  private final OperatorContext context;

  public BucketLoader(BucketStore store, ParquetConnector connector, OperatorContext context) {
    this.store = store;
    this.context = context;
    cache = connector.getFileCache();
    minRequestCount = connector.getMinRequestCount(context);
  }

  private static Blob toBlob(BucketId id) {
    return new Blob(id.getLocation(), 0, 0);
  }

  CompletableFuture<OpenBucket> openBucket(BucketId id) {
    IndexKey key = new IndexKey(toBlob(id));
    OpenBucket cached = cache.findValue(key, OpenBucket.class);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return readPrefix(id, FIRST_READ_BYTES)
        .thenCompose(first -> {
          int indexBytes = ByteBuffer.wrap(first).getInt();
          if (indexBytes < 0 || indexBytes > MAX_INDEX_BYTES) {
            throw discardBucket(id);
          }
          int length = BucketIndex.PREAMBLE_BYTES + indexBytes;
          return length <= first.length
              ? CompletableFuture.completedFuture(first)
              : readPrefix(id, length);
        })
        .thenApply(bytes -> {
          OpenBucket bucket = decodeIndex(id, bytes);
          cache.putValue(
              key,
              new OpenBucket(id, bucket.index(), bucket.dataOffset(), true),
              (long) HEAP_BYTES_PER_INDEX_BYTE * bucket.dataOffset());
          return bucket;
        });
  }

  private CompletableFuture<byte[]> readPrefix(BucketId id, int length) {
    byte[] bytes = new byte[length];
    return store
        .readRanges(
            id, List.of(new RangeRead(0, length, bytes)), context.getIoClass(), context.getJobId())
        .thenApply(_ -> bytes);
  }

  private OpenBucket decodeIndex(BucketId id, byte[] bytes) {
    ByteBuffer preamble = ByteBuffer.wrap(bytes);
    int start = BucketIndex.PREAMBLE_BYTES;
    int length = preamble.getInt();
    if (length <= 0
        || length > bytes.length - start
        || preamble.getInt() != BucketIndex.computeChecksum(bytes, start, length)) {
      throw discardBucket(id);
    }
    return new OpenBucket(
        id, RecordCodec.decode(bytes, start, length, BucketIndex.class), start + length, false);
  }

  /** Returns the bytes of each extent, in arrays that nobody may change. */
  CompletableFuture<List<byte[]>> loadExtents(OpenBucket bucket, List<BucketIndex.Extent> extents) {
    Blob file = toBlob(bucket.id());
    List<byte[]> arrays = new ArrayList<>();
    List<RangeRead> reads = new ArrayList<>();
    List<ExtentKey> readKeys = new ArrayList<>();
    for (BucketIndex.Extent extent : extents) {
      ExtentKey key = new ExtentKey(file, extent.offset(), extent.checksum());
      FileCache.EncodedColumn cached = cache.findValue(key, FileCache.EncodedColumn.class);
      arrays.add(
          cached == null ? new byte[extent.getLength() + ByteSink.PADDING_BYTES] : cached.bytes());
      if (cached == null) {
        reads.add(
            new RangeRead(
                (long) bucket.dataOffset() + extent.offset(),
                extent.getLength(),
                arrays.getLast()));
        readKeys.add(key);
      }
    }
    if (reads.isEmpty()) {
      return CompletableFuture.completedFuture(arrays);
    }
    return store
        .readRanges(bucket.id(), reads, context.getIoClass(), context.getJobId())
        .whenComplete((_, failure) -> {
          if (failure != null) {
            // Another build of the bucket can be shorter.
            cache.removeValue(new IndexKey(file));
          }
        })
        .thenApply(_ -> {
          for (int i = 0; i < reads.size(); i++) {
            acceptExtent(bucket, readKeys.get(i), reads.get(i));
          }
          return arrays;
        });
  }

  private void acceptExtent(OpenBucket bucket, ExtentKey key, RangeRead read) {
    if (BucketIndex.computeChecksum(read.destination(), 0, read.length()) != key.checksum()) {
      // A cached index can be that of another build.
      throw bucket.isCached() ? discardIndex(bucket.id()) : discardBucket(bucket.id());
    }
    if (cache.shouldAdmit(key, read.length(), minRequestCount)) {
      cache.putValue(
          key, new FileCache.EncodedColumn(read.destination()), read.destination().length);
    }
  }

  private UncheckedIOException discardBucket(BucketId id) {
    store.discardBucket(id);
    return discardIndex(id);
  }

  private UncheckedIOException discardIndex(BucketId id) {
    cache.removeValue(new IndexKey(toBlob(id)));
    return new UncheckedIOException(new IOException(id.getLocation() + " has a wrong checksum"));
  }
}
