package io.crossdock.execution.aggregate.collecting;

import io.crossdock.execution.aggregate.accumulator.NonNullRows;
import io.crossdock.execution.hash.GroupTable;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;

/**
 * A sketch that is a sparse map from cells to non-negative numbers, with a commutative update, so
 * that it does not depend on input order. The cells of all groups share one hash table. The state
 * is an array of cells, each with its number in the low 44 bits.
 */
public abstract class SketchAccumulator extends ListAccumulator {
  public static final List<DataType> STATE_TYPES = List.of(DataType.ofArray(DataType.BIGINT));
  private static final int NUMBER_BITS = 44;

  private final GroupTable entries = new GroupTable(List.of(DataType.INTEGER, DataType.INTEGER));
  private final LongVector numbers = new LongVector(DataType.BIGINT);
  private final IntVector pendingGroups = new IntVector(DataType.INTEGER);
  private final IntVector pendingCells = new IntVector(DataType.INTEGER);
  private final LongVector pendingNumbers = new LongVector(DataType.BIGINT);
  private int[] entryIds = new int[0];

  /** Calls {@link #updateCell} for one value. */
  abstract void addValue(int groupId, FlatVector values, int row);

  /** Combines the number of a cell, initially 0, with an update. */
  abstract long combineNumbers(long number, long update);

  /** Appends the result of a group from its packed cells, which are in ascending order. */
  abstract void appendResult(long[] cells, FlatVector results);

  static int getCell(long packedCell) {
    return (int) (packedCell >> NUMBER_BITS);
  }

  static long getNumber(long packedCell) {
    return packedCell & ((1L << NUMBER_BITS) - 1);
  }

  /** {@code cell} is a signed number of at most 20 bits. */
  final void updateCell(int groupId, int cell, long number) {
    pendingGroups.appendInt(groupId);
    pendingCells.appendInt(cell);
    pendingNumbers.appendLong(number);
    if (pendingGroups.getSize() == RowBatch.MAX_ROW_COUNT) {
      applyUpdates();
    }
  }

  @Override
  public final void addRows(int[] groupIds, List<? extends ColumnVector> arguments, int rowCount) {
    NonNullRows rows = argumentRows.load(groupIds, arguments.subList(0, 1), rowCount);
    for (int row = 0; row < rows.getRowCount(); row++) {
      addValue(rows.getGroupIds()[row], rows.getColumn(0), row);
    }
    applyUpdates();
  }

  @Override
  public final void mergeStates(int[] groupIds, List<? extends ColumnVector> states, int rowCount) {
    NonNullRows rows = stateRows.load(groupIds, states, rowCount);
    ArrayVector arrays = (ArrayVector) rows.getColumn(0);
    for (int row = 0; row < rows.getRowCount(); row++) {
      for (int i = 0; i < arrays.getLengths()[row]; i++) {
        long packedCell = arrays.getElements().getLong(arrays.getStarts()[row] + i);
        updateCell(rows.getGroupIds()[row], getCell(packedCell), getNumber(packedCell));
      }
    }
    applyUpdates();
  }

  private void applyUpdates() {
    int count = pendingGroups.getSize();
    if (entryIds.length < count) {
      entryIds = new int[count];
    }
    entries.addRows(List.of(pendingGroups, pendingCells), count, entryIds);
    for (int entry = numbers.getSize(); entry < entries.getGroupCount(); entry++) {
      linkEntry(entries.getKeyColumn(0).getInt(entry));
      numbers.appendLong(0);
    }
    long[] values = numbers.getValues();
    for (int i = 0; i < count; i++) {
      values[entryIds[i]] = combineNumbers(values[entryIds[i]], pendingNumbers.getLong(i));
    }
    pendingGroups.clear();
    pendingCells.clear();
    pendingNumbers.clear();
  }

  @Override
  public final void readStates(int[] groupIds, int count, List<FlatVector> states) {
    ArrayVector arrays = (ArrayVector) states.getFirst();
    arrays.clear();
    LongVector elements = (LongVector) arrays.getElements();
    for (int i = 0; i < count; i++) {
      int start = elements.getSize();
      for (long packedCell : readCells(groupIds[i])) {
        elements.appendLong(packedCell);
      }
      arrays.appendView(start, elements.getSize() - start);
    }
  }

  @Override
  public final void readResults(int[] groupIds, int count, FlatVector results) {
    results.clear();
    for (int i = 0; i < count; i++) {
      appendResult(readCells(groupIds[i]), results);
    }
  }

  private long[] readCells(int groupId) {
    int[] groupEntries = listEntries(groupId);
    long[] cells = new long[groupEntries.length];
    for (int i = 0; i < cells.length; i++) {
      cells[i] =
          ((long) entries.getKeyColumn(1).getInt(groupEntries[i]) << NUMBER_BITS)
              | numbers.getLong(groupEntries[i]);
    }
    Arrays.sort(cells);
    return cells;
  }

  @Override
  public final void clear() {
    super.clear();
    entries.clear();
    numbers.clear();
  }

  @Override
  public final long getRetainedBytes() {
    return super.getRetainedBytes() + entries.getRetainedBytes() + numbers.getRetainedBytes();
  }
}
