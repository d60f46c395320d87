package io.crossdock.sql.optimizer.rule;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.plan.PlanNode.Expand;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Limit;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TableWrite;
import io.crossdock.plan.PlanNode.TimeWindow;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.PlanNode.UnionAll;
import io.crossdock.plan.PlanNode.Unnest;
import io.crossdock.plan.PlanNode.Values;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.CatalogRows;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Removes the columns and calls that no later node reads, and the projections that change nothing.
 */
public final class ColumnPruner {
  private ColumnPruner() {}

  /** Returns a plan with the same output columns as {@code plan}. */
  public static PlanNode prunePlan(PlanNode plan) {
    return pruneToList(plan, plan.getOutputColumns());
  }

  private static PlanNode pruneToList(PlanNode node, List<Column> columns) {
    return Plans.selectColumns(pruneNode(node, new HashSet<>(columns)), columns);
  }

  /** Prunes the input of a node that stores or sends whole rows, so that it has no other column. */
  private static PlanNode pruneToSet(PlanNode node, Set<Column> required) {
    PlanNode result = pruneNode(node, required);
    return Plans.selectColumns(result, retainRequired(result.getOutputColumns(), required));
  }

  /**
   * Prunes the input of a node that breaks ties by its other columns. Their order must stay that of
   * the query, whatever the order of joins and rewritten calls below.
   */
  private static PlanNode pruneInOrder(PlanNode node, Set<Column> required) {
    return pruneToList(node, retainRequired(node.getOutputColumns(), required));
  }

  /**
   * Returns a node that outputs at least the {@code required} columns among those of {@code node}.
   */
  private static PlanNode pruneNode(PlanNode node, Set<Column> required) {
    PlanningGuard.checkLimits();
    return switch (node) {
      case ExchangeRead read -> read;
      case PlanNode.Materialize materialize ->
          new PlanNode.Materialize(
              materialize.id(),
              materialize.input(),
              retainRequired(materialize.outputs(), required));
      case TableScan scan -> {
        Set<Column> used = addReferences(required, Expressions.splitConjuncts(scan.filter()));
        yield new TableScan(
            scan.scanId(),
            scan.source(),
            scan.columns().stream().filter(column -> used.contains(column.column())).toList(),
            scan.filter(),
            retainRequired(scan.outputs(), required),
            scan.isReplicated());
      }
      case Values values when values.rows() instanceof CatalogRows ->
          Project.ofColumns(values, retainRequired(values.outputs(), required));
      case Values values -> {
        List<Integer> indexes = findRequiredIndexes(values.outputs(), required);
        yield new Values(
            selectIndexes(values.outputs(), indexes),
            values.rows().stream().map(row -> selectIndexes(row, indexes)).toList());
      }
      case Filter filter ->
          new Filter(
              pruneNode(filter.input(), addReferences(required, List.of(filter.predicate()))),
              filter.predicate());
      case PlanNode.Barrier _ -> node.mapInputs(input -> pruneNode(input, required));
      case Project project -> pruneProject(project, required);
      case Aggregate aggregate -> pruneAggregate(aggregate, required);
      case Expand expand -> {
        List<Integer> indexes = findRequiredIndexes(expand.outputs(), required);
        List<List<Expression>> projections =
            expand.projections().stream().map(row -> selectIndexes(row, indexes)).toList();
        yield new Expand(
            pruneNode(
                expand.input(),
                addReferences(Set.of(), projections.stream().flatMap(List::stream).toList())),
            selectIndexes(expand.outputs(), indexes),
            projections);
      }
      case Join join -> {
        Set<Column> used = addReferences(required, Plans.getConjuncts(join));
        yield new Join(
            join.type(),
            pruneToSet(join.left(), used),
            pruneToSet(join.right(), used),
            join.keys(),
            join.filter(),
            join.markColumn(),
            retainRequired(join.outputs(), required),
            join.isBroadcast());
      }
      case Sort sort ->
          node.mapInputs(
              input -> pruneInOrder(input, addReferences(required, getColumns(sort.keys()))));
      case TopN topN ->
          node.mapInputs(
              input -> pruneInOrder(input, addReferences(required, getColumns(topN.keys()))));
      case Limit _ -> node.mapInputs(input -> pruneToSet(input, required));
      case Window window -> pruneWindow(window, required);
      case UnionAll union -> {
        List<Integer> indexes = findRequiredIndexes(union.outputs(), required);
        yield new UnionAll(
            union.inputs().stream()
                .map(input -> pruneToList(input, selectIndexes(input.getOutputColumns(), indexes)))
                .toList(),
            selectIndexes(union.outputs(), indexes));
      }
      case Unnest unnest ->
          new Unnest(
              pruneToSet(unnest.input(), addReferences(required, unnest.arrays())),
              unnest.arrays(),
              unnest.elementColumns(),
              required.contains(unnest.ordinalityColumn()) ? unnest.ordinalityColumn() : null,
              unnest.isOuter());
      case TimeWindow window ->
          node.mapInputs(
              input -> pruneToSet(input, addReferences(required, List.of(window.timeColumn()))));
      case TableWrite write ->
          node.mapInputs(input -> pruneNode(input, new HashSet<>(write.listUsedColumns())));
    };
  }

