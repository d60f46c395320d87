package io.crossdock.storage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Offers a small file to a consumer, and writes it to the store if it is large or is refused. */
final class BufferingWriter extends BlobWriter {
  private final BlobStore store;
  private final String location;
  private final int maxBytes;
  private final Predicate<byte[]> consumer;
  private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private @Nullable BlobWriter direct;
  private @Nullable Consumer<String> uploadListener;

  /** {@code consumer} returns whether it has taken the content. */
  BufferingWriter(BlobStore store, String location, int maxBytes, Predicate<byte[]> consumer) {
    this.store = store;
    this.location = location;
    this.maxBytes = maxBytes;
    this.consumer = consumer;
  }

  @Override
  public long getPosition() {
    return direct == null ? buffer.size() : direct.getPosition();
  }

  @Override
  public void setUploadListener(Consumer<String> listener) {
    uploadListener = listener;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    (getPosition() + length <= maxBytes ? buffer : openDirect()).write(bytes, offset, length);
  }

  @Override
  public void commit() throws IOException {
    if (direct != null || !consumer.test(buffer.toByteArray())) {
      openDirect().commit();
    }
  }

  @Override
  public void close() throws IOException {
    if (direct != null) {
      direct.close();
    }
  }

  private BlobWriter openDirect() throws IOException {
    if (direct == null) {
      direct = store.createWriter(location);
      if (uploadListener != null) {
        direct.setUploadListener(uploadListener);
      }
      buffer.writeTo(direct);
      buffer = new ByteArrayOutputStream();
    }
    return direct;
  }
}
