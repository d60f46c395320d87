package io.crossdock.connectors.cache;

import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Stores consecutive bytes of an object in the disk cache. Not thread-safe. The methods block. */
final class PageWriter extends OutputStream {
  private static final int BUFFER_BYTES = 8 * Pages.PAGE_BYTES;

  private final DiskCache disk;
  private final Blob blob;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private long bufferPosition;

  /** {@code position} is the start of a page. */
  PageWriter(DiskCache disk, Blob blob, long position) {
    this.disk = disk;
    this.blob = blob;
    bufferPosition = position;
  }

  long getPosition() {
    return bufferPosition + buffer.position();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, buffer.remaining());
      buffer.put(bytes, offset + done, count);
      done += count;
      if (!buffer.hasRemaining()) {
        storeBuffer();
      }
    }
  }

  /** Requires that the position is the end of a page or of the object. */
  void storeBuffer() {
    disk.writePages(blob, bufferPosition, buffer.array(), 0, buffer.position());
    bufferPosition = getPosition();
    buffer.clear();
  }
}
