package io.crossdock.execution.state;

import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.stream.Stream;

/**
 * The columns of a {@link RowStore}. A stored row has its values, its weight, the two parts of its
 * {@link StateKey}, and its location. The upper bits of the hash are those of the key, so the rows
 * of a key are adjacent. The lower bits cover the other columns, so equal rows are adjacent too,
 * and a key can be read in parts.
 *
 * @param timeIndex the column that is the {@link StateKey#window}, or -1 if that is 0
 */
record RowLayout(int storeIndex, List<DataType> types, List<Integer> keyIndexes, int timeIndex)
    implements StoredLayout {
  /** The bits of a hash that differ among the rows of a key. */
  static final long ROW_HASH_MASK = (1L << 22) - 1;

  private static final int TARGET_BLOCK_BYTES = 16 << 10;

  /** Returns the layout of rows that are only compared with each other. */
  static RowLayout ofWholeRows(List<DataType> types) {
    return new RowLayout(0, types, KeyedInput.listHashableIndexes(types), -1);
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

  RowBatch getStateKeys(RowBatch stored) {
    return new RowBatch(
        stored.columns().subList(types.size() + 1, types.size() + 3), stored.rowCount());
  }

  long[] getHashes(RowBatch stored) {
    return ((LongVector) stored.getColumn(types.size() + 2)).getValues();
  }
}
