package io.crossdock.metastore.garbage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads the batches of staged files. */
public interface BatchReader {
  /** Returns null only if every master has answered that it lacks the batch. Blocks. */
  byte @Nullable [] readBatch(BatchId id) throws IOException;
}
