package io.crossdock.sql.stream;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import java.util.List;

/**
 * The expressions that a plan has only during optimization. Each calls a volatile function, which
 * the optimizer neither folds nor moves, and which no streaming query can have.
 */
final class OptimizerMarkers {
  private static final Expression VOLATILE_CALL = FunctionRegistry.createCall("random", List.of());
  private static final Expression FENCE = new Expression.Not(new Expression.IsNull(VOLATILE_CALL));

  /** Stands for {@link StreamStage#CHECKPOINT_ID}, as the whole expression of an assignment. */
  static final Expression CHECKPOINT_ID = new Expression.Cast(VOLATILE_CALL, DataType.BIGINT);

  private OptimizerMarkers() {}

  /** Conditions pass a fence, but the joins below it are not reordered with those above it. */
  static PlanNode addFence(PlanNode node) {
    return new PlanNode.Filter(node, FENCE);
  }

  /** Returns an optimized plan without its fences, and with the real checkpoint id. */
  static PlanNode removeMarkers(PlanNode plan) {
    return switch (plan.mapInputs(OptimizerMarkers::removeMarkers)) {
      case PlanNode.Filter filter ->
          Plans.addFilter(
              filter.input(),
              Expressions.splitConjuncts(filter.predicate()).stream()
                  .filter(conjunct -> !conjunct.equals(FENCE))
                  .toList());
      case PlanNode.Project project ->
          project.replaceValue(CHECKPOINT_ID, StreamStage.CHECKPOINT_ID);
      case PlanNode node -> node;
    };
  }
}
