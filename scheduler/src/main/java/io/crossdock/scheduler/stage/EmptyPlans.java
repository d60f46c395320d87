package io.crossdock.scheduler.stage;

import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Finds the plans that have no rows because an input stage has none. */
final class EmptyPlans {
  private EmptyPlans() {}

  /** Returns true if no task can output a row of {@code node}. */
  static boolean isEmpty(PlanNode node, IntPredicate isStageEmpty) {
    Predicate<PlanNode> isInputEmpty = input -> isEmpty(input, isStageEmpty);
    return switch (node) {
      case PlanNode.ExchangeRead read -> isStageEmpty.test(read.stageId());
      case PlanNode.Aggregate aggregate ->
          !aggregate.groupKeys().isEmpty() && isInputEmpty.test(aggregate.input());
      case PlanNode.Join join ->
          (join.type() == JoinType.INNER || join.type() == JoinType.SEMI)
              && isInputEmpty.test(join.right());
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.TopN _, PlanNode.Window _ ->
          isInputEmpty.test(node.getInputs().getFirst());
      default -> false;
    };
  }
}
