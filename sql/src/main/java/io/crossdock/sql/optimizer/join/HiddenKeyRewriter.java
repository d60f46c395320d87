package io.crossdock.sql.optimizer.join;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.sql.optimizer.cost.CardinalityEstimator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns joins whose equalities are hidden in an {@code OR} or an array into hash joins. */
public record HiddenKeyRewriter(CardinalityEstimator estimator, IdAllocator idAllocator) {
  /** With a smaller input, testing every pair costs no more than the copies of the other input. */
  private static final double MIN_INPUT_ROW_COUNT = 16;

  private static final int MAX_TERM_COUNT = 6;

  /**
   * Replaces {@code a = b OR (a IS NULL AND b IS NULL)} in the conditions of joins, so that the
   * join order takes it for a key. A mark join is skipped, because it tells NULL from false.
   */
  public static PlanNode replaceNullSafeEqualities(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, HiddenKeyRewriter::replaceNullSafeEqualities);
    if (!(node instanceof Join join) || join.type() == JoinType.MARK || join.filter() == null) {
      return node;
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(join.filter());
    List<Expression> replaced =
        conjuncts.stream().map(HiddenKeyRewriter::replaceNullSafeEquality).toList();
    return replaced.equals(conjuncts)
        ? node
        : new Join(
            join.type(),
            join.left(),
            join.right(),
            join.keys(),
            Expressions.combineConjuncts(replaced),
            null,
            join.outputs(),
            join.isBroadcast());
  }

  private static Expression replaceNullSafeEquality(Expression conjunct) {
    if (conjunct instanceof Expression.Or(List<Expression> terms) && terms.size() == 2) {
      for (int index = 0; index < 2; index++) {
        if (terms.get(index)
                instanceof
                Comparison(ComparisonOperator operator, Expression left, Expression right)
            && operator == ComparisonOperator.EQUAL
            && !left.type().isNested()
            && FunctionRegistry.isDeterministic(conjunct)
            && Expressions.splitConjuncts(terms.get(1 - index)).stream()
                .map(test ->
                    test instanceof Expression.IsNull(Expression operand)
                        ? new Expression.IsNull(removeCast(operand))
                        : test)
                .collect(Collectors.toSet())
                .equals(
                    Stream.of(left, right)
                        .map(operand -> new Expression.IsNull(removeCast(operand)))
                        .collect(Collectors.toSet()))) {
          return new Comparison(ComparisonOperator.NOT_DISTINCT, left, right);
        }
      }
    }
    return conjunct;
  }

  /** A number stays NULL, or not NULL, as another number. */
  private static Expression removeCast(Expression value) {
    return value instanceof Expression.Cast cast
            && cast.operand().type().isNumber()
            && cast.type().isNumber()
        ? cast.operand()
        : value;
  }

  /** Rewrites the joins without keys. Requires planned joins. */
  public PlanNode rewritePlan(PlanNode plan) {
    PlanNode node = Plans.mapChangedInputs(plan, this::rewritePlan);
    if (!(node instanceof Join join)
        || !join.keys().isEmpty()
        || join.filter() == null
        || !FunctionRegistry.isDeterministic(join.filter())
        || join.getInputs().stream()
            .anyMatch(input -> estimator.getRowCount(input) < MIN_INPUT_ROW_COUNT)) {
      return node;
    }
    for (Expression conjunct : Expressions.splitConjuncts(join.filter())) {
      PlanNode result =
          switch (conjunct) {
            case Expression.Or or when join.type() == JoinType.INNER ->
                expandTerms(join, or.terms());
            case Expression.Call call when call.name().equals("= any") ->
                unnestArray(join, call.arguments().getFirst(), call.arguments().getLast());
            default -> null;
          };
      if (result != null) {
        return result;
      }
    }
    return node;
  }

  /** Joins on each distinct element. The side of the array must not be preserved. */
  private @Nullable PlanNode unnestArray(Join join, Expression value, Expression array) {
    boolean isArrayRight = canComputeKey(value, join.left()) && canComputeKey(array, join.right());
    boolean isArrayLeft = canComputeKey(value, join.right()) && canComputeKey(array, join.left());
    boolean isSupported =
        switch (join.type()) {
          case INNER -> isArrayRight || isArrayLeft;
          case LEFT, SEMI, ANTI -> isArrayRight;
          case RIGHT, RIGHT_SEMI, RIGHT_ANTI -> isArrayLeft;
          case FULL, MARK -> false;
        };
    if (!isSupported
        || value.type().isNested()
        || !value.type().equals(array.type().getElementType())) {
      return null;
    }
    PlanNode arrays = isArrayRight ? join.right() : join.left();
    Column element = idAllocator.createColumn("element", value.type());
    Column position = idAllocator.createColumn("position", DataType.BIGINT);
    PlanNode elements =
        new PlanNode.Filter(
            new PlanNode.Unnest(arrays, List.of(array), List.of(element), position, false),
            new Comparison(
                ComparisonOperator.EQUAL,
                position,
                new Expression.Cast(
                    FunctionRegistry.createCall("array_position", List.of(array, element)),
                    DataType.BIGINT)));
    estimator.putEstimate(elements, estimator.getEstimate(elements.getInputs().getFirst()));
    return createJoin(
        join,
        isArrayRight ? join.left() : elements,
        isArrayRight ? elements : join.right(),
        List.of(new Comparison(ComparisonOperator.EQUAL, value, element)));
  }

