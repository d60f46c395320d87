package io.crossdock.execution.stream;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.plan.Column;
import io.crossdock.vector.DataType;
import java.util.List;

/** Sends the rows of {@code columns} unchanged. */
public record RowFormat(List<Column> columns, List<Integer> keyIndexes) implements ChannelFormat {
  @Override
  public List<Operator> createChecks() {
    return List.of(
        new AggregationInputCheck(
            keyIndexes.stream().map(columns::get).toList(), List.of(), columns));
  }

  @Override
  public List<DataType> types() {
    return ColumnLayout.getTypes(columns);
  }
}
