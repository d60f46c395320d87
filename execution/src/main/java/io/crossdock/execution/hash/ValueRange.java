package io.crossdock.execution.hash;

import org.jspecify.annotations.Nullable;

/** The minimum and maximum of the integers seen so far. */
public final class ValueRange {
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;

  /** Extends the range to the first {@code count} values that are not NULL. */
  public void addValues(long[] values, boolean @Nullable [] nulls, int count) {
    long low = min;
    long high = max;
    if (nulls == null) {
      for (int i = 0; i < count; i++) {
        low = Math.min(low, values[i]);
        high = Math.max(high, values[i]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        if (!nulls[i]) {
          low = Math.min(low, values[i]);
          high = Math.max(high, values[i]);
        }
      }
    }
    min = low;
    max = high;
  }

  public boolean isEmpty() {
    return min > max;
  }

  public long getMin() {
    return min;
  }

  public long getMax() {
    return max;
  }

  /** Returns the number of integers in the range, at most {@link Long#MAX_VALUE}. */
  public long getSize() {
    if (isEmpty()) {
      return 0;
    }
    long size = max - min + 1;
    return size <= 0 ? Long.MAX_VALUE : size;
  }

  void clear() {
    min = Long.MAX_VALUE;
    max = Long.MIN_VALUE;
  }
}
