package io.crossdock.exchange;

import io.crossdock.storage.BlobReader;
import io.crossdock.storage.BlobStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One copy of a sealed segment: in the local store, in the blob store or inline. */
abstract class SegmentContents {
  private volatile @Nullable SegmentIndex index;

  /** Returns a range of the segment if it is in memory, and otherwise null. Never blocks. */
  abstract @Nullable ByteBuffer readCached(long position, int length);

  abstract BlobReader openReader() throws IOException;

  final @Nullable SegmentIndex getCachedIndex() {
    return index;
  }

  final void setIndex(SegmentIndex index) {
    this.index = index;
  }

  /** Returns the index, and blocks to read it on first use. */
  final SegmentIndex loadIndex() throws IOException {
    SegmentIndex loaded = index;
    if (loaded == null) {
      try (BlobReader reader = openReader()) {
        loaded = SegmentIndex.read(reader);
      }
      index = loaded;
    }
    return loaded;
  }

  /** A segment in the blob store. */
  static final class Blob extends SegmentContents {
    private final BlobStore blobStore;
    private final String location;

    Blob(BlobStore blobStore, String location) {
      this.blobStore = blobStore;
      this.location = location;
    }

    @Override
    @Nullable ByteBuffer readCached(long position, int length) {
      return null;
    }

    @Override
    BlobReader openReader() throws IOException {
      return blobStore.openReader(location);
    }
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