  private static PlanNode pruneProject(Project project, Set<Column> required) {
    List<Assignment> assignments =
        project.assignments().stream()
            .filter(assignment -> required.contains(assignment.column()))
            .toList();
    PlanNode input =
        pruneNode(
            project.input(),
            addReferences(Set.of(), assignments.stream().map(Assignment::expression).toList()));
    return assignments.stream()
            .allMatch(assignment -> assignment.column().equals(assignment.expression()))
        ? input
        : new Project(input, assignments);
  }

  private static PlanNode pruneAggregate(Aggregate aggregate, Set<Column> required) {
    List<AggregateCall> calls =
        aggregate.calls().stream().filter(call -> required.contains(call.output())).toList();
    if (calls.isEmpty() && aggregate.groupKeys().isEmpty()) {
      return new Values(List.of(), List.of(List.of()));
    }
    Set<Column> used = new HashSet<>(aggregate.groupKeys());
    for (AggregateCall call : calls) {
      call.arguments().forEach(argument -> Expressions.collectColumns(argument, used));
      Expressions.collectColumns(call.filter(), used);
      used.addAll(getColumns(call.sortKeys()));
    }
    return new Aggregate(
        pruneToSet(aggregate.input(), used), aggregate.groupKeys(), calls, aggregate.step());
  }

  private static PlanNode pruneWindow(Window window, Set<Column> required) {
    List<WindowCall> calls =
        window.calls().stream().filter(call -> required.contains(call.output())).toList();
    if (calls.isEmpty()) {
      return pruneNode(window.input(), required);
    }
    Set<Column> used =
        addReferences(
            required, Plans.concatenate(window.partitionKeys(), getColumns(window.sortKeys())));
    for (WindowCall call : calls) {
      call.arguments().forEach(argument -> Expressions.collectColumns(argument, used));
      Expressions.collectColumns(call.filter(), used);
    }
    return new Window(
        pruneInOrder(window.input(), used), window.partitionKeys(), window.sortKeys(), calls);
  }

  private static Set<Column> addReferences(
      Set<Column> columns, List<? extends Expression> expressions) {
    Set<Column> result = new HashSet<>(columns);
    expressions.forEach(expression -> Expressions.collectColumns(expression, result));
    return result;
  }

  private static List<Column> getColumns(List<SortKey> keys) {
    return keys.stream().map(SortKey::column).toList();
  }

  private static List<Column> retainRequired(List<Column> columns, Set<Column> required) {
    return columns.stream().filter(required::contains).toList();
  }

  private static List<Integer> findRequiredIndexes(List<Column> columns, Set<Column> required) {
    return IntStream.range(0, columns.size())
        .filter(index -> required.contains(columns.get(index)))
        .boxed()
        .toList();
  }

  private static <T> List<T> selectIndexes(List<T> elements, List<Integer> indexes) {
    return indexes.stream().map(elements::get).toList();
  }
}
