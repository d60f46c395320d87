package io.crossdock.execution.sort;

import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs. Each output batch is chosen row by row with a heap and then copied column by
 * column: first each run's consecutive rows, then into merged order.
 */
final class RunMerger implements SourceOperator {
  private final RowOrder order;
  private final SortedRun[] runs;
  private final RowBuffer staging;
  private final RowBuffer output;
  // The indexes of the runs that have a row at hand.
  private final int[] heap;
  // The indexes of the runs that must be refilled before the next row can be chosen.
  private final Deque<Integer> pendingRuns = new ArrayDeque<>();
  private final int[] takenCounts;
  private final int[] picks;
  private int heapSize;
  private long remainingCount;

  /** Takes ownership of {@code runs}, and returns at most {@code limit} rows. */
  RunMerger(RowOrder order, List<DataType> types, List<SortedRun> runs, long limit) {
    this.order = order;
    this.runs = runs.toArray(SortedRun[]::new);
    staging = new RowBuffer(types);
    output = new RowBuffer(types);
    heap = new int[runs.size()];
    takenCounts = new int[runs.size()];
    picks = new int[runs.size() > 1 ? RowBatch.MAX_ROW_COUNT : 0];
    remainingCount = limit;
    IntStream.range(0, runs.size()).forEach(pendingRuns::add);
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    pendingRuns.removeIf(this::tryEnterHeap);
    if (!pendingRuns.isEmpty() || isFinished()) {
      return null;
    }
    output.clear();
    int maxCount = (int) Math.min(RowBatch.MAX_ROW_COUNT, remainingCount);
    if (heapSize == 1) {
      SortedRun run = runs[heap[0]];
      int count = Math.min(maxCount, run.end - run.position);
      run.position += count;
      run.copyPassedRows(count, output);
      restoreHeap();
    } else {
      copyPickedRows(pickRows(maxCount));
    }
    remainingCount -= output.getRowCount();
    return output.getBatch();
  }

  @Override
  public boolean isFinished() {
    return remainingCount == 0 || (heapSize == 0 && pendingRuns.isEmpty());
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return pendingRuns.isEmpty() ? null : runs[pendingRuns.getFirst()].getBlockingFuture();
  }

  @Override
  public void close() {
    Resources.closeAll(runs);
  }

  private boolean tryEnterHeap(int runIndex) {
    SortedRun run = runs[runIndex];
    if (!run.tryRefill()) {
      return false;
    }
    if (run.position < run.end) {
      run.prefix = order.computePrefix(run.batch, run.getCurrentRow());
      int slot = heapSize++;
      for (; slot > 0 && precedes(runIndex, heap[(slot - 1) / 2]); slot = (slot - 1) / 2) {
        heap[slot] = heap[(slot - 1) / 2];
      }
      heap[slot] = runIndex;
    }
    return true;
  }

  /** Records the run of each next row, until one run has no more rows at hand. */
  private int pickRows(int maxCount) {
    Arrays.fill(takenCounts, 0);
    int count = 0;
    while (count < maxCount && pendingRuns.isEmpty()) {
      picks[count++] = heap[0];
      takenCounts[heap[0]]++;
      runs[heap[0]].position++;
      restoreHeap();
    }
    return count;
  }

  private void copyPickedRows(int count) {
    staging.clear();
    for (int i = 0; i < runs.length; i++) {
      int takenCount = takenCounts[i];
      // From here on, the entry is the index in staging of the run's next row.
      takenCounts[i] = staging.getRowCount();
      if (takenCount > 0) {
        runs[i].copyPassedRows(takenCount, staging);
      }
    }
    for (int i = 0; i < count; i++) {
      picks[i] = takenCounts[picks[i]]++;
    }
    output.appendRows(staging.getBatch(), picks, 0, count);
  }

  /** Restores the heap after its first run has advanced. */
  private void restoreHeap() {
    int runIndex = heap[0];
    SortedRun run = runs[runIndex];
    if (run.position < run.end) {
      run.prefix = order.computePrefix(run.batch, run.getCurrentRow());
    } else {
      pendingRuns.add(runIndex);
      runIndex = heap[--heapSize];
    }
    int slot = 0;
    for (int child = 1; child < heapSize; child = 2 * slot + 1) {
      if (child + 1 < heapSize && precedes(heap[child + 1], heap[child])) {
        child++;
      }
      if (!precedes(heap[child], runIndex)) {
        break;
      }
      heap[slot] = heap[child];
      slot = child;
    }
    heap[slot] = runIndex;
  }

  private boolean precedes(int leftIndex, int rightIndex) {
    SortedRun left = runs[leftIndex];
    SortedRun right = runs[rightIndex];
    return left.prefix != right.prefix
        ? left.prefix < right.prefix
        : order.compareRows(left.batch, left.getCurrentRow(), right.batch, right.getCurrentRow(), 0)
            < 0;
  }
}
