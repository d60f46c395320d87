package io.crossdock.master.statement.stream;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Keeps the values that a sink no longer writes from rejecting events. It changes only projections,
 * and no column of any operator.
 */
final class UnusedValues {
  private UnusedValues() {}

  static StreamPlan suppressErrors(StreamPlan plan) {
    Map<Integer, StreamStage> changedStages = new HashMap<>();
    for (StreamStage stage : plan.listFinalStages()) {
      Set<Column> usedColumns = new HashSet<>(stage.transform().getOutputColumns());
      changedStages.put(
          stage.id(),
          replaceValues(stage, usedColumns, value -> Expression.Literal.ofNull(value.type())));
      if (stage.head() instanceof StageHead.Keyed(var inputs, KeyedFunction.TimeFilter filter)) {
        usedColumns.add(filter.time());
        for (int inputId : inputs.getFirst().stageIds()) {
          changedStages.put(
              inputId, adaptPendingRows(plan.getStage(inputId), filter.columns(), usedColumns));
        }
      }
    }
    return new StreamPlan(
        plan.stages().stream().map(stage -> changedStages.getOrDefault(stage.id(), stage)).toList(),
        plan.context());
  }

  /** A retraction must equal its pending row, so only a value that would fail becomes NULL. */
  private static StreamStage adaptPendingRows(
      StreamStage input, List<Column> pendingColumns, Set<Column> usedPendingColumns) {
    List<Column> outputs = input.transform().getOutputColumns();
    Set<Column> usedColumns = new HashSet<>();
    for (int index = 0; index < outputs.size(); index++) {
      if (index >= pendingColumns.size()
          || usedPendingColumns.contains(pendingColumns.get(index))) {
        usedColumns.add(outputs.get(index));
      }
    }
    return replaceValues(
        input,
        usedColumns,
        value ->
            value instanceof Expression.Call call && call.name().equals(FunctionRegistry.TRY_CAST)
                ? value
                : new Expression.Call(
                    FunctionRegistry.TRY_CAST,
                    // No error of an operand is raised. A NULL would fold the whole call to NULL.
                    List.of(value, Expression.Literal.ofBoolean(true)),
                    value.type()));
  }

  private static StreamStage replaceValues(
      StreamStage stage, Set<Column> usedColumns, UnaryOperator<Expression> replacer) {
    PlanNode transform = replaceValues(stage.transform(), usedColumns, replacer);
    StageHead head = stage.head();
    if (head
        instanceof
        StageHead.Keyed(
            var inputs,
            KeyedFunction.Aggregation(AggregationPlan plan, boolean subtracts))) {
      PlanNode output = replaceValues(plan.output(), usedColumns, replacer);
      head =
          new StageHead.Keyed(
              inputs,
              new KeyedFunction.Aggregation(
                  new AggregationPlan(plan.window(), plan.groupKeys(), plan.calls(), output),
                  subtracts));
    }
    return new StreamStage(stage.id(), head, transform, stage.weight());
  }

  /** Adds to {@code usedColumns} those that the result needs from {@code node} and its inputs. */
  private static PlanNode replaceValues(
      PlanNode node, Set<Column> usedColumns, UnaryOperator<Expression> replacer) {
    return switch (node) {
      case PlanNode.Project project -> {
        List<PlanNode.Assignment> assignments = new ArrayList<>();
        for (PlanNode.Assignment assignment : project.assignments()) {
          Column column = assignment.column();
          if (usedColumns.contains(column)) {
            Expressions.collectColumns(assignment.expression(), usedColumns);
          }
          assignments.add(
              usedColumns.contains(column) || assignment.expression() instanceof Column
                  ? assignment
                  : new PlanNode.Assignment(column, replacer.apply(assignment.expression())));
        }
        yield new PlanNode.Project(
            replaceValues(project.input(), usedColumns, replacer), assignments);
      }
      case PlanNode.Filter filter -> {
        Expressions.collectColumns(filter.predicate(), usedColumns);
        yield new PlanNode.Filter(
            replaceValues(filter.input(), usedColumns, replacer), filter.predicate());
      }
      default -> {
        // Any other operator can read all columns of its inputs.
        node.getInputs().stream()
            .flatMap(input -> input.findNodes(PlanNode.class).stream())
            .forEach(input -> usedColumns.addAll(input.getOutputColumns()));
        yield node;
      }
    };
  }
}
