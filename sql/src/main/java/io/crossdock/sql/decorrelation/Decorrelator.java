package io.crossdock.sql.decorrelation;

import com.google.common.collect.Sets;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.sql.decorrelation.PredicateLifter.LiftedPlan;
import io.crossdock.vector.DataType;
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
  /** Bounds the copies that only prevent errors, because each can double the plan. */
  private static final int MAX_COPIED_NODE_COUNT = 200;

  /** Above this size, a domain ignores the conditions that follow an earlier domain's source. */
  private static final int MAX_FILTERED_DOMAIN_NODE_COUNT = 40;

  /** The same size for a subquery with a partial function, which can fail for the further rows. */
  private static final int MAX_FALLIBLE_DOMAIN_NODE_COUNT = 5_000;

  private final Set<PlanNode> domainSources = Sets.newIdentityHashSet();
  private final IdAllocator ids;
  private final Materializer materializer;
  private final VolatileCalls volatileCalls;
  private final boolean isStreaming;

  public Decorrelator(
      IdAllocator ids,
      Materializer materializer,
      VolatileCalls volatileCalls,
      boolean isStreaming) {
    this.volatileCalls = volatileCalls;
    this.isStreaming = isStreaming;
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
    return createJoin(type, left, right, conjuncts, markColumn, null);
  }

  /**
   * Like the other overload, but the result of {@code right} is arbitrary for a left row that fails
   * {@code guard}. With a guard, the join must return each left row exactly once.
   */
  public PlanNode createJoin(
      JoinType type,
      PlanNode left,
      PlanNode right,
      List<Expression> conjuncts,
      @Nullable Column markColumn,
      @Nullable Expression guard) {
    if (!isStreaming) {
      right = new NearestRows(ids).rewritePlan(right);
    }
    Set<Column> outerColumns = OuterColumns.findOuterColumns(right);
    // With an inequality, the join with a domain can be quadratic where a semi join is not.
    boolean isKeyed = JoinKeyGuards.isCorrelatedByKeys(right, outerColumns);
    // A stream cannot read its events a second time for a domain.
    boolean preventsErrors =
        !isStreaming
            && PartialFunctions.occurInPlan(right, isKeyed)
            && left.findNodes(PlanNode.class).size() <= MAX_COPIED_NODE_COUNT;
    boolean isScalar =
        (type == JoinType.INNER || type == JoinType.LEFT)
            && conjuncts.isEmpty()
            && LogicalNodes.hasOneRow(right);
    // A filter below an Unnest would hide the order of its elements, if that matters.
    if (outerColumns.isEmpty()
        && preventsErrors
        && guard != null
        && !Repeatability.containsVolatileCall(right)
        && (right.findNodes(PlanNode.Unnest.class).isEmpty()
            || Repeatability.isRepeatable(right))) {
      // The domain of a constant has one row if any row passes the guard, and otherwise none.
      Column isReached = ids.createColumn("is_reached", DataType.BOOLEAN);
      left = LogicalNodes.appendColumn(left, isReached, Expression.Literal.ofBoolean(true));
      right = PartialFunctions.guardLeaves(right, isReached, false);
      outerColumns = OuterColumns.findOuterColumns(right);
    }
    if (!outerColumns.isEmpty()) {
      outerColumns.retainAll(new HashSet<>(left.getOutputColumns()));
    }
    if (isStreaming
        && guard != null
        && !outerColumns.isEmpty()
        && PartialFunctions.occurInPlan(right)) {
      Column isReached = ids.createColumn(SubqueryGuard.COLUMN_NAME, DataType.BOOLEAN);
      left = LogicalNodes.appendColumn(left, isReached, guard);
      right = new SubqueryGuard(isReached, Set.copyOf(outerColumns)).guardPlan(right);
      outerColumns = OuterColumns.findOuterColumns(right);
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
    boolean isGuardedByCorrelation =
        preventsErrors && (isKeyed || type == JoinType.INNER || type == JoinType.LEFT);
    if (isGuardedByCorrelation) {
      right = PartialFunctions.deferAfterCorrelation(right, outerColumns, isKeyed);
    }
    boolean hasGuardedKey =
        isGuardedByCorrelation && JoinKeyGuards.hasGuardedKey(right, outerColumns);
    boolean needsDomain =
        hasGuardedKey
            || (preventsErrors && guard != null)
            || volatileCalls.hasUncorrelatedCall(right, outerColumns);
    boolean isVolatile = volatileCalls.hasRepeatedCall(right, outerColumns);
    boolean canLift =
        !needsDomain
            && !isVolatile
            && !(preventsErrors
                && PartialFunctions.occurAboveCorrelation(right, outerColumns, isKeyed));

    if (!needsDomain) {
      PlanNode result =
          type == JoinType.INNER || isScalar
              ? moveAboveJoin(left, right, outerColumns, canLift)
              : type == JoinType.LEFT && conjuncts.isEmpty() ? unnestOuter(left, right) : null;
      if (result != null) {
        return LogicalNodes.addFilter(result, conjuncts);
      }
    }
    LiftedPlan lifted =
        canLift ? new PredicateLifter(outerColumns, ids).liftPredicates(right) : null;
    if (lifted == null) {
      OuterRows outerRows =
          OuterRows.prepareRows(
              left,
              outerColumns,
              isVolatile,
              preventsErrors,
              preventsErrors ? guard : null,
              left.findNodes(PlanNode.class).size()
                      <= (PartialFunctions.occurInPlan(right)
                          ? MAX_FALLIBLE_DOMAIN_NODE_COUNT
                          : MAX_FILTERED_DOMAIN_NODE_COUNT)
                  ? Set.of()
                  : domainSources,
              ids,
              createSourcePreparer(right));
      left = outerRows.node();
      domainSources.add(outerRows.domainSource());
      if (hasGuardedKey) {
        right = new JoinKeyGuards(outerRows, outerColumns, ids).addGuards(right);
      }
      lifted = new DomainPusher(outerRows, ids, volatileCalls).joinDomain(right);
      // Each row has one match. The domain of a later subquery can skip a left join.
      type = isScalar ? JoinType.LEFT : type;
    }
    List<Expression> correlation =
        type == JoinType.MARK
            ? lifted.conjuncts().stream().map(Decorrelator::replaceNullByFalse).toList()
            : lifted.conjuncts();
    return LogicalNodes.createJoin(
        type, left, lifted.node(), LogicalNodes.concatenate(correlation, conjuncts), markColumn);
  }

  private OuterRows.SourcePreparer createSourcePreparer(PlanNode subquery) {
    return (node, keys) -> {
      if (isStreaming) {
        return StreamDomains.prepareSource(node, keys, subquery, materializer, ids);
      }
      PlanNode source = materializer.prepareForCopies(node);
      return new OuterRows(source, source, keys);
    };
  }

  /** Applies the top operator of {@code right} after an inner join, if that is equivalent. */
  private @Nullable PlanNode moveAboveJoin(
      PlanNode left, PlanNode right, Set<Column> outerColumns, boolean canLift) {
    return switch (right) {
      case PlanNode.Project project ->
          LogicalNodes.appendColumns(
              joinInner(left, project.input()),
              project.assignments().stream()
                  .filter(assignment -> !assignment.column().equals(assignment.expression()))
                  .toList());
      case PlanNode.Filter _, PlanNode.Unnest _ -> right.mapInputs(input -> joinInner(left, input));
      case PlanNode.Sort sort -> joinInner(left, sort.input());
      case PlanNode.Aggregate aggregate when aggregate.groupKeys().isEmpty() && canLift -> {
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
