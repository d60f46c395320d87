package io.crossdock.worker.derived;

import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.ByteSink;
import java.util.List;

/** Turns rows into the bytes of an entry. Each call does bounded work. Not thread-safe. */
interface EntryEncoder {
  void appendBatch(RowBatch batch);

  /** Called after the last batch until it returns true. */
  boolean finishNextPart();

  /** Returns the next bytes of the entry, possibly none. */
  List<ByteSink> takeOutput();

  long getRetainedBytes();
}
