package io.crossdock.sql.optimizer.analysis;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Constructors of plan fragments that several passes use. */
public final class Plans {
  private Plans() {}

  /** Returns {@code input} filtered by {@code conjuncts}, which can be empty. */
  public static PlanNode addFilter(PlanNode input, Collection<Expression> conjuncts) {
    Expression predicate = Expressions.combineConjuncts(conjuncts);
    return predicate == null ? input : new Filter(input, predicate);
  }

  /** Returns a node that outputs the columns of {@code input} and then {@code additions}. */
  public static PlanNode addColumns(PlanNode input, List<Assignment> additions) {
    if (additions.isEmpty()) {
      return input;
    }
    List<Assignment> assignments =
        new ArrayList<>(Project.ofColumns(input, input.getOutputColumns()).assignments());
    assignments.addAll(additions);
    return new Project(input, List.copyOf(assignments));
  }

  /** Returns a node that outputs exactly {@code columns}. */
  public static PlanNode selectColumns(PlanNode input, List<Column> columns) {
    return input.getOutputColumns().equals(columns) ? input : Project.ofColumns(input, columns);
  }

  public static Map<Column, Expression> getDefinitions(Project project) {
    Map<Column, Expression> definitions = new HashMap<>();
    project
        .assignments()
        .forEach(assignment -> definitions.put(assignment.column(), assignment.expression()));
    return definitions;
  }

  public static boolean isConstant(PlanNode node) {
    return (node instanceof Project project ? project.input() : node) instanceof PlanNode.Values;
  }

  public static Set<Column> getOutputSet(PlanNode node) {
    return new HashSet<>(node.getOutputColumns());
  }

  public static boolean readsOnly(Expression expression, Collection<Column> columns) {
    return !Expressions.containsMatch(
        expression, node -> node instanceof Column column && !columns.contains(column));
  }

  /** Returns the conjuncts of a join's keys and filter. */
  public static List<Expression> getConjuncts(Join join) {
    List<Expression> conjuncts = new ArrayList<>();
    for (JoinKey key : join.keys()) {
      conjuncts.add(
          new Comparison(
              key.matchesNull() ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.EQUAL,
              key.left(),
              key.right()));
    }
    conjuncts.addAll(Expressions.splitConjuncts(join.filter()));
    return conjuncts;
  }

  /** Returns a logical join that outputs all available columns. */
  public static Join createJoin(
      JoinType type,
      PlanNode left,
      PlanNode right,
      Collection<Expression> conjuncts,
      @Nullable Column markColumn) {
    return Join.of(type, left, right, Expressions.combineConjuncts(conjuncts), markColumn);
  }

  public static <T> List<T> concatenate(
      Collection<? extends T> first, Collection<? extends T> second) {
    List<T> result = new ArrayList<>(first);
    result.addAll(second);
    return result;
  }

  public static Map<Column, Column> zipColumns(List<Column> keys, List<Column> values) {
    return IntStream.range(0, keys.size())
        .boxed()
        .collect(Collectors.toMap(keys::get, values::get));
  }

  /**
   * Like {@link PlanNode#mapInputs}, but an unchanged node keeps its identity and so its estimate.
   */
  public static PlanNode mapChangedInputs(PlanNode node, UnaryOperator<PlanNode> mapper) {
    PlanNode result = node.mapInputs(mapper);
    List<PlanNode> oldInputs = node.getInputs();
    List<PlanNode> newInputs = result.getInputs();
    return IntStream.range(0, oldInputs.size()).allMatch(i -> newInputs.get(i) == oldInputs.get(i))
        ? node
        : result;
  }

  /** Returns true if {@code call} can run in a partial and a final step. */
  public static boolean isMergeable(AggregateCall call) {
    return !call.isDistinct() && AggregateRegistry.resolve(call).isMergeable();
  }

  /** Returns {@code calls} with new state columns. */
  public static List<AggregateCall> addStateColumns(
      List<AggregateCall> calls, IdAllocator idAllocator) {
    return calls.stream()
        .map(call ->
            call.withStateColumns(
                AggregateRegistry.resolve(call).stateTypes().stream()
                    .map(type -> idAllocator.createColumn(call.output().name() + "_state", type))
                    .toList()))
        .toList();
  }

  public static Join replaceInputs(Join join, PlanNode left, PlanNode right, boolean isBroadcast) {
    return new Join(
        join.type(),
        left,
        right,
        join.keys(),
        join.filter(),
        join.markColumn(),
        join.outputs(),
        isBroadcast);
  }

  /** Returns {@code root} with {@code replacement} in place of the node {@code target}. */
  public static PlanNode replaceNode(PlanNode root, PlanNode target, PlanNode replacement) {
    return root == target
        ? replacement
        : mapChangedInputs(root, input -> replaceNode(input, target, replacement));
  }
}
