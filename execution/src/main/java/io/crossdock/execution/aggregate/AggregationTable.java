package io.crossdock.execution.aggregate;

import io.crossdock.execution.aggregate.accumulator.Accumulator;
import io.crossdock.execution.hash.GroupTable;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Groups with dense ids, and the states of their aggregate calls. Queries, batch jobs and streams
 * all aggregate in this table. A <i>state batch</i> has the keys and then the states of the calls.
 * Returned vectors and id arrays are valid until the next call. Not thread-safe.
 */
public final class AggregationTable {
  private final int keyCount;
  private final List<DataType> stateTypes;
  private final GroupTable table;
  private final AggregateSet aggregates;

  /**
   * By key position, the minimum of a key whose equal values can differ in form (-0 and 0, 1 month
   * and 30 days). It replaces the first value seen, which depends on the order of the input.
   */
  private final Map<Integer, Accumulator> keyMinimums = new HashMap<>();

  private final List<FlatVector> flatKeys;
  private final List<DictionaryVector> encodedKeys;
  private final RowSelector keySelector;
  private int[] groupIds = new int[0];

  /**
   * Creates a table without rows.
   *
   * @param inputColumns the layout for {@link #addRows}; empty if only states are merged
   * @param maxBytes the size at which the caller stops adding groups
   */
  public AggregationTable(
      List<DataType> keyTypes,
      List<AggregateCall> calls,
      List<Column> inputColumns,
      long maxBytes) {
    keyCount = keyTypes.size();
    table = new GroupTable(keyTypes, maxBytes / 3);
    aggregates = new AggregateSet(calls, inputColumns);
    stateTypes = Stream.concat(keyTypes.stream(), aggregates.getStateTypes().stream()).toList();
    flatKeys = keyTypes.stream().map(FlatVector::create).toList();
    encodedKeys = keyTypes.stream().map(DictionaryVector::new).toList();
    keySelector = new RowSelector(keyTypes);
    for (int i = 0; i < keyCount; i++) {
      if (hasEqualValuesOfDifferentForm(keyTypes.get(i))) {
        keyMinimums.put(
            i,
            AggregateRegistry.createAccumulator(
                "min", List.of(new Column(i, "key", keyTypes.get(i)))));
      }
    }
    aggregates.ensureGroupCount(getGroupCount());
  }

  /** Returns the column types of a state batch. */
  public List<DataType> getStateTypes() {
    return stateTypes;
  }

  /** Without keys, there is always one group. */
  public int getGroupCount() {
    return keyCount == 0 ? 1 : table.getGroupCount();
  }

  FlatVector getKeyColumn(int keyIndex) {
    return table.getKeyColumn(keyIndex);
  }

  boolean isIndexedDirectly() {
    return table.isIndexedDirectly();
  }

  boolean internsValues() {
    return table.internsValues();
  }

  boolean hasCheapLookups() {
    return table.isIndexedDirectly() || table.hasSeenRuns();
  }

  /** Returns the group id of each row of {@code keys}, and adds the groups that are absent. */
  public int[] addGroups(RowBatch keys) {
    updateKeyMinimums(addGroupsWithoutMinimums(keys), keys);
    return groupIds;
  }

  /**
   * Like {@link #addGroups}, for keys whose form does not count. A new group needs {@link
   * #updateKeyMinimums} before {@link #readKeys}.
   */
  public int[] addGroupsWithoutMinimums(RowBatch keys) {
    ensureIdCapacity(keys.rowCount());
    if (keyCount > 0) {
      table.addRows(keys.columns(), keys.rowCount(), groupIds);
      aggregates.ensureGroupCount(table.getGroupCount());
    }
    return groupIds;
  }

  /** Returns the group id of each row of {@code keys}, or -1 if its group is absent. */
  public int[] findGroups(RowBatch keys) {
    ensureIdCapacity(keys.rowCount());
    table.findRows(keys.columns(), keys.rowCount(), groupIds);
    return groupIds;
  }

  /** Required for rows whose {@code ids} come from {@link #findGroups}. */
  public void updateKeyMinimums(int[] ids, RowBatch keys) {
    keyMinimums.forEach((position, minimum) -> {
      minimum.ensureGroupCount(table.getGroupCount());
      minimum.addRows(ids, List.of(keys.getColumn(position)), keys.rowCount());
    });
  }

  /** Adds row {@code i} of {@code batch} to the group {@code ids[i]}. */
  public void addRows(int[] ids, RowBatch batch) {
    aggregates.addRows(ids, batch);
  }

