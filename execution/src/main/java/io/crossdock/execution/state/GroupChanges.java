package io.crossdock.execution.state;

import io.crossdock.execution.aggregate.AggregationTable;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.RowSelector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Derives the changes of an aggregation's result from the flushes of its groups, none of which is
 * resident. Not thread-safe.
 */
final class GroupChanges implements StateStore.FlushListener {
  private final StateContext context;
  private final StepQueue steps;
  private final StateLayout layout;
  private final ResultProjector projector;
  private final Consumer<RowBatch> consumer;
  private final WeightedRows difference;
  private final AggregationTable previousGroups;
  private final RowSelector selector;

  /** The stored states that the current flush has found, and the group id of each. */
  private RowBuffer storedStates;

  private final IntVector storedIds = new IntVector(DataType.INTEGER);

  /** {@code consumer} receives weighted rows. */
  GroupChanges(
      StateContext context,
      StateLayout layout,
      ResultProjector projector,
      List<DataType> resultTypes,
      Consumer<RowBatch> consumer) {
    this.context = context;
    this.layout = layout;
    this.projector = projector;
    this.consumer = consumer;
    steps = context.steps();
    difference = new WeightedRows(RowLayout.ofWholeRows(resultTypes));
    previousGroups = layout.createTable(RunRewriter.MAX_CHUNK_BYTES);
    selector = new RowSelector(layout.getStoredTypes());
    storedStates = new RowBuffer(layout.getStoredTypes());
  }

  @Override
  public void onStoredStates(int[] ids, RowBatch stored) {
    storedStates.appendBatch(stored);
    for (int row = 0; row < stored.rowCount(); row++) {
      storedIds.appendInt(ids[row]);
    }
  }

  @Override
  public void onStatesMerged(AggregationTable table) {
    int[] storedRowById = new int[table.getGroupCount()];
    Arrays.fill(storedRowById, -1);
    for (int row = 0; row < storedIds.getSize(); row++) {
      storedRowById[storedIds.getInt(row)] = row;
    }
    steps.addStep(
        Step.ofChunks(
            storedRowById.length,
            (offset, count) -> {
              IntStream ids = IntStream.range(offset, offset + count);
              if (context.stage().hasWeightedHead()) {
                retractStates(
                    Arrays.stream(storedRowById, offset, offset + count)
                        .filter(row -> row >= 0)
                        .toArray());
              } else {
                // Without calls, a group that exists can change only the form of its keys.
                ids = ids.filter(id -> storedRowById[id] < 0);
              }
              addResults(table, ids.toArray(), 1);
              addOutputSteps();
            }));
    steps.addAction(() -> {
      storedStates = new RowBuffer(layout.getStoredTypes());
      storedIds.clear();
    });
  }

  /** Adds the steps that retract the rows of all groups of {@code table}. */
  void addRetractionSteps(AggregationTable table) {
    steps.addStep(
        Step.ofChunks(
            table.getGroupCount(),
            (offset, count) -> {
              addResults(table, IntStream.range(offset, offset + count).toArray(), -1);
              addOutputSteps();
            }));
  }

  long getRetainedBytes() {
    return storedStates.getRetainedBytes()
        + storedIds.getRetainedBytes()
        + difference.getRetainedBytes()
        + previousGroups.getRetainedBytes();
  }

  private void retractStates(int[] storedRows) {
    if (storedRows.length > 0) {
      previousGroups.mergeStates(
          selector.selectRows(storedStates.getBatch(), storedRows, storedRows.length));
      addResults(previousGroups, IntStream.range(0, storedRows.length).toArray(), -1);
      previousGroups.clear();
    }
  }

  private void addResults(AggregationTable table, int[] ids, long weight) {
    projector.projectGroups(
        table,
        ids,
        new ResultProjector.Listener() {
          @Override
          public void onRows(RowBatch rows, ColumnVector groupIds) {
            difference.addRows(rows, weight);
          }

          @Override
          public void onError(int groupId, String keys, String reason) {
            if (!context.maintainsTable()) {
              context.sink().addRowError(keys, reason, weight);
            }
          }
        });
  }

  private void addOutputSteps() {
    difference.addConsolidationSteps(steps);
    steps.addAction(
        () -> steps.addStep(difference.createReadStep(difference.getSortedRows(), consumer)));
    steps.addAction(difference::clear);
  }
}
