package io.crossdock.execution.stream;

import io.crossdock.execution.operator.ColumnLayout;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends rows of {@code columns}.
 *
 * @param rankPlan a top-N that needs only the rows that are in its result for each part of the
 *     input; null to send all rows
 */
public record RowFormat(List<Column> columns, List<Integer> keyIndexes, @Nullable PlanNode rankPlan)
    implements ChannelFormat {
  @Override
  public @Nullable Combiner createCombiner(OperatorContext context, long maxTableBytes) {
    return rankPlan == null ? null : new RankCombiner(rankPlan, context);
  }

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
