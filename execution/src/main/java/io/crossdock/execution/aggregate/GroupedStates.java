package io.crossdock.execution.aggregate;

import com.google.common.primitives.Ints;
import io.crossdock.execution.hash.GroupTable;
import io.crossdock.execution.hash.IdSelection;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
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
import org.jspecify.annotations.Nullable;

/** The groups of an aggregation node and their states. */
final class GroupedStates {
  private final PlanNode.Aggregate node;
  private final int[] keyIndexes;
  private final int[] stateIndexes;
  private final GroupTable table;
  private final AggregateSet aggregates;

  /**
   * By key position, the minimum of a key whose equal values can differ in form (-0 and 0, 1 month
   * and 30 days). It replaces the first value seen, which depends on the order of the input.
   */
  private final Map<Integer, Accumulator> keyMinimums = new HashMap<>();

  private final List<FlatVector> flatKeys;
  private final List<DictionaryVector> encodedKeys;
  private final RowSelector selector;
  private int[] groupIds = new int[0];
  private int[] foundRows = new int[0];
  private int[] outputGroupIds = new int[0];
  private int outputOffset;

  GroupedStates(PlanNode.Aggregate node, long maxBytes) {
    this.node = node;
    List<Column> inputColumns = node.input().getOutputColumns();
    boolean readsStates = node.step().readsStates();
    keyIndexes = ColumnLayout.getIndexes(inputColumns, node.groupKeys());
    stateIndexes =
        readsStates
            ? ColumnLayout.getIndexes(
                inputColumns,
                node.calls().stream().flatMap(call -> call.stateColumns().stream()).toList())
            : new int[0];
    table = new GroupTable(ColumnLayout.getTypes(node.groupKeys()), maxBytes / 3);
    aggregates = new AggregateSet(node.calls(), readsStates ? List.of() : inputColumns);
    flatKeys = node.groupKeys().stream().map(key -> FlatVector.create(key.type())).toList();
    encodedKeys = node.groupKeys().stream().map(key -> new DictionaryVector(key.type())).toList();
    for (int i = 0; i < keyIndexes.length; i++) {
      Column key = node.groupKeys().get(i);
      if (key.type().isFloatingPoint() || key.type().equals(DataType.INTERVAL)) {
        keyMinimums.put(i, AggregateRegistry.createAccumulator("min", List.of(key)));
      }
    }
    selector = new RowSelector(node.input().getOutputTypes());
    aggregates.ensureGroupCount(getGroupCount());
  }

  int[] getKeyIndexes() {
    return keyIndexes;
  }

  /** Without keys, there is always one group. */
  int getGroupCount() {
    return keyIndexes.length == 0 ? 1 : table.getGroupCount();
  }

  boolean isIndexedDirectly() {
    return table.isIndexedDirectly();
  }

  void addBatch(RowBatch batch) {
    ensureScratchCapacity(batch.rowCount());
    if (keyIndexes.length > 0) {
      table.addRows(batch.selectColumns(keyIndexes).columns(), batch.rowCount(), groupIds);
      aggregates.ensureGroupCount(table.getGroupCount());
    }
    accumulateBatch(batch);
  }

  /**
   * Aggregates the rows whose group exists. Writes the other rows to {@code missingRows} and
   * returns their count.
   */
  int addToExistingGroups(RowBatch batch, int[] missingRows) {
    ensureScratchCapacity(batch.rowCount());
    table.findRows(batch.selectColumns(keyIndexes).columns(), batch.rowCount(), groupIds);
    int missingCount = IdSelection.selectNegativeRows(groupIds, batch.rowCount(), missingRows);
    int foundCount = IdSelection.selectFoundRows(groupIds, batch.rowCount(), foundRows, groupIds);
    if (foundCount > 0) {
      accumulateBatch(
          foundCount == batch.rowCount()
              ? batch
              : selector.selectRows(batch, foundRows, foundCount));
    }
    return missingCount;
  }

  /**
   * Returns the partial output of a batch in which each row is its own group. Requires that there
   * are no groups.
   */
  RowBatch convertToStates(RowBatch batch) {
    if (node.step().readsStates()) {
      return batch.selectColumns(Ints.concat(keyIndexes, stateIndexes));
    }
    ensureScratchCapacity(batch.rowCount());
    for (int row = 0; row < batch.rowCount(); row++) {
      groupIds[row] = row;
    }
    aggregates.ensureGroupCount(batch.rowCount());
    aggregates.addRows(groupIds, batch);
    List<ColumnVector> columns = new ArrayList<>(batch.selectColumns(keyIndexes).columns());
    columns.addAll(aggregates.readStates(groupIds, batch.rowCount()));
    aggregates.clear();
    return new RowBatch(columns, batch.rowCount());
  }

  /** Does a short part of the work of the next {@link #drainGroups}; true when none is left. */
  boolean prepareOutput() {
    int count = selectOutputGroups();
    return aggregates.prepareResults(outputGroupIds, count);
  }

  private int selectOutputGroups() {
    int count = Math.min(RowBatch.MAX_ROW_COUNT, getGroupCount() - outputOffset);
    if (outputGroupIds.length < count) {
      outputGroupIds = new int[count];
    }
    for (int i = 0; i < count; i++) {
      outputGroupIds[i] = outputOffset + i;
    }
    return count;
  }

  /**
   * Returns the output rows of the next groups. After the last, it removes all groups and returns
   * null.
   */
  @Nullable RowBatch drainGroups() {
    int count = selectOutputGroups();
    if (count == 0) {
      outputOffset = 0;
      table.clear();
      keyMinimums.values().forEach(Accumulator::clear);
      aggregates.clear();
      aggregates.ensureGroupCount(getGroupCount());
      return null;
    }
    List<ColumnVector> columns = new ArrayList<>();
    for (int i = 0; i < keyIndexes.length; i++) {
      columns.add(table.readKeys(i, outputOffset, count, flatKeys.get(i), encodedKeys.get(i)));
    }
    keyMinimums.forEach(
        (position, minimum) -> minimum.readResults(outputGroupIds, count, flatKeys.get(position)));
    outputOffset += count;
    columns.addAll(
        node.step().outputsStates()
            ? aggregates.readStates(outputGroupIds, count)
            : aggregates.readResults(outputGroupIds, count));
    return new RowBatch(columns, count);
  }

  long getRetainedBytes() {
    long byteCount = table.getRetainedBytes() + aggregates.getRetainedBytes();
    for (Accumulator minimum : keyMinimums.values()) {
      byteCount += minimum.getRetainedBytes();
    }
    return byteCount;
  }

  /**
   * Returns the memory that the next batch can need: the arrays double, and each exists twice while
   * it is copied.
   */
  long getPeakBytes() {
    return getRetainedBytes() * 5 / 2;
  }

  private void accumulateBatch(RowBatch batch) {
    keyMinimums.forEach((position, minimum) -> {
      minimum.ensureGroupCount(table.getGroupCount());
      minimum.addRows(groupIds, List.of(batch.getColumn(keyIndexes[position])), batch.rowCount());
    });
    if (node.step().readsStates()) {
      aggregates.mergeStates(
          groupIds, batch.selectColumns(stateIndexes).columns(), batch.rowCount());
    } else {
      aggregates.addRows(groupIds, batch);
    }
  }

  private void ensureScratchCapacity(int rowCount) {
    if (groupIds.length < rowCount) {
      groupIds = new int[rowCount];
      foundRows = new int[rowCount];
    }
  }
}
