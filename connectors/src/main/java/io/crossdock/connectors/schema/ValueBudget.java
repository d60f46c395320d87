package io.crossdock.connectors.schema;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/**
 * Bounds the heap of one {@linkplain MessageJson message value}. The message's size does not,
 * because a field can take no bytes in it. Not thread-safe.
 */
final class ValueBudget {
  private static final int MAX_MEBIBYTES = 64;

  /** A boxed value with its entry in a list or map. The bytes of a string are in the message. */
  private static final int VALUE_BYTES = 56;

  /** An empty map with its hash table. */
  private static final int COLLECTION_BYTES = 136;

  private long remainingBytes = (long) MAX_MEBIBYTES << 20;

  void reserveValue() {
    reserveBytes(VALUE_BYTES);
  }

  void reserveCollection() {
    reserveBytes(COLLECTION_BYTES);
  }

  static QueryException createTooLarge(int maxMebibytes, String formName) {
    return new QueryException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the message is too large: its declared fields exceed %d MB %s"
            .formatted(maxMebibytes, formName));
  }

  private void reserveBytes(int byteCount) {
    remainingBytes -= byteCount;
    if (remainingBytes < 0) {
      throw createTooLarge(MAX_MEBIBYTES, "in memory");
    }
  }
}
