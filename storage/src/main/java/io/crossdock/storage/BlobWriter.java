package io.crossdock.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;

/** A streamed write of one object. {@code close} without {@link #commit} discards the bytes. */
public abstract class BlobWriter extends OutputStream {
  /** Returns the number of bytes written so far. */
  public abstract long getPosition();

  /** Makes the whole object visible and durable, replacing any object at the same location. */
  public abstract void commit() throws IOException;

  /**
   * Passes {@code listener} the id for {@link BlobStore#abortUpload}, once a failure of this
   * process would leave data behind. Call it before the first write.
   */
  public abstract void setUploadListener(Consumer<String> listener);

  @Override
  public final void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public abstract void write(byte[] bytes, int offset, int length) throws IOException;
}
