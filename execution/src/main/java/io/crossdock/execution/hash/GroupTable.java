package io.crossdock.execution.hash;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ValueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Assigns dense ids from 0 to distinct keys, and stores the keys by id. NULL equals NULL. Not
 * thread-safe, except through {@link #createLookup}.
 *
 * <p>The representation follows the data. While the keys have a {@link KeyPacking}, a code indexes
 * an array if the codes are dense, and is otherwise held whole in the tag of a {@link HashIndex};
 * neither compares keys. Other keys are hashed and compared column by column.
 */
public final class GroupTable {
  private static final int MIN_ARRAY_LIMIT = 1024;
  private static final int ARRAY_ENTRIES_PER_GROUP = 16;
  private static final int MAX_ARRAY_LENGTH = 1 << 28;

  /** Beyond this many distinct values in a column, interning costs more than it saves. */
  private static final int MAX_INTERNED_VALUE_COUNT = 1 << 15;

  private enum Mode {
    UNDECIDED,
    ARRAY,
    PACKED,
    HASHED
  }

  private final List<DataType> types;
  private final RowBuffer keys;
  private final @Nullable GroupTable[] valueTables;
  private final KeyLookup lookup;
  private Mode mode = Mode.UNDECIDED;
  private @Nullable KeyPacking packing;
  private HashIndex index = new HashIndex();

  /** The group id plus one, at the code plus one. */
  private int[] groupsByCode = new int[0];

  private int expectedGroupCount;

  public GroupTable(List<DataType> types) {
    this.types = types;
    keys = new RowBuffer(types);
    valueTables = new GroupTable[types.size()];
    lookup = createLookup();
  }

  static GroupTable createUnpacked(DataType type) {
    GroupTable table = new GroupTable(List.of(type));
    table.mode = Mode.HASHED;
    return table;
  }

  /**
   * Returns an upper bound of the bytes of the index for {@code groupCount} groups of most
   * distributions.
   */
  public static long estimateIndexBytes(long groupCount) {
    return HashIndex.estimateBytes(groupCount);
  }

  /**
   * Sizes an empty table for keys that are known in advance.
   *
   * @param ranges for each column, the range of its values; used only if all columns are integers
   */
  public void reserveGroups(int groupCount, List<ValueRange> ranges) {
    expectedGroupCount = groupCount;
    for (int i = 0; i < types.size(); i++) {
      keys.getColumn(i).ensureCapacity(groupCount);
    }
    if (types.stream().allMatch(IntegerColumns::isSupported)) {
      rebuildIndex(KeyPacking.create(ranges, false, null), groupCount);
    }
  }

  /**
   * Sets {@code groupIds[i]} to the id of the key in row {@code i}, and adds the keys that are
   * absent.
   */
  public void addRows(List<? extends ColumnVector> keyColumns, int rowCount, int[] groupIds) {
    if (rowCount == 0) {
      return;
    }
    lookup.ensureCapacity(rowCount);
    if (mode != Mode.HASHED && !packForInsertion(keyColumns, rowCount)) {
      replan(keyColumns, rowCount);
      if (packing != null) {
        lookup.packKeys(packing, keyColumns, rowCount, true);
      }
    }
    int newCount;
    if (mode == Mode.ARRAY) {
      newCount = addCodes(lookup.codes, rowCount, groupIds, lookup.rows);
    } else {
      computeHashes(lookup, keyColumns, rowCount);
      newCount = index.addHashes(lookup, rowCount, groupIds, getGroupCount());
    }
    if (newCount == rowCount) {
      keys.appendBatch(new RowBatch(keyColumns, rowCount));
      return;
    }
    if (newCount > 0) {
      keys.appendRows(new RowBatch(keyColumns, rowCount), lookup.rows, 0, newCount);
    }
    if (mode == Mode.HASHED) {
      resolveCollisions(lookup, keyColumns, rowCount, groupIds, true);
    }
  }

  /** Sets {@code groupIds[i]} to the id of the key in row {@code i}, or to -1 if it is absent. */
  public void findRows(List<? extends ColumnVector> keyColumns, int rowCount, int[] groupIds) {
    findRows(lookup, keyColumns, rowCount, groupIds);
  }

  /**
   * Returns a lookup for one thread. Lookups may run concurrently while the table does not change.
   */
  public KeyLookup createLookup() {
    return new KeyLookup(this, types.size());
  }

  public int getGroupCount() {
    return keys.getRowCount();
  }

  /** Returns the keys indexed by group id, valid until the table changes. */
  public RowBatch getKeys() {
    return keys.getBatch();
  }

  public FlatVector getKeyColumn(int column) {
    return keys.getColumn(column);
  }

  /** Removes all groups and keeps the arrays for reuse. */
  public void clear() {
    keys.clear();
    Arrays.fill(valueTables, null);
    mode = Mode.UNDECIDED;
    packing = null;
    expectedGroupCount = 0;
  }

  public long getRetainedBytes() {
    long byteCount =
        keys.getRetainedBytes()
            + index.getRetainedBytes()
            + lookup.getRetainedBytes()
            + (long) groupsByCode.length * Integer.BYTES;
    for (GroupTable valueTable : valueTables) {
      byteCount += valueTable == null ? 0 : valueTable.getRetainedBytes();
    }
    return byteCount;
  }

  /** Returns the distinct values of a column that is interned, or null for an integer column. */
  @Nullable GroupTable getValueTable(int column) {
    return valueTables[column];
  }

  void findRows(
      KeyLookup state, List<? extends ColumnVector> keyColumns, int rowCount, int[] groupIds) {
    if (getGroupCount() == 0) {
      Arrays.fill(groupIds, 0, rowCount, -1);
      return;
    }
    state.ensureCapacity(rowCount);
    if (packing != null) {
      state.packKeys(packing, keyColumns, rowCount, false);
    }
    if (mode == Mode.ARRAY) {
      findCodes(state.codes, rowCount, groupIds);
      return;
    }
    computeHashes(state, keyColumns, rowCount);
    index.findHashes(state, rowCount, groupIds);
    if (mode == Mode.HASHED) {
      resolveCollisions(state, keyColumns, rowCount, groupIds, false);
    } else {
      rejectInvalidCodes(state.codes, rowCount, groupIds);
    }
  }

  /**
   * Packs the keys, and returns false if the current representation cannot or should not take them.
   */
  private boolean packForInsertion(List<? extends ColumnVector> keyColumns, int rowCount) {
    if (packing == null || chooseMode(packing, getGroupCount() + rowCount) != mode) {
      return false;
    }
    lookup.packKeys(packing, keyColumns, rowCount, true);
    long[] codes = lookup.codes;
    long sign = 0;
    for (int row = 0; row < rowCount; row++) {
      sign |= codes[row];
    }
    return sign >= 0 && !hasLargeValueTable();
  }

  private Mode chooseMode(@Nullable KeyPacking candidate, int groupBound) {
    if (candidate == null) {
      return Mode.HASHED;
    }
    long groupCount = Math.max(groupBound, expectedGroupCount);
    if ((mode == Mode.ARRAY && candidate == packing)
        || candidate.getCodeCount()
            <= Math.clamp(
                groupCount * ARRAY_ENTRIES_PER_GROUP, MIN_ARRAY_LIMIT, MAX_ARRAY_LENGTH)) {
      return Mode.ARRAY;
    }
    return candidate.getCodeBits() <= index.getTagBits(groupCount) ? Mode.PACKED : Mode.HASHED;
  }

  private boolean hasLargeValueTable() {
    for (GroupTable valueTable : valueTables) {
      if (valueTable != null && valueTable.getGroupCount() > MAX_INTERNED_VALUE_COUNT) {
        return true;
      }
    }
    return false;
  }

  /** Chooses a representation for the stored keys and a batch. */
  private void replan(List<? extends ColumnVector> keyColumns, int rowCount) {
    List<ValueRange> ranges = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      if (valueTables[i] == null && !IntegerColumns.isSupported(types.get(i))) {
        valueTables[i] = createUnpacked(types.get(i));
      }
      ranges.add(new ValueRange());
      lookup.extendRange(i, keyColumns.get(i), rowCount, ranges.get(i));
    }
    visitStoredKeys((batch, _) -> {
      for (int i = 0; i < types.size(); i++) {
        lookup.extendRange(i, batch.getColumn(i), batch.rowCount(), ranges.get(i));
      }
    });
    rebuildIndex(
        hasLargeValueTable() ? null : KeyPacking.create(ranges, true, packing),
        getGroupCount() + rowCount);
  }

  private void rebuildIndex(@Nullable KeyPacking candidate, int groupBound) {
    mode = chooseMode(candidate, groupBound);
    packing = mode == Mode.HASHED ? null : candidate;
    if (mode == Mode.ARRAY) {
      int length = (int) Objects.requireNonNull(packing).getCodeCount() + 1;
      if (groupsByCode.length < length) {
        groupsByCode = new int[length];
      } else {
        Arrays.fill(groupsByCode, 0, length, 0);
      }
      index = new HashIndex();
    } else {
      groupsByCode = new int[0];
      index.clear();
      index.ensureCapacity(Math.max(getGroupCount(), expectedGroupCount));
    }
    if (mode == Mode.HASHED) {
      Arrays.fill(valueTables, null);
    }
    visitStoredKeys(this::indexStoredKeys);
  }

  private void indexStoredKeys(RowBatch batch, int firstGroupId) {
    if (packing != null) {
      lookup.packKeys(packing, batch.columns(), batch.rowCount(), true);
    }
    if (mode == Mode.ARRAY) {
      for (int row = 0; row < batch.rowCount(); row++) {
        groupsByCode[(int) lookup.codes[row] + 1] = firstGroupId + row + 1;
      }
    } else {
      computeHashes(lookup, batch.columns(), batch.rowCount());
      for (int row = 0; row < batch.rowCount(); row++) {
        index.insertEntry(lookup.hashes[row], firstGroupId + row);
      }
    }
  }

  private void visitStoredKeys(ObjIntConsumer<RowBatch> visitor) {
    RowBuffer slice = new RowBuffer(types);
    for (int offset = 0; offset < getGroupCount(); offset += RowBatch.MAX_ROW_COUNT) {
      slice.clear();
      slice.appendRange(
          getKeys(), offset, Math.min(RowBatch.MAX_ROW_COUNT, getGroupCount() - offset));
      lookup.ensureCapacity(slice.getRowCount());
      visitor.accept(slice.getBatch(), offset);
    }
  }

  private void computeHashes(
      KeyLookup state, List<? extends ColumnVector> keyColumns, int rowCount) {
    if (packing == null) {
      state.hashKeys(keyColumns, rowCount);
    } else {
      packing.hashCodes(state.codes, rowCount, state.hashes);
    }
  }

  private int addCodes(long[] codes, int rowCount, int[] groupIds, int[] newRows) {
    findCodes(codes, rowCount, groupIds);
    int sign = 0;
    for (int row = 0; row < rowCount; row++) {
      sign |= groupIds[row];
    }
    if (sign >= 0) {
      return 0;
    }
    int pendingCount = 0;
    for (int row = 0; row < rowCount; row++) {
      newRows[pendingCount] = row;
      pendingCount += groupIds[row] >>> 31;
    }
    int[] groups = groupsByCode;
    int groupCount = getGroupCount();
    int newCount = 0;
    for (int i = 0; i < pendingCount; i++) {
      int row = newRows[i];
      int position = (int) codes[row] + 1;
      if (groups[position] == 0) {
        newRows[newCount++] = row;
        groups[position] = groupCount + newCount;
      }
      groupIds[row] = groups[position] - 1;
    }
    return newCount;
  }

  private void findCodes(long[] codes, int rowCount, int[] groupIds) {
    int[] groups = groupsByCode;
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = groups[(int) codes[row] + 1] - 1;
    }
  }

  private static void rejectInvalidCodes(long[] codes, int rowCount, int[] groupIds) {
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] |= (int) (codes[row] >> 63);
    }
  }

  /** Corrects the rows that matched the tag of another key. */
  private void resolveCollisions(
      KeyLookup state,
      List<? extends ColumnVector> keyColumns,
      int rowCount,
      int[] groupIds,
      boolean addsKeys) {
    int mismatchCount = state.findMismatches(keyColumns, rowCount, groupIds);
    for (int i = 0; i < mismatchCount; i++) {
      int row = state.rows[i];
      int groupId =
          index.findEntry(state.hashes[row], candidate -> isEqualKey(keyColumns, row, candidate));
      if (groupId < 0 && addsKeys) {
        groupId = getGroupCount();
        index.ensureCapacity(groupId + 1);
        index.insertEntry(state.hashes[row], groupId);
        keys.appendRange(new RowBatch(keyColumns, rowCount), row, 1);
      }
      groupIds[row] = groupId;
    }
  }

  private boolean isEqualKey(List<? extends ColumnVector> keyColumns, int row, int groupId) {
    for (int i = 0; i < keyColumns.size(); i++) {
      if (ValueOrder.compareRows(keyColumns.get(i), row, keys.getColumn(i), groupId) != 0) {
        return false;
      }
    }
    return true;
  }
}
