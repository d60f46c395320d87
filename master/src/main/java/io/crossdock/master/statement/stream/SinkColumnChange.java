package io.crossdock.master.statement.stream;

import com.google.common.collect.Iterables;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.stream.DroppedSinkColumns;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.streaming.migration.OutputUpgrade;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a table sink to the drop, a wider type or a removed NOT NULL of a column that it writes,
 * without changing its state.
 */
public final class SinkColumnChange {
  /** The weight and the clock of a plan have ids above this one. */
  private static final int MAX_PLANNED_COLUMN_ID = Integer.MAX_VALUE / 2;

  private final StreamOutput sink;
  private final StatementScope scope;
  private final List<DroppedSinkColumns.Entry> droppedColumns;
  private final List<TableColumn> oldColumns;
  private final List<TableColumn> newColumns;
  private final int columnIndex;

  /**
   * @param fieldId that of the changed column, which can have been renamed since the sink's
   *     creation
   * @param column the column after the change, or null if it is dropped
   */
  public SinkColumnChange(
      StreamOutput sink, int fieldId, @Nullable TableColumn column, StatementScope scope) {
    this.sink = sink;
    this.scope = scope;
    droppedColumns =
        scope
            .transaction()
            .get(DroppedSinkColumns.KEYSPACE, sink.getId())
            .map(DroppedSinkColumns::entries)
            .orElse(List.of());
    oldColumns = sink.spec().table().columns();
    columnIndex = Iterables.indexOf(oldColumns, written -> written.fieldId() == fieldId);
    newColumns = new ArrayList<>(oldColumns);
    if (column == null) {
      newColumns.remove(columnIndex);
    } else {
      newColumns.set(
          columnIndex,
          new TableColumn(
              fieldId,
              oldColumns.get(columnIndex).name(),
              column.type(),
              column.nullable(),
              column.children(),
              column.modifier()));
    }
  }

  public List<TableColumn> getNewColumns() {
    return newColumns;
  }

  /**
   * Returns the plan that gives the rows of the sink's query in the new columns, and records a
   * drop. Returns empty if no column remains, if the state has values that were converted to the
   * old type, or if the statement no longer gives the stored plan.
   */
  public Optional<StreamPlan> adaptPlan() {
    if (newColumns.size() < oldColumns.size()) {
      return newColumns.isEmpty() ? Optional.empty() : Optional.of(dropColumn());
    }
    TableColumn oldColumn = oldColumns.get(columnIndex);
    TableColumn newColumn = newColumns.get(columnIndex);
    if (oldColumn.type().equals(newColumn.type())
        && Objects.equals(oldColumn.modifier(), newColumn.modifier())) {
      return Optional.of(sink.spec().plan());
    }
    // The reads of the planner must not conflict with checkpoints.
    MetadataTransaction view =
        OutputReplanner.restoreInputNames(scope.transaction().getSnapshot(), sink);
    return OutputUpgrade.listSearchPaths(view, sink).stream()
        .map(searchPath -> OutputReplanner.createScope(scope.services(), view, searchPath))
        .flatMap(planningScope -> replanSink(planningScope).stream())
        .findFirst();
  }

  private StreamPlan dropColumn() {
    List<DroppedSinkColumns.Entry> entries = new ArrayList<>(droppedColumns);
    entries.add(new DroppedSinkColumns.Entry(columnIndex, oldColumns.get(columnIndex)));
    scope
        .transaction()
        .put(DroppedSinkColumns.KEYSPACE, sink.getId(), new DroppedSinkColumns(entries));
    return UnusedValues.suppressErrors(
        mapFinalStages(
            sink.spec().plan(),
            stage -> stage.withTransform(omitColumn(stage.transform(), columnIndex))));
  }

  private static PlanNode.Project omitColumn(PlanNode rows, int index) {
    PlanNode.Project project =
        rows instanceof PlanNode.Project own
            ? own
            : PlanNode.Project.ofColumns(rows, rows.getOutputColumns());
    List<PlanNode.Assignment> assignments = new ArrayList<>(project.assignments());
    assignments.remove(index);
    return new PlanNode.Project(project.input(), assignments);
  }

