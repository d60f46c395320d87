package io.crossdock.formats;

import io.crossdock.vector.RowBatch;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads one file as batches. Blocks. */
public interface BatchReader {
  /** A batch ends after this much text, so that wide rows do not exhaust the heap. */
  int MAX_BATCH_CHARS = 4 << 20;

  /** Returns null at the end. The batch has all columns, and is valid until the next call. */
  @Nullable RowBatch readBatch() throws IOException;

  /**
   * Like {@link #readBatch}, but never blocks. Returns null if the next record is not buffered, or
   * only that method can read it or report its error.
   */
  default @Nullable RowBatch readBufferedBatch() throws IOException {
    return null;
  }
}
