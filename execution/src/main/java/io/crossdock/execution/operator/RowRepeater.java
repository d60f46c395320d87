package io.crossdock.execution.operator;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects rows of a batch, possibly many times each. Arrays and rows are returned as dictionaries
 * over one copy of their column, so that expressions are evaluated once per value, unless that copy
 * would exceed the size of a batch.
 */
public final class RowRepeater {
  private final RowSelector selector;
  private final DictionaryVector[] dictionaries;
  private final @Nullable FlatVector[] copies;

  public RowRepeater(List<DataType> types) {
    selector = new RowSelector(types);
    dictionaries = types.stream().map(DictionaryVector::new).toArray(DictionaryVector[]::new);
    copies = new FlatVector[types.size()];
  }

  /** Must be called before the first selection from each input batch. */
  public void startBatch() {
    Arrays.fill(copies, null);
  }

  /**
   * Returns the first {@code count} of {@code rows} in the reused vectors of {@code columnIndex}.
   */
  public ColumnVector repeatRows(int columnIndex, ColumnVector column, int[] rows, int count) {
    if (!(column instanceof FlatVector) || !column.getType().isNested()) {
      return selector.selectRows(columnIndex, column, rows, count);
    }
    FlatVector copy = copies[columnIndex];
    if (copy == null) {
      RowBatch values = RowBatch.of(column.getSize(), column);
      boolean isCopied = values.countRowsWithin(0, RowBatch.MAX_BYTES) == values.rowCount();
      copy = isCopied ? column.copy() : column.getBase();
      copies[columnIndex] = copy;
    }
    if (copy == column) {
      return selector.selectRows(columnIndex, column, rows, count);
    }
    System.arraycopy(rows, 0, dictionaries[columnIndex].reset(copy, count), 0, count);
    return dictionaries[columnIndex];
  }
}
