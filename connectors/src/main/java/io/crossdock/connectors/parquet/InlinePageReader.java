package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.parquet.format.LittleEndian;
import io.crossdock.parquet.pruning.ByteRange;
import io.crossdock.parquet.read.PageRun;
import io.crossdock.storage.BlobStores;
import io.crossdock.storage.PageCacheFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads the row groups of local files from the kernel's page cache, on the task's thread and just
 * before they are decoded. They share one array, which stays in the CPU cache. After a miss, the
 * scan reads ahead on I/O threads for a while.
 */
final class InlinePageReader implements AutoCloseable {
  private static final int READ_AHEAD_COUNT_AFTER_MISS = 32;

  /** A scan that reads less per row group takes no shared array. */
  private static final int MIN_BUFFERED_BYTES = 32 << 10;

  private final ReadBuffers buffers;
  private final AtomicInteger remainingReadAheadCount = new AtomicInteger();
  private byte @Nullable [] buffer;

  InlinePageReader(ReadBuffers buffers) {
    this.buffers = buffers;
  }

  /** Returns whether a row group should wait for {@link #tryReadPages}. Thread-safe. */
  boolean shouldDefer(Blob file, List<ByteRange> ranges) {
    Path path = findPath(file);
    return path != null
        && PageCacheFile.isSupported(path)
        && countBufferBytes(ranges) <= buffers.getBufferBytes()
        && remainingReadAheadCount.getAndUpdate(count -> Math.max(0, count - 1)) == 0;
  }

  private static @Nullable Path findPath(Blob file) {
    return BlobStores.findImmutablePath(file.location(), file.contentVersion());
  }

  private static long countBufferBytes(List<ByteRange> ranges) {
    long byteCount = LittleEndian.PADDING_BYTES;
    for (ByteRange range : ranges) {
      byteCount += range.length();
    }
    return byteCount;
  }

  /**
   * Returns the pages of sorted {@code ranges}, which are valid until the next call of this method
   * or {@link #close}, or null if they need I/O.
   */
  @Nullable Map<ByteRange, PageRun> tryReadPages(Blob file, List<ByteRange> ranges) {
    Path path = findPath(file);
    Map<ByteRange, PageRun> runs;
    try (PageCacheFile cachedFile = path == null ? null : PageCacheFile.tryOpen(path)) {
      runs = cachedFile == null ? null : tryReadRanges(ranges, cachedFile);
    }
    if (runs == null) {
      remainingReadAheadCount.set(READ_AHEAD_COUNT_AFTER_MISS);
    }
    return runs;
  }

  private @Nullable Map<ByteRange, PageRun> tryReadRanges(
      List<ByteRange> ranges, PageCacheFile reader) {
    int byteCount = (int) countBufferBytes(ranges);
    if (buffer == null && byteCount >= MIN_BUFFERED_BYTES) {
      buffer = buffers.takeBuffer();
    }
    byte[] bytes = buffer == null ? new byte[byteCount] : buffer;
    Map<ByteRange, PageRun> runs = new HashMap<>();
    int filledBytes = 0;
    int endOffset = 0;
    for (int i = 0; i < ranges.size(); i++) {
      ByteRange range = ranges.get(i);
      runs.put(range, new PageRun(bytes, endOffset, range.length(), range.firstRow()));
      endOffset += range.length();
      if (i + 1 == ranges.size() || ranges.get(i + 1).offset() != range.getEnd()) {
        int length = endOffset - filledBytes;
        if (!reader.tryRead(range.getEnd() - length, bytes, filledBytes, length)) {
          return null;
        }
        filledBytes = endOffset;
      }
    }
    return runs;
  }

  long getRetainedBytes() {
    return buffer == null ? 0 : buffer.length;
  }

  @Override
  public void close() {
    if (buffer != null) {
      buffers.returnBuffer(buffer);
      buffer = null;
    }
  }
}
