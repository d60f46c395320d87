package io.crossdock.sql.optimizer.stage;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Materialize;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.rule.ColumnPruner;
import io.crossdock.sql.optimizer.stage.SubplanSharing.SharedStage;
import io.crossdock.vector.QueryException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the {@link Materialize} nodes of each id by reads of one stage, which outputs the
 * columns that any of them requires. No predicate moves into that stage.
 */
public final class MaterializationPlanner {
  private static final class SharedRows {
    final PlanNode input;
    final Set<Integer> columnIndexes = new TreeSet<>();
    @Nullable SharedStage stage;

    SharedRows(PlanNode input) {
      this.input = input;
    }

    List<Column> selectColumns(PlanNode inputCopy) {
      return columnIndexes.stream().map(inputCopy.getOutputColumns()::get).toList();
    }

    PlanNode createPlan() {
      return Plans.selectColumns(input, selectColumns(input));
    }
  }

  private final Function<PlanNode, SharedStage> stagePlanner;
  private final Map<Integer, SharedRows> rowsById = new HashMap<>();

  public MaterializationPlanner(Function<PlanNode, SharedStage> stagePlanner) {
    this.stagePlanner = stagePlanner;
  }

  public PlanNode replaceReferences(PlanNode plan) {
    if (plan.findNodes(Materialize.class).isEmpty()) {
      return plan;
    }
    collectRequiredColumns(ColumnPruner.prunePlan(plan));
    return replaceNode(plan);
  }

  private void collectRequiredColumns(PlanNode prunedNode) {
    if (!(prunedNode instanceof Materialize(int id, PlanNode input, List<Column> outputs))) {
      prunedNode.getInputs().forEach(this::collectRequiredColumns);
      return;
    }
    boolean isFirst = !rowsById.containsKey(id);
    SharedRows rows = rowsById.computeIfAbsent(id, _ -> new SharedRows(input));
    if (!rows.input.getOutputTypes().equals(input.getOutputTypes())) {
      throw QueryException.createUnsupported(
          "a WITH query whose column types differ between its references");
    }
    if (rows.columnIndexes.addAll(outputs.stream().map(input.getOutputColumns()::indexOf).toList())
        || isFirst) {
      collectRequiredColumns(ColumnPruner.prunePlan(rows.createPlan()));
    }
  }

  /** Column pruning later removes the placeholders for unused references and columns. */
  private PlanNode replaceNode(PlanNode node) {
    if (!(node instanceof Materialize(int id, PlanNode input, List<Column> outputs))) {
      return node.mapInputs(this::replaceNode);
    }
    SharedRows rows = rowsById.get(id);
    if (rows == null) {
      return new PlanNode.Values(outputs, List.of());
    }
    if (rows.stage == null) {
      rows.stage = stagePlanner.apply(replaceNode(rows.createPlan()));
    }
    List<Column> storedColumns = rows.selectColumns(input);
    return new PlanNode.Project(
        rows.stage.createRead(storedColumns),
        outputs.stream()
            .map(column ->
                new Assignment(
                    column,
                    storedColumns.contains(column)
                        ? column
                        : Expression.Literal.ofNull(column.type())))
            .toList());
  }
}
