package io.crossdock.streaming.migration;

import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Optional;

/**
 * Finds the views of 20858241 or earlier whose table cannot hold the values of their query. It has
 * one scale, or no padding, where those now vary by row.
 */
public final class OutdatedColumns {
  private OutdatedColumns() {}

  /** Returns why the rows of {@code output} differ from those of its {@code current} plan. */
  public static Optional<String> findDefect(StreamOutput output, StreamPlan current) {
    StreamPlan stored = output.spec().plan();
    if (output.sinkName() != null
        || stored.listSources().isEmpty()
        || stored.stages().size() != (stored.findFinalAggregation() == null ? 1 : 2)) {
      return Optional.empty();
    }
    List<TableColumn> columns = output.spec().table().columns();
    List<DataType> types = current.stages().getLast().transform().getOutputTypes();
    for (int index = 0; index < Math.min(columns.size(), types.size()); index++) {
      TableColumn column = columns.get(index);
      DataType type = types.get(index);
      if (column.modifier() == null
          && column.type().containsType(DataType::isChar)
          && type.containsType(DataType::isBpchar)) {
        return Optional.of("stores column \"%s\" without its padding".formatted(column.name()));
      }
      if (!column.type().containsType(DataType::isUnconstrainedNumeric)
          && type.containsType(DataType::isUnconstrainedNumeric)
          && new OutdatedText(stored).hasConditionalScale(index)) {
        return Optional.of(
            "stores column \"%s\" with one scale, such as 0.00 for 0".formatted(column.name()));
      }
    }
    return Optional.empty();
  }
}
