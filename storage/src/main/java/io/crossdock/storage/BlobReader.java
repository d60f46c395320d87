package io.crossdock.storage;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** Range reads of one object. Thread-safe. Opening an S3 object makes no request. */
public interface BlobReader extends AutoCloseable {
  /** Reads one range. If the transfer fails, it may be called again with a new stream. */
  @FunctionalInterface
  interface StreamConsumer {
    void consumeStream(InputStream input) throws IOException;
  }

  long getSizeBytes() throws IOException;

  /** Reads exactly {@code length} bytes from {@code position}, or throws. */
  void readFully(long position, byte[] destination, int offset, int length) throws IOException;

  /**
   * Passes exactly {@code length} bytes from {@code position} to {@code consumer}, or throws. A
   * remote object is read with one request and without a buffer of that length.
   */
  default void readStream(long position, int length, StreamConsumer consumer) throws IOException {
    byte[] bytes = new byte[length];
    readFully(position, bytes, 0, length);
    consumer.consumeStream(new ByteArrayInputStream(bytes));
  }

  /** Reads exactly {@code length} bytes of {@code input}, or throws {@link EOFException}. */
  static void readExactly(InputStream input, byte[] destination, int offset, int length)
      throws IOException {
    int count = input.readNBytes(destination, offset, length);
    if (count < length) {
      throw new EOFException("the stream ended after %d of %d bytes".formatted(count, length));
    }
  }

  @Override
  void close() throws IOException;
}
