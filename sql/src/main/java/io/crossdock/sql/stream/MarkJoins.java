package io.crossdock.sql.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Rewrites the mark join of {@code IN} or {@code EXISTS} as left joins, which streams maintain. */
final class MarkJoins {
  private static final Expression TRUE = Expression.Literal.ofBoolean(true);
  private static final Expression FALSE = Expression.Literal.ofBoolean(false);

  private MarkJoins() {}

  /** {@code joinPlanner} plans a join of streams, given the rows of its left input. */
  static Flow planJoin(
      PlanNode.Join join,
      Flow left,
      IdAllocator ids,
      BiFunction<PlanNode.Join, Flow, Flow> joinPlanner) {
    Flow flow = left;
    for (PlanNode step :
        StreamPlan.listSteps(rewriteJoin(extractRightTerms(join, left.createLeaf(), ids), ids))) {
      flow =
          step instanceof PlanNode.Join leftJoin
              ? joinPlanner.apply(leftJoin, flow)
              : flow.addNode(step);
    }
    return flow;
  }

  private static PlanNode rewriteJoin(PlanNode.Join join, IdAllocator ids) {
    List<JoinKey> strictKeys = join.keys().stream().filter(key -> !key.matchesNull()).toList();
    List<Expression> terms = new ArrayList<>(Expressions.splitConjuncts(join.filter()));
    if (strictKeys.size() > 1
        || !terms.stream()
            .allMatch(term -> Plans.readsOnly(term, join.left().getOutputColumns()))) {
      throw StreamPlanner.refuse(
          "NOT IN, or IN or EXISTS within an expression, whose subquery reads a stream and has several columns or a correlation other than equality,");
    }
    Column isMatched = ids.createColumn("is_matched", DataType.BOOLEAN);
    PlanNode rows =
        joinFlag(
            join.left(),
            join.keys().isEmpty()
                ? countRightRows(join, join.keys(), List.of(), ids)
                : groupRightRows(join, join.keys(), List.of()),
            join.keys(),
            new PlanNode.Assignment(isMatched, TRUE));
    List<Expression.When> cases = new ArrayList<>(List.of(new Expression.When(isMatched, TRUE)));
    for (JoinKey key : strictKeys) {
      Column hasNull = ids.createColumn("has_null", DataType.BOOLEAN);
      rows = joinNullFlag(rows, join, key.right(), hasNull, ids);
      Expression hasRows = new Expression.Not(new Expression.IsNull(hasNull));
      Expression isUnknown =
          new Expression.Or(
              List.of(
                  hasNull,
                  new Expression.And(List.of(hasRows, new Expression.IsNull(key.left())))));
      cases.add(new Expression.When(isUnknown, Expression.Literal.ofNull(DataType.BOOLEAN)));
    }
    terms.addFirst(new Expression.Case(cases, FALSE));
    PlanNode.Assignment mark =
        new PlanNode.Assignment(
            requireNonNull(join.markColumn()), requireNonNull(Expressions.combineConjuncts(terms)));
    return Plans.selectColumns(Plans.addColumns(rows, List.of(mark)), join.outputs());
  }

  /**
   * Turns the terms that read only right columns into a filter or, if they can be NULL, into a key.
   */
  private static PlanNode.Join extractRightTerms(
      PlanNode.Join join, PlanNode leftRows, IdAllocator ids) {
    PlanNode left = leftRows;
    PlanNode right = join.right();
    List<JoinKey> keys = new ArrayList<>(join.keys());
    List<Expression> otherTerms = new ArrayList<>();
    for (Expression term : Expressions.splitConjuncts(join.filter())) {
      if (!Plans.readsOnly(term, right.getOutputColumns())) {
        otherTerms.add(term);
      } else if (term instanceof Expression.Not(Expression.IsNull _)) {
        right = new PlanNode.Filter(right, term);
      } else {
        JoinKey key =
            new JoinKey(
                ids.createColumn("true", DataType.BOOLEAN),
                ids.createColumn("term", DataType.BOOLEAN),
                false);
        left = Plans.addColumns(left, List.of(new PlanNode.Assignment(key.left(), TRUE)));
        right = Plans.addColumns(right, List.of(new PlanNode.Assignment(key.right(), term)));
        keys.add(key);
      }
    }
    return new PlanNode.Join(
        join.type(),
        left,
        right,
        keys,
        Expressions.combineConjuncts(otherTerms),
        join.markColumn(),
        join.outputs(),
        false);
  }

  /** Adds whether the row's subquery has a NULL {@code value}, or NULL if the subquery is empty. */
  private static PlanNode joinNullFlag(
      PlanNode rows, PlanNode.Join join, Column value, Column hasNull, IdAllocator ids) {
    List<JoinKey> correlation = join.keys().stream().filter(JoinKey::matchesNull).toList();
    Column valueCount = ids.createColumn("count", DataType.BIGINT);
    PlanNode counts =
        countRightRows(
            join, correlation, List.of(AggregateCall.of(valueCount, "count", List.of(value))), ids);
    Column rowCount = counts.getOutputColumns().getLast();
    return joinFlag(
        rows,
        counts,
        correlation,
        new PlanNode.Assignment(
            hasNull, new Expression.Comparison(ComparisonOperator.GREATER, rowCount, valueCount)));
  }

  /**
   * Returns the groups that have a row, with the results of {@code calls} and then the row count.
   * Without {@code keys}, an aggregation also has a group for an empty input.
   */
  private static PlanNode countRightRows(
      PlanNode.Join join, List<JoinKey> keys, List<AggregateCall> calls, IdAllocator ids) {
    Column rowCount = ids.createColumn("count", DataType.BIGINT);
    return new PlanNode.Filter(
        groupRightRows(
            join,
            keys,
            Plans.concatenate(calls, List.of(AggregateCall.of(rowCount, "count", List.of())))),
        SignedSums.isPositive(rowCount));
  }

  private static PlanNode groupRightRows(
      PlanNode.Join join, List<JoinKey> keys, List<AggregateCall> calls) {
    return new PlanNode.Aggregate(
        join.right(), listRightColumns(keys), calls, PlanNode.AggregateStep.SINGLE);
  }

  /** Only the keys and {@code flag} reach the join, so that a changed count revises no row. */
  private static PlanNode joinFlag(
      PlanNode rows, PlanNode groups, List<JoinKey> keys, PlanNode.Assignment flag) {
    List<Column> flagColumns = List.of(flag.column());
    PlanNode flags =
        Plans.selectColumns(
            Plans.addColumns(groups, List.of(flag)),
            Plans.concatenate(listRightColumns(keys), flagColumns));
    return new PlanNode.Join(
        JoinType.LEFT,
        rows,
        flags,
        keys,
        null,
        null,
        Plans.concatenate(rows.getOutputColumns(), flagColumns),
        false);
  }

  private static List<Column> listRightColumns(List<JoinKey> keys) {
    return keys.stream().map(JoinKey::right).distinct().toList();
  }
}
