package io.crossdock.execution.join;

import io.crossdock.execution.hash.ColumnStore;
import io.crossdock.execution.hash.GroupTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The finished build side of a join: its rows and an index on its keys. Immutable, so any number of
 * threads can probe it.
 */
public final class JoinTable {
  final GroupTable keys;

  /**
   * The build input's columns; null if the join does not read one. In a LEFT or FULL join, row
   * {@link #rowCount} is all NULL.
   */
  final @Nullable ColumnStore[] columns;

  final int rowCount;

  /** The rows grouped by key id, or null if each key id is its only row. */
  final @Nullable RowIndex rowIndex;

  /** Null unless the filter has a {@link RangeCondition} and the keys have many rows each. */
  final @Nullable RangeIndex rangeIndex;

  /** For a MARK join, whether a row has NULL in a key that does not match NULL. */
  final boolean hasNullKey;

  /** Null unless {@link JoinSemantics#testsNullKeyPairs}. */
  final @Nullable PartialKeyIndex partialKeys;

  /** For a semi or mark join without a filter, the bitmap of its only key, if there is one. */
  final @Nullable KeySummary exactKeys;

  private final List<RuntimeFilter> runtimeFilters;

  /**
   * The rows of key {@code k} are {@code rows[offsets[k]]} up to {@code rows[offsets[k + 1]]},
   * exclusive.
   */
  record RowIndex(int[] offsets, int[] rows) {}

  JoinTable(
      GroupTable keys,
      @Nullable ColumnStore[] columns,
      int rowCount,
      @Nullable RowIndex rowIndex,
      @Nullable RangeIndex rangeIndex,
      boolean hasNullKey,
      @Nullable PartialKeyIndex partialKeys,
      @Nullable KeySummary exactKeys,
      List<RuntimeFilter> runtimeFilters) {
    this.exactKeys = exactKeys;
    this.keys = keys;
    this.columns = columns;
    this.rowCount = rowCount;
    this.rowIndex = rowIndex;
    this.rangeIndex = rangeIndex;
    this.hasNullKey = hasNullKey;
    this.partialKeys = partialKeys;
    this.runtimeFilters = runtimeFilters;
  }

  public int getRowCount() {
    return rowCount;
  }

  /**
   * Returns filters on the probe side's key columns; none if the join returns unmatched probe rows.
   */
  public List<RuntimeFilter> getRuntimeFilters() {
    return runtimeFilters;
  }

  long getRetainedBytes() {
    long byteCount =
        keys.getRetainedBytes() + (partialKeys == null ? 0 : partialKeys.getRetainedBytes());
    byteCount += rangeIndex == null ? 0 : rangeIndex.getRetainedBytes();
    for (ColumnStore column : columns) {
      byteCount += column == null ? 0 : column.getRetainedBytes();
    }
    byteCount += exactKeys != null && runtimeFilters.isEmpty() ? exactKeys.getRetainedBytes() : 0;
    for (RuntimeFilter filter : runtimeFilters) {
      byteCount += filter.keys().getRetainedBytes();
    }
    return byteCount
        + (rowIndex == null
            ? 0
            : ((long) rowIndex.offsets.length + rowIndex.rows.length) * Integer.BYTES);
  }
}
