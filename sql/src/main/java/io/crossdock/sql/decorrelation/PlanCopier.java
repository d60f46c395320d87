package io.crossdock.sql.decorrelation;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies a logical plan with new ids for the columns that it defines. Outer columns keep theirs.
 */
public final class PlanCopier {
  private final IdAllocator ids;
  private final Map<Column, Column> copies = new HashMap<>();

  public PlanCopier(IdAllocator ids) {
    this.ids = ids;
  }

  /** Returns the column that corresponds to {@code column} in the copied plan. */
  public Column getCopy(Column column) {
    return copies.getOrDefault(column, column);
  }

  public PlanNode copyPlan(PlanNode original) {
    PlanNode node = original.mapInputs(this::copyPlan);
    for (Column column : original.getOutputColumns()) {
      copies.computeIfAbsent(
          column, _ -> PlanSize.validateColumn(ids.createColumn(column.name(), column.type())));
    }
    return switch (node) {
      case PlanNode.TableScan scan ->
          new PlanNode.TableScan(
              ids.createScanId(),
              scan.source(),
              scan.columns().stream()
                  .map(column -> new PlanNode.ScanColumn(getCopy(column.column()), column.source()))
                  .toList(),
              scan.filter() == null ? null : copyExpression(scan.filter()),
              getCopies(scan.outputs()),
              false);
      case PlanNode.Values values ->
          new PlanNode.Values(getCopies(values.outputs()), values.rows());
      case PlanNode.Filter filter ->
          new PlanNode.Filter(filter.input(), copyExpression(filter.predicate()));
      case PlanNode.Project project ->
          new PlanNode.Project(
              project.input(),
              project.assignments().stream()
                  .map(assignment ->
                      new PlanNode.Assignment(
                          getCopy(assignment.column()), copyExpression(assignment.expression())))
                  .toList());
      case PlanNode.Aggregate aggregate ->
          LogicalNodes.createAggregate(
              aggregate.input(),
              getCopies(aggregate.groupKeys()),
              aggregate.calls().stream()
                  .map(call ->
                      new AggregateCall(
                          getCopy(call.output()),
                          call.name(),
                          copyExpressions(call.arguments()),
                          call.isDistinct(),
                          getNullableCopy(call.filter()),
                          copySortKeys(call.sortKeys()),
                          List.of()))
                  .toList());
      case PlanNode.Expand expand ->
          new PlanNode.Expand(
              expand.input(),
              getCopies(expand.outputs()),
              expand.projections().stream().map(this::copyExpressions).toList());
      case PlanNode.Join join ->
          LogicalNodes.createJoin(
              join.type(),
              join.left(),
              join.right(),
              copyExpressions(Expressions.splitConjuncts(join.filter())),
              getNullableCopy(join.markColumn()));
      case PlanNode.Sort sort -> new PlanNode.Sort(sort.input(), copySortKeys(sort.keys()));
      case PlanNode.Limit _, PlanNode.Barrier _ -> node;
      case PlanNode.Window window ->
          new PlanNode.Window(
              window.input(),
              getCopies(window.partitionKeys()),
              copySortKeys(window.sortKeys()),
              window.calls().stream()
                  .map(call ->
                      new WindowCall(
                          getCopy(call.output()),
                          call.name(),
                          copyExpressions(call.arguments()),
                          getNullableCopy(call.filter()),
                          call.ignoresNulls(),
                          call.frame()))
                  .toList());
      case PlanNode.UnionAll union ->
          new PlanNode.UnionAll(union.inputs(), getCopies(union.outputs()));
      case PlanNode.Unnest unnest ->
          new PlanNode.Unnest(
              unnest.input(),
              copyExpressions(unnest.arrays()),
              getCopies(unnest.elementColumns()),
              getNullableCopy(unnest.ordinalityColumn()),
              unnest.isOuter());
      case PlanNode.TimeWindow window ->
          new PlanNode.TimeWindow(
              window.input(),
              getCopy(window.timeColumn()),
              window.slideMicros(),
              window.sizeMicros(),
              getCopy(window.startColumn()),
              getCopy(window.endColumn()));
      case PlanNode.Materialize materialize ->
          new PlanNode.Materialize(
              materialize.id(), materialize.input(), getCopies(materialize.outputs()));
      case PlanNode.ExchangeRead _, PlanNode.TopN _, PlanNode.TableWrite _ ->
          throw new IllegalStateException(
              "unexpected node in a logical plan: " + node.getClass().getSimpleName());
    };
  }

  private @Nullable Column getNullableCopy(@Nullable Column column) {
    return column == null ? null : getCopy(column);
  }

  public List<Column> getCopies(List<Column> columns) {
    return columns.stream().map(this::getCopy).toList();
  }

  Expression copyExpression(Expression expression) {
    return Expressions.replaceColumns(expression, copies);
  }

  private List<Expression> copyExpressions(List<Expression> expressions) {
    return expressions.stream().map(this::copyExpression).toList();
  }

  private List<SortKey> copySortKeys(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new SortKey(getCopy(key.column()), key.isAscending(), key.nullsFirst()))
        .toList();
  }
}
