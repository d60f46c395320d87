package io.crossdock.execution.sort;

import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs in rounds. A round copies the rows up to a common bound from every run, and
 * sorts them in the CPU cache. Unlike a heap, this compares only a few rows per run and round.
 */
final class RunMerger implements SourceOperator {
  private final RowOrder order;
  private final BatchSorter sorter;
  private final List<SortedRun> runs;

  /** The runs that have not ended. */
  private final List<SortedRun> activeRuns;

  private final int roundRowCount;
  private final RowBuffer staging;
  private final RowSelector selector;
  private final int[] takenCounts;

  /** The most rows that a round takes from one run. It grows while few runs overlap. */
  private int windowLength;

  private int[] sortedRows = new int[0];
  private int[] outputRows = new int[0];
  private int outputOffset;
  private long remainingCount;

  /**
   * Takes ownership of {@code runs}, and returns at most {@code limit} rows.
   *
   * @param roundRowCount the intended size of a round, which can be twice as large
   */
  RunMerger(
      RowOrder order, List<DataType> types, List<SortedRun> runs, long limit, int roundRowCount) {
    this.order = order;
    this.runs = List.copyOf(runs);
    this.roundRowCount = roundRowCount;
    activeRuns = new ArrayList<>(runs);
    sorter = new BatchSorter(order);
    staging = new RowBuffer(types);
    selector = new RowSelector(types);
    takenCounts = new int[runs.size()];
    windowLength = Math.ceilDiv(roundRowCount, Math.max(1, runs.size()));
    remainingCount = limit;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (!hasStagedRows() && remainingCount > 0 && refillRuns() && !activeRuns.isEmpty()) {
      stageRound();
    }
    if (!hasStagedRows()) {
      return null;
    }
    int count = Math.min(RowBatch.MAX_ROW_COUNT, staging.getRowCount() - outputOffset);
    count = (int) Math.min(count, remainingCount);
    if (outputRows.length < count) {
      outputRows = new int[count];
    }
    System.arraycopy(sortedRows, outputOffset, outputRows, 0, count);
    outputOffset += count;
    remainingCount -= count;
    return selector.selectRows(staging.getBatch(), outputRows, count);
  }

  @Override
  public boolean isFinished() {
    return remainingCount == 0 || (!hasStagedRows() && activeRuns.isEmpty());
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return hasStagedRows() || isFinished()
        ? null
        : activeRuns.stream()
            .map(SortedRun::getBlockingFuture)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  @Override
  public void close() {
    Resources.closeAll(runs);
  }

  private boolean hasStagedRows() {
    return outputOffset < staging.getRowCount() && remainingCount > 0;
  }

  /** Removes the runs that have ended, and returns true if all others have a row in memory. */
  private boolean refillRuns() {
    activeRuns.removeIf(run -> run.tryRefill() && run.getAvailableCount() == 0);
    return activeRuns.stream().allMatch(run -> run.getAvailableCount() > 0);
  }

  private void stageRound() {
    int totalCount = countRowsOfRound();
    while (windowLength > 1
        && (totalCount > 2 * roundRowCount || estimateRoundBytes() > RowBatch.MAX_BYTES)) {
      windowLength /= 2;
      totalCount = countRowsOfRound();
    }
    if (totalCount < roundRowCount / 2) {
      windowLength = Math.min(roundRowCount, 2 * windowLength);
    }
    staging.clear();
    outputOffset = 0;
    boolean isOneRun = false;
    for (int i = 0; i < activeRuns.size(); i++) {
      if (takenCounts[i] > 0) {
        activeRuns.get(i).moveRows(takenCounts[i], staging);
        isOneRun = takenCounts[i] == totalCount;
      }
    }
    sortedRows = new int[totalCount];
    // The JDK merges presorted input with a scalar loop, unless its first run is short. Starting
    // with the last row selects the faster SIMD sort.
    int rotation = isOneRun ? 0 : 1;
    sortedRows[0] = totalCount - 1;
    for (int i = rotation; i < totalCount; i++) {
      sortedRows[i] = i - rotation;
    }
    if (!isOneRun) {
      sorter.sortSelectedRows(staging.getBatch(), sortedRows, remainingCount);
    }
  }

  /**
   * Sets {@link #takenCounts} and returns their sum. The bound is the least of the windows' last
   * rows, so no row after a window precedes it.
   */
  private int countRowsOfRound() {
    SortedRun boundRun = activeRuns.getFirst();
    for (SortedRun run : activeRuns) {
      boundRun = compareToBound(run, getWindowLength(run) - 1, boundRun) < 0 ? run : boundRun;
    }
    int totalCount = 0;
    for (int i = 0; i < activeRuns.size(); i++) {
      SortedRun run = activeRuns.get(i);
      int low = 0;
      int high = compareToBound(run, 0, boundRun) > 0 ? 0 : getWindowLength(run);
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (compareToBound(run, middle, boundRun) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      takenCounts[i] = low;
      totalCount += low;
    }
    return totalCount;
  }

  private long estimateRoundBytes() {
    long byteCount = 0;
    for (int i = 0; i < activeRuns.size(); i++) {
      byteCount += activeRuns.get(i).estimateBytes(takenCounts[i]);
    }
    return byteCount;
  }

  private int getWindowLength(SortedRun run) {
    return Math.min(windowLength, run.getAvailableCount());
  }

  private int compareToBound(SortedRun run, int offset, SortedRun boundRun) {
    int boundRow = boundRun.getRow(getWindowLength(boundRun) - 1);
    return order.compareRows(run.getBatch(), run.getRow(offset), boundRun.getBatch(), boundRow, 0);
  }
}
