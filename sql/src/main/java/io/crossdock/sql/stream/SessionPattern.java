package io.crossdock.sql.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.ScalarValue;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The two window operators that compute the bounds of {@code SESSION}, and the projection between
 * them.
 */
record SessionPattern(
    PlanNode.Window neighbors, PlanNode.Project gaps, PlanNode.Window bounds, long gapMicros) {
  /** Returns the pattern that ends with {@code node}, if any. */
  static @Nullable SessionPattern findPattern(PlanNode node) {
    if (!(node instanceof PlanNode.Window bounds
        && bounds.input() instanceof PlanNode.Project gaps
        && gaps.input() instanceof PlanNode.Window neighbors
        && bounds.partitionKeys().equals(neighbors.partitionKeys())
        && bounds.sortKeys().equals(neighbors.sortKeys())
        && bounds.sortKeys().size() == 1
        && Stream.concat(bounds.calls().stream(), neighbors.calls().stream())
            .allMatch(call -> call.output().name().equals(WindowCall.SESSION_OUTPUT_NAME)))) {
      return null;
    }
    Set<Long> gapValues = new HashSet<>();
    for (WindowCall call : bounds.calls()) {
      if (!(Plans.getDefinitions(gaps).get(call.arguments().getFirst())
              instanceof Expression.Case(List<Expression.When> branches, _)
          && branches.getFirst()
              instanceof
              Expression.When(
                  Expression.Comparison(ComparisonOperator operator, _, Expression.Call sum),
                  _)
          && operator == ComparisonOperator.LESS
          && sum.arguments().getLast()
              instanceof Expression.Literal(_, ScalarValue.Int128Value gap))) {
        return null;
      }
      gapValues.add(gap.low());
    }
    return gapValues.size() == 1
        ? new SessionPattern(neighbors, gaps, bounds, gapValues.iterator().next())
        : null;
  }

  /**
   * Returns null unless the plan of a recomputation starts with sessions, and treats them
   * separately.
   */
  static KeyedFunction.@Nullable Locality findLocality(PlanNode plan) {
    List<PlanNode> steps = StreamPlan.listSteps(plan);
    SessionPattern pattern = steps.size() < 3 ? null : findPattern(steps.get(2));
    if (pattern == null) {
      return null;
    }
    Set<Expression> boundColumns = new HashSet<>();
    pattern.bounds().calls().forEach(call -> boundColumns.add(call.output()));
    for (PlanNode step : steps.subList(3, steps.size())) {
      boolean isLocal =
          switch (step) {
            case PlanNode.Project project -> {
              boundColumns.addAll(
                  project.assignments().stream()
                      .filter(each -> boundColumns.contains(each.expression()))
                      .map(PlanNode.Assignment::column)
                      .toList());
              yield true;
            }
            case PlanNode.Aggregate aggregate ->
                !Collections.disjoint(aggregate.groupKeys(), boundColumns);
            case PlanNode.Window window ->
                !Collections.disjoint(window.partitionKeys(), boundColumns);
            default -> step instanceof PlanNode.Filter;
          };
      if (!isLocal) {
        return null;
      }
    }
    return new KeyedFunction.Sessions(
        pattern.getTime(), SortKey.ofAscending(pattern.getTime()), pattern.gapMicros());
  }

  Column getTime() {
    return bounds.sortKeys().getFirst().column();
  }
}
