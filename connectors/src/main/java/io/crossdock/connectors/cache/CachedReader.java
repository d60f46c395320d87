package io.crossdock.connectors.cache;

import io.crossdock.storage.BlobReader;
import java.io.IOException;

/** Reads an object from the local disk cache only, so it never waits for the blob store. */
public final class CachedReader implements BlobReader {
  private final BlobCache cache;
  private final Blob blob;
  private volatile boolean hasMissed;

  public CachedReader(BlobCache cache, Blob blob) {
    this.cache = cache;
    this.blob = blob;
  }

  /** Returns whether a read has failed because its range was missing or corrupt. */
  public boolean hasMissed() {
    return hasMissed;
  }

  @Override
  public long getSizeBytes() {
    return blob.sizeBytes();
  }

  @Override
  public void readFully(long position, byte[] destination, int offset, int length)
      throws IOException {
    if (!cache.tryRead(blob, position, destination, offset, length)) {
      hasMissed = true;
      throw new IOException("%d bytes at position %d are not cached".formatted(length, position));
    }
  }

  @Override
  public void close() {}
}
