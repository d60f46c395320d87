package io.crossdock.parquet.read;

import io.crossdock.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/** Produces the values of one column of one row group, in ascending row order. Not thread-safe. */
public interface ColumnReader {
  /**
   * Returns {@code count} rows, valid until the next call. Rows that no call asks for are skipped,
   * without decoding where possible.
   *
   * @param firstRow an index in the row group that is after every row of earlier calls
   * @param selection ascending offsets from {@code firstRow}, or null for consecutive rows
   * @param count at least 1
   */
  ColumnVector readRows(int firstRow, int @Nullable [] selection, int count);
}
