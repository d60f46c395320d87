package io.crossdock.execution.aggregate;

import com.google.common.primitives.Ints;
import io.crossdock.execution.hash.IdSelection;
import io.crossdock.execution.hash.IntegerColumns;
import io.crossdock.execution.hash.PagedIndex;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds an {@link AggregationTable} to the input and output columns of an aggregation node. Many
 * groups of a dense integer key move to a {@link DirectAggregationTable}, and the first table then
 * keeps only the keys that this one refuses.
 */
final class NodeAggregator implements AutoCloseable {
  /** The index and the states of fewer groups are in the CPU cache anyway. */
  private static final int MIN_DIRECT_GROUP_COUNT = 40_000;

  /** Keys that arrive in order are known to be dense much sooner, and need no index at all. */
  private static final int MIN_ORDERED_GROUP_COUNT = 512;

  private final PlanNode.Aggregate node;
  private final PlanNode.AggregateStep step;
  private final long maxBytes;
  private final long maxDirectBytes;
  private final OperatorMemory directMemory;
  private final AggregationHistory history;
  private final int[] keyIndexes;

  /** The input columns that form a state batch, if the step reads states. */
  private final int[] stateBatchIndexes;

  private final RowSelector rowSelector;
  private final RowSelector stateSelector;
  private AggregationTable table;
  private @Nullable DirectAggregationTable directTable;
  private long nextDirectGroupCount;
  private int[] selectedRows = new int[0];
  private int[] selectedIds = new int[0];
  private int[] outputGroupIds = new int[0];
  private int outputOffset;

  NodeAggregator(
      PlanNode.Aggregate node,
      long maxBytes,
      long maxDirectBytes,
      AggregationHistory history,
      OperatorContext context) {
    this.history = history;
    this.node = node;
    this.maxBytes = maxBytes;
    this.maxDirectBytes = maxDirectBytes;
    step = node.step();
    List<Column> inputColumns = node.input().getOutputColumns();
    keyIndexes = ColumnLayout.getIndexes(inputColumns, node.groupKeys());
    stateBatchIndexes =
        step.readsStates()
            ? Ints.concat(
                keyIndexes,
                ColumnLayout.getIndexes(
                    inputColumns,
                    node.calls().stream().flatMap(call -> call.stateColumns().stream()).toList()))
            : new int[0];
    table = Objects.requireNonNullElseGet(history.takeTable(), this::createTable);
    rowSelector = new RowSelector(node.input().getOutputTypes());
    stateSelector = new RowSelector(table.getStateTypes());
    boolean allowsDirectTable =
        DirectAggregationTable.isSupported(ColumnLayout.getTypes(node.groupKeys()), node.calls());
    nextDirectGroupCount = allowsDirectTable ? MIN_ORDERED_GROUP_COUNT : Long.MAX_VALUE;
    directMemory = new OperatorMemory(context);
  }

  private AggregationTable createTable() {
    return new AggregationTable(
        ColumnLayout.getTypes(node.groupKeys()), node.calls(), getRowColumns(), maxBytes);
  }

  private List<Column> getRowColumns() {
    return step.readsStates() ? List.of() : node.input().getOutputColumns();
  }

  int[] getKeyIndexes() {
    return keyIndexes;
  }

  /** The count is an estimate if there is a direct table. */
  int getGroupCount() {
    return table.getGroupCount() + (directTable == null ? 0 : directTable.estimateGroupCount());
  }

  boolean hasCheapLookups() {
    return table.hasCheapLookups();
  }

  /** Returns true if each row's key is hashed, and no dictionary or order makes that cheap. */
  boolean hashesEachRow() {
    return directTable == null && !table.hasCheapLookups() && !table.internsValues();
  }

  boolean isIndexedDirectly() {
    return directTable != null || table.isIndexedDirectly();
  }

