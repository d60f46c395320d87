package io.crossdock.sql.conversion;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.sql.decorrelation.ElementOrder;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.PartialFunctions;
import io.crossdock.sql.syntax.Construct;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/**
 * A plan that grows while expressions over it are converted. Computed columns and window calls are
 * collected, so that several share one node.
 */
final class PlanBuilder {
  private record WindowKeys(List<Column> partitionKeys, List<SortKey> sortKeys) {}

  private final QueryContext context;
  private final List<Assignment> pendingAssignments = new ArrayList<>();
  private final Map<WindowKeys, List<WindowCall>> pendingWindows = new LinkedHashMap<>();
  private final Set<Column> pendingColumns = new HashSet<>();
  private final Map<Expression, Column> computedColumns = new HashMap<>();
  private final Map<RexNode, Column> sharedColumns = new HashMap<>();
  private final List<SortKey> inputOrder;
  private final PlanNode input;
  private PlanNode node;
  private @Nullable Set<Column> nodeColumns;

  PlanBuilder(QueryContext context, PlanNode node) {
    this.context = context;
    this.node = node;
    input = node;
    inputOrder = LogicalNodes.findOrder(node);
  }

  /**
   * Returns the order of a sorted subquery. In PostgreSQL, {@code string_agg(x, ',')} and {@code
   * row_number() OVER ()} follow it, and queries rely on that.
   */
  List<SortKey> getInputOrder() {
    return inputOrder;
  }

  List<SortKey> findWindowOrder() {
    return ElementOrder.findWindowOrder(input);
  }

  PlanNode getNode() {
    PlanNode result = LogicalNodes.appendColumns(node, pendingAssignments);
    for (Map.Entry<WindowKeys, List<WindowCall>> window : pendingWindows.entrySet()) {
      result =
          new PlanNode.Window(
              result,
              window.getKey().partitionKeys(),
              window.getKey().sortKeys(),
              window.getValue());
    }
    pendingAssignments.clear();
    pendingWindows.clear();
    pendingColumns.clear();
    setNode(result);
    return result;
  }

  /** Replaces the result of {@link #getNode} by a node that has at least its columns. */
  void setNode(PlanNode replacement) {
    node = replacement;
    nodeColumns = null;
  }

  boolean isOutputColumn(Expression expression) {
    if (!(expression instanceof Column column)) {
      return false;
    }
    if (nodeColumns == null) {
      nodeColumns = new HashSet<>(node.getOutputColumns());
    }
    return nodeColumns.contains(column) || pendingColumns.contains(column);
  }

  /** Returns an output column that has the value of {@code expression}. */
  Column computeColumn(Expression expression) {
    if (isOutputColumn(expression)) {
      return (Column) expression;
    }
    Column column = computedColumns.get(expression);
    if (column == null) {
      if (!Collections.disjoint(Expressions.findColumns(expression), pendingColumns)) {
        getNode();
      }
      Expression typed = context.coercions.resolveUntyped(expression);
      column =
          context.createColumn(
              typed instanceof Expression.Call call && Character.isLetter(call.name().charAt(0))
                  ? call.name()
                  : "expression",
              typed.type());
      context.coercions.modifiers.copyModifier(typed, column);
      pendingAssignments.add(new Assignment(column, typed));
      pendingColumns.add(column);
      if (FunctionRegistry.isDeterministic(typed)) {
        computedColumns.put(expression, column);
      }
    } else if (!Coercions.isUntyped(expression)) {
      // Equal expressions can have different modifiers and text variants.
      column =
          context.coercions.modifiers.copyModifier(
              expression, new Column(column.id(), column.name(), expression.type()));
    }
    return column;
  }

  /** Returns the same output column for each copy of {@code value}, even if it is volatile. */
  Column computeSharedColumn(RexNode value, Function<RexNode, Expression> converter) {
    Column column = sharedColumns.get(value);
    if (column == null) {
      column = computeColumn(converter.apply(value));
      sharedColumns.put(value, column);
    }
    return column;
  }

  /**
   * Returns a literal or an output column, for an argument that is read only where {@code filter}
   * is true.
   */
  Expression computeArgument(Expression argument, @Nullable Expression filter) {
    Expression folded =
        context.coercions.modifiers.copyModifier(
            argument, DeclaredModifiers.copyLeaf(context.foldConstants(argument)));
    if (folded instanceof Expression.Literal) {
      return folded;
    }
    return computeColumn(
        filter == null || !(FunctionRegistry.canFail(folded) || readsPartialColumn(folded))
            ? folded
            : new Expression.Case(
                List.of(new Expression.When(filter, folded)),
                Expression.Literal.ofNull(folded.type())));
  }

  /** The optimizer computes such a column of a subquery only for the rows that select it. */
  private boolean readsPartialColumn(Expression value) {
    return !context.resolver.isStreaming()
        && PartialFunctions.computesAny(input, Expressions.findColumns(value));
  }

  List<SortKey> computeSortKeys(List<Expression> values, List<Construct.SortOrder> orders) {
    Map<Column, SortKey> keys = new LinkedHashMap<>();
    for (int i = 0; i < values.size(); i++) {
      Column column = computeColumn(values.get(i));
      keys.putIfAbsent(
          column, new SortKey(column, orders.get(i).isAscending(), orders.get(i).nullsFirst()));
    }
    return List.copyOf(keys.values());
  }

  /** Nodes follow the order of their first calls, so a call can have earlier results as keys. */
  void addWindowCall(List<Column> partitionKeys, List<SortKey> sortKeys, WindowCall call) {
    pendingWindows
        .computeIfAbsent(new WindowKeys(partitionKeys, sortKeys), _ -> new ArrayList<>())
        .add(call);
    pendingColumns.add(call.output());
  }
}
