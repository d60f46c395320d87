package io.crossdock.execution.expression;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the selected rows of an input column, and keeps its encoding. */
final class ColumnEvaluator implements Evaluator {
  private final int columnIndex;
  private final FlatVector scratch;
  private final RowSelector selector;

  ColumnEvaluator(int columnIndex, DataType type) {
    this.columnIndex = columnIndex;
    scratch = FlatVector.create(type);
    selector = new RowSelector(List.of(type));
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    ColumnVector column = batch.getColumn(columnIndex);
    if (rows == null && column.getSize() == count) {
      return column;
    }
    int[] selection = Selections.getRowsOrIdentity(rows, count);
    return column instanceof FlatVector flat
        ? scratch.selectRows(flat, selection, count)
        : selector.selectRows(0, column, selection, count);
  }
}
