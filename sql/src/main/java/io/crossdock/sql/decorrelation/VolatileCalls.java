package io.crossdock.sql.decorrelation;

import com.google.common.collect.Sets;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the volatile calls that a correlated subquery evaluates again for each outer row. */
public final class VolatileCalls {
  /** Compared by identity, because two calls of {@code random()} are equal. */
  private final Set<Expression> singleEvaluations = Sets.newIdentityHashSet();

  /** Excludes the calls of {@code plan} whose input rows do not depend on the outer row. */
  public void markSingleEvaluation(PlanNode plan) {
    plan.findNodes(PlanNode.class).stream()
        .flatMap(VolatileCalls::findVolatileExpressions)
        .forEach(singleEvaluations::add);
  }

  boolean hasRepeatedCall(PlanNode node, Set<Column> outerColumns) {
    return Repeatability.hasCorrelatedVolatileCall(node, outerColumns)
        || hasUncorrelatedCall(node, outerColumns);
  }

  /** Returns true if a repeated call is below all references to {@code outerColumns}. */
  boolean hasUncorrelatedCall(PlanNode node, Set<Column> outerColumns) {
    if (node instanceof PlanNode.Materialize && !OuterColumns.readsAny(node, outerColumns)) {
      return false;
    }
    return (!findVolatileExpressions(node).allMatch(singleEvaluations::contains)
            && !OuterColumns.readsAny(node, outerColumns))
        || node.getInputs().stream().anyMatch(input -> hasUncorrelatedCall(input, outerColumns));
  }

  private static Stream<Expression> findVolatileExpressions(PlanNode node) {
    return OuterColumns.getExpressions(node).stream()
        .filter(expression -> !FunctionRegistry.isDeterministic(expression));
  }
}
