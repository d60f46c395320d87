package io.crossdock.sql.decorrelation;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides whether copies of a logical plan return the same rows. Each copy keeps only the columns
 * that its consumer reads, so copies can break the ties of an order differently.
 */
public final class Repeatability {
  /** The window functions that have one result for all rows that tie in the order. */
  private static final Set<String> PEER_FUNCTIONS =
      Set.of("rank", "dense_rank", "percent_rank", "cume_dist");

  private Repeatability() {}

  public static boolean isRepeatable(PlanNode node) {
    return isRepeatable(node, _ -> false);
  }

  /** Treats the subplans that {@code isFixed} accepts as repeatable. */
  public static boolean isRepeatable(PlanNode node, Predicate<PlanNode> isFixed) {
    if (isFixed.test(node)) {
      return true;
    }
    boolean isRepeatable =
        switch (node) {
          case PlanNode.TableScan scan
              when scan.source() instanceof ScanSource.PostgresTable table ->
              table.hasStoredRows();
          case PlanNode.TableScan scan -> !(scan.source() instanceof ScanSource.Kafka);
          // Rows that tie in all their columns are interchangeable.
          case PlanNode.Limit limit ->
              limit.getOutputColumns().isEmpty()
                  || (limit.input() instanceof PlanNode.Sort sort
                      && sort.keys().stream()
                          .map(SortKey::column)
                          .toList()
                          .containsAll(limit.getOutputColumns()));
          case PlanNode.Window window ->
              window.calls().stream().allMatch(Repeatability::ignoresTies);
          case PlanNode.Aggregate aggregate ->
              aggregate.calls().stream().allMatch(Repeatability::ignoresOrder);
          default -> !hasVolatileCall(node);
        };
    return isRepeatable
        && node.getInputs().stream().allMatch(input -> isRepeatable(input, isFixed));
  }

  /** Returns true if a volatile function applies to rows that depend on {@code outerColumns}. */
  static boolean hasCorrelatedVolatileCall(PlanNode subquery, Set<Column> outerColumns) {
    return subquery.findNodes(PlanNode.class).stream()
        .anyMatch(node -> hasVolatileCall(node) && OuterColumns.readsAny(node, outerColumns));
  }

  static boolean containsVolatileCall(PlanNode plan) {
    return plan.findNodes(PlanNode.class).stream().anyMatch(Repeatability::hasVolatileCall);
  }

  private static boolean hasVolatileCall(PlanNode node) {
    return !OuterColumns.getExpressions(node).stream().allMatch(FunctionRegistry::isDeterministic);
  }

  /** Returns true if the result does not depend on the order of the rows that tie. */
  public static boolean ignoresTies(WindowCall call) {
    WindowCall.Frame frame = call.frame();
    boolean includesAllPeers =
        frame.mode() != WindowCall.FrameMode.ROWS
            || (frame.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
                && frame.end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING);
    return PEER_FUNCTIONS.contains(call.name())
        || (includesAllPeers
            && AggregateRegistry.isAggregate(call.name())
            && ignoresOrder(AggregateCall.of(call.output(), call.name(), call.arguments())));
  }

  private static boolean ignoresOrder(AggregateCall call) {
    return AggregateRegistry.resolve(call).isMergeable();
  }
}
