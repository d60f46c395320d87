package io.crossdock.sql.optimizer.rule;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableWrite;
import io.crossdock.plan.PlanNode.TimeWindow;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.PlanNode.UnionAll;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces each column that only renames another by the original, and removes the projections that
 * then compute nothing. Later passes see joins and aggregations without projections between them.
 *
 * <p>Nodes can gain output columns. The root and each union input, whose columns are identified by
 * position, keep a projection.
 */
public final class AliasRemover {
  private final IdAllocator idAllocator;
  private final Map<Column, Column> originals = new HashMap<>();

  public AliasRemover(IdAllocator idAllocator) {
    this.idAllocator = idAllocator;
  }

  public PlanNode removeAliases(PlanNode plan) {
    PlanNode result = rewriteNode(plan);
    return plan instanceof TableWrite
        ? result
        : new Project(
            result,
            plan.getOutputColumns().stream()
                .map(column -> new Assignment(column, resolveColumn(column)))
                .toList());
  }

  private PlanNode rewriteNode(PlanNode original) {
    if (original instanceof UnionAll union) {
      return new UnionAll(
          union.inputs().stream().map(this::rewriteUnionInput).toList(), union.outputs());
    }
    return switch (original.mapInputs(this::rewriteNode)) {
      case Project node -> rewriteProject(node);
      case Join node ->
          Plans.createJoin(
              node.type(),
              node.left(),
              node.right(),
              resolveExpressions(Plans.getConjuncts(node)),
              node.markColumn());
      case Aggregate node ->
          new Aggregate(
              node.input(),
              resolveDistinctColumns(node.groupKeys()),
              node.calls().stream().map(this::resolveCall).toList(),
              node.step());
      case Sort node -> new Sort(node.input(), resolveSortKeys(node.keys()));
      case TopN node -> new TopN(node.input(), resolveSortKeys(node.keys()), node.count());
      case Window node ->
          new Window(
              node.input(),
              resolveDistinctColumns(node.partitionKeys()),
              resolveSortKeys(node.sortKeys()),
              node.calls().stream().map(this::resolveCall).toList());
      case TimeWindow node ->
          new TimeWindow(
              node.input(),
              resolveColumn(node.timeColumn()),
              node.slideMicros(),
              node.sizeMicros(),
              node.startColumn(),
              node.endColumn());
      case TableWrite node ->
          new TableWrite(
              node.input(),
              node.target(),
              node.columns().stream().map(this::resolveColumn).toList(),
              node.changes() == null
                  ? null
                  : PlanNode.ChangeColumns.of(
                      node.changes().listColumns().stream().map(this::resolveColumn).toList()));
      case PlanNode node -> node.mapExpressions(this::resolveExpression);
    };
  }

  private PlanNode rewriteUnionInput(PlanNode input) {
    PlanNode result = rewriteNode(input);
    return new Project(
        result,
        input.getOutputColumns().stream()
            .map(column ->
                new Assignment(
                    idAllocator.createColumn(column.name(), column.type()), resolveColumn(column)))
            .toList());
  }

  private PlanNode rewriteProject(Project project) {
    List<Assignment> computed = new ArrayList<>();
    for (Assignment assignment : project.assignments()) {
      Expression expression = resolveExpression(assignment.expression());
      if (expression instanceof Column original) {
        originals.put(assignment.column(), original);
      } else {
        computed.add(new Assignment(assignment.column(), expression));
      }
    }
    return Plans.addColumns(project.input(), computed);
  }

  private AggregateCall resolveCall(AggregateCall call) {
    return new AggregateCall(
        call.output(),
        call.name(),
        resolveExpressions(call.arguments()),
        call.isDistinct(),
        call.filter() == null ? null : resolveColumn(call.filter()),
        resolveSortKeys(call.sortKeys()),
        call.stateColumns());
  }

  private WindowCall resolveCall(WindowCall call) {
    return new WindowCall(
        call.output(),
        call.name(),
        resolveExpressions(call.arguments()),
        call.filter() == null ? null : resolveColumn(call.filter()),
        call.ignoresNulls(),
        call.frame());
  }

  private Column resolveColumn(Column column) {
    return originals.getOrDefault(column, column);
  }

  private List<Column> resolveDistinctColumns(List<Column> columns) {
    return columns.stream().map(this::resolveColumn).distinct().toList();
  }

  private Expression resolveExpression(Expression expression) {
    return Expressions.replaceColumns(expression, originals);
  }

  private List<Expression> resolveExpressions(List<Expression> expressions) {
    return expressions.stream().map(this::resolveExpression).toList();
  }

  private List<SortKey> resolveSortKeys(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new SortKey(resolveColumn(key.column()), key.isAscending(), key.nullsFirst()))
        .toList();
  }
}
