package io.crossdock.execution.window;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;

/**
 * The first values of a spilled partition, which {@code nth_value} reads after their rows are
 * dropped.
 */
final class LeadingValues {
  /** By ordinal, which starts at 1. Index 0 is NULL. */
  final FlatVector values;

  private final LongVector positions = new LongVector(DataType.BIGINT);
  private final boolean ignoresNulls;
  private long nextPosition;

  LeadingValues(DataType type, boolean ignoresNulls) {
    values = FlatVector.create(type);
    values.appendNull();
    this.ignoresNulls = ignoresNulls;
  }

  int getCount() {
    return positions.getSize();
  }

  /**
   * Adds the rows of {@code column} that no earlier call has seen, up to {@code maxCount} in all.
   */
  void addValues(ColumnVector column, long firstPosition, int rowCount, long maxCount) {
    for (; nextPosition < firstPosition + rowCount && getCount() < maxCount; nextPosition++) {
      int row = (int) (nextPosition - firstPosition);
      if (!(ignoresNulls && column.isNull(row))) {
        values.appendRow(column, row);
        positions.appendLong(nextPosition);
      }
    }
  }

  /**
   * Returns the index in {@link #values} of the result in a frame that ends before {@code
   * endPosition}.
   */
  int findIndex(long ordinal, long endPosition) {
    return ordinal <= getCount() && positions.getLong((int) ordinal - 1) < endPosition
        ? (int) ordinal
        : 0;
  }

  long getRetainedBytes() {
    return values.getRetainedBytes() + positions.getRetainedBytes();
  }
}
