package io.crossdock.execution.aggregate;

import com.google.common.primitives.Ints;
import io.crossdock.execution.hash.IdSelection;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds an {@link AggregationTable} to the input and output columns of an aggregation node. */
final class NodeAggregator {
  private final PlanNode.AggregateStep step;
  private final int[] keyIndexes;

  /** The input columns that form a state batch, if the step reads states. */
  private final int[] stateBatchIndexes;

  private final AggregationTable table;
  private final RowSelector selector;
  private int[] foundRows = new int[0];
  private int[] outputGroupIds = new int[0];
  private int outputOffset;

  NodeAggregator(PlanNode.Aggregate node, long maxBytes) {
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
    table =
        new AggregationTable(
            ColumnLayout.getTypes(node.groupKeys()),
            node.calls(),
            step.readsStates() ? List.of() : inputColumns,
            maxBytes);
    selector = new RowSelector(node.input().getOutputTypes());
  }

  int[] getKeyIndexes() {
    return keyIndexes;
  }

  int getGroupCount() {
    return table.getGroupCount();
  }

  boolean hasCheapLookups() {
    return table.hasCheapLookups();
  }

  void addBatch(RowBatch batch) {
    accumulateBatch(table.addGroups(batch.selectColumns(keyIndexes)), batch);
  }

  /**
   * Aggregates the rows whose group exists. Writes the other rows to {@code missingRows} and
   * returns their count.
   */
  int addToExistingGroups(RowBatch batch, int[] missingRows) {
    if (foundRows.length < batch.rowCount()) {
      foundRows = new int[batch.rowCount()];
    }
    int[] groupIds = table.findGroups(batch.selectColumns(keyIndexes));
    int missingCount = IdSelection.selectNegativeRows(groupIds, batch.rowCount(), missingRows);
    int foundCount = IdSelection.selectFoundRows(groupIds, batch.rowCount(), foundRows, groupIds);
    if (foundCount > 0) {
      RowBatch found =
          foundCount == batch.rowCount()
              ? batch
              : selector.selectRows(batch, foundRows, foundCount);
      table.updateKeyMinimums(groupIds, found.selectColumns(keyIndexes));
      accumulateBatch(groupIds, found);
    }
    return missingCount;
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
    int count = selectOutputGroups();
    return table.prepareResults(outputGroupIds, count);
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

  long getRetainedBytes() {
    return table.getRetainedBytes();
  }

  /**
   * Returns the memory that the next batch can need: the arrays double, and each exists twice while
   * it is copied.
   */
  long getPeakBytes() {
    return getRetainedBytes() * 5 / 2;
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

  private void accumulateBatch(int[] groupIds, RowBatch batch) {
    if (step.readsStates()) {
      table.mergeStates(groupIds, batch.selectColumns(stateBatchIndexes));
    } else {
      table.addRows(groupIds, batch);
    }
  }
}
