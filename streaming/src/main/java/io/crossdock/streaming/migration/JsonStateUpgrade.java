package io.crossdock.streaming.migration;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The first release hashed and ordered JSON by its text. A sketch or an extreme of it has lost the
 * values, and cannot be converted, so a view that has such state continues to aggregate the text.
 */
final class JsonStateUpgrade {
  private static final Set<String> LOSSY_FUNCTIONS =
      Set.of("approx_count_distinct", "min", "max", "any_value");

  private JsonStateUpgrade() {}

  /** Returns {@code plan} with a cast to text of each JSON argument of such a call. */
  static StreamPlan upgradePlan(StreamPlan plan) {
    AggregationPlan aggregation = requireNonNull(plan.findFinalAggregation());
    PlanNode input = plan.stages().getFirst().transform();
    List<Column> inputColumns = input.getOutputColumns();
    List<PlanNode.Assignment> assignments =
        new ArrayList<>(PlanNode.Project.ofColumns(input, inputColumns).assignments());
    int lastColumnId =
        input.findNodes(PlanNode.class).stream()
            .flatMap(node -> node.getOutputColumns().stream())
            .mapToInt(Column::id)
            .max()
            .orElse(0);
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregation.calls()) {
      if (LOSSY_FUNCTIONS.contains(call.name())
          && !call.isDistinct()
          && call.arguments().getFirst() instanceof Column json
          && json.type().containsType(DataType::isJson)) {
        Column text =
            new Column(
                ++lastColumnId, json.name(), json.type().replaceType(DataType.JSON, DataType.TEXT));
        assignments.add(new PlanNode.Assignment(text, new Expression.Cast(json, text.type())));
        calls.add(
            new AggregateCall(
                call.output(),
                call.name(),
                List.of(text),
                false,
                call.filter(),
                call.sortKeys(),
                call.stateColumns()));
      } else {
        calls.add(call);
      }
    }
    return calls.equals(aggregation.calls())
        ? plan
        : StreamPlan.ofChain(
            new PlanNode.Project(input, assignments),
            new AggregationPlan(
                aggregation.window(), aggregation.groupKeys(), calls, aggregation.output()),
            plan.context());
  }
}
