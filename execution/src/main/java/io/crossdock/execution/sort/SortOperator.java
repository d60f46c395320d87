package io.crossdock.execution.sort;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SpillFile;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An external merge sort. Input is sorted in runs of bounded size. When memory runs out, the runs
 * in memory are merged into one spilled run; at the end, all runs are merged. Ties are ordered by
 * the remaining columns.
 */
public sealed class SortOperator implements Operator permits TopNOperator {
  // One run is sorted in one call, so its size bounds the time for which the CPU is held.
  private static final int MAX_RUN_ROWS = 1 << 17;
  static final long MAX_RUN_BYTES = 16 << 20;
  private static final int MAX_SPILLED_FAN_IN = 32;
  private static final int MAX_ROUND_ROWS = 1 << 14;
  private static final long MAX_ROUND_BYTES = 1 << 20;

  final RowOrder order;
  final List<DataType> types;
  final BatchSorter sorter;
  final OperatorMemory memory;
  private final OperatorContext context;
  private final long limit;
  private final List<SortedRun> memoryRuns = new ArrayList<>();
  private final List<SortedRun> spilledRuns = new ArrayList<>();
  private RowBuffer buffer;
  private long memoryRunBytes;
  private long bytesPerBatch;
  private long maxRowBytes;
  private boolean isInputFinished;
  // Writes to spillTarget if that is set, and otherwise produces the output.
  private @Nullable RunMerger merger;
  private @Nullable SpillFile spillTarget;

  public SortOperator(PlanNode.Sort node, OperatorContext context) {
    this(node.getOutputColumns(), node.keys(), true, Long.MAX_VALUE, context);
  }

  /**
   * Returns the first {@code limit} rows of an input that has {@code columns}.
   *
   * @param breaksTies false if the order of rows with equal keys does not matter
   */
  public SortOperator(
      List<Column> columns,
      List<SortKey> keys,
      boolean breaksTies,
      long limit,
      OperatorContext context) {
    this.context = context;
    this.limit = limit;
    order = RowOrder.of(columns, keys, breaksTies);
    types = ColumnLayout.getTypes(columns);
    sorter = new BatchSorter(order);
    buffer = new RowBuffer(types);
    memory = new OperatorMemory(context);
    memory.setRevocable(true);
  }

  @Override
  public boolean needsInput() {
    return !isInputFinished && merger == null;
  }

  @Override
  public void addInput(RowBatch batch) {
    buffer.appendBatch(batch);
    long bufferBytes = buffer.getRetainedBytes();
    boolean fits = memory.tryReserve(memoryRunBytes + bufferBytes + buffer.getRowCount() * 20L);
    if (!fits || buffer.getRowCount() >= MAX_RUN_ROWS || bufferBytes >= MAX_RUN_BYTES) {
      sortBuffer(fits);
    }
    if (!fits) {
      startSpill(memoryRuns);
    }
  }

  @Override
  public void finishInput() {
    isInputFinished = true;
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (merger == null && isInputFinished) {
      startFinalMerge();
    }
    if (merger == null || spillTarget == null) {
      return merger == null ? null : merger.pollOutput();
    }
    RowBatch batch = spillTarget.getBlockingFuture() == null ? merger.pollOutput() : null;
    if (batch != null) {
      spillTarget.append(0, batch);
    }
    if (merger.isFinished()) {
      spillTarget.seal();
      spilledRuns.add(new SortedRun(spillTarget));
      spillTarget = null;
      merger.close();
      merger = null;
      memoryRunBytes = 0;
      memory.forceReserve(sorter.getRetainedBytes());
    }
    return null;
  }

  @Override
  public boolean isFinished() {
    return merger != null && spillTarget == null && merger.isFinished();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    CompletableFuture<?> diskFuture = spillTarget == null ? null : spillTarget.getBlockingFuture();
    return diskFuture != null || merger == null ? diskFuture : merger.getBlockingFuture();
  }

  @Override
  public void close() {
    List<@Nullable AutoCloseable> resources = new ArrayList<>(spilledRuns);
    resources.addAll(Arrays.asList(merger, spillTarget, memory));
    Resources.closeAll(resources);
  }

  /**
   * With {@code expectsMoreRuns}, copies the rows in order so that the merge reads sequentially.
   */
  private void sortBuffer(boolean expectsMoreRuns) {
    int rowCount = buffer.getRowCount();
    if (rowCount == 0) {
      return;
    }
    int[] rows = sorter.sortRows(buffer.getBatch(), limit);
    int keptCount = (int) Math.min(rowCount, limit);
    maxRowBytes = Math.max(maxRowBytes, buffer.getBatch().getMaxRowBytes());
    bytesPerBatch =
        buffer.getRetainedBytes()
            * RowBatch.MAX_ROW_COUNT
            / Math.max(rowCount, RowBatch.MAX_ROW_COUNT);
    if (expectsMoreRuns) {
      RowBuffer sorted = new RowBuffer(types);
      sorted.appendRows(buffer.getBatch(), rows, 0, keptCount);
      memoryRuns.add(new SortedRun(sorted.getBatch(), null, keptCount));
      memoryRunBytes += sorted.getRetainedBytes();
      buffer.clear();
    } else {
      memoryRuns.add(new SortedRun(buffer.getBatch(), rows, keptCount));
      memoryRunBytes += buffer.getRetainedBytes();
    }
    if (!expectsMoreRuns || buffer.getRetainedBytes() >= MAX_RUN_BYTES) {
      buffer = new RowBuffer(types);
    }
  }

  private void startFinalMerge() {
    sortBuffer(false);
    if (!spilledRuns.isEmpty() && !memoryRuns.isEmpty()) {
      // Spilling the rest frees its memory for the read buffers and for later operators.
      startSpill(memoryRuns);
      return;
    }
    memory.setRevocable(false);
    int fanIn = Math.min(spilledRuns.size(), MAX_SPILLED_FAN_IN);
    // The reader of a run holds two blocks.
    long blockBytes = Math.max(maxRowBytes, Math.min(bytesPerBatch, RowBatch.MAX_BYTES));
    while (fanIn > 0 && !memory.tryReserve(2L * fanIn * blockBytes) && fanIn > 4) {
      fanIn /= 2;
    }
    if (spilledRuns.size() > fanIn) {
      startSpill(spilledRuns.subList(0, Math.min(fanIn, spilledRuns.size() - fanIn + 1)));
    } else {
      startMerge(spilledRuns.isEmpty() ? memoryRuns : spilledRuns);
    }
  }

  private void startSpill(List<SortedRun> runs) {
    spillTarget = context.createSpillFile(types, 1);
    startMerge(runs);
  }

  /** Moves {@code runs} to a new merger. */
  private void startMerge(List<SortedRun> runs) {
    long roundBytes = Math.min(MAX_ROUND_BYTES, context.getGuaranteedBytes() / 2);
    int roundRowCount =
        Math.clamp(
            roundBytes * RowBatch.MAX_ROW_COUNT / Math.max(1, bytesPerBatch),
            RowBatch.MAX_ROW_COUNT / 2,
            MAX_ROUND_ROWS);
    merger = new RunMerger(order, types, runs, limit, roundRowCount);
    runs.clear();
  }
}
