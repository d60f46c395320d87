package io.crossdock.execution.window;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.sort.PartitionSorter;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.RankBound;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input and evaluates window calls over whole partitions of the sorted rows. Both the
 * sort and a single large partition can spill.
 */
public final class WindowOperator implements Operator {
  private final OperatorContext context;
  private final List<DataType> types;
  private final int[] partitionColumns;
  private final WindowCalls calls;
  private final PartitionSorter sort;
  private final OperatorMemory memory;
  // The sorted rows that have not been returned. Among the first markedCount, startsPartition
  // is true where a row after the first starts a partition.
  private RowQueue rows;
  private boolean[] startsPartition = new boolean[0];
  private int markedCount;
  // The rows before completeCount are whole partitions; those before nextRow have been returned.
  private int completeCount;
  private int nextRow;
  // Precedes the queued rows. Until it is sealed, the first of them belongs to it.
  private @Nullable SpilledPartition spilled;

  /**
   * With a {@code bound}, rows whose rank exceeds it may be omitted or have a lower rank that still
   * does.
   */
  public WindowOperator(PlanNode.Window node, @Nullable RankBound bound, OperatorContext context) {
    this.context = context;
    List<Column> columns = node.input().getOutputColumns();
    types = ColumnLayout.getTypes(columns);
    partitionColumns = ColumnLayout.getIndexes(columns, node.partitionKeys());
    calls = new WindowCalls(node, context.getEvaluationContext());
    rows = new RowQueue(types);

    boolean breaksTies = node.calls().stream().anyMatch(WindowOperator::dependsOnPeerOrder);
    sort = new PartitionSorter(node, breaksTies, bound, context);
    memory = new OperatorMemory(context);
  }

  private static boolean dependsOnPeerOrder(WindowCall call) {
    if (WindowFunctions.hasFunction(call.name())) {
      return !Set.of("rank", "dense_rank", "percent_rank", "cume_dist").contains(call.name());
    }
    List<DataType> argumentTypes = call.arguments().stream().map(Expression::type).toList();
    return call.frame().mode() == WindowCall.FrameMode.ROWS
        || !AggregateRegistry.resolve(call.name(), argumentTypes).isMergeable();
  }

  @Override
  public boolean needsInput() {
    return sort.needsInput();
  }

  @Override
  public void addInput(RowBatch batch) {
    sort.addInput(batch);
  }

  @Override
  public void finishInput() {
    sort.finishInput();
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    if (spilled != null && spilled.isFinished()) {
      spilled.close();
      spilled = null;
    }
    if (spilled != null && spilled.isSealed()) {
      return spilled.pollOutput();
    }
    if (nextRow == completeCount && (spilled == null || spilled.getBlockingFuture() == null)) {
      dropRows(completeCount);
      readSortedRows();
    }
    if (nextRow == completeCount) {
      return null;
    }
    RowBatch output = calls.evaluateRows(nextRow, completeCount);
    nextRow += output.rowCount();
    return output;
  }

  @Override
  public boolean isFinished() {
    return sort.isFinished()
        && nextRow == rows.getRowCount()
        && (spilled == null || spilled.isFinished());
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    CompletableFuture<?> future = spilled == null ? null : spilled.getBlockingFuture();
    boolean readsSort = nextRow == completeCount && (spilled == null || !spilled.isSealed());
    return future == null && readsSort ? sort.getBlockingFuture() : future;
  }

  @Override
  public void close() {
    Resources.closeAll(spilled, sort, memory);
  }

  private void dropRows(int count) {
    if (count > 0) {
      rows.dropRows(count);
      Arrays.fill(startsPartition, 0, markedCount, false);
      markedCount = 0;
      completeCount = 0;
      nextRow = 0;
    }
  }

  private void readSortedRows() {
    RowBatch batch = sort.isFinished() ? null : sort.pollOutput();
    if (batch != null) {
      rows.appendBatch(batch);
    }
    int rowCount = rows.getRowCount();
    if (startsPartition.length <= rowCount) {
      startsPartition = Arrays.copyOf(startsPartition, rowCount + rowCount / 2 + 1);
    }
    Partitions.markChanges(
        rows.getRows(rowCount), partitionColumns, markedCount, rowCount, startsPartition);
    int firstEnd = 0;
    int lastEnd = 0;
    for (int i = markedCount; i <= rowCount; i++) {
      if (i == rowCount ? sort.isFinished() : startsPartition[i]) {
        firstEnd = firstEnd == 0 ? i : firstEnd;
        lastEnd = i;
      }
    }
    markedCount = rowCount;
    boolean fits = memory.tryReserve(rows.getRequiredBytes());
    boolean exceedsBatch =
        rowCount > RowBatch.MAX_ROW_COUNT
            || (rowCount > 1 && rows.getRequiredBytes() > RowBatch.MAX_BYTES);
    if (spilled != null || (!fits && lastEnd == 0 && exceedsBatch)) {
      spillFirstPartition(firstEnd);
    } else if (lastEnd > 0) {
      completeCount = lastEnd;
      calls.partitions.reset(rows.getRows(lastEnd), startsPartition);
    }
  }

  /** Spills the rows before {@code end}, which is 0 if the partition continues after the queue. */
  private void spillFirstPartition(int end) {
    boolean isNew = spilled == null;
    if (spilled == null) {
      spilled = new SpilledPartition(calls, types, context);
    }
    // The last row stays, to be compared with the next.
    int count = end > 0 ? end : rows.getRowCount() - 1;
    spilled.appendRows(rows.getRows(count));
    dropRows(count);
    if (end > 0) {
      spilled.seal();
    }
    if (isNew) {
      RowBatch remainingRows = rows.getRows(rows.getRowCount());
      rows = new RowQueue(types);
      rows.appendBatch(remainingRows);
      memory.forceReserve(rows.getRequiredBytes());
    }
  }
}
