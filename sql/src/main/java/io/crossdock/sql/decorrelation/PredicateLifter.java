package io.crossdock.sql.decorrelation;

import static io.crossdock.sql.decorrelation.LogicalNodes.concatenate;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves the predicates that read outer columns to the top of a plan, where they become a join
 * condition. This covers most subqueries, and unlike {@link DomainPusher} it reads no input twice.
 */
final class PredicateLifter {
  /** A plan without the outer columns. Its rows that pass {@code conjuncts} are the subquery's. */
  record LiftedPlan(PlanNode node, List<Expression> conjuncts) {}

  private final Set<Column> outerColumns;
  private final IdAllocator ids;

  PredicateLifter(Set<Column> outerColumns, IdAllocator ids) {
    this.outerColumns = outerColumns;
    this.ids = ids;
  }

  /** Returns null if an outer column occurs at a position from which it cannot move. */
  @Nullable LiftedPlan liftPredicates(PlanNode node) {
    if (!OuterColumns.readsAny(node, outerColumns)) {
      return new LiftedPlan(node, List.of());
    } else if (node instanceof PlanNode.Join join) {
      return liftFromJoin(join);
    } else if (node instanceof PlanNode.Filter filter) {
      LiftedPlan input = liftPredicates(filter.input());
      return input == null ? null : liftConjuncts(input, filter.predicate());
    } else if (!Collections.disjoint(OuterColumns.findOwnOuterColumns(node), outerColumns)
        || node instanceof PlanNode.UnionAll) {
      return null;
    }
    boolean combinesRows =
        node instanceof PlanNode.Aggregate
            || node instanceof PlanNode.Window
            || node instanceof PlanNode.Limit;
    LiftedPlan input =
        combinesRows
            ? liftEqualities(node.getInputs().getFirst())
            : liftPredicates(node.getInputs().getFirst());
    if (input == null) {
      return null;
    }
    List<Column> keys = getKeys(input);
    PlanNode result =
        switch (node) {
          case PlanNode.Project project ->
              new PlanNode.Project(
                  input.node(),
                  concatenate(
                      project.assignments(),
                      PlanNode.Project.ofColumns(input.node(), keys).assignments()));
          case PlanNode.Unnest _ -> node.mapInputs(_ -> input.node());
          default -> LogicalNodes.applyPerPartition(node, input.node(), keys, ids);
        };
    return result == null ? null : new LiftedPlan(result, input.conjuncts());
  }

  /**
   * Like {@link #liftPredicates}, but each conjunct reads no inner column or equates one to an
   * expression of outer columns. The rows for one outer row are then one group of {@link #getKeys}.
   */
  @Nullable LiftedPlan liftEqualities(PlanNode node) {
    LiftedPlan lifted = liftPredicates(node);
    if (lifted == null) {
      return null;
    }
    Set<Column> innerColumns = new HashSet<>(lifted.node().getOutputColumns());
    List<Assignment> keys = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : lifted.conjuncts()) {
      if (!OuterColumns.readsAny(conjunct, innerColumns)) {
        conjuncts.add(conjunct);
        continue;
      }
      if (!(conjunct
              instanceof
              Expression.Comparison(ComparisonOperator operator, Expression left, Expression right))
          || (operator != ComparisonOperator.EQUAL
              && operator != ComparisonOperator.NOT_DISTINCT)) {
        return null;
      }
      boolean isLeftInner = OuterColumns.readsAny(left, innerColumns);
      Expression inner = isLeftInner ? left : right;
      Expression outer = isLeftInner ? right : left;
      if (OuterColumns.readsAny(inner, outerColumns)
          || OuterColumns.readsAny(outer, innerColumns)) {
        return null;
      }
      if (!(inner instanceof Column)) {
        keys.add(new Assignment(ids.createColumn("key", inner.type()), inner));
        inner = keys.getLast().column();
      }
      conjuncts.add(new Expression.Comparison(operator, outer, inner));
    }
    return new LiftedPlan(LogicalNodes.appendColumns(lifted.node(), keys), conjuncts);
  }

  /** Returns the columns of the plan that its conjuncts read. */
  List<Column> getKeys(LiftedPlan lifted) {
    Set<Column> columns = Expressions.findColumns(Expressions.combineConjuncts(lifted.conjuncts()));
    return lifted.node().getOutputColumns().stream().filter(columns::contains).toList();
  }

  private @Nullable LiftedPlan liftFromJoin(PlanNode.Join join) {
    LiftedPlan left = liftPredicates(join.left());
    if (left == null) {
      return null;
    }
    if (join.type() == JoinType.INNER) {
      LiftedPlan right = liftPredicates(join.right());
      return right == null
          ? null
          : liftConjuncts(
              new LiftedPlan(
                  PlanNode.Join.of(JoinType.INNER, left.node(), right.node(), null, null),
                  concatenate(left.conjuncts(), right.conjuncts())),
              join.filter());
    } else if (join.type().tracksBuildMatches()
        || OuterColumns.readsAny(join.right(), outerColumns)
        || !Collections.disjoint(OuterColumns.findOwnOuterColumns(join), outerColumns)) {
      return null;
    }
    return new LiftedPlan(
        PlanNode.Join.of(join.type(), left.node(), join.right(), join.filter(), join.markColumn()),
        left.conjuncts());
  }

  private LiftedPlan liftConjuncts(LiftedPlan input, @Nullable Expression predicate) {
    List<Expression> liftedConjuncts = new ArrayList<>(input.conjuncts());
    List<Expression> remainingConjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      for (Expression factor : extractCommonConjuncts(conjunct)) {
        (OuterColumns.readsAny(factor, outerColumns) ? liftedConjuncts : remainingConjuncts)
            .add(factor);
      }
    }
    return new LiftedPlan(
        LogicalNodes.addFilter(input.node(), remainingConjuncts), liftedConjuncts);
  }

  /** Rewrites {@code (a AND b) OR (a AND c)} to {@code a, b OR c}, which can expose an equality. */
  private List<Expression> extractCommonConjuncts(Expression conjunct) {
    if (!(conjunct instanceof Expression.Or(List<Expression> terms))
        || !FunctionRegistry.isDeterministic(conjunct)) {
      return List.of(conjunct);
    }
    Set<Expression> common =
        Expressions.findCommonConjuncts(
            terms,
            FunctionRegistry::isDeterministic,
            FunctionRegistry::canFail,
            equality -> OuterColumns.readsAny(equality, outerColumns));
    List<Expression> remainders = new ArrayList<>();
    for (Expression term : terms) {
      List<Expression> remainder = Expressions.splitConjuncts(term);
      remainder.removeAll(common);
      remainders.add(
          Objects.requireNonNullElse(
              Expressions.combineConjuncts(remainder), Expression.Literal.ofBoolean(true)));
    }
    return concatenate(common, List.of(new Expression.Or(remainders)));
  }
}
