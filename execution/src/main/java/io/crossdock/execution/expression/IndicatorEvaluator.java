package io.crossdock.execution.expression;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.RowBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code CASE WHEN condition THEN 1 ELSE 0 END}, or the same with other INTEGER constants. */
final class IndicatorEvaluator implements Evaluator {
  private final RowFilter condition;
  private final int trueValue;
  private final int falseValue;
  private final RowMarks marks = new RowMarks();
  private final IntVector result = new IntVector(DataType.INTEGER);
  private int[] selectedRows = new int[0];

  IndicatorEvaluator(RowFilter condition, int trueValue, int falseValue) {
    this.condition = condition;
    this.trueValue = trueValue;
    this.falseValue = falseValue;
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    selectedRows = Selections.ensureLength(selectedRows, count);
    int selectedCount = condition.selectRows(batch, rows, count, selectedRows);
    result.reset(count);
    int[] output = result.getValues();
    if (rows == null) {
      Arrays.fill(output, 0, count, falseValue);
      for (int i = 0; i < selectedCount; i++) {
        output[selectedRows[i]] = trueValue;
      }
    } else {
      byte[] isSelected = marks.markRows(batch, selectedRows, selectedCount);
      for (int i = 0; i < count; i++) {
        output[i] = falseValue + isSelected[rows[i]] * (trueValue - falseValue);
      }
      marks.clearRows(selectedRows, selectedCount);
    }
    return result;
  }
}
