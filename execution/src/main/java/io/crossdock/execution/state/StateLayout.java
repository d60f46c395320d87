package io.crossdock.execution.state;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The columns of a {@link StateStore}. Its keys are a window number, the view's other group keys
 * and, in a store of distinct values, the call's arguments. A <i>stored batch</i> is a state batch
 * with one more column, the location of each group's row; see {@link StateFile#encodeLocation}. Not
 * thread-safe.
 */
final class StateLayout implements StoredLayout {
  private static final int TARGET_BLOCK_BYTES = 4 << 10;
  private static final long KEY_GROUP_HASH_MASK = -1L << Integer.SIZE;

  private final int storeIndex;
  private final int groupKeyCount;
  private final List<DataType> keyTypes = new ArrayList<>();
  private final List<AggregateCall> calls;
  private final List<DataType> storedTypes = new ArrayList<>();
  private final VectorHasher hasher = new VectorHasher();
  private final LongVector hashes = new LongVector(DataType.BIGINT);
  private final LongVector valueHashes = new LongVector(DataType.BIGINT);

  StateLayout(
      int storeIndex,
      List<Column> groupKeys,
      List<DataType> valueTypes,
      List<AggregateCall> calls) {
    this.storeIndex = storeIndex;
    this.calls = calls;
    groupKeyCount = groupKeys.size();
    keyTypes.add(DataType.BIGINT);
    keyTypes.addAll(ColumnLayout.getTypes(groupKeys));
    keyTypes.addAll(valueTypes);
    storedTypes.addAll(keyTypes);
    calls.forEach(call -> storedTypes.addAll(AggregateRegistry.getStateTypes(call)));
    storedTypes.add(DataType.INTEGER);
  }

  @Override
  public int getTargetBlockBytes() {
    return TARGET_BLOCK_BYTES;
  }

  @Override
  public int getStoreIndex() {
    return storeIndex;
  }

  List<DataType> getKeyTypes() {
    return keyTypes;
  }

  @Override
  public List<DataType> getStoredTypes() {
    return storedTypes;
  }

  static int[] getLocations(RowBatch stored) {
    return ((IntVector) stored.columns().getLast()).getValues();
  }

  AggregationTable createTable(long maxBytes) {
    return new AggregationTable(keyTypes, calls, List.of(), maxBytes);
  }

  @Override
  public void computeStateKeys(RowBatch rows, KeyVector output) {
    int rowCount = rows.rowCount();
    hashes.reset(rowCount);
    long[] values = hashes.getValues();
    hasher.hashRows(rows.columns().subList(1, 1 + groupKeyCount), rowCount, values);
    if (hasValues()) {
      valueHashes.reset(rowCount);
      long[] lowerHalves = valueHashes.getValues();
      hasher.hashRows(rows.columns().subList(1, keyTypes.size()), rowCount, lowerHalves);
      for (int row = 0; row < rowCount; row++) {
        values[row] = addValueHash(values[row], lowerHalves[row]);
      }
    }
    for (int row = 0; row < rowCount; row++) {
      values[row] >>>= StateKey.HASH_SHIFT;
    }
    output.appendBatch(RowBatch.of(rowCount, rows.getColumn(0), hashes));
  }

  /** Returns {@link #computeStateKeys} as a function of one row. */
  IntFunction<StateKey> createKeyFunction(RowBatch rows) {
    ColumnVector windows = rows.getColumn(0);
    List<? extends ColumnVector> groupKeys = rows.columns().subList(1, 1 + groupKeyCount);
    List<? extends ColumnVector> allKeys = rows.columns().subList(1, keyTypes.size());
    return row -> {
      long hash = VectorHasher.hashRow(groupKeys, row);
      if (hasValues()) {
        hash = addValueHash(hash, VectorHasher.hashRow(allKeys, row));
      }
      return new StateKey(windows.getLong(row), hash >>> StateKey.HASH_SHIFT);
    };
  }

  private boolean hasValues() {
    return keyTypes.size() > 1 + groupKeyCount;
  }

  /** The upper half selects the key group, and the lower half spreads the values of a group. */
  private static long addValueHash(long groupHash, long valueHash) {
    return (groupHash & KEY_GROUP_HASH_MASK) | (valueHash >>> Integer.SIZE);
  }
}
