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
}
