package io.crossdock.master.statement.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamStage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Stops computing the values that a final stage no longer writes, so that their errors reject no
 * event. It changes only the projections after the stage's state, and no column of any operator.
 */
final class UnusedValues {
  private UnusedValues() {}

  static StreamStage replaceWithNulls(StreamStage stage) {
    Set<Column> usedColumns = new HashSet<>(stage.transform().getOutputColumns());
    PlanNode transform = replaceWithNulls(stage.transform(), usedColumns);
    StageHead head = stage.head();
    if (head
        instanceof
        StageHead.Keyed(
            var inputs,
            KeyedFunction.Aggregation(AggregationPlan plan, boolean subtracts))) {
      PlanNode output = replaceWithNulls(plan.output(), usedColumns);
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
  private static PlanNode replaceWithNulls(PlanNode node, Set<Column> usedColumns) {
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
                  : new PlanNode.Assignment(column, Expression.Literal.ofNull(column.type())));
        }
        yield new PlanNode.Project(replaceWithNulls(project.input(), usedColumns), assignments);
      }
      case PlanNode.Filter filter -> {
        Expressions.collectColumns(filter.predicate(), usedColumns);
        yield new PlanNode.Filter(
            replaceWithNulls(filter.input(), usedColumns), filter.predicate());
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
