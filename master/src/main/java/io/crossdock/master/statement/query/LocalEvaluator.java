package io.crossdock.master.statement.query;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import io.crossdock.vector.ScalarValue;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Evaluates filters and projections of constant rows on the master. So a connection pool's {@code
 * SELECT 1}, and a plain read of a system table, need neither admission nor a live worker.
 */
public final class LocalEvaluator {
  private LocalEvaluator() {}

  public static boolean canEvaluate(PlanNode node) {
    return node instanceof PlanNode.Values
        || ((node instanceof PlanNode.Filter || node instanceof PlanNode.Project)
            && canEvaluate(node.getInputs().getFirst()));
  }

  /** Requires {@link #canEvaluate}. */
  public static List<List<ScalarValue>> evaluateRows(PlanNode node, EvaluationContext context) {
    if (node instanceof PlanNode.Values values) {
      return values.rows();
    }
    PlanNode input = node.getInputs().getFirst();
    List<List<ScalarValue>> inputRows = evaluateRows(input, context);
    if (inputRows.isEmpty()) {
      return inputRows;
    }
    RowBuffer buffer = new RowBuffer(input.getOutputTypes());
    inputRows.forEach(buffer::appendValues);
    RowBatch batch = buffer.getBatch();
    ExpressionCompiler compiler = new ExpressionCompiler(input.getOutputColumns(), context);
    if (node instanceof PlanNode.Filter filter) {
      int[] selection = new int[batch.rowCount()];
      int selectedCount = compiler.compileFilter(filter.predicate()).selectRows(batch, selection);
      return Arrays.stream(selection, 0, selectedCount).mapToObj(inputRows::get).toList();
    }
    List<ColumnVector> columns =
        ((PlanNode.Project) node)
            .assignments().stream()
                .map(assignment -> compiler.compile(assignment.expression()).evaluate(batch))
                .toList();
    return readRows(new RowBatch(columns, batch.rowCount()));
  }

  public static List<List<ScalarValue>> readRows(RowBatch batch) {
    return IntStream.range(0, batch.rowCount())
        .mapToObj(row ->
            batch.columns().stream().map(column -> ScalarValue.readRow(column, row)).toList())
        .toList();
  }
}
