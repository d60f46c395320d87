package io.crossdock.execution.pipeline;

import io.crossdock.execution.aggregate.AggregationHistory;
import io.crossdock.execution.aggregate.BranchedAggregationOperator;
import io.crossdock.execution.aggregate.DistinctOperator;
import io.crossdock.execution.aggregate.HashAggregationOperator;
import io.crossdock.execution.aggregate.PartialAggregationOperator;
import io.crossdock.execution.operator.ExpandOperator;
import io.crossdock.execution.operator.FilterProjectOperator;
import io.crossdock.execution.operator.LimitOperator;
import io.crossdock.execution.operator.Operator;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.UnnestOperator;
import io.crossdock.execution.sort.SortOperator;
import io.crossdock.execution.sort.SortRangeOperator;
import io.crossdock.execution.sort.TopNOperator;
import io.crossdock.execution.window.TimeWindowOperator;
import io.crossdock.execution.window.WindowOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Stage;
import org.jspecify.annotations.Nullable;

/** Creates the operators of plan nodes that have one input. */
public final class Operators {
  private Operators() {}

  /**
   * Returns the operator of {@code node}, which consumes the output columns of the node's input.
   * Not for a table write.
   */
  public static Operator create(PlanNode node, OperatorContext context) {
    EvaluationContext evaluation = context.getEvaluationContext();
    return switch (node) {
      case PlanNode.Filter filter ->
          new FilterProjectOperator(
              filter.getOutputColumns(), filter.predicate(), filter.getOutputColumns(), evaluation);
      case PlanNode.Project project -> {
        Expression.Call sortRange = Stage.findSortRangeCall(project);
        yield sortRange == null
            ? createProjection(project, null, evaluation)
            : new SortRangeOperator(project, sortRange);
      }
      case PlanNode.Aggregate aggregate ->
          createAggregation(aggregate, new AggregationHistory(), context);
      case PlanNode.Expand expand -> new ExpandOperator(expand, evaluation);
      case PlanNode.Limit limit -> new LimitOperator(limit);
      case PlanNode.Unnest unnest -> new UnnestOperator(unnest, evaluation);
      case PlanNode.TimeWindow window -> new TimeWindowOperator(window);
      case PlanNode.Sort sort -> new SortOperator(sort, context);
      case PlanNode.TopN topN -> new TopNOperator(topN, context);
      case PlanNode.Window window -> new WindowOperator(window, null, context);
      case PlanNode.TableScan _,
          PlanNode.ExchangeRead _,
          PlanNode.Values _,
          PlanNode.Materialize _,
          PlanNode.Barrier _,
          PlanNode.Join _,
          PlanNode.UnionAll _,
          PlanNode.TableWrite _ ->
          throw new IllegalArgumentException(
              node.getClass().getSimpleName() + " has no unary operator");
    };
  }

  static Operator createAggregation(
      PlanNode.Aggregate node, AggregationHistory history, OperatorContext context) {
    Operator general;
    if (!node.step().outputsStates()) {
      general = new HashAggregationOperator(node, history, context);
    } else if (BranchedAggregationOperator.isSupported(node)) {
      general = new BranchedAggregationOperator(node, context);
    } else {
      general = new PartialAggregationOperator(node, context);
    }
    return DistinctOperator.isSupported(node)
        ? new DistinctOperator(node, general, context)
        : general;
  }

  static Operator createProjection(
      PlanNode.Project project, @Nullable Expression predicate, EvaluationContext context) {
    return new FilterProjectOperator(
        project.input().getOutputColumns(),
        predicate,
        project.assignments().stream().map(PlanNode.Assignment::expression).toList(),
        context);
  }
}
