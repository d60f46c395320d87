package io.crossdock.sql.optimizer.analysis;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Limit;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;

/**
 * Decides whether two runs of a fragment on the same input rows can give different rows. The order
 * in which exchanges and scans deliver rows is not fixed. Sorts and window functions are
 * determinate, because they break ties on the remaining columns.
 */
public final class Determinism {
  private Determinism() {}

  public static boolean isIndeterminate(PlanNode node) {
    boolean isIndeterminate =
        switch (node) {
          case Limit limit -> !(limit.input() instanceof TopN || limit.input() instanceof Sort);
          case Aggregate aggregate ->
              aggregate.calls().stream()
                  .anyMatch(call -> !AggregateRegistry.resolve(call).isMergeable());
          case TableScan scan when scan.source() instanceof ScanSource.PostgresTable table ->
              !table.hasStoredRows();
          // The scan of a compacted partition extends to its end at that time.
          case TableScan scan ->
              scan.source() instanceof ScanSource.Kafka(SourceDefinition source, _)
                  && !source.primaryKey().isEmpty();
          default -> hasVolatileCall(node);
        };
    return isIndeterminate || node.getInputs().stream().anyMatch(Determinism::isIndeterminate);
  }

  /** Returns true if an expression of {@code node} itself has a function such as random(). */
  public static boolean hasVolatileCall(PlanNode node) {
    return !node.getExpressions().stream().allMatch(FunctionRegistry::isDeterministic);
  }
}
