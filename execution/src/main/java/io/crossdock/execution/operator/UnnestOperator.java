package io.crossdock.execution.operator;

import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.expression.Projection;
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
  private final Projection projection;
  private final RowRepeater repeater;
  private final RowBuffer elements;
  private final LongVector ordinalities = new LongVector(DataType.BIGINT);

  private final int[] rows = new int[RowBatch.MAX_ROW_COUNT];

  // The arrays of the input rows from firstArrayRow to before endArrayRow.
  private List<? extends ColumnVector> arrays = List.of();
  private int firstArrayRow;
  private int endArrayRow;
  private int maxOutputRowCount;

  private int inputRow;
  private int elementIndex;

  public UnnestOperator(PlanNode.Unnest node, EvaluationContext context) {
    this.node = node;
    ExpressionCompiler compiler = new ExpressionCompiler(node.input().getOutputColumns(), context);
    projection = new Projection(compiler, node.arrays());
    repeater = new RowRepeater(node.input().getOutputTypes());
    elements = new RowBuffer(ColumnLayout.getTypes(node.elementColumns()));
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    if (inputRow == 0 && elementIndex == 0) {
      repeater.startBatch();
    }
    if (inputRow == endArrayRow) {
      evaluateArrays(batch);
    }
    elements.clear();
    ordinalities.clear();
    int count = 0;
    while (inputRow < endArrayRow && count < maxOutputRowCount) {
      count += appendElements(count);
    }
    if (inputRow == batch.rowCount()) {
      endArrayRow = 0;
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

  private void evaluateArrays(RowBatch batch) {
    RowBatch values = projection.evaluatePrefix(batch, null, inputRow, batch.rowCount());
    arrays = values.columns();
    firstArrayRow = inputRow;
    endArrayRow = inputRow + values.rowCount();
    long maxElementBytes = 1;
    for (ColumnVector array : arrays) {
      maxElementBytes += ((ArrayVector) array.getBase()).getElements().getMaxEntryBytes();
    }
    maxOutputRowCount = Math.clamp(RowBatch.MAX_BYTES / maxElementBytes, 1, rows.length);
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
    int count = Math.min(outputCount - elementIndex, maxOutputRowCount - offset);
    for (int i = 0; i < arrays.size(); i++) {
      ColumnVector array = arrays.get(i);
      int presentCount = Math.clamp((long) getLength(array) - elementIndex, 0, count);
      if (presentCount > 0) {
        ArrayVector base = (ArrayVector) array.getBase();
        elements
            .getColumn(i)
            .appendRange(
                base.getElements(),
                base.getStarts()[array.getBaseIndex(inputRow - firstArrayRow)] + elementIndex,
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
    return array.isNull(inputRow - firstArrayRow)
        ? 0
        : ((ArrayVector) array.getBase())
            .getLengths()[array.getBaseIndex(inputRow - firstArrayRow)];
  }
}
