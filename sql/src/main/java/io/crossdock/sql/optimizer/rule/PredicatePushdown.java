package io.crossdock.sql.optimizer.rule;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TimeWindow;
import io.crossdock.plan.PlanNode.UnionAll;
import io.crossdock.plan.PlanNode.Unnest;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.optimizer.analysis.ExpressionProperties;
import io.crossdock.sql.optimizer.analysis.Plans;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Moves each conjunct as close to the scans as its columns allow, and strengthens the joins that it
 * passes. Conjuncts keep their order, the lower filter's first, because one can guard the next
 * against an error.
 */
public final class PredicatePushdown {
  private final ExpressionSimplifier simplifier;

  public PredicatePushdown(ExpressionSimplifier simplifier) {
    this.simplifier = simplifier;
  }

  public PlanNode pushPredicates(PlanNode plan) {
    return ViewBarriers.removeUnneededBarriers(pushInto(plan, List.of()));
  }

  /**
   * Returns a node equal to {@code node} filtered by {@code conjuncts}, which are deterministic.
   */
  private PlanNode pushInto(PlanNode node, List<Expression> conjuncts) {
    PlanningGuard.checkLimits();
    return switch (node) {
      case Filter filter -> {
        List<Expression> own = Expressions.splitConjuncts(filter.predicate());
        List<Expression> fixed =
            removeMatches(own, conjunct -> !FunctionRegistry.isDeterministic(conjunct));
        yield Plans.addFilter(pushInto(filter.input(), Plans.concatenate(own, conjuncts)), fixed);
      }
      case TableScan scan -> {
        Set<Expression> all =
            new LinkedHashSet<>(
                Plans.concatenate(Expressions.splitConjuncts(scan.filter()), conjuncts));
        yield new TableScan(
            scan.scanId(),
            scan.source(),
            scan.columns(),
            Expressions.combineConjuncts(all),
            scan.outputs(),
            false);
      }
      case PlanNode.Barrier barrier -> pushIntoView(barrier.input(), conjuncts);
      case Project project -> pushIntoProject(project, conjuncts);
      case Join join when isMovableInnerJoin(join) -> pushIntoInnerJoins(join, conjuncts);
      case Join join -> pushIntoOtherJoin(join, conjuncts);
      case UnionAll union ->
          new UnionAll(
              union.inputs().stream()
                  .map(input ->
                      pushInto(
                          input,
                          substituteColumns(
                              conjuncts,
                              Plans.zipColumns(union.outputs(), input.getOutputColumns()))))
                  .toList(),
              union.outputs());
      // Without keys an aggregation returns a row for empty input, so even a constant must stay
      // above it.
      case Aggregate aggregate when !aggregate.groupKeys().isEmpty() ->
          pushThroughKeys(node, aggregate.groupKeys(), conjuncts);
      case Window window -> pushThroughKeys(node, window.partitionKeys(), conjuncts);
      case Sort _, Unnest _, TimeWindow _ -> {
        Set<Column> inputColumns = Plans.getOutputSet(node.getInputs().getFirst());
        yield pushMatches(node, conjuncts, conjunct -> Plans.readsOnly(conjunct, inputColumns));
      }
      default -> Plans.addFilter(node.mapInputs(input -> pushInto(input, List.of())), conjuncts);
    };
  }

