package io.crossdock.execution.state;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.function.IntPredicate;

/** A list of {@link StateKey}s as two columns. Not thread-safe. */
final class KeyVector {
  static final List<Column> COLUMNS =
      List.of(new Column(0, "window", DataType.BIGINT), new Column(1, "hash", DataType.BIGINT));
  static final List<DataType> TYPES = ColumnLayout.getTypes(COLUMNS);

  private final LongVector windows = new LongVector(DataType.BIGINT);
  private final LongVector hashes = new LongVector(DataType.BIGINT);

  int getSize() {
    return windows.getSize();
  }

  StateKey getKey(int index) {
    return new StateKey(windows.getLong(index), hashes.getLong(index));
  }

  long getHash(int index) {
    return hashes.getLong(index);
  }

  long getHash(int index, StoredLayout layout) {
    return layout.getHash(windows.getLong(index), hashes.getLong(index));
  }

  boolean isBefore(int index, StateKey key) {
    return isBefore(index, key.window(), key.hash());
  }

  boolean isBefore(int index, KeyVector other, int otherIndex) {
    return isBefore(index, other.windows.getLong(otherIndex), other.hashes.getLong(otherIndex));
  }

  /** Requires that the keys are sorted. */
  int countKeysBefore(StateKey key) {
    return findPartitionPoint(0, getSize(), index -> isBefore(index, key));
  }

  /** Returns the end of the prefix of the indexes from {@code start} to {@code end} that match. */
  static int findPartitionPoint(int start, int end, IntPredicate isInPrefix) {
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isInPrefix.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  void appendKey(StateKey key) {
    windows.appendLong(key.window());
    hashes.appendLong(key.hash());
  }

  /** Appends a batch of {@link #COLUMNS}. */
  void appendBatch(RowBatch keys) {
    windows.appendRange(keys.getColumn(0), 0, keys.rowCount());
    hashes.appendRange(keys.getColumn(1), 0, keys.rowCount());
  }

  RowBatch getBatch() {
    return RowBatch.of(getSize(), windows, hashes);
  }

  void clear() {
    windows.clear();
    hashes.clear();
  }

  long getRetainedBytes() {
    return windows.getRetainedBytes() + hashes.getRetainedBytes();
  }

  private boolean isBefore(int index, long window, long hash) {
    long ownWindow = windows.getLong(index);
    return ownWindow == window ? hashes.getLong(index) < hash : ownWindow < window;
  }
}
