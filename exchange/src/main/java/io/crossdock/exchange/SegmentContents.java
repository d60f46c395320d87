package io.crossdock.exchange;

import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.PageCacheFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One copy of a sealed segment: in the local store, in the blob store or inline. */
abstract class SegmentContents {
  private volatile @Nullable SegmentIndex index;
  private volatile @Nullable IndexSummary summary;

  /** Returns a range of the segment if it is in memory, and otherwise null. Never blocks. */
  abstract @Nullable ByteBuffer readCached(long position, int length);

  abstract BlobReader openReader() throws IOException;

  /** Returns null unless the segment is a local file that can be opened without blocking. */
  @Nullable PageCacheFile tryOpenFile() {
    return null;
  }

  final @Nullable SegmentIndex getCachedIndex() {
    return index;
  }

  final void setIndex(@Nullable SegmentIndex index) {
    this.index = index;
  }

  /** Keeps an index that was read from the segment, for later reads. */
  void cacheIndex(SegmentIndex loaded) {
    index = loaded;
  }

  /** Prepares for reads without a cached index. */
  final void summarizeIndex(SegmentIndex fullIndex, long sizeBytes) {
    summary = new IndexSummary(fullIndex, sizeBytes);
  }

  /** Like {@link #loadIndex}, but the result may lack the frames of other partitions. */
  final SegmentIndex loadIndexRange(int firstPartition, int endPartition) throws IOException {
    IndexSummary currentSummary = summary;
    if (index != null || currentSummary == null) {
      return loadIndex();
    }
    try (BlobReader reader = openReader()) {
      return currentSummary.readRange(reader, firstPartition, endPartition);
    }
  }

  /** Returns the index, and blocks to read it unless it is cached. */
  final SegmentIndex loadIndex() throws IOException {
    SegmentIndex loaded = index;
    if (loaded == null) {
      try (BlobReader reader = openReader()) {
        loaded = SegmentIndex.read(reader);
      }
      cacheIndex(loaded);
    }
    return loaded;
  }

  /**
   * A segment in the blob store, for one reader. A request is slow, so the first one reads the end
   * of the object, which holds the index and all of a small segment.
   */
  static final class Blob extends SegmentContents implements BlobReader {
    private static final int TAIL_BYTES = 256 << 10;

    private final BlobStore blobStore;
    private final String location;
    private byte[] tail = new byte[0];
    private long tailPosition = -1;

    Blob(BlobStore blobStore, String location) {
      this.blobStore = blobStore;
      this.location = location;
    }

    @Override
    @Nullable ByteBuffer readCached(long position, int length) {
      return tailPosition >= 0 && position >= tailPosition
          ? ByteBuffer.wrap(tail, (int) (position - tailPosition), length)
          : null;
    }

    @Override
    BlobReader openReader() throws IOException {
      if (tailPosition < 0) {
        try (BlobReader reader = blobStore.openReader(location)) {
          long sizeBytes = reader.getSizeBytes();
          tail = new byte[(int) Math.min(sizeBytes, TAIL_BYTES)];
          reader.readFully(sizeBytes - tail.length, tail, 0, tail.length);
          tailPosition = sizeBytes - tail.length;
        }
      }
      return this;
    }

    @Override
    public long getSizeBytes() {
      return tailPosition + tail.length;
    }

    @Override
    public void readFully(long position, byte[] destination, int offset, int length)
        throws IOException {
      ByteBuffer cached = readCached(position, length);
      if (cached != null) {
        cached.get(destination, offset, length);
        return;
      }
      try (BlobReader reader = blobStore.openReader(location)) {
        reader.readFully(position, destination, offset, length);
      }
    }

    @Override
    public void close() {}
  }

  /** A segment that arrived in a message. */
  static final class Inline extends SegmentContents implements BlobReader {
    private final byte[] bytes;

    Inline(byte[] bytes) throws IOException {
      this.bytes = bytes;
      loadIndex();
    }

    @Override
    ByteBuffer readCached(long position, int length) {
      return ByteBuffer.wrap(bytes, (int) position, length);
    }

    @Override
    BlobReader openReader() {
      return this;
    }

    @Override
    public long getSizeBytes() {
      return bytes.length;
    }

    @Override
    public void readFully(long position, byte[] destination, int offset, int length) {
      System.arraycopy(bytes, (int) position, destination, offset, length);
    }

    @Override
    public void close() {}
  }
}