  /** If all of a view's conditions end in its scans, any conjunct can follow them there. */
  private PlanNode pushIntoView(PlanNode view, List<Expression> conjuncts) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    PlanNode result =
        pushInto(view, removeMatches(remaining, ViewBarriers.createLeakproofTest(view)));
    if (ViewBarriers.dropsRowsAfterScans(result)) {
      return Plans.addFilter(new PlanNode.Barrier(result), remaining);
    }
    return remaining.isEmpty() ? result : pushInto(result, remaining);
  }

  private PlanNode pushThroughKeys(PlanNode node, List<Column> keys, List<Expression> conjuncts) {
    List<Column> exactKeys = keys.stream().filter(Column::hasExactEquality).toList();
    return pushMatches(node, conjuncts, conjunct -> Plans.readsOnly(conjunct, exactKeys));
  }

  private PlanNode pushMatches(
      PlanNode node, List<Expression> conjuncts, Predicate<Expression> isPushable) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Expression> pushed = removeMatches(remaining, isPushable);
    return Plans.addFilter(node.mapInputs(input -> pushInto(input, pushed)), remaining);
  }

  private PlanNode pushIntoProject(Project project, List<Expression> conjuncts) {
    Map<Column, Expression> definitions = Plans.getDefinitions(project);
    definitions.values().removeIf(definition -> !FunctionRegistry.isDeterministic(definition));
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Expression> pushed =
        removeMatches(
            remaining,
            conjunct ->
                Plans.readsOnly(conjunct, definitions.keySet())
                    && staysSmall(conjunct, definitions));
    return Plans.addFilter(
        new Project(
            pushInto(project.input(), substituteColumns(pushed, definitions)),
            project.assignments()),
        remaining);
  }

  private static boolean staysSmall(Expression conjunct, Map<Column, Expression> definitions) {
    return Expressions.findColumns(conjunct).stream()
            .allMatch(column -> definitions.get(column) instanceof Column)
        || ExpressionProperties.isSmall(conjunct);
  }

  private static boolean isMovableInnerJoin(Join join) {
    return join.type() == JoinType.INNER
        && (join.filter() == null || FunctionRegistry.isDeterministic(join.filter()));
  }

  /**
   * Pools the conjuncts of a whole tree of inner joins. Those that span inputs go to the top join.
   */
  private PlanNode pushIntoInnerJoins(Join root, List<Expression> conjuncts) {
    List<PlanNode> leaves = new ArrayList<>();
    List<Expression> collected = new ArrayList<>();
    collectInnerJoins(root, leaves, collected);
    collected.addAll(conjuncts);
    List<Expression> remaining =
        new ArrayList<>(
            new LinkedHashSet<>(
                Plans.concatenate(
                    collected, PredicateInference.inferFromEqualities(collected, collected))));
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode leaf : leaves) {
      Set<Column> columns = Plans.getOutputSet(leaf);
      List<Expression> pushed = takeConjuncts(remaining, columns);
      inputs.add(
          pushInto(
              leaf instanceof Join join ? strengthenOuterJoin(join, remaining) : leaf, pushed));
    }
    PlanNode result = inputs.getFirst();
    for (int i = 1; i < inputs.size(); i++) {
      result =
          Plans.createJoin(
              JoinType.INNER,
              result,
              inputs.get(i),
              i == inputs.size() - 1 ? remaining : List.of(),
              null);
    }
    return result;
  }

  private static void collectInnerJoins(
      PlanNode node, List<PlanNode> leaves, List<Expression> conjuncts) {
    if (node instanceof Join join && isMovableInnerJoin(join)) {
      collectInnerJoins(join.left(), leaves, conjuncts);
      collectInnerJoins(join.right(), leaves, conjuncts);
      conjuncts.addAll(Plans.getConjuncts(join));
    } else if (node instanceof Filter filter
        && FunctionRegistry.isDeterministic(filter.predicate())) {
      collectInnerJoins(filter.input(), leaves, conjuncts);
      conjuncts.addAll(Expressions.splitConjuncts(filter.predicate()));
    } else {
      leaves.add(node);
    }
  }

  private PlanNode pushIntoOtherJoin(Join original, List<Expression> conjuncts) {
    Join join = strengthenOuterJoin(original, conjuncts);
    PlanNode withoutMark = MarkJoinRewriter.rewriteJoin(join, conjuncts);
    if (withoutMark != null || isMovableInnerJoin(join)) {
      return pushInto(withoutMark != null ? withoutMark : join, conjuncts);
    }
    JoinType type = join.type();
    List<Expression> above = new ArrayList<>(conjuncts);
    List<Expression> condition = Plans.getConjuncts(join);
    Set<Column> leftColumns = Plans.getOutputSet(join.left());
    Set<Column> rightColumns = Plans.getOutputSet(join.right());
    List<Expression> left = new ArrayList<>();
    List<Expression> right = new ArrayList<>();
    if (type == JoinType.LEFT
        || type == JoinType.SEMI
        || type == JoinType.ANTI
        || type == JoinType.MARK) {
      left.addAll(takeConjuncts(above, leftColumns));
    }
    if (type == JoinType.RIGHT) {
      right.addAll(takeConjuncts(above, rightColumns));
    }
    if (type == JoinType.RIGHT || type == JoinType.SEMI) {
      left.addAll(takeConjuncts(condition, leftColumns));
    }
    if (type == JoinType.LEFT || type == JoinType.SEMI || type == JoinType.ANTI) {
      List<Expression> inferred = PredicateInference.inferFromEqualities(condition, left);
      right.addAll(takeConjuncts(condition, rightColumns));
      right.addAll(takeConjuncts(inferred, rightColumns));
    }
    return Plans.addFilter(
        Plans.createJoin(
            type,
            pushInto(join.left(), left),
            pushInto(join.right(), right),
            condition,
            join.markColumn()),
        above);
  }

  /**
   * Stops an outer join from producing the NULL-extended rows that {@code conjuncts} above it would
   * remove.
   */
  private static Join strengthenOuterJoin(Join join, List<Expression> conjuncts) {
    JoinType type = join.type();
    if (type != JoinType.LEFT && type != JoinType.RIGHT && type != JoinType.FULL) {
      return join;
    }
    boolean keepsLeft = type != JoinType.RIGHT && !rejectsNulls(conjuncts, join.right());
    boolean keepsRight = type != JoinType.LEFT && !rejectsNulls(conjuncts, join.left());
    JoinType newType =
        keepsLeft
            ? (keepsRight ? JoinType.FULL : JoinType.LEFT)
            : (keepsRight ? JoinType.RIGHT : JoinType.INNER);
    return Plans.createJoin(newType, join.left(), join.right(), Plans.getConjuncts(join), null);
  }

  private static boolean rejectsNulls(List<Expression> conjuncts, PlanNode input) {
    Set<Column> columns = Plans.getOutputSet(input);
    return conjuncts.stream()
        .anyMatch(conjunct -> ExpressionProperties.rejectsNulls(conjunct, columns));
  }

  /**
   * Removes and returns the conjuncts that read only {@code columns}, with what the others imply
   * about those.
   */
  private static List<Expression> takeConjuncts(List<Expression> conjuncts, Set<Column> columns) {
    List<Expression> taken =
        removeMatches(
            conjuncts,
            conjunct ->
                Plans.readsOnly(conjunct, columns) && FunctionRegistry.isDeterministic(conjunct));
    for (Expression conjunct : conjuncts) {
      taken.addAll(
          Expressions.splitConjuncts(PredicateInference.inferFromDisjunction(conjunct, columns)));
    }
    return taken;
  }

  private static List<Expression> removeMatches(
      List<Expression> conjuncts, Predicate<Expression> predicate) {
    Map<Boolean, List<Expression>> parts =
        conjuncts.stream().collect(Collectors.partitioningBy(predicate));
    conjuncts.clear();
    conjuncts.addAll(parts.getOrDefault(false, List.of()));
    return new ArrayList<>(parts.getOrDefault(true, List.of()));
  }

  private List<Expression> substituteColumns(
      List<Expression> conjuncts, Map<Column, ? extends Expression> definitions) {
    return conjuncts.stream()
        .flatMap(conjunct ->
            Expressions.splitConjuncts(
                simplifier.simplifyExpression(Expressions.replaceColumns(conjunct, definitions)))
                .stream())
        .toList();
  }
}
