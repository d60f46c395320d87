package io.crossdock.master.statement.query;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.memory.HeapGuard;
import java.util.concurrent.atomic.AtomicLong;

/** One open result's share of the heap, which it keeps for as long as its client does not read. */
final class ResultMemory {
  private static final long LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 2;

  /** A smaller result is never refused, so that an operator can find and end the others. */
  private static final long SMALL_RESULT_BYTES = 256 << 10;

  /**
   * Kept free for other statements. The estimates omit the encoded copy of a wide row, and other
   * consumers can have filled the other half of the heap.
   */
  private static final long HEADROOM_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  private long usedBytes;

  /** Fails with 53200 if the result grows, and the results of this process exceed their limit. */
  void setUsedBytes(long byteCount) {
    long addedBytes = byteCount - usedBytes;
    usedBytes = byteCount;
    long totalBytes = TOTAL_BYTES.addAndGet(addedBytes);
    if (addedBytes <= 0 || byteCount <= SMALL_RESULT_BYTES) {
      return;
    }
    if (totalBytes > LIMIT_BYTES) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the open results of this master exceed %d bytes; close cursors, or read results to their end"
              .formatted(LIMIT_BYTES));
    }
    if (totalBytes > LIMIT_BYTES / 4 && !HeapGuard.hasHeadroom(HEADROOM_BYTES)) {
      throw new QueryException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the open results of this master take %d bytes of a nearly full heap; close cursors, or read results to their end"
              .formatted(totalBytes));
    }
  }
}
