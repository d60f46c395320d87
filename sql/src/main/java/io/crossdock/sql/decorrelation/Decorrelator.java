package io.crossdock.sql.decorrelation;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.decorrelation.PredicateLifter.LiftedPlan;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins a plan to a subquery that can read its columns. The outer columns of further enclosing
 * queries remain, and are removed when the result is joined in turn. The result can have more
 * output columns than the two inputs.
 */
public final class Decorrelator {
  private final IdAllocator ids;
  private final Materializer materializer;

  public Decorrelator(IdAllocator ids, Materializer materializer) {
    this.materializer = materializer;
    this.ids = ids;
  }

  /** Returns the join that evaluates {@code right} once for each row of {@code left}. */
  public PlanNode createJoin(
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<Expression> conjuncts,
      @Nullable Column markColumn) {
    Set<Column> outerColumns = OuterColumns.findOuterColumns(right);
    if (!outerColumns.isEmpty()) {
      outerColumns.retainAll(new HashSet<>(left.getOutputColumns()));
    }
    if (outerColumns.isEmpty()) {
      return type == JoinType.INNER && right.equals(LogicalNodes.SINGLE_ROW)
          ? LogicalNodes.addFilter(left, conjuncts)
          : LogicalNodes.createJoin(type, left, right, conjuncts, markColumn);
    } else if (type == JoinType.RIGHT || type == JoinType.FULL) {
      throw new QueryException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the join type must be INNER or LEFT for a LATERAL reference");
    }
    boolean isInner =
        type == JoinType.INNER
            || (type == JoinType.LEFT && conjuncts.isEmpty() && LogicalNodes.hasOneRow(right));
    PlanNode result =
        isInner
            ? moveAboveJoin(left, right, outerColumns)
            : type == JoinType.LEFT && conjuncts.isEmpty() ? unnestOuter(left, right) : null;
    if (result != null) {
      return LogicalNodes.addFilter(result, conjuncts);
    }
    boolean isVolatile = Repeatability.hasCorrelatedVolatileCall(right, outerColumns);
    LiftedPlan lifted =
        isVolatile ? null : new PredicateLifter(outerColumns, ids).liftPredicates(right);
    if (lifted == null) {
      OuterRows outerRows =
          OuterRows.prepareRows(left, outerColumns, isVolatile, ids, materializer);
      left = outerRows.node();
      lifted = new DomainPusher(outerRows, ids).joinDomain(right);
    }
    List<Expression> correlation =
        type == JoinType.MARK
            ? lifted.conjuncts().stream().map(Decorrelator::replaceNullByFalse).toList()
            : lifted.conjuncts();
    return LogicalNodes.createJoin(
        type, left, lifted.node(), LogicalNodes.concatenate(correlation, conjuncts), markColumn);
  }

  /** Applies the top operator of {@code right} after an inner join, if that is equivalent. */
  private @Nullable PlanNode moveAboveJoin(
      PlanNode left, PlanNode right, Set<Column> outerColumns) {
    return switch (right) {
      case PlanNode.Project project ->
          LogicalNodes.appendColumns(
              joinInner(left, project.input()),
              project.assignments().stream()
                  .filter(assignment -> !assignment.column().equals(assignment.expression()))
                  .toList());
      case PlanNode.Filter _, PlanNode.Unnest _ -> right.mapInputs(input -> joinInner(left, input));
      case PlanNode.Sort sort -> joinInner(left, sort.input());
      case PlanNode.Aggregate aggregate
          when aggregate.groupKeys().isEmpty()
              && !Repeatability.hasCorrelatedVolatileCall(right, outerColumns) -> {
        PredicateLifter lifter = new PredicateLifter(outerColumns, ids);
        LiftedPlan lifted = lifter.liftEqualities(aggregate.input());
        yield lifted == null || lifter.getKeys(lifted).isEmpty()
            ? null
            : LogicalNodes.joinAggregates(
                left,
                lifted.node(),
                lifter.getKeys(lifted),
                aggregate.calls(),
                lifted.conjuncts(),
                ids);
      }
      default -> null;
    };
  }

  /** Plans {@code LEFT JOIN unnest(...) ON true} without a join. */
  private @Nullable PlanNode unnestOuter(PlanNode left, PlanNode right) {
    return switch (right) {
      case PlanNode.Project project
          when project.assignments().stream()
              .allMatch(assignment -> assignment.column().equals(assignment.expression())) ->
          unnestOuter(left, project.input());
      case PlanNode.Unnest unnest when unnest.input().equals(LogicalNodes.SINGLE_ROW) ->
          new PlanNode.Unnest(
              left, unnest.arrays(), unnest.elementColumns(), unnest.ordinalityColumn(), true);
      default -> null;
    };
  }

  private PlanNode joinInner(PlanNode left, PlanNode right) {
    return createJoin(JoinType.INNER, left, right, List.of(), null);
  }

  /**
   * A row for which a correlation is NULL is not in the subquery, so it must not make the mark
   * NULL.
   */
  private static Expression replaceNullByFalse(Expression conjunct) {
    if (conjunct
        instanceof
        Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)) {
      if (operator == ComparisonOperator.NOT_DISTINCT) {
        return conjunct;
      } else if (operator == ComparisonOperator.EQUAL) {
        // This form remains a hash key.
        return new Expression.And(
            List.of(
                new Expression.Comparison(ComparisonOperator.NOT_DISTINCT, left, right),
                new Expression.Not(new Expression.IsNull(left))));
      }
    }
    return new Expression.Coalesce(List.of(conjunct, Expression.Literal.ofBoolean(false)));
  }
}
