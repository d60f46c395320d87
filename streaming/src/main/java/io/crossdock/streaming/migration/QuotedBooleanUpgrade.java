package io.crossdock.streaming.migration;

import static io.crossdock.execution.function.FunctionRegistry.createCall;
import static java.util.Objects.requireNonNull;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The state of 39e6f95 and 6420d16 has quoted booleans as 't' and 'f', and is partitioned and
 * sorted by their hashes. So that spelling remains the encoding in the state: the plan converts to
 * it before the aggregation, and converts the keys back afterwards.
 */
final class QuotedBooleanUpgrade {
  private static final Set<String> QUOTING_FUNCTIONS = Set.of("quote_literal", "quote_nullable");
  private static final Set<String> COUNTING_AGGREGATES = Set.of("count", "approx_count_distinct");

  private QuotedBooleanUpgrade() {}

  static StreamPlan upgradePlan(StreamPlan plan) {
    AggregationPlan aggregation = requireNonNull(plan.findFinalAggregation());
    int lastColumnId =
        Stream.of(plan.getStage(0).transform(), aggregation.output())
            .flatMap(root -> root.findNodes(PlanNode.class).stream())
            .flatMap(node -> node.getOutputColumns().stream())
            .mapToInt(Column::id)
            .max()
            .orElse(0);
    Map<Expression, Column> encodedColumns = new HashMap<>();
    List<Assignment> assignments = new ArrayList<>();
    for (Column column : plan.getStage(0).transform().getOutputColumns()) {
      assignments.add(new Assignment(column, column));
      if (isQuotedBoolean(column, plan.getStage(0).transform())) {
        Column encoded = new Column(++lastColumnId, column.name(), column.type());
        encodedColumns.put(column, encoded);
        assignments.add(
            new Assignment(encoded, replaceText(replaceText(column, "true", "t"), "false", "f")));
      }
    }
    if (encodedColumns.isEmpty()) {
      return plan;
    }
    return StreamPlan.ofChain(
        new Project(plan.getStage(0).transform(), assignments),
        new AggregationPlan(
            aggregation.window(),
            replaceColumns(aggregation.groupKeys(), encodedColumns),
            aggregation.calls().stream().map(call -> encodeArgument(call, encodedColumns)).toList(),
            decodeKeys(aggregation.output(), encodedColumns)),
        plan.context());
  }

  static boolean quotesBoolean(Expression.Call call) {
    return QUOTING_FUNCTIONS.contains(call.name())
        && call.arguments().getFirst().type().equals(DataType.BOOLEAN);
  }

  static boolean isCounting(AggregateCall call) {
    return COUNTING_AGGREGATES.contains(call.name());
  }

  static boolean isQuotedBoolean(Expression expression, PlanNode input) {
    if (expression instanceof Expression.Call call) {
      return quotesBoolean(call);
    }
    return input.findNodes(Project.class).stream()
        .anyMatch(project ->
            project.assignments().stream()
                .anyMatch(assignment ->
                    assignment.column().equals(expression)
                        && !assignment.expression().equals(expression)
                        && isQuotedBoolean(assignment.expression(), project.input())));
  }

  private static AggregateCall encodeArgument(
      AggregateCall call, Map<Expression, Column> encodedColumns) {
    Column encoded =
        call.arguments().size() == 1 ? encodedColumns.get(call.arguments().getFirst()) : null;
    return encoded == null || !isCounting(call)
        ? call
        : new AggregateCall(
            call.output(),
            call.name(),
            List.of(encoded),
            call.isDistinct(),
            call.filter(),
            call.sortKeys(),
            call.stateColumns());
  }

  private static PlanNode decodeKeys(PlanNode node, Map<Expression, Column> encodedColumns) {
    if (!(node instanceof PlanNode.Values groups)) {
      return node.mapInputs(input -> decodeKeys(input, encodedColumns));
    }
    List<Assignment> assignments = new ArrayList<>();
    for (Column column : groups.outputs()) {
      Column encoded = encodedColumns.get(column);
      assignments.add(
          new Assignment(
              column,
              encoded == null
                  ? column
                  : replaceText(replaceText(encoded, "t", "true"), "f", "false")));
    }
    return new Project(
        new PlanNode.Values(replaceColumns(groups.outputs(), encodedColumns), List.of()),
        assignments);
  }

  private static List<Column> replaceColumns(
      List<Column> columns, Map<Expression, Column> replacements) {
    return columns.stream().map(column -> replacements.getOrDefault(column, column)).toList();
  }

  private static Expression replaceText(Expression text, String target, String replacement) {
    return createCall(
        "replace", List.of(text, Literal.ofText(target), Literal.ofText(replacement)));
  }
}
