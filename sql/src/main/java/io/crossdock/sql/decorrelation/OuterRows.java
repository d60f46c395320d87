package io.crossdock.sql.decorrelation;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The outer side of a correlated subquery, prepared for a second read that computes the domain.
 *
 * @param node replaces the outer side
 * @param domainSource a subplan of {@code node} whose copies have all its values of {@code keys}
 * @param keys the outer columns, and further columns such that rows with equal keys can share one
 *     evaluation of the subquery
 */
record OuterRows(PlanNode node, PlanNode domainSource, List<Column> keys) {
  /** Turns a subplan into a domain source, which can have further keys. */
  interface SourcePreparer {
    OuterRows prepareSource(PlanNode node, List<Column> keys);
  }

  /**
   * Prepares {@code left}.
   *
   * @param isVolatile requires an evaluation of the subquery for each row
   * @param isExact excludes the rows that a limit or a volatile filter drops from the domain
   * @param guard a condition over {@code left} that the rows of the domain must satisfy
   * @param earlierSources sources that this domain can share, although filters follow them
   */
  static OuterRows prepareRows(
      PlanNode left,
      Set<Column> outerColumns,
      boolean isVolatile,
      boolean isExact,
      @Nullable Expression guard,
      Set<PlanNode> earlierSources,
      IdAllocator ids,
      SourcePreparer preparer) {
    List<Column> keys = new ArrayList<>(outerColumns);
    PlanNode node = left;
    if (isVolatile) {
      keys.add(ids.createColumn("row_id", DataType.UUID));
      node = LogicalNodes.appendRowId(node, keys.getLast());
    } else {
      for (Column column : outerColumns) {
        if (!column.hasExactEquality()) {
          keys.add(ids.createColumn(column.name(), DataType.TEXT));
          node =
              LogicalNodes.appendColumn(
                  node, keys.getLast(), new Expression.Cast(column, DataType.TEXT));
        }
      }
    }
    OuterRows rows =
        findDomainSource(
            node,
            LogicalNodes.concatenate(keys, Expressions.findColumns(guard)),
            isExact,
            earlierSources,
            preparer);
    return guard == null
        ? rows
        : new OuterRows(
            rows.node(), applyGuard(rows.domainSource(), keys, guard, ids), List.copyOf(keys));
  }

  /**
   * Returns true if each value of {@code keys} in {@code node} comes from one of {@code sources}.
   */
  private static boolean followsSource(PlanNode node, List<Column> keys, Set<PlanNode> sources) {
    boolean keepsKeys =
        node instanceof PlanNode.Project
            || node instanceof PlanNode.Filter
            || (node instanceof PlanNode.Join join && !join.type().tracksBuildMatches());
    if (!keepsKeys || sources.isEmpty()) {
      return false;
    }
    PlanNode input = node.getInputs().getFirst();
    return input.getOutputColumns().containsAll(keys)
        && (sources.contains(input) || followsSource(input, keys, sources));
  }

  /** The optimizer would move a plain filter to rows for which {@code guard} itself can fail. */
  private static PlanNode applyGuard(
      PlanNode source, List<Column> keys, Expression guard, IdAllocator ids) {
    Column isRowSelected = ids.createColumn("guard", DataType.BOOLEAN);
    Column isKeySelected = ids.createColumn("guard", DataType.BOOLEAN);
    return new PlanNode.Filter(
        LogicalNodes.createAggregate(
            LogicalNodes.appendColumn(source, isRowSelected, guard),
            keys,
            List.of(AggregateCall.of(isKeySelected, "bool_or", List.of(isRowSelected)))),
        isKeySelected);
  }

  /**
   * Skips the operators that only add columns, and unless {@code isExact} those that drop arbitrary
   * rows.
   */
  private static OuterRows findDomainSource(
      PlanNode node,
      List<Column> keys,
      boolean isExact,
      Set<PlanNode> earlierSources,
      SourcePreparer preparer) {
    boolean canSkip =
        switch (node) {
          case PlanNode.Project _, PlanNode.Sort _, PlanNode.Window _ -> true;
          case PlanNode.Limit _ -> !isExact;
          case PlanNode.Filter filter ->
              !isExact && !FunctionRegistry.isDeterministic(filter.predicate());
          case PlanNode.Join join ->
              join.type() == JoinType.LEFT
                  || join.type() == JoinType.MARK
                  || (join.type() == JoinType.INNER && join.filter() == null);
          default -> false;
        };
    if (!(canSkip || followsSource(node, keys, earlierSources))
        || !node.getInputs().getFirst().getOutputColumns().containsAll(keys)) {
      return preparer.prepareSource(node, keys);
    }
    Deque<PlanNode> inputs = new ArrayDeque<>(node.getInputs());
    OuterRows first =
        findDomainSource(inputs.removeFirst(), keys, isExact, earlierSources, preparer);
    inputs.addFirst(first.node());
    return new OuterRows(
        LogicalNodes.passColumns(node.mapInputs(_ -> inputs.removeFirst()), first.keys()),
        first.domainSource(),
        first.keys());
  }
}
