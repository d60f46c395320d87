package io.crossdock.connectors;

import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SeriesSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import java.util.List;

/** Generates the rows of {@code generate_series}. */
public final class SeriesConnector implements Connector {
  @Override
  public boolean isDivisible(Split split) {
    return true;
  }

  @Override
  public SourceOperator createScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context) {
    return SeriesSource.create(scan, morsels, context.getEvaluationContext());
  }
}