  private Optional<StreamPlan> replanSink(StatementScope planningScope) {
    return planSink(oldColumns, planningScope)
        .flatMap(before ->
            planSink(newColumns, planningScope)
                .flatMap(after ->
                    replaceFinalStages(
                        omitDroppedColumns(before.stream()), omitDroppedColumns(after.stream())))
                .or(() -> castResult(before.logical())));
  }

  /** Plans the statement for {@code columns} and the dropped ones, which it still names. */
  private Optional<OutputReplanner.Plans> planSink(
      List<TableColumn> columns, StatementScope planningScope) {
    List<TableColumn> allColumns = new ArrayList<>(columns);
    droppedColumns.reversed().forEach(entry -> allColumns.add(entry.index(), entry.column()));
    return OutputReplanner.planSink(sink, allColumns, planningScope);
  }

  private StreamPlan omitDroppedColumns(StreamPlan plan) {
    return droppedColumns.isEmpty()
        ? plan
        : UnusedValues.suppressErrors(
            mapFinalStages(
                plan, stage -> stage.withTransform(omitDroppedColumns(stage.transform()))));
  }

  private PlanNode omitDroppedColumns(PlanNode rows) {
    PlanNode result = rows;
    for (DroppedSinkColumns.Entry entry : droppedColumns) {
      result = omitColumn(result, entry.index());
    }
    return result;
  }

  /** Requires that the new type changes nothing but what follows the state of the final stages. */
  private Optional<StreamPlan> replaceFinalStages(StreamPlan before, StreamPlan after) {
    StreamPlan stored = sink.spec().plan();
    if (!before.listFinalStages().equals(stored.listFinalStages())
        || !describeState(before).equals(describeState(after))) {
      return Optional.empty();
    }
    return Optional.of(mapFinalStages(stored, stage -> after.getStage(stage.id())));
  }

  private static List<List<Object>> describeState(StreamPlan plan) {
    return plan.stages().stream()
        .map(stage -> {
          AggregationPlan aggregation = stage.findAggregation();
          if (!plan.isFinal(stage)) {
            return List.<Object>of(stage);
          }
          return aggregation == null
              ? List.<Object>of(stage.id(), stage.head())
              : List.<Object>of(
                  stage.id(),
                  stage.getInputs(),
                  Optional.ofNullable(aggregation.window()),
                  aggregation.groupKeys(),
                  aggregation.calls());
        })
        .toList();
  }

  /** A cast of the result is exact if the query itself has the old type. */
  private Optional<StreamPlan> castResult(LogicalPlan before) {
    DataType type = newColumns.get(columnIndex).type();
    boolean hasOldType =
        before.root() instanceof PlanNode.Project(PlanNode.Project allColumns, _)
            && allColumns.assignments().size() == oldColumns.size() + droppedColumns.size()
            && omitDroppedColumns(allColumns) instanceof PlanNode.Project conversion
            && conversion.assignments().get(columnIndex).expression() instanceof Column;
    if (!hasOldType || StoredNumerics.needsExactCopy(type)) {
      return Optional.empty();
    }
    int unusedId =
        1
            + sink.spec().plan().stages().stream()
                .flatMap(stage -> stage.transform().findNodes(PlanNode.class).stream())
                .flatMap(node -> node.getOutputColumns().stream())
                .mapToInt(Column::id)
                .filter(id -> id < MAX_PLANNED_COLUMN_ID)
                .max()
                .orElseThrow();
    Column result = new Column(unusedId, newColumns.get(columnIndex).name(), type);
    return Optional.of(
        mapFinalStages(
            sink.spec().plan(),
            stage -> stage.withTransform(castColumn(stage.transform(), result))));
  }

  private PlanNode castColumn(PlanNode rows, Column result) {
    List<Column> columns = rows.getOutputColumns();
    return new PlanNode.Project(
        rows,
        IntStream.range(0, columns.size())
            .mapToObj(index ->
                index == columnIndex
                    ? new PlanNode.Assignment(
                        result, new Expression.Cast(columns.get(index), result.type()))
                    : new PlanNode.Assignment(columns.get(index), columns.get(index)))
            .toList());
  }

  private static StreamPlan mapFinalStages(StreamPlan plan, UnaryOperator<StreamStage> mapper) {
    return new StreamPlan(
        plan.stages().stream()
            .map(stage -> plan.isFinal(stage) ? mapper.apply(stage) : stage)
            .toList(),
        plan.context());
  }
}
