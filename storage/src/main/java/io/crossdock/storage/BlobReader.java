package io.crossdock.storage;

import java.io.IOException;

/** Range reads of one object. Thread-safe. Opening an S3 object makes no request. */
public interface BlobReader extends AutoCloseable {
  long getSizeBytes() throws IOException;

  /** Reads exactly {@code length} bytes from {@code position}, or throws. */
  void readFully(long position, byte[] destination, int offset, int length) throws IOException;

  @Override
  void close() throws IOException;
}
