package io.crossdock.execution.window;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.ArrayList;
import java.util.List;

/** The calls of a window node, and the partitions over which they are evaluated. */
final class WindowCalls {
  final Partitions partitions;
  final List<WindowEvaluator> evaluators = new ArrayList<>();
  private final RowSelector outputSelector;
  private final int[] outputRows = new int[RowBatch.MAX_ROW_COUNT];

  WindowCalls(PlanNode.Window node, EvaluationContext context) {
    List<Column> columns = node.input().getOutputColumns();
    partitions =
        new Partitions(
            ColumnLayout.getIndexes(
                columns, node.sortKeys().stream().map(SortKey::column).toList()));
    outputSelector = new RowSelector(ColumnLayout.getTypes(columns));
    ExpressionCompiler compiler = new ExpressionCompiler(columns, context);
    for (WindowCall call : node.calls()) {
      List<Evaluator> arguments = call.arguments().stream().map(compiler::compile).toList();
      FrameFinder frames = new FrameFinder(call.frame(), node, partitions, context);
      ArgumentWidth width = new ArgumentWidth(call, columns, partitions);
      evaluators.add(
          switch (call.name()) {
            case "row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile" ->
                new RankingEvaluator(call, partitions, arguments);
            case "lag", "lead", "first_value", "last_value", "nth_value" ->
                new ValueEvaluator(call, partitions, arguments, width, frames);
            default ->
                new FrameAggregator(
                    call,
                    partitions,
                    arguments,
                    width,
                    frames,
                    call.filter() == null ? -1 : ColumnLayout.getIndex(columns, call.filter()),
                    SlidingFrame.createIfSupported(call, columns));
          });
    }
  }

  List<ValueEvaluator> listValueEvaluators() {
    return evaluators.stream()
        .filter(ValueEvaluator.class::isInstance)
        .map(ValueEvaluator.class::cast)
        .toList();
  }

  /**
   * Requests the spilled values for the batch that {@link #evaluateRows} returns for the same
   * arguments.
   */
  void requestValues(int firstRow, int endRow) {
    int count = selectOutputRows(firstRow, endRow);
    listValueEvaluators().forEach(evaluator -> evaluator.requestValues(outputRows, count));
  }

  private int selectOutputRows(int firstRow, int endRow) {
    int count = Math.min(outputRows.length, endRow - firstRow);
    for (int i = 0; i < count; i++) {
      outputRows[i] = firstRow + i;
    }
    for (WindowEvaluator evaluator : evaluators) {
      count = evaluator.limitRowCount(outputRows, count);
    }
    return count;
  }

  /** Returns one batch of the rows from {@code firstRow} to before {@code endRow}, with results. */
  RowBatch evaluateRows(int firstRow, int endRow) {
    int count = selectOutputRows(firstRow, endRow);
    List<ColumnVector> columns =
        new ArrayList<>(
            outputSelector.selectRows(partitions.getBatch(), outputRows, count).columns());
    for (WindowEvaluator evaluator : evaluators) {
      columns.add(evaluator.evaluateRows(outputRows, count));
    }
    return new RowBatch(columns, count);
  }
}
