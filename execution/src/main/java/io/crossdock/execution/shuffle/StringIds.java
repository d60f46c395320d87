package io.crossdock.execution.shuffle;

import io.crossdock.execution.hash.ValueInterner;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;

/**
 * Replaces the values of a dictionary-encoded string column by ids while its rows are buffered, so
 * that the strings are neither copied nor hashed per row.
 */
final class StringIds {
  private static final int MAX_VALUE_COUNT = 4096;
  private static final int MAX_VALUE_BYTES = 1 << 19;

  private final ValueInterner interner;
  private final DictionaryVector values;

  StringIds(DataType type) {
    interner = new ValueInterner(type);
    values = new DictionaryVector(type);
  }

  /** Returns the id of each row, in a vector that the next call reuses. */
  IntVector internValues(ColumnVector column, int rowCount) {
    return interner.internValues(column, rowCount, true);
  }

  /** Returns true if the column has too many values to continue. */
  boolean isFull() {
    return interner.exceedsSize(MAX_VALUE_COUNT, MAX_VALUE_BYTES);
  }

  /**
   * Returns the values of {@code ids}, valid until the next call. The dictionary still grows, so
   * the caller must not cache results by its identity.
   */
  ColumnVector resolveIds(FlatVector ids) {
    int[] indexes = values.reset(interner.getValues(), ids.getSize());
    System.arraycopy(((IntVector) ids).getValues(), 0, indexes, 0, ids.getSize());
    return values;
  }
}
