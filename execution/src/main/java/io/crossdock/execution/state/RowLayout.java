package io.crossdock.execution.state;

import io.crossdock.execution.sort.SortTerm;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a {@link RowStore}. A stored row has its values, its weight, the two parts of its
 * {@link StateKey}, and its location. The upper bits of the hash are those of the key, so the rows
 * of a key are adjacent. The lower bits cover the other columns, so equal rows are adjacent too,
 * and a key can be read in parts.
 *
 * @param timeIndex the column that is the {@link StateKey#window}, or -1 if that is 0
 * @param order sorts the rows of each key. Its prefix is then stored instead of the window, and the
 *     {@link StateKey} has the bits of the key's hash, of the prefix and of the row's hash, in this
 *     order
 */
record RowLayout(
    int storeIndex,
    List<DataType> types,
    List<Integer> keyIndexes,
    int timeIndex,
    @Nullable SortTerm order)
    implements StoredLayout {
  private static final int ROW_HASH_BITS = 22;
  private static final int KEY_HASH_BITS = Long.SIZE - StateKey.HASH_SHIFT - ROW_HASH_BITS;

  /** The bits of a hash that differ among the rows of a key. */
  static final long ROW_HASH_MASK = (1L << ROW_HASH_BITS) - 1;

  private static final int TARGET_BLOCK_BYTES = 16 << 10;

  /** Returns the layout of rows that are only compared with each other. */
  static RowLayout ofWholeRows(List<DataType> types) {
    return new RowLayout(0, types, KeyedInput.listHashableIndexes(types), -1, null);
  }

  RowLayout withStoreIndex(int index) {
    return new RowLayout(index, types, keyIndexes, timeIndex, order);
  }

  /** Returns the least hash of the key that has {@code hash}. */
  static long getKeyHash(long hash) {
    return hash & ~ROW_HASH_MASK;
  }

  @Override
  public int getStoreIndex() {
    return storeIndex;
  }

  /** Returns the types of the values and the weight. */
  List<DataType> getWeightedTypes() {
    return getStoredTypes().subList(0, types.size() + 1);
  }

  @Override
  public List<DataType> getStoredTypes() {
    return Stream.concat(
            types.stream(),
            Stream.of(DataType.BIGINT, DataType.BIGINT, DataType.BIGINT, DataType.INTEGER))
        .toList();
  }

  @Override
  public int getTargetBlockBytes() {
    return TARGET_BLOCK_BYTES;
  }

  @Override
  public void computeStateKeys(RowBatch stored, KeyVector output) {
    output.appendBatch(getStateKeys(stored));
  }

  @Override
  public long getHash(long window, long hash) {
    return order == null
        ? hash
        : getKeyHash((window ^ Long.MIN_VALUE) >>> StateKey.HASH_SHIFT) | (hash & ROW_HASH_MASK);
  }

  long getHash(StateKey key) {
    return getHash(key.window(), key.hash());
  }

  RowBatch getStateKeys(RowBatch stored) {
    if (order == null) {
      return new RowBatch(
          stored.columns().subList(types.size() + 1, types.size() + 3), stored.rowCount());
    }
    KeyVector keys = new KeyVector();
    long[] prefixes = getPrefixes(stored);
    long[] hashes = getHashes(stored);
    for (int row = 0; row < stored.rowCount(); row++) {
      keys.appendKey(createKey(prefixes[row], hashes[row]));
    }
    return keys.getBatch();
  }

  /** Returns the position of a row with these stored values. */
  StateKey createKey(long prefix, long hash) {
    if (order == null) {
      return new StateKey(prefix, hash);
    }
    long bits = prefix ^ Long.MIN_VALUE;
    return new StateKey(
        ((getKeyHash(hash) << StateKey.HASH_SHIFT) | (bits >>> KEY_HASH_BITS)) ^ Long.MIN_VALUE,
        ((bits & ((1L << KEY_HASH_BITS) - 1)) << ROW_HASH_BITS) | (hash & ROW_HASH_MASK));
  }

  /** Requires an {@link #order}. */
  static long getPrefix(StateKey key) {
    return ((key.window() << KEY_HASH_BITS) + (key.hash() >>> ROW_HASH_BITS)) ^ Long.MIN_VALUE;
  }

  /** Requires that {@code stored} is sorted. */
  int countRowsBefore(RowBatch stored, StateKey key) {
    long[] prefixes = getPrefixes(stored);
    long[] hashes = getHashes(stored);
    return KeyVector.findPartitionPoint(
        0, stored.rowCount(), row -> createKey(prefixes[row], hashes[row]).isBefore(key));
  }

  long[] getPrefixes(RowBatch stored) {
    return ((LongVector) stored.getColumn(types.size() + 1)).getValues();
  }

  long[] getHashes(RowBatch stored) {
    return ((LongVector) stored.getColumn(types.size() + 2)).getValues();
  }
}
