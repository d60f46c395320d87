package io.crossdock.connectors.parquet;

import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingDeque;

/** The arrays into which scans read their current row group. Thread-safe. */
final class ReadBuffers {
  /** Reading this much takes about one quantum. With its header, the array fits in 4 MiB. */
  private static final int MAX_BUFFER_BYTES = (4 << 20) - 64;

  private final int bufferBytes;
  private final Deque<byte[]> freeBuffers;

  /** Keeps at most {@code maxFreeBytes} of unused arrays. */
  ReadBuffers(long maxFreeBytes) {
    bufferBytes = Math.clamp(maxFreeBytes / 4, 1, MAX_BUFFER_BYTES);
    freeBuffers =
        new LinkedBlockingDeque<>(Math.clamp(maxFreeBytes / bufferBytes, 1, Integer.MAX_VALUE));
  }

  int getBufferBytes() {
    return bufferBytes;
  }

  /** Returns the most recently used array, which a CPU cache may still hold. */
  byte[] takeBuffer() {
    return Objects.requireNonNullElseGet(freeBuffers.pollFirst(), () -> new byte[bufferBytes]);
  }

  void returnBuffer(byte[] buffer) {
    freeBuffers.offerFirst(buffer);
  }
}