  void addBatch(RowBatch batch) {
    if (step.readsStates()) {
      addRows(batch.selectColumns(stateBatchIndexes), true);
    } else {
      addRows(batch, false);
    }
    if (table.getGroupCount() >= nextDirectGroupCount && directTable == null) {
      tryStartDirectTable();
    }
  }

  /**
   * Adds an input batch, or with {@code isDrained} one of {@link #drainGroups}, to the hash table.
   */
  void addToHashTable(RowBatch batch, boolean isDrained) {
    addRows(
        step.readsStates() && !isDrained ? batch.selectColumns(stateBatchIndexes) : batch,
        isDrained || step.readsStates());
  }

  private void addRows(RowBatch batch, boolean hasStates) {
    RowBatch remaining = batch;
    if (directTable != null) {
      int[] ids = addToDirectTable(directTable, batch, hasStates, true);
      int count = IdSelection.selectNegativeRows(ids, batch.rowCount(), selectedRows);
      if (count == 0) {
        return;
      }
      remaining = selectRows(batch, hasStates, count);
    }
    accumulateRows(table.addGroups(getKeys(remaining, hasStates)), remaining, hasStates);
  }

  /**
   * Aggregates the rows that {@code direct} accepts, and returns ids that are negative for the
   * others.
   */
  private int[] addToDirectTable(
      DirectAggregationTable direct, RowBatch batch, boolean hasStates, boolean addsPages) {
    int[] ids = direct.findIds(getKeys(batch, hasStates).getColumn(0), batch.rowCount(), addsPages);
    boolean hasRefusedRows = IdSelection.hasNegativeId(ids, batch.rowCount());
    int count = hasRefusedRows ? selectFoundRows(ids, batch.rowCount()) : batch.rowCount();
    int[] acceptedIds = hasRefusedRows ? selectedIds : ids;
    if (count > 0 && hasStates) {
      direct.mergeStates(acceptedIds, selectRows(batch, true, count));
    } else if (count > 0) {
      direct.addRows(acceptedIds, selectRows(batch, false, count));
    }
    return ids;
  }

  /** Moves the groups to a direct table, unless their keys are too sparse. */
  private void tryStartDirectTable() {
    AggregationTable previous = table;
    FlatVector keys = previous.getKeyColumn(0);
    int keyCount = keys.getSize();
    if (keyCount < MIN_DIRECT_GROUP_COUNT
        && !PagedIndex.hasPageRuns(
            IntegerColumns.readValues(keys, keyCount, new long[keyCount]), keyCount)) {
      nextDirectGroupCount = Math.min(4L * keyCount, MIN_DIRECT_GROUP_COUNT);
      return;
    }
    DirectAggregationTable candidate =
        new DirectAggregationTable(
            keys.getType(), node.calls(), getRowColumns(), directMemory, maxDirectBytes);
    if (!candidate.tryAddPages(keys, history.directIdCount)) {
      nextDirectGroupCount = previous.getGroupCount() * 3L / 2;
      return;
    }
    directTable = candidate;
    table = createTable();
    for (int count; (count = selectOutputGroups(previous)) > 0; outputOffset += count) {
      addRows(previous.readStates(outputGroupIds, count), true);
    }
    outputOffset = 0;
  }

  /**
   * Aggregates the rows whose group needs no further memory. Writes the other rows to {@code
   * missingRows} and returns their count.
   */
  int addToExistingGroups(RowBatch input, int[] missingRows) {
    boolean hasStates = step.readsStates();
    RowBatch batch = hasStates ? input.selectColumns(stateBatchIndexes) : input;
    int[] groupIds = table.findGroups(getKeys(batch, hasStates));
    int foundCount = selectFoundRows(groupIds, batch.rowCount());
    if (foundCount > 0) {
      RowBatch found = selectRows(batch, hasStates, foundCount);
      table.updateKeyMinimums(selectedIds, getKeys(found, hasStates));
      accumulateRows(selectedIds, found, hasStates);
    }
    if (directTable != null) {
      int[] directIds = addToDirectTable(directTable, batch, hasStates, false);
      for (int row = 0; row < batch.rowCount(); row++) {
        groupIds[row] &= directIds[row];
      }
    }
    return IdSelection.selectNegativeRows(groupIds, batch.rowCount(), missingRows);
  }

