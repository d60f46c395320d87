package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The columns of one stage whose values can derive from a table that this or an earlier stage looks
 * up. A column counts as such unless its origin shows otherwise.
 */
final class LookupColumns {
  /** The columns that derive only from events, changes and constants. */
  private final Set<Column> independentColumns = new HashSet<>();

  /** The columns that the keyed function reads or returns. */
  private final List<Column> headColumns = new ArrayList<>();

  LookupColumns(StreamPlan plan, StreamStage stage) {
    this(plan, stage, new HashMap<>());
  }

  private LookupColumns(StreamPlan plan, StreamStage stage, Map<Integer, LookupColumns> byStageId) {
    for (KeyedInput input : stage.getInputs()) {
      List<Column> columns = plan.getColumns(input);
      Set<Column> remainingColumns = new HashSet<>(columns);
      for (int stageId : input.stageIds()) {
        StreamStage sender = plan.getStage(stageId);
        if (!byStageId.containsKey(stageId)) {
          byStageId.put(stageId, new LookupColumns(plan, sender, byStageId));
        }
        List<Column> sentColumns = sender.transform().getOutputColumns();
        for (int i = 0; i < Math.min(columns.size(), sentColumns.size()); i++) {
          if (requireNonNull(byStageId.get(stageId)).readsLookup(sentColumns.get(i))) {
            remainingColumns.remove(columns.get(i));
          }
        }
      }
      headColumns.addAll(columns);
      independentColumns.addAll(remainingColumns);
    }
    List<Column> leafColumns = StreamPlan.findLeaf(stage.transform()).getOutputColumns();
    AggregationPlan aggregation = stage.findAggregation();
    if (independentColumns.containsAll(headColumns)) {
      independentColumns.addAll(leafColumns);
    } else if (aggregation != null) {
      addAggregateColumns(aggregation);
    }
    headColumns.addAll(leafColumns);
    if (stage.weight() != null) {
      independentColumns.add(stage.weight());
    }
    independentColumns.add(StreamStage.CHECKPOINT_ID);
    addDerivedColumns(stage.transform());
  }

  boolean readsLookup(Expression expression) {
    return !independentColumns.containsAll(Expressions.findColumns(expression));
  }

  /** Returns the looked-up columns among the inputs and results of the keyed function. */
  List<Column> listHeadColumns() {
    return headColumns.stream().filter(this::readsLookup).distinct().toList();
  }

  private void addAggregateColumns(AggregationPlan aggregation) {
    AggregationPlan.WindowKey window = aggregation.window();
    if (window != null) {
      List<Column> bounds =
          Stream.concat(window.startColumns().stream(), window.endColumns().stream()).toList();
      headColumns.addAll(bounds);
      if (!readsLookup(window.sliceColumn())) {
        independentColumns.addAll(bounds);
      }
    }
    for (AggregateCall call : aggregation.calls()) {
      if (call.arguments().stream().noneMatch(this::readsLookup)) {
        independentColumns.add(call.output());
      }
    }
    addDerivedColumns(aggregation.output());
  }

  private void addDerivedColumns(PlanNode node) {
    node.getInputs().forEach(this::addDerivedColumns);
    switch (node) {
      case PlanNode.Project project ->
          project.assignments().stream()
              .filter(assignment -> !readsLookup(assignment.expression()))
              .forEach(assignment -> independentColumns.add(assignment.column()));
      case PlanNode.Unnest unnest when unnest.arrays().stream().noneMatch(this::readsLookup) -> {
        independentColumns.addAll(unnest.elementColumns());
        Stream.ofNullable(unnest.ordinalityColumn()).forEach(independentColumns::add);
      }
      case PlanNode.TimeWindow window when !readsLookup(window.timeColumn()) ->
          window.getOutputColumns().stream()
              .filter(column -> !window.input().getOutputColumns().contains(column))
              .forEach(independentColumns::add);
      case PlanNode.TableScan _ -> {}
      case PlanNode.Values values -> {
        // A node without rows stands for the head's rows.
        if (!values.rows().isEmpty()) {
          independentColumns.addAll(values.outputs());
        }
      }
      default -> {
        if (node.getInputs().stream()
            .map(PlanNode::getOutputColumns)
            .allMatch(independentColumns::containsAll)) {
          independentColumns.addAll(node.getOutputColumns());
        }
      }
    }
  }
}
