package io.crossdock.execution.aggregate;

import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.hash.PagedIndex;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one dense integer key, whose states the key addresses through a {@link PagedIndex}.
 * A row misses the CPU cache once instead of twice, and no keys are stored.
 *
 * <p>It never holds NULL. After it has refused one key for lack of memory, it adds no further page,
 * so each key is either always accepted or always refused. Not thread-safe.
 */
final class DirectAggregationTable {
  /** The states of unused ids may make the table this large, relative to its groups. */
  private static final int MAX_BYTES_PER_GROUP = 256;

  private static final int MAX_STATE_BYTES = 48;

  /** A table may always grow to the size for this many groups. */
  private static final int MIN_BUDGETED_GROUP_COUNT = 1 << 15;

  private static final int PAGE_SIZE = 1 << PagedIndex.PAGE_BITS;
  private static final int SAMPLED_ID_COUNT = 256;
  private static final int MIN_ROWS_PER_SAMPLE = 1 << 15;

  private final PagedIndex index = new PagedIndex();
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

  /** An id is a group if its bit is set, or if it has a state word other than 0. */
  private long[] usedBits = new long[0];

  private final long[] pageBits = new long[PAGE_SIZE];
  private long sampledGroupCount;
  private long rowsSinceSample;
  private int nextDrainedId;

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
  boolean tryAddPages(FlatVector distinctKeys, int expectedIdCount) {
    long maxIdCount = getMaxIdCount(distinctKeys.getSize()) / 2;
    for (int row = 0; row < distinctKeys.getSize(); row++) {
      if (!distinctKeys.isNull(row)
          && index.addValue(distinctKeys.getLong(row)) + PAGE_SIZE > maxIdCount) {
        return false;
      }
    }
    long preferredIdCount =
        Math.min(
            expectedIdCount * 9L / 8,
            getMaxIdCount((long) distinctKeys.getSize() + MIN_BUDGETED_GROUP_COUNT));
    return tryGrow(Math.max(preferredIdCount & -PAGE_SIZE, index.getCodeCount()))
        || tryGrow(index.getCodeCount());
  }

  int getIdCount() {
    return index.getCodeCount();
  }

  /** The table cannot spill, so it reserves its memory before it allocates it. */
  private boolean tryGrow(long newIdCapacity) {
    long newBytes = Math.max(newIdCapacity, 2L * idCapacity) * stateBytes;
    if (newIdCapacity <= idCapacity || !memory.tryReserve(getRetainedBytes() + newBytes)) {
      return false;
    }
    idCapacity = (int) newIdCapacity;
    aggregates.ensureGroupCount(idCapacity);
    usedBits = Arrays.copyOf(usedBits, Math.ceilDiv(idCapacity, Long.SIZE));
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
    if (addsPages && !isClosed) {
      index.addCodes(values, nulls, rowCount, ids, this::tryAddKey);
    } else {
      index.findCodes(values, rowCount, ids);
    }
    for (int row = 0; nulls != null && row < rowCount; row++) {
      ids[row] = nulls[row] ? -1 : ids[row];
    }
    return ids;
  }

  /** Returns the id of {@code key}, or -1 if the table refuses it. */
  private int tryAddKey(long key) {
    int id = index.findCode(key);
    if (id < 0 && !isClosed && index.getCodeCount() + PAGE_SIZE > idCapacity) {
      long maxIdCount = getMaxIdCount((long) estimateGroupCount() + MIN_BUDGETED_GROUP_COUNT);
      isClosed = !tryGrow(Math.min(maxIdCount, 2L * idCapacity) & -PAGE_SIZE);
    }
    return id >= 0 || isClosed ? id : index.addValue(key);
  }

  void addRows(int[] groupIds, RowBatch batch) {
    aggregates.addRows(groupIds, batch);
    recordGroups(groupIds, batch, false);
  }

  /** {@code states} has the key and then the states of the calls. */
  void mergeStates(int[] groupIds, RowBatch states) {
    var columns = states.columns().subList(1, states.getColumnCount());
    aggregates.mergeStates(groupIds, columns, states.rowCount());
    recordGroups(groupIds, new RowBatch(columns, states.rowCount()), true);
  }

  private void recordGroups(int[] groupIds, RowBatch inputs, boolean areStates) {
    if (!aggregates.marksGroups(inputs, areStates)) {
      long[] bits = usedBits;
      for (int row = 0; row < inputs.rowCount(); row++) {
        bits[groupIds[row] >>> 6] |= 1L << groupIds[row];
      }
    }
    rowsSinceSample += inputs.rowCount();
  }

  /** Makes {@link #pageBits} non-zero for the groups among {@code count} ids of one page. */
  private void findGroups(int firstId, int count) {
    Arrays.fill(pageBits, 0, count, 0);
    for (int start = 0; start < count; start += Long.SIZE) {
      long word = usedBits[(firstId + start) >>> 6];
      for (int i = start; word != 0 && i < Math.min(count, start + Long.SIZE); i++) {
        pageBits[i] = word >>> (firstId + i) & 1;
      }
    }
    aggregates.getStateWords().collectBits(firstId, count, pageBits);
  }

  /** An exact count would cost as much per row as a sum. */
  int estimateGroupCount() {
    if (rowsSinceSample >= MIN_ROWS_PER_SAMPLE) {
      long foundCount = 0;
      for (int i = 0; i < SAMPLED_ID_COUNT; i++) {
        findGroups(VectorHasher.getPartition(VectorHasher.hashLong(i), index.getCodeCount()), 1);
        foundCount += pageBits[0] == 0 ? 0 : 1;
      }
      sampledGroupCount = foundCount * index.getCodeCount() / SAMPLED_ID_COUNT;
      rowsSinceSample = 0;
    }
    return (int) Math.min(index.getCodeCount(), sampledGroupCount + rowsSinceSample);
  }

  /**
   * Appends the groups of a page to {@link #keys} and {@link #ids}, and returns their new count.
   */
  private int selectGroups(int firstId, int oldCount) {
    findGroups(firstId, PAGE_SIZE);
    int count = oldCount;
    for (int i = 0; i < PAGE_SIZE; i++) {
      ids[count] = firstId + i;
      count += (int) ((pageBits[i] | -pageBits[i]) >>> 63);
    }
    long keyOffset = index.getValue(firstId) - firstId;
    for (int i = oldCount; i < count; i++) {
      keys[i] = ids[i] + keyOffset;
    }
    return count;
  }

  /** Returns the next groups, or null after the last. No row may be added afterwards. */
  @Nullable RowBatch drainGroups(boolean outputsStates) {
    int count = 0;
    while (nextDrainedId < index.getCodeCount() && count + PAGE_SIZE <= ids.length) {
      count = selectGroups(nextDrainedId, count);
      nextDrainedId += PAGE_SIZE;
    }
    if (count == 0) {
      return null;
    }
    IntegerColumns.writeValues(keys, count, outputKeys);
    List<ColumnVector> columns = new ArrayList<>(List.of(outputKeys));
    columns.addAll(
        outputsStates ? aggregates.readStates(ids, count) : aggregates.readResults(ids, count));
    return new RowBatch(columns, count);
  }

  private long getRetainedBytes() {
    return index.getRetainedBytes() + aggregates.getRetainedBytes() + idCapacity / Byte.SIZE;
  }
}