  /**
   * Repeats each row of both inputs for each term, with that term's key. A pair is returned only
   * for the first term that it satisfies.
   */
  private @Nullable PlanNode expandTerms(Join join, List<Expression> terms) {
    List<Expression> leftKeys = new ArrayList<>();
    List<Expression> rightKeys = new ArrayList<>();
    for (Expression term : terms) {
      Comparison equality =
          Expressions.splitConjuncts(term).stream()
              .flatMap(conjunct ->
                  conjunct
                              instanceof
                              Comparison(
                                  ComparisonOperator operator,
                                  Expression left,
                                  Expression right)
                          && operator == ComparisonOperator.EQUAL
                          && !left.type().isNested()
                      ? Stream.of(
                          new Comparison(operator, left, right),
                          new Comparison(operator, right, left))
                      : Stream.empty())
              .filter(candidate ->
                  canComputeKey(candidate.left(), join.left())
                      && canComputeKey(candidate.right(), join.right()))
              .findFirst()
              .orElse(null);
      if (equality == null || terms.size() > MAX_TERM_COUNT) {
        return null;
      }
      leftKeys.add(equality.left());
      rightKeys.add(equality.right());
    }
    List<Column> leftColumns = new ArrayList<>();
    List<Column> rightColumns = new ArrayList<>();
    PlanNode left = repeatRows(join.left(), leftKeys, leftColumns);
    PlanNode right = repeatRows(join.right(), rightKeys, rightColumns);
    List<Expression> conjuncts = new ArrayList<>();
    for (int index = 0; index < leftColumns.size(); index++) {
      conjuncts.add(
          new Comparison(
              ComparisonOperator.NOT_DISTINCT, leftColumns.get(index), rightColumns.get(index)));
    }
    Expression firstTermIndex =
        new Expression.Case(
            IntStream.range(0, terms.size())
                .mapToObj(index -> new Expression.When(terms.get(index), createIndex(index)))
                .toList(),
            createIndex(-1));
    return createJoin(
        join,
        left,
        right,
        conjuncts,
        new Comparison(ComparisonOperator.EQUAL, leftColumns.getFirst(), firstTermIndex));
  }

  /**
   * Returns a row of {@code input} for each of its {@code keys} that is not NULL. Adds to {@code
   * keyColumns} the index of that key, and a column for each key, which is NULL in the other rows.
   */
  private PlanNode repeatRows(PlanNode input, List<Expression> keys, List<Column> keyColumns) {
    Column keyIndex = idAllocator.createColumn("term_index", DataType.INTEGER);
    List<ScalarValue> indexes =
        IntStream.range(0, keys.size()).mapToObj(index -> createIndex(index).value()).toList();
    PlanNode repeated =
        new PlanNode.Unnest(
            input,
            List.of(
                new Expression.Literal(
                    DataType.ofArray(DataType.INTEGER), new ScalarValue.ListValue(indexes))),
            List.of(keyIndex),
            null,
            false);
    keyColumns.add(keyIndex);
    List<PlanNode.Assignment> assignments = new ArrayList<>();
    List<Expression> hasKey = new ArrayList<>();
    for (Expression key : keys) {
      Column column = idAllocator.createColumn("key", key.type());
      Expression isOwnRow =
          new Comparison(ComparisonOperator.EQUAL, keyIndex, createIndex(assignments.size()));
      assignments.add(new PlanNode.Assignment(column, Expressions.selectIf(isOwnRow, key)));
      hasKey.add(new Expression.Not(new Expression.IsNull(column)));
      keyColumns.add(column);
    }
    PlanNode rows =
        new PlanNode.Filter(Plans.addColumns(repeated, assignments), new Expression.Or(hasKey));
    estimator.putEstimate(
        rows,
        estimator.getEstimate(input).withRowCount(keys.size() * estimator.getRowCount(input)));
    return rows;
  }

  /** The filter of {@code join} stays, and precedes {@code residuals}, which it can guard. */
  private PlanNode createJoin(
      Join join,
      PlanNode left,
      PlanNode right,
      List<Expression> equalities,
      Expression... residuals) {
    Join keyed =
        new JoinKeyExtractor(idAllocator)
            .createJoin(
                join.type(),
                left,
                right,
                Stream.of(equalities, Expressions.splitConjuncts(join.filter()), List.of(residuals))
                    .flatMap(List::stream)
                    .toList(),
                null);
    return new Join(
        keyed.type(),
        keyed.left(),
        keyed.right(),
        keyed.keys(),
        keyed.filter(),
        null,
        join.outputs(),
        false);
  }

  /** A key is computed for all rows, also for those that the condition would not reach. */
  private static boolean canComputeKey(Expression key, PlanNode input) {
    return !Expressions.findColumns(key).isEmpty()
        && Plans.readsOnly(key, input.getOutputColumns())
        && !FunctionRegistry.canFail(key);
  }

  private static Expression.Literal createIndex(int index) {
    return Expression.Literal.ofLong(DataType.INTEGER, index);
  }
}
