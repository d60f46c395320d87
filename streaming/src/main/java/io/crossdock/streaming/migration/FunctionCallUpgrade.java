package io.crossdock.streaming.migration;

import static io.crossdock.execution.function.FunctionRegistry.createCall;

import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Call;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Adapts a plan of 39e6f95 or 6420d16 to today's functions, so that it accepts the same events and
 * finds its stored groups.
 */
final class FunctionCallUpgrade {
  private static final Literal ONE = new Literal(DataType.BIGINT, new ScalarValue.LongValue(1));

  private FunctionCallUpgrade() {}

  static StreamPlan upgradePlan(StreamPlan plan) {
    PlanNode input = mapExpressions(plan.getStage(0).transform(), FunctionCallUpgrade::relaxCalls);
    AggregationPlan aggregation = plan.findFinalAggregation();
    if (aggregation == null) {
      return StreamPlan.ofChain(input, null, plan.context());
    }
    return QuotedBooleanUpgrade.upgradePlan(
        StreamPlan.ofChain(
            input,
            new AggregationPlan(
                aggregation.window(),
                aggregation.groupKeys(),
                aggregation.calls(),
                mapExpressions(aggregation.output(), FunctionCallUpgrade::relaxCalls)),
            plan.context()));
  }

  /** Returns whether the rows of a view depend on functions of its state. */
  static boolean hasCallAfterAggregation(StreamPlan plan) {
    AggregationPlan aggregation = plan.findFinalAggregation();
    return aggregation != null
        && listExpressions(aggregation.output()).stream()
            .anyMatch(expression -> Expressions.containsMatch(expression, Call.class::isInstance));
  }

  static List<Expression> listExpressions(StreamPlan plan) {
    List<Expression> expressions = listExpressions(plan.getStage(0).transform());
    AggregationPlan aggregation = plan.findFinalAggregation();
    if (aggregation != null) {
      expressions.addAll(listExpressions(aggregation.output()));
    }
    return expressions;
  }

  private static List<Expression> listExpressions(PlanNode root) {
    List<Expression> expressions = new ArrayList<>();
    mapExpressions(
        root,
        expression -> {
          expressions.add(expression);
          return expression;
        });
    return expressions;
  }

  /** Rewrites the calls that now fail for arguments that those releases accepted. */
  static Expression relaxCalls(Expression expression) {
    Expression mapped = expression.mapChildren(FunctionCallUpgrade::relaxCalls);
    if (!(mapped instanceof Call call)) {
      return mapped;
    }
    String name = call.name();
    List<Expression> arguments = new ArrayList<>(call.arguments());
    switch (name + "/" + arguments.size()) {
      case "array_position/3" ->
          arguments.set(2, new Expression.Coalesce(List.of(arguments.get(2), ONE)));
      case "regexp_instr/5", "regexp_instr/6", "regexp_instr/7" ->
          arguments.set(4, limitToOne(arguments.get(4)));
      case "to_date/2", "to_timestamp/2" -> name = "lenient_" + name;
      case "#-/2", "jsonb_set/3", "jsonb_set/4" -> {
        name = "lenient_jsonb_edit";
        arguments.set(
            1,
            createCall(
                "array_remove",
                List.of(arguments.get(1), new Literal(DataType.TEXT, ScalarValue.ofNull()))));
      }
      default -> {}
    }
    return new Call(name, List.copyOf(arguments), call.type());
  }

  private static Expression limitToOne(Expression value) {
    Expression isAboveOne = new Expression.Comparison(ComparisonOperator.GREATER, value, ONE);
    return new Expression.Case(List.of(new Expression.When(isAboveOne, ONE)), value);
  }

  private static PlanNode mapExpressions(PlanNode root, UnaryOperator<Expression> mapper) {
    return switch (root.mapInputs(input -> mapExpressions(input, mapper))) {
      case PlanNode.Filter node ->
          new PlanNode.Filter(node.input(), mapper.apply(node.predicate()));
      case Project node ->
          new Project(
              node.input(),
              node.assignments().stream()
                  .map(assignment ->
                      new Assignment(assignment.column(), mapper.apply(assignment.expression())))
                  .toList());
      case PlanNode.TableScan node ->
          new PlanNode.TableScan(
              node.scanId(),
              node.source(),
              node.columns(),
              node.filter() == null ? null : mapper.apply(node.filter()),
              node.outputs(),
              node.isReplicated());
      case PlanNode.Join node ->
          new PlanNode.Join(
              node.type(),
              node.left(),
              node.right(),
              node.keys(),
              node.filter() == null ? null : mapper.apply(node.filter()),
              node.markColumn(),
              node.outputs(),
              node.isBroadcast());
      case PlanNode.Unnest node ->
          new PlanNode.Unnest(
              node.input(),
              node.arrays().stream().map(mapper).toList(),
              node.elementColumns(),
              node.ordinalityColumn(),
              node.isOuter());
      case PlanNode node -> node;
    };
  }
}
