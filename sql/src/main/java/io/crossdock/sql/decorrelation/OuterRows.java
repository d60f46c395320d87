package io.crossdock.sql.decorrelation;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.vector.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * The outer side of a correlated subquery, prepared for a second read that computes the domain.
 *
 * @param node replaces the outer side
 * @param domainSource a subplan of {@code node} whose copies have all its values of {@code keys}
 * @param keys the outer columns, and further columns such that rows with equal keys can share one
 *     evaluation of the subquery
 */
record OuterRows(PlanNode node, PlanNode domainSource, List<Column> keys) {
  /** {@code isVolatile} requires an evaluation of the subquery for each row. */
  static OuterRows prepareRows(
      PlanNode left,
      Set<Column> outerColumns,
      boolean isVolatile,
      IdAllocator ids,
      Materializer materializer) {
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
    return findDomainSource(node, List.copyOf(keys), materializer);
  }

  /** Skips the operators that only add columns, and those that drop arbitrary rows. */
  private static OuterRows findDomainSource(
      PlanNode node, List<Column> keys, Materializer materializer) {
    boolean canSkip =
        switch (node) {
          case PlanNode.Project _, PlanNode.Limit _, PlanNode.Sort _, PlanNode.Window _ -> true;
          case PlanNode.Filter filter -> !FunctionRegistry.isDeterministic(filter.predicate());
          case PlanNode.Join join ->
              join.type() == JoinType.LEFT
                  || join.type() == JoinType.MARK
                  || (join.type() == JoinType.INNER && join.filter() == null);
          default -> false;
        };
    if (!canSkip || !node.getInputs().getFirst().getOutputColumns().containsAll(keys)) {
      PlanNode source = materializer.prepareForCopies(node);
      return new OuterRows(source, source, keys);
    }
    Deque<PlanNode> inputs = new ArrayDeque<>(node.getInputs());
    OuterRows first = findDomainSource(inputs.removeFirst(), keys, materializer);
    inputs.addFirst(first.node());
    return new OuterRows(node.mapInputs(_ -> inputs.removeFirst()), first.domainSource(), keys);
  }
}
