package io.crossdock.execution.state;

import com.google.common.collect.Comparators;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StateKey;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Computes the top-N of a {@link LargeKey} from the start of its rows, in bounded parts. Not
 * thread-safe.
 */
final class FirstRowScanner implements AutoCloseable {
  private static final int MAX_BLOCK_COUNT = 8;

  private final RowStore store;
  private final StepQueue steps;
  private final RecomputedPlan plan;
  private final long maxCopyCount;

  /**
   * By key, a position before which all stored rows cancel. A key that loses its first rows, as a
   * queue does, would otherwise read them again until a merge.
   */
  private final Map<LargeKey.Identity, StateKey> startsByKey = new HashMap<>();

  FirstRowScanner(RowStore store, OperatorContext context, KeyedFunction.FirstRows locality) {
    this.store = store;
    plan = new RecomputedPlan(locality.selection(), context, store);
    steps = store.steps;
    maxCopyCount = locality.maxCopyCount();
  }

  /** Must receive all consolidated changes before they are scanned or stored. */
  void recordChanges(WeightedRows changes) {
    int[] rows = changes.getSortedRows();
    startsByKey.replaceAll((key, start) -> {
      int index = changes.countRowsBefore(rows, key.hash());
      return index == rows.length
          ? start
          : Comparators.min(start, changes.getStateKey(rows[index]));
    });
  }

  /** Adds the steps that pass the consolidated input rows of the result to {@code listener}. */
  void addScanSteps(LargeKey key, boolean includesChanges, Consumer<WeightedRows> listener) {
    steps.addAction(() -> {
      Scan scan = new Scan(key, includesChanges);
      steps.addStep(scan);
      steps.addAction(() -> listener.accept(scan.best));
    });
  }

  @Override
  public void close() {
    plan.close();
  }

  private final class Scan implements Step {
    private final LargeKey key;
    private final boolean includesChanges;
    private final WeightedRows part = new WeightedRows(store.layout);
    private final WeightedRows best = new WeightedRows(store.layout);
    private StateKey position;
    private int blockCount = 1;
    private long scannedRowCount;

    Scan(LargeKey key, boolean includesChanges) {
      this.key = key;
      this.includesChanges = includesChanges;
      position = startsByKey.getOrDefault(key.getIdentity(), key.getPosition(Long.MIN_VALUE));
    }

    @Override
    public boolean runOnce() {
      if (position.equals(key.getEndPosition()) || isComplete()) {
        return true;
      }
      key.addLoadSteps(position, position, blockCount, part, this::addPartSteps);
      blockCount = Math.min(2 * blockCount, MAX_BLOCK_COUNT);
      return false;
    }

    /**
     * Rows with equal prefixes are in no order, so all of those of the last result row are needed.
     */
    private boolean isComplete() {
      int[] rows = best.getSortedRows();
      return scannedRowCount > best.getRowCount()
          && (rows.length == 0
              || RowLayout.getPrefix(best.getStateKey(rows[rows.length - 1]))
                  < RowLayout.getPrefix(position));
    }

    private void addPartSteps(StateKey end) {
      if (includesChanges) {
        part.addRows(key.changes(), key.selectChanges(position, end));
      } else if (scannedRowCount == 0
          && part.getSortedRows().length == 0
          && key.selectChanges(StateKey.MIN, end).length == 0) {
        startsByKey.put(key.getIdentity(), end);
      }
      position = end;
      part.addConsolidationSteps(steps);
      steps.addAction(() -> {
        long[] weights = part.getWeights();
        for (int row : part.getSortedRows()) {
          // One more copy shows that the result is full.
          weights[row] = Math.min(weights[row] - 1, maxCopyCount) + 1;
          scannedRowCount += Math.max(0, weights[row]);
        }
        int firstBestRow = part.getRowCount();
        part.addRows(best, best.getSortedRows());
        best.clear();
        int[] rows =
            IntStream.concat(
                    Arrays.stream(part.getSortedRows()),
                    IntStream.range(firstBestRow, part.getRowCount()))
                .toArray();
        plan.addRunSteps(
            part,
            rows,
            best,
            1,
            failure -> {
              throw failure;
            });
      });
      best.addConsolidationSteps(steps);
    }
  }
}