  /**
   * Returns the partial output of a batch in which each row is its own group. Requires that there
   * are no groups.
   */
  RowBatch convertToStates(RowBatch batch) {
    if (step.readsStates()) {
      return batch.selectColumns(stateBatchIndexes);
    }
    List<ColumnVector> columns = new ArrayList<>(batch.selectColumns(keyIndexes).columns());
    columns.addAll(table.computeRowStates(batch));
    return new RowBatch(columns, batch.rowCount());
  }

  /** Does a short part of the work of the next {@link #drainGroups}; true when none is left. */
  boolean prepareOutput() {
    if (directTable != null) {
      return true;
    }
    int count = selectOutputGroups(table);
    return table.prepareResults(outputGroupIds, count);
  }

  /**
   * Returns the output rows of the next groups. After the last, it removes all groups and returns
   * null.
   */
  @Nullable RowBatch drainGroups() {
    RowBatch directGroups =
        directTable == null ? null : directTable.drainGroups(step.outputsStates());
    if (directGroups != null) {
      return directGroups;
    }
    history.directIdCount = directTable == null ? 0 : directTable.getIdCount();
    directTable = null;
    directMemory.forceReserve(0);
    int count = selectOutputGroups(table);
    if (count == 0) {
      outputOffset = 0;
      table.clear();
      return null;
    }
    outputOffset += count;
    List<ColumnVector> columns = table.readConsecutiveKeys(outputGroupIds, count);
    columns.addAll(
        step.outputsStates()
            ? table.readCallStates(outputGroupIds, count)
            : table.readResults(outputGroupIds, count));
    return new RowBatch(columns, count);
  }

  /** Excludes the direct table, which has its own limit and reservation. */
  long getHashTableBytes() {
    return table.getRetainedBytes();
  }

  /**
   * Returns the memory that the next batch can need: the arrays double, and each exists twice while
   * it is copied.
   */
  long getPeakBytes() {
    return getHashTableBytes() * 5 / 2;
  }

  /**
   * Frees the arrays that {@link #drainGroups} keeps for reuse. Requires that there are no groups.
   */
  void releaseArrays() {
    table = createTable();
  }

  /** Passes the arrays to the next operator. Requires that there are no groups or further rows. */
  void recycleArrays() {
    history.offerTable(table);
  }

  @Override
  public void close() {
    directMemory.close();
  }

  private int selectOutputGroups(AggregationTable source) {
    int count = Math.min(RowBatch.MAX_ROW_COUNT, source.getGroupCount() - outputOffset);
    if (outputGroupIds.length < count) {
      outputGroupIds = new int[count];
    }
    for (int i = 0; i < count; i++) {
      outputGroupIds[i] = outputOffset + i;
    }
    return count;
  }

  private int selectFoundRows(int[] ids, int rowCount) {
    if (selectedRows.length < rowCount) {
      selectedRows = new int[rowCount];
      selectedIds = new int[rowCount];
    }
    return IdSelection.selectFoundRows(ids, rowCount, selectedRows, selectedIds);
  }

  /** Returns the first {@code count} of {@link #selectedRows}. */
  private RowBatch selectRows(RowBatch batch, boolean hasStates, int count) {
    return count == batch.rowCount()
        ? batch
        : (hasStates ? stateSelector : rowSelector).selectRows(batch, selectedRows, count);
  }

  private RowBatch getKeys(RowBatch batch, boolean hasStates) {
    return hasStates ? table.getKeys(batch) : batch.selectColumns(keyIndexes);
  }

  private void accumulateRows(int[] groupIds, RowBatch batch, boolean hasStates) {
    if (hasStates) {
      table.mergeStates(groupIds, batch);
    } else {
      table.addRows(groupIds, batch);
    }
  }
}
