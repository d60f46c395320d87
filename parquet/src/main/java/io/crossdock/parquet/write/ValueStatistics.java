package io.crossdock.parquet.write;

import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.BytesValue;
import io.crossdock.vector.ValueOrder;
import java.util.Arrays;

/**
 * The statistics of a page, chunk or file. The bounds exclude NaN, and are NULL if no other value
 * exists.
 */
record ValueStatistics(ScalarValue min, ScalarValue max, long nullCount, long nanCount) {
  static final ValueStatistics EMPTY =
      new ValueStatistics(ScalarValue.ofNull(), ScalarValue.ofNull(), 0, 0);

  private static final int TRUNCATED_BOUND_BYTES = 48;
  private static final int MAX_BOUND_BYTES = 1024;

  ValueStatistics merge(DataType columnType, ValueStatistics other) {
    // Parquet and Iceberg order all strings by their bytes.
    DataType type = columnType.hasCustomStringOrder() ? DataType.TEXT : columnType;
    boolean hasOtherMin =
        min.isNull() || (!other.min.isNull() && ValueOrder.compareValues(type, other.min, min) < 0);
    boolean hasOtherMax =
        max.isNull() || (!other.max.isNull() && ValueOrder.compareValues(type, other.max, max) > 0);
    return new ValueStatistics(
        hasOtherMin ? other.min : min,
        hasOtherMax ? other.max : max,
        nullCount + other.nullCount,
        nanCount + other.nanCount);
  }

  /** Returns {@link #min}, or a prefix of it that ends at a UTF-8 character boundary. */
  ScalarValue getLowerBound() {
    if (!(min instanceof BytesValue(byte[] bytes)) || bytes.length <= TRUNCATED_BOUND_BYTES) {
      return min;
    }
    int length = TRUNCATED_BOUND_BYTES;
    while (length > 0 && (bytes[length] & 0xC0) == 0x80) {
      length--;
    }
    return new BytesValue(Arrays.copyOf(bytes, length));
  }

  /** Returns {@link #max}, a shorter value above it that is still valid UTF-8, or NULL. */
  ScalarValue getUpperBound() {
    if (!(max instanceof BytesValue(byte[] bytes)) || bytes.length <= TRUNCATED_BOUND_BYTES) {
      return max;
    }
    for (int index = TRUNCATED_BOUND_BYTES - 1; index >= 0; index--) {
      if (bytes[index] >= 0 && bytes[index] < Byte.MAX_VALUE) {
        byte[] bound = Arrays.copyOf(bytes, index + 1);
        bound[index]++;
        return new BytesValue(bound);
      }
    }
    return bytes.length <= MAX_BOUND_BYTES ? max : ScalarValue.ofNull();
  }
}
