package io.crossdock.connectors.cache;

import io.crossdock.storage.BlobReader;
import java.io.IOException;

/** Reads {@code blob} from {@code cache}, and a missing or corrupt range from {@code remote}. */
public record CachedReader(BlobCache cache, Blob blob, BlobReader remote) implements BlobReader {
  @Override
  public long getSizeBytes() {
    return blob.sizeBytes();
  }

  @Override
  public void readFully(long position, byte[] destination, int offset, int length)
      throws IOException {
    if (!cache.tryRead(blob, position, destination, offset, length)) {
      remote.readFully(position, destination, offset, length);
    }
  }

  @Override
  public void close() throws IOException {
    remote.close();
  }
}
