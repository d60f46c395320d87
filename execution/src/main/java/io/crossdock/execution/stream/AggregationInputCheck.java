package io.crossdock.execution.stream;

import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VectorHasher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fails for a row before the aggregation would, so that its event is isolated. Valid JSON text can
 * have a number or an escape that has no value, and so neither a hash nor an order. The other
 * failures of an aggregation arise in its results, where they are isolated by group.
 */
final class AggregationInputCheck extends TransformOperator {
  /** A column that is hashed or compared in the rows that pass a filter, whose index can be -1. */
  private record ComparedColumn(int index, int filterIndex) {}

  private final List<Column> inputColumns;
  private final List<ComparedColumn> comparedColumns = new ArrayList<>();

  AggregationInputCheck(List<Column> keys, List<AggregateCall> calls, List<Column> inputColumns) {
    this.inputColumns = inputColumns;
    keys.forEach(key -> addColumn(key, null));
    calls.stream()
        .filter(call -> call.isDistinct() || !call.name().equals("count"))
        .forEach(call ->
            call.arguments().stream()
                .filter(Column.class::isInstance)
                .forEach(argument -> addColumn((Column) argument, call.filter())));
  }

  private void addColumn(Column column, @Nullable Column filter) {
    if (column.type().containsType(DataType::isJson)) {
      comparedColumns.add(
          new ComparedColumn(
              inputColumns.indexOf(column), filter == null ? -1 : inputColumns.indexOf(filter)));
    }
  }

  @Override
  protected RowBatch transformBatch(RowBatch batch) {
    releaseInput();
    for (ComparedColumn column : comparedColumns) {
      List<ColumnVector> values = List.of(batch.getColumn(column.index()));
      ColumnVector filter = column.filterIndex() < 0 ? null : batch.getColumn(column.filterIndex());
      for (int row = 0; row < batch.rowCount(); row++) {
        if (filter == null || (!filter.isNull(row) && filter.getBoolean(row))) {
          var _ = VectorHasher.hashRow(values, row);
        }
      }
    }
    return batch;
  }
}
