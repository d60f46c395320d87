package io.crossdock.execution.window;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.OperatorMemory;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.sort.SortOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input, which can spill, and evaluates window calls over whole partitions of the sorted
 * rows. The largest partition must fit in memory; otherwise the task fails with 53200.
 */
public final class WindowOperator implements Operator {
  private final SortOperator sort;
  private final int[] partitionColumns;
  private final int[] sortColumns;
  private final Partitions partitions = new Partitions();
  private final List<WindowEvaluator> evaluators = new ArrayList<>();
  private final OperatorMemory memory;
  private final RowSelector outputSelector;
  private final int[] outputRows = new int[RowBatch.MAX_ROW_COUNT];
  // The sorted rows that have not been returned, and which of them start a partition.
  private RowBuffer buffer;
  private RowBuffer spare;
  private boolean[] startsPartition = new boolean[0];
  // The rows before completeCount are whole partitions; those before nextRow have been returned.
  private int completeCount;
  private int nextRow;

  public WindowOperator(PlanNode.Window node, OperatorContext context) {
    List<Column> columns = node.input().getOutputColumns();
    partitionColumns = ColumnLayout.getIndexes(columns, node.partitionKeys());
    sortColumns =
        ColumnLayout.getIndexes(columns, node.sortKeys().stream().map(SortKey::column).toList());
    node.calls()
        .forEach(call ->
            evaluators.add(
                createEvaluator(call, node, partitions, context.getEvaluationContext())));
    buffer = new RowBuffer(ColumnLayout.getTypes(columns));
    spare = new RowBuffer(ColumnLayout.getTypes(columns));
    outputSelector = new RowSelector(ColumnLayout.getTypes(columns));
    List<SortKey> keys =
        Stream.concat(
                node.partitionKeys().stream().map(SortKey::ofAscending), node.sortKeys().stream())
            .toList();
    sort = new SortOperator(columns, keys, Long.MAX_VALUE, context);
    memory = new OperatorMemory(context);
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
    if (nextRow == completeCount && memory.getBlockingFuture() == null) {
      dropReturnedRows();
      readSortedRows();
    }
    int count = Math.min(RowBatch.MAX_ROW_COUNT, completeCount - nextRow);
    if (count == 0) {
      return null;
    }
    for (int i = 0; i < count; i++) {
      outputRows[i] = nextRow++;
    }
    RowBatch rows = partitions.getBatch();
    List<ColumnVector> columns =
        new ArrayList<>(outputSelector.selectRows(rows, outputRows, count).columns());
    evaluators.forEach(evaluator -> columns.add(evaluator.evaluateRows(outputRows, count)));
    return new RowBatch(columns, count);
  }

  @Override
  public boolean isFinished() {
    return sort.isFinished() && nextRow == buffer.getRowCount();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    if (nextRow < completeCount) {
      return null;
    }
    CompletableFuture<?> memoryFuture = memory.getBlockingFuture();
    return memoryFuture != null ? memoryFuture : sort.getBlockingFuture();
  }

  @Override
  public void close() {
    Resources.closeAll(sort, memory);
  }

  private static WindowEvaluator createEvaluator(
      WindowCall call, PlanNode.Window node, Partitions partitions, EvaluationContext context) {
    List<Column> columns = node.input().getOutputColumns();
    ExpressionCompiler compiler = new ExpressionCompiler(columns, context);
    List<Evaluator> arguments = call.arguments().stream().map(compiler::compile).toList();
    FrameFinder frames = new FrameFinder(call.frame(), node, partitions, context);
    return switch (call.name()) {
      case "row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile" ->
          new RankingEvaluator(call, partitions, arguments);
      case "lag", "lead", "first_value", "last_value", "nth_value" ->
          new ValueEvaluator(call, partitions, arguments, frames);
      default ->
          new FrameAggregator(
              call,
              partitions,
              arguments,
              frames,
              call.filter() == null ? -1 : ColumnLayout.getIndex(columns, call.filter()));
    };
  }

  /** Keeps only the last partition, which may be incomplete. */
  private void dropReturnedRows() {
    if (completeCount > 0) {
      RowBuffer previous = buffer;
      buffer = spare;
      spare = previous;
      buffer.clear();
      buffer.appendRange(
          previous.getBatch(), completeCount, previous.getRowCount() - completeCount);
      Arrays.fill(startsPartition, 0, previous.getRowCount(), false);
      completeCount = 0;
      nextRow = 0;
    }
  }

  private void readSortedRows() {
    RowBatch batch = sort.isFinished() ? null : sort.pollOutput();
    if (batch != null) {
      int firstNewRow = buffer.getRowCount();
      buffer.appendBatch(batch);
      int rowCount = buffer.getRowCount();
      if (startsPartition.length < rowCount) {
        startsPartition = Arrays.copyOf(startsPartition, rowCount + rowCount / 2);
      }
      Partitions.markChanges(
          buffer.getBatch(), partitionColumns, firstNewRow, rowCount, startsPartition);
      for (int i = firstNewRow; i < rowCount; i++) {
        completeCount = startsPartition[i] ? i : completeCount;
      }
      memory.requireBytes(
          buffer.getRetainedBytes()
              + spare.getRetainedBytes()
              + (long) rowCount * Partitions.BYTES_PER_ROW);
    }
    if (sort.isFinished()) {
      completeCount = buffer.getRowCount();
    }
    if (completeCount > 0) {
      partitions.reset(
          new RowBatch(buffer.getBatch().columns(), completeCount), startsPartition, sortColumns);
    }
  }
}
