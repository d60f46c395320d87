package io.crossdock.connectors;

import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import java.util.List;

/**
 * Reads the splits of one kind of scan source on a worker. A {@link io.crossdock.plan.ScanPlanner}
 * creates them on the master. One per worker; thread-safe. No method blocks.
 */
public interface Connector {
  /** Returns whether {@link #createScan} can read a part of {@code split}. */
  default boolean isDivisible(Split split) {
    return false;
  }

  /**
   * Returns the rows of {@code morsels} that pass the scan's filter. It may also apply {@code
   * runtimeFilters} to its output columns.
   */
  SourceOperator createScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context);
}
