package io.crossdock.execution.state;

import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StateFileManifest;
import java.util.Arrays;
import java.util.List;

/**
 * Stores each retraction instead of emitting it, and cancels the next insertion of that row. The
 * changes of a step arrive in any order, so only their sum is applied. Not thread-safe.
 */
final class KeyedRetractionFilter extends BufferedOperator {
  /** The rows that have not returned yet. All their weights are negative. */
  private final RowStore retractedStore;

  /** The changes of the current step that the buffer could not keep. */
  private final RowStore pendingStore;

  private WeightedRows totals;
  private WeightedRows storedChanges;
  private boolean hasPendingRows;

  KeyedRetractionFilter(
      StateContext context,
      KeyedFunction.RetractionFilter function,
      List<StateFileManifest> manifests,
      long checkpointId,
      long nowMicros) {
    super(context, checkpointId, nowMicros);
    RowLayout layout = createLayout(function.columns(), -1);
    retractedStore = addStore(new RowStore(shared, layout, manifests));
    pendingStore = addStore(new RowStore(shared, layout.withStoreIndex(1), manifests));
    totals = new WeightedRows(layout);
    storedChanges = new WeightedRows(layout);
  }

  @Override
  void addApplySteps(int inputIndex, WeightedRows changes, boolean endsStep) {
    hasPendingRows |= !endsStep;
    if (hasPendingRows) {
      pendingStore.addAppendStep(changes, changes.getSortedRows());
      pendingStore.addFinishRunStep();
    } else {
      addFilterSteps(changes);
    }
    steps.addAction(changes::clear);
  }

  @Override
  void addTimeSteps(long nowMicros, long watermarkMicros) {
    hasPendingRows = false;
    pendingStore.addDrainSteps(Long.MAX_VALUE, this::addFilterSteps);
    retractedStore.addFinishRunStep();
    steps.addAction(() -> {
      totals = new WeightedRows(retractedStore.layout);
      storedChanges = new WeightedRows(retractedStore.layout);
    });
  }

  @Override
  long getWorkingBytes() {
    return totals.getRetainedBytes() + storedChanges.getRetainedBytes();
  }

  /** Applies consolidated {@code changes}, which follow those of the step's earlier calls. */
  private void addFilterSteps(WeightedRows changes) {
    int[] rows = changes.getSortedRows();
    int[] start = {0};
    retractedStore.addLoadSteps(
        changes.listKeyHashes(rows),
        /* keepsKeysWhole= */ false,
        totals,
        endHash -> {
          int end = changes.countRowsBefore(rows, endHash);
          addIntervalSteps(changes, Arrays.copyOfRange(rows, start[0], end));
          start[0] = end;
        });
  }

  /** Emits the positive totals of {@code rows}, and stores the rest of their changes. */
  private void addIntervalSteps(WeightedRows changes, int[] rows) {
    totals.addRows(changes, rows);
    totals.addConsolidationSteps(steps);
    steps.addAction(() -> {
      long[] weights = totals.getWeights();
      int[] emittedRows = totals.selectSortedRows(row -> weights[row] > 0);
      storedChanges.addRows(totals, emittedRows);
      storedChanges.negateWeights();
      storedChanges.addRows(changes, rows);
      steps.addStep(totals.createReadStep(emittedRows, this::addOutputStep));
    });
    storedChanges.addConsolidationSteps(steps);
    steps.addAction(
        () -> retractedStore.addAppendStep(storedChanges, storedChanges.getSortedRows()));
    steps.addAction(storedChanges::clear);
  }
}
