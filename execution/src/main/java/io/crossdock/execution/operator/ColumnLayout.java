package io.crossdock.execution.operator;

import io.crossdock.plan.Column;
import io.crossdock.vector.DataType;
import java.util.List;

/** Resolves the columns of a plan to positions in a batch. */
public final class ColumnLayout {
  private ColumnLayout() {}

  /** Returns the position of {@code column} in {@code layout}, or -1. */
  public static int findIndex(List<Column> layout, Column column) {
    for (int i = 0; i < layout.size(); i++) {
      if (layout.get(i).id() == column.id()) {
        return i;
      }
    }
    return -1;
  }

  public static int getIndex(List<Column> layout, Column column) {
    int index = findIndex(layout, column);
    if (index < 0) {
      throw new IllegalArgumentException(
          "column %s is not among the input columns %s".formatted(column, layout));
    }
    return index;
  }

  public static int[] getIndexes(List<Column> layout, List<Column> columns) {
    return columns.stream().mapToInt(column -> getIndex(layout, column)).toArray();
  }

  public static List<DataType> getTypes(List<Column> columns) {
    return columns.stream().map(Column::type).toList();
  }
}