  /** Like {@link #addRows} for one call, with a batch of its arguments and without its filter. */
  public void addArguments(int[] ids, int callIndex, RowBatch arguments) {
    aggregates.addArguments(ids, callIndex, arguments);
  }

  /** Merges a state batch, and returns the group id of each row. */
  public int[] mergeStates(RowBatch states) {
    int[] ids = addGroups(getKeys(states));
    mergeStates(ids, states);
    return ids;
  }

  /** Merges row {@code i} of a state batch into the group {@code ids[i]}. */
  public void mergeStates(int[] ids, RowBatch states) {
    aggregates.mergeStates(
        ids, states.columns().subList(keyCount, stateTypes.size()), states.rowCount());
  }

  /** Returns the key columns of a state batch. */
  public RowBatch getKeys(RowBatch states) {
    return new RowBatch(states.columns().subList(0, keyCount), states.rowCount());
  }

  /** Returns the states of the calls for each row by itself. Requires that there are no groups. */
  List<FlatVector> computeRowStates(RowBatch batch) {
    ensureIdCapacity(batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      groupIds[row] = row;
    }
    aggregates.ensureGroupCount(batch.rowCount());
    aggregates.addRows(groupIds, batch);
    List<FlatVector> states = aggregates.readStates(groupIds, batch.rowCount());
    aggregates.clear();
    return states;
  }

  /** Returns the keys of the first {@code count} of {@code ids}, in a mutable list. */
  public List<ColumnVector> readKeys(int[] ids, int count) {
    return readKeyColumns(ids, count, i -> selectStoredKeys(i, ids, count));
  }

  /** Like {@link #readKeys}, in an arbitrary one of the equal forms. */
  public List<ColumnVector> readStoredKeys(int[] ids, int count) {
    return IntStream.range(0, keyCount).mapToObj(i -> selectStoredKeys(i, ids, count)).toList();
  }

  private ColumnVector selectStoredKeys(int keyIndex, int[] ids, int count) {
    return keySelector.selectRows(keyIndex, table.getKeyColumn(keyIndex), ids, count);
  }

  /** Like {@link #readKeys} for consecutive ids, whose strings can stay dictionary-encoded. */
  List<ColumnVector> readConsecutiveKeys(int[] ids, int count) {
    return readKeyColumns(
        ids, count, i -> table.readKeys(i, ids[0], count, flatKeys.get(i), encodedKeys.get(i)));
  }

  /** Returns the state batch of the first {@code count} of {@code ids}. */
  public RowBatch readStates(int[] ids, int count) {
    List<ColumnVector> columns = readKeys(ids, count);
    columns.addAll(readCallStates(ids, count));
    return new RowBatch(columns, count);
  }

  List<FlatVector> readCallStates(int[] ids, int count) {
    return aggregates.readStates(ids, count);
  }

  /** See {@link Accumulator#prepareResults}. */
  boolean prepareResults(int[] ids, int count) {
    return aggregates.prepareResults(ids, count);
  }

  /** Returns one vector per call. Throws {@code QueryException} if a result is out of range. */
  public List<FlatVector> readResults(int[] ids, int count) {
    return aggregates.readResults(ids, count);
  }

  /** Removes all groups and keeps the arrays for reuse. */
  public void clear() {
    table.clear();
    keyMinimums.values().forEach(Accumulator::clear);
    aggregates.clear();
    aggregates.ensureGroupCount(getGroupCount());
  }

  public long getRetainedBytes() {
    long byteCount = table.getRetainedBytes() + aggregates.getRetainedBytes();
    for (Accumulator minimum : keyMinimums.values()) {
      byteCount += minimum.getRetainedBytes();
    }
    return byteCount;
  }

  private List<ColumnVector> readKeyColumns(
      int[] ids, int count, IntFunction<ColumnVector> storedKeyReader) {
    List<ColumnVector> columns = new ArrayList<>();
    for (int i = 0; i < keyCount; i++) {
      Accumulator minimum = keyMinimums.get(i);
      if (minimum == null) {
        columns.add(storedKeyReader.apply(i));
      } else {
        minimum.readResults(ids, count, flatKeys.get(i));
        columns.add(flatKeys.get(i));
      }
    }
    return columns;
  }

  private static boolean hasEqualValuesOfDifferentForm(DataType type) {
    return (!type.isNested() && !type.hasExactEquality())
        || type.fields().stream().anyMatch(field -> hasEqualValuesOfDifferentForm(field.type()));
  }

  private void ensureIdCapacity(int rowCount) {
    if (groupIds.length < rowCount) {
      groupIds = new int[Math.max(rowCount, Math.min(2 * groupIds.length, RowBatch.MAX_ROW_COUNT))];
    }
  }
}
