package io.crossdock.execution.operator;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowBuffer;
import java.util.ArrayList;
import java.util.List;

/** Returns each input row once per element of its longest array. */
public final class UnnestOperator extends TransformOperator {
  private final PlanNode.Unnest node;
  private final List<Evaluator> evaluators;
  private final RowRepeater repeater;
  private final RowBuffer elements;
  private final LongVector ordinalities = new LongVector(DataType.BIGINT);
  private final List<ColumnVector> arrays = new ArrayList<>();
  private final int[] rows = new int[RowBatch.MAX_ROW_COUNT];
  private int inputRow;
  private int elementIndex;

  public UnnestOperator(PlanNode.Unnest node, EvaluationContext context) {
    this.node = node;
    ExpressionCompiler compiler = new ExpressionCompiler(node.input().getOutputColumns(), context);
    evaluators = node.arrays().stream().map(compiler::compile).toList();
    repeater = new RowRepeater(node.input().getOutputTypes());
    elements = new RowBuffer(ColumnLayout.getTypes(node.elementColumns()));
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    if (inputRow == 0 && elementIndex == 0) {
      repeater.startBatch();
      arrays.clear();
      evaluators.forEach(evaluator -> arrays.add(evaluator.evaluate(batch)));
    }
    elements.clear();
    ordinalities.clear();
    int count = 0;
    while (inputRow < batch.rowCount() && count < rows.length) {
      count += appendElements(count);
    }
    if (inputRow == batch.rowCount()) {
      inputRow = 0;
      releaseInput();
    }
    List<ColumnVector> columns = new ArrayList<>();
    for (int i = 0; i < batch.getColumnCount(); i++) {
      columns.add(repeater.repeatRows(i, batch.getColumn(i), rows, count));
    }
    columns.addAll(elements.getBatch().columns());
    if (node.ordinalityColumn() != null) {
      columns.add(ordinalities);
    }
    return new RowBatch(columns, count);
  }

  /**
   * Appends as many output rows of the current input row as fit after {@code offset}, and returns
   * their count.
   */
  private int appendElements(int offset) {
    int longestLength = 0;
    for (ColumnVector array : arrays) {
      longestLength = Math.max(longestLength, getLength(array));
    }
    int outputCount = Math.max(longestLength, node.isOuter() ? 1 : 0);
    int count = Math.min(outputCount - elementIndex, rows.length - offset);
    for (int i = 0; i < arrays.size(); i++) {
      ColumnVector array = arrays.get(i);
      int presentCount = Math.clamp((long) getLength(array) - elementIndex, 0, count);
      if (presentCount > 0) {
        ArrayVector base = (ArrayVector) array.getBase();
        elements
            .getColumn(i)
            .appendRange(
                base.getElements(),
                base.getStarts()[array.getBaseIndex(inputRow)] + elementIndex,
                presentCount);
      }
      if (presentCount < count) {
        elements.getColumn(i).appendNulls(count - presentCount);
      }
    }
    for (int i = 0; i < count; i++) {
      rows[offset + i] = inputRow;
      if (longestLength == 0) {
        ordinalities.appendNull();
      } else {
        ordinalities.appendLong(elementIndex + i + 1L);
      }
    }
    elementIndex += count;
    if (elementIndex == outputCount) {
      elementIndex = 0;
      inputRow++;
    }
    return count;
  }

  private int getLength(ColumnVector array) {
    return array.isNull(inputRow)
        ? 0
        : ((ArrayVector) array.getBase()).getLengths()[array.getBaseIndex(inputRow)];
  }
}
