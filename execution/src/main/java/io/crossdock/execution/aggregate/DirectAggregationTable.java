package io.crossdock.execution.aggregate;

import io.crossdock.execution.hash.DirectKeyIndex;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one dense integer key, whose states the key addresses through a {@link
 * DirectKeyIndex}. A row misses the CPU cache once instead of twice, and no keys are stored.
 *
 * <p>It never holds NULL. After it has refused one key for lack of memory, it adds no further page,
 * so each key is either always accepted or always refused. Not thread-safe.
 */
final class DirectAggregationTable {
  /** The states of unused ids may make the table this large, relative to its groups. */
  private static final int MAX_BYTES_PER_GROUP = 256;

  private static final int MAX_STATE_BYTES = 48;

  private final DirectKeyIndex index = new DirectKeyIndex();
  private final AggregateSet aggregates;
  private final FlatVector outputKeys;
  private final long stateBytes;
  private final long maxBytes;
  private final OperatorMemory memory;
  private final long[] keys = new long[RowBatch.MAX_ROW_COUNT];
  private final boolean[] nullScratch = new boolean[RowBatch.MAX_ROW_COUNT];
  private final int[] ids = new int[RowBatch.MAX_ROW_COUNT];
  private int idCapacity;
  private boolean isClosed;

  /** The caller releases {@code memory}. */
  DirectAggregationTable(
      DataType keyType,
      List<AggregateCall> calls,
      List<Column> inputColumns,
      OperatorMemory memory,
      long maxBytes) {
    this.memory = memory;
    aggregates = new AggregateSet(calls, inputColumns);
    this.maxBytes = maxBytes;
    outputKeys = FlatVector.create(keyType);
    aggregates.ensureGroupCount(RowBatch.MAX_ROW_COUNT);
    stateBytes = Math.max(1, aggregates.getRetainedBytes() / RowBatch.MAX_ROW_COUNT);
  }

  /** The states must have a fixed size, and be transferable from another table. */
  static boolean isSupported(List<DataType> keyTypes, List<AggregateCall> calls) {
    return keyTypes.size() == 1
        && keyTypes.getFirst().hasExactEquality()
        && (keyTypes.getFirst().getPhysicalType() == PhysicalType.INT
            || keyTypes.getFirst().getPhysicalType() == PhysicalType.LONG)
        && calls.stream()
            .allMatch(call ->
                !call.isDistinct()
                    && AggregateRegistry.resolve(call).isMergeable()
                    && AggregateRegistry.getStateTypes(call).stream()
                        .noneMatch(type ->
                            type.isNested() || type.getPhysicalType() == PhysicalType.BYTES));
  }

  /**
   * Adds the pages of {@code distinctKeys} to an empty table. Returns false, after which the table
   * is unusable, if they need more than half of its limits.
   */
  boolean tryAddPages(FlatVector distinctKeys) {
    long maxIdCount = getMaxIdCount(distinctKeys.getSize()) / 2;
    for (int row = 0; row < distinctKeys.getSize(); row++) {
      if (!distinctKeys.isNull(row) && index.addKey(distinctKeys.getLong(row), maxIdCount) < 0) {
        return false;
      }
    }
    return tryGrow(index.getIdCount());
  }

  /** The table cannot spill, so it reserves its memory before it allocates it. */
  private boolean tryGrow(long newIdCapacity) {
    long newBytes = Math.max(newIdCapacity, 2L * idCapacity) * stateBytes;
    if (newIdCapacity <= idCapacity || !memory.tryReserve(getRetainedBytes() + newBytes)) {
      return false;
    }
    idCapacity = (int) newIdCapacity;
    aggregates.ensureGroupCount(idCapacity);
    memory.forceReserve(getRetainedBytes());
    return true;
  }

  private long getMaxIdCount(long groupCount) {
    return stateBytes > MAX_STATE_BYTES
        ? 0
        : Math.min(maxBytes, 2 * MAX_BYTES_PER_GROUP * groupCount) / stateBytes;
  }

  /**
   * Returns the id of each row, negative if the table refuses its key. Valid until the next call.
   */
  int[] findIds(ColumnVector key, int rowCount, boolean addsPages) {
    long[] values = IntegerColumns.readValues(key, rowCount, keys);
    boolean[] nulls = IntegerColumns.readNulls(key, rowCount, nullScratch);
    if (!index.findIds(values, rowCount, ids) && addsPages && !isClosed) {
      addPages(values, nulls, rowCount);
    }
    for (int row = 0; nulls != null && row < rowCount; row++) {
      ids[row] = nulls[row] ? -1 : ids[row];
    }
    return ids;
  }

  private void addPages(long[] values, boolean @Nullable [] nulls, int rowCount) {
    long maxIdCount = getMaxIdCount((long) getGroupCount() + rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (ids[row] < 0 && (nulls == null || !nulls[row])) {
        ids[row] = index.addKey(values[row], isClosed ? 0 : idCapacity);
        if (ids[row] < 0 && !isClosed && tryGrow(Math.min(maxIdCount, 2L * idCapacity))) {
          ids[row] = index.addKey(values[row], idCapacity);
        }
        isClosed |= ids[row] < 0;
      }
    }
  }

  void addRows(int[] groupIds, RowBatch batch) {
    index.markUsed(groupIds, batch.rowCount());
    aggregates.addRows(groupIds, batch);
  }

  /** {@code states} has the key and then the states of the calls. */
  void mergeStates(int[] groupIds, RowBatch states) {
    index.markUsed(groupIds, states.rowCount());
    aggregates.mergeStates(
        groupIds, states.columns().subList(1, states.columns().size()), states.rowCount());
  }

  /**
   * Returns the next groups in key order, or null after the last. No row may be added afterwards.
   */
  @Nullable RowBatch drainGroups(boolean outputsStates) {
    int count = index.readKeys(keys, ids);
    if (count == 0) {
      return null;
    }
    IntegerColumns.writeValues(keys, count, outputKeys);
    List<ColumnVector> columns = new ArrayList<>(List.of(outputKeys));
    columns.addAll(
        outputsStates ? aggregates.readStates(ids, count) : aggregates.readResults(ids, count));
    return new RowBatch(columns, count);
  }

  int getGroupCount() {
    return index.getKeyCount();
  }

  private long getRetainedBytes() {
    return index.getRetainedBytes() + aggregates.getRetainedBytes();
  }
}
