package io.crossdock.execution.hash;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a {@link GroupTable} by group id. For an interned string column it keeps the value
 * ids, and copies the strings only when a caller asks for the flat column.
 */
final class GroupKeys {
  /** With fewer groups per value, a dictionary saves a consumer too little. */
  private static final int MIN_GROUPS_PER_VALUE = 4;

  private final List<FlatVector> columns;
  private final @Nullable GroupTable[] valueTables;

  /** For an interned column, the value id of each group. */
  private final IntVector[] valueIds;

  /** For an interned column, an immutable copy of its values so far. */
  private final @Nullable FlatVector[] dictionaries;

  /** For an interned string column, the bytes of the values that its flat column still lacks. */
  private final long[] pendingValueBytes;

  private boolean storesKeys = true;
  private int groupCount;

  GroupKeys(List<DataType> types) {
    columns = types.stream().map(FlatVector::create).toList();
    valueTables = new GroupTable[types.size()];
    dictionaries = new FlatVector[types.size()];
    pendingValueBytes = new long[types.size()];
    valueIds = new IntVector[types.size()];
    Arrays.setAll(valueIds, _ -> new IntVector(DataType.INTEGER));
  }

  int getGroupCount() {
    return groupCount;
  }

  /** Makes room for {@code count} keys, or from now on only counts them. */
  void reserveKeys(int count, boolean isStored) {
    storesKeys = isStored;
    columns.forEach(column -> column.ensureCapacity(isStored ? count : 0));
  }

  /** Interns the columns that are not integers. Requires that those have no keys yet. */
  void startInterning() {
    for (int i = 0; i < valueTables.length; i++) {
      DataType type = columns.get(i).getType();
      valueTables[i] =
          IntegerColumns.isSupported(type) ? null : GroupTable.createUnpacked(List.of(type));
    }
  }

  void stopInterning() {
    for (int i = 0; i < valueTables.length; i++) {
      copyPendingValues(i);
      valueTables[i] = null;
      dictionaries[i] = null;
      valueIds[i].clear();
    }
  }

  /** Returns the distinct values of a column that is interned, and otherwise null. */
  @Nullable GroupTable getValueTable(int column) {
    return valueTables[column];
  }

  /**
   * Appends the first {@code count} of {@code rows}, or the rows from 0 if it is null.
   *
   * @param integerKeys has the value ids of the interned columns
   */
  void appendKeys(
      List<? extends ColumnVector> keys,
      List<? extends ColumnVector> integerKeys,
      int @Nullable [] rows,
      int count) {
    for (int i = 0; storesKeys && i < valueTables.length; i++) {
      GroupTable values = valueTables[i];
      if (values != null) {
        appendRows(valueIds[i], integerKeys.get(i), rows, count);
      }
      // Equal values of other types can differ in form, so each group keeps its own.
      if (values == null || !columns.get(i).getType().hasByteOrder()) {
        appendRows(columns.get(i), keys.get(i), rows, count);
      } else {
        int[] lengths = ((BytesVector) values.getKeyColumn(0)).getLengths();
        int[] ids = valueIds[i].getValues();
        for (int groupId = groupCount; groupId < groupCount + count; groupId++) {
          pendingValueBytes[i] += lengths[ids[groupId]];
        }
      }
    }
    groupCount += count;
  }

  private static void appendRows(
      FlatVector target, ColumnVector source, int @Nullable [] rows, int count) {
    if (rows == null) {
      target.appendRange(source, 0, count);
    } else {
      target.appendRows(source, rows, 0, count);
    }
  }

  FlatVector getColumn(int column) {
    copyPendingValues(column);
    return columns.get(column);
  }

  RowBatch getBatch() {
    for (int i = 0; i < valueTables.length; i++) {
      copyPendingValues(i);
    }
    return new RowBatch(columns, groupCount);
  }

  private void copyPendingValues(int column) {
    GroupTable values = valueTables[column];
    FlatVector flat = columns.get(column);
    if (values != null && flat.getSize() < groupCount) {
      int offset = flat.getSize();
      flat.appendRows(
          values.getKeyColumn(0), valueIds[column].getValues(), offset, groupCount - offset);
    }
    pendingValueBytes[column] = 0;
  }

  /** Returns a range of one column in one of the two scratch vectors. Strings are borrowed. */
  ColumnVector readRange(
      int column, int offset, int count, FlatVector flat, DictionaryVector encoded) {
    GroupTable values = valueTables[column];
    flat.clear();
    if (values == null || !flat.getType().hasByteOrder()) {
      if (flat instanceof BytesVector strings) {
        return strings.borrowRange((BytesVector) columns.get(column), offset, count);
      }
      flat.appendRange(columns.get(column), offset, count);
      return flat;
    }
    int[] ids = valueIds[column].getValues();
    if (values.getGroupCount() > groupCount / MIN_GROUPS_PER_VALUE) {
      return flat.selectRows(
          values.getKeyColumn(0), Arrays.copyOfRange(ids, offset, offset + count), count);
    }
    FlatVector dictionary = dictionaries[column];
    if (dictionary == null || dictionary.getSize() != values.getGroupCount()) {
      dictionary = values.getKeyColumn(0).copy();
      dictionaries[column] = dictionary;
    }
    System.arraycopy(ids, offset, encoded.reset(dictionary, count), 0, count);
    return encoded;
  }

  /**
   * Passes the keys, with the ids of interned values, in batches with the id of their first group.
   */
  void visitIntegerKeys(ObjIntConsumer<RowBatch> visitor) {
    List<FlatVector> integerColumns =
        IntStream.range(0, columns.size())
            .mapToObj(i -> valueTables[i] == null ? columns.get(i) : valueIds[i])
            .toList();
    RowBuffer slice = new RowBuffer(integerColumns.stream().map(FlatVector::getType).toList());
    for (int offset = 0; offset < groupCount; offset += RowBatch.MAX_ROW_COUNT) {
      slice.clear();
      slice.appendRange(
          new RowBatch(integerColumns, groupCount),
          offset,
          Math.min(RowBatch.MAX_ROW_COUNT, groupCount - offset));
      visitor.accept(slice.getBatch(), offset);
    }
  }

  void clear() {
    groupCount = 0;
    columns.forEach(FlatVector::clear);
    stopInterning();
  }

  /** Returns the bytes by which {@link #getBatch} would increase {@link #getRetainedBytes}. */
  long getPendingValueBytes() {
    long total = 0;
    for (long byteCount : pendingValueBytes) {
      total += byteCount;
    }
    return total;
  }

  long getRetainedBytes() {
    long byteCount = 0;
    for (int i = 0; i < valueIds.length; i++) {
      FlatVector dictionary = dictionaries[i];
      byteCount += columns.get(i).getRetainedBytes() + valueIds[i].getRetainedBytes();
      byteCount += dictionary == null ? 0 : dictionary.getRetainedBytes();
    }
    return byteCount;
  }
}
