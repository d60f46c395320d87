package io.crossdock.execution.state;

import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StateFileManifest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Applies weighted rows to the files of a view. Not thread-safe. */
final class KeyedMaterialization extends BufferedOperator {
  private final ViewRowStore store;

  KeyedMaterialization(
      StateContext context,
      KeyedFunction.Materialization function,
      List<StateFileManifest> manifests,
      long checkpointId,
      long nowMicros) {
    super(context, checkpointId, nowMicros);
    store = addStore(new ViewRowStore(shared, createLayout(function.columns(), -1), manifests));
  }

  @Override
  void addApplySteps(int inputIndex, WeightedRows changes, boolean endsStep) {
    long[] weights = changes.getWeights();
    long[] remainingWeights = new long[changes.getRowCount()];
    Arrays.setAll(remainingWeights, row -> Math.min(0, weights[row]));
    store.addDeletionSteps(changes, remainingWeights);
    steps.addAction(() -> {
      store.addInsertionSteps(changes);
      // These retractions have overtaken their rows.
      int[] earlyRows = changes.selectSortedRows(row -> remainingWeights[row] < 0);
      if (endsStep && earlyRows.length > 0) {
        throw new IllegalStateException(
            "stage %d retracts %d rows that the view does not have"
                .formatted(context.stage().id(), earlyRows.length));
      }
      WeightedRows early = new WeightedRows(store.layout);
      early.addStoredRows(changes.getBatch(), earlyRows, 0, earlyRows.length);
      for (int i = 0; i < earlyRows.length; i++) {
        early.getWeights()[i] = remainingWeights[earlyRows[i]];
        weights[earlyRows[i]] -= remainingWeights[earlyRows[i]];
      }
      if (context.emitsChanges()) {
        steps.addStep(
            changes.createReadStep(
                changes.selectSortedRows(row -> weights[row] != 0), this::addOutputStep));
      }
      steps.addAction(() -> {
        changes.clear();
        changes.addStoredRows(
            early.getBatch(), IntStream.range(0, earlyRows.length).toArray(), 0, earlyRows.length);
      });
    });
  }
}
