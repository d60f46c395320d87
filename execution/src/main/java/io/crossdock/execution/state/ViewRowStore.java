package io.crossdock.execution.state;

import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of a view, each with its position in a data file. Every stored row has the weight 1: a
 * retraction finds its row and marks it in the deletion vector, and merges omit the marked rows.
 * Not thread-safe.
 */
final class ViewRowStore extends RowStore {
  private final WeightExpander expander;

  /** The hash of the latest inserted row. */
  private long lastHash;

  ViewRowStore(SharedResources shared, RowLayout layout, List<StateFileManifest> manifests) {
    super(shared, layout, manifests);
    int columnCount = layout.types().size();
    expander = new WeightExpander(layout.getStoredTypes().subList(0, columnCount + 3), columnCount);
  }

  /**
   * Adds the steps that delete a stored row for each negative unit of the consolidated {@code
   * changes}, and add 1 to the row's entry of {@code remainingWeights} for each that they find.
   */
  void addDeletionSteps(WeightedRows changes, long[] remainingWeights) {
    int[] retractions = changes.selectSortedRows(row -> remainingWeights[row] < 0);
    long[] hashes = changes.getHashes();
    WeightedRows candidates = new WeightedRows(layout);
    RowSelector selector = new RowSelector(layout.types());
    RowLookup.BlockListener deleter =
        (file, stored, rows, count) -> {
          // An insertion has replaced the lower bits of the stored hashes.
          candidates.clear();
          candidates.addRows(selector.selectRows(stored, rows, count), 1);
          long[] candidateHashes = candidates.getHashes();
          int[] locations = StateLayout.getLocations(stored);

          int deletedCount = 0;
          for (int i = 0; i < count; i++) {
            for (int next = changes.countRowsBefore(retractions, candidateHashes[i]);
                next < retractions.length && hashes[retractions[next]] == candidateHashes[i];
                next++) {
              int row = retractions[next];
              if (remainingWeights[row] < 0
                  && changes.isIdentical(row, stored, rows[i])
                  && file.deleteRow(locations[rows[i]])) {
                remainingWeights[row]++;
                deletedCount++;
              }
            }
          }
          if (deletedCount > 0) {
            file.addSupersededRows(deletedCount);
            shared.checkpoint().markChanged(file);
          }
        };
    new RowLookup(this, changes.listKeyHashes(retractions)).addSteps(false, deleter, _ -> {});
    steps.addAction(() ->
        runs.listFiles().stream().filter(StateFile::isFullySuperseded).forEach(runs::removeFile));
  }

  /** Adds the steps that write a row for each positive unit of the consolidated {@code changes}. */
  void addInsertionSteps(WeightedRows changes) {
    long[] weights = changes.getWeights();
    int[] rows = changes.selectSortedRows(row -> weights[row] > 0);
    if (rows.length == 0) {
      return;
    }
    StateFileWriter output = createWriter(0);
    lastHash = -1;
    steps.addStep(
        changes.createReadStep(
            rows,
            changes.getBatch().getColumnCount(),
            batch ->
                steps.addStep(expander.createStep(batch, copies -> insertRows(output, copies)))));
    steps.addAction(() -> finishFlush(output));
  }

  @Override
  void addOrderSteps(WeightedRows rows) {
    rows.addSortSteps(steps);
  }

  @Override
  ColumnVector locateRows(StateFileWriter output, RowBatch rows) {
    return output.writeViewRows(
        new RowBatch(rows.columns().subList(0, layout.types().size()), rows.rowCount()));
  }

  /**
   * Gives the copies of a row different hashes, because a merge reads all rows of a hash at once.
   */
  private void insertRows(StateFileWriter output, RowBatch copies) {
    long firstRowBits =
        VectorHasher.hashLong(shared.checkpoint().getCheckpointId())
            & (RowLayout.ROW_HASH_MASK / 2);
    LongVector hashes = (LongVector) copies.columns().getLast().copy();
    long[] values = hashes.getValues();
    for (int row = 0; row < copies.rowCount(); row++) {
      long keyHash = RowLayout.getKeyHash(values[row]);
      lastHash =
          Math.clamp(lastHash + 1, keyHash | firstRowBits, keyHash | RowLayout.ROW_HASH_MASK);
      values[row] = lastHash;
    }
    List<ColumnVector> columns = new ArrayList<>(copies.columns());
    columns.set(columns.size() - 1, hashes);
    columns.add(layout.types().size(), WeightedRows.createConstant(1, copies.rowCount()));
    writeRows(output, new RowBatch(columns, copies.rowCount()));
  }
}
