package io.crossdock.sql.conversion;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.OuterColumns;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a subquery expression by a join with the plan over which the expression is evaluated.
 */
final class SubqueryConverter {
  /** A subquery that matches a row if one of its rows passes {@code conjuncts}. */
  private record Match(PlanNode subquery, List<Expression> conjuncts, boolean isNegated) {}

  private final QueryContext context;
  private final PlanBuilder builder;
  private final ExpressionConverter converter;

  /** True for at least the rows that reach the subquery; null for all rows. */
  private final @Nullable Expression guard;

  SubqueryConverter(QueryContext context, PlanBuilder builder, ExpressionConverter converter) {
    this.context = context;
    this.builder = builder;
    this.converter = converter;
    guard = converter.createGuardPredicate();
  }

  static boolean isSubquery(RexNode node) {
    return node instanceof RexCall call
        && !call.getOperands().isEmpty()
        && call.getOperands().getLast() instanceof RexSubQuery;
  }

  Expression convertSubquery(RexCall call) {
    Construct construct = AlgebraNodes.findConstruct(call);
    if (construct == Form.SCALAR_SUBQUERY || construct == Form.ARRAY_SUBQUERY) {
      ConvertedPlan subquery = convertQuery(call);
      if (subquery.fields().size() != 1) {
        throw new QueryException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
      }
      Column value = subquery.fields().getFirst();
      return construct == Form.SCALAR_SUBQUERY
          ? joinScalar(subquery.node(), value)
          : joinArray(subquery.node(), value);
    }
    Match match = createMatch(call);
    ExtremeComparison comparison =
        ExtremeComparison.findRewrite(context, match.subquery(), match.conjuncts());
    Expression hasMatch;
    if (comparison != null) {
      joinSubquery(JoinType.INNER, comparison.aggregate(), List.of(), null);
      hasMatch = comparison.result();
    } else {
      Column mark = context.createColumn("mark", DataType.BOOLEAN);
      joinSubquery(JoinType.MARK, match.subquery(), match.conjuncts(), mark);
      hasMatch = mark;
    }
    return match.isNegated() ? new Expression.Not(hasMatch) : hasMatch;
  }

  /** Returns the fields of the only row of a subquery, which are NULL if it has none. */
  List<Expression> convertRowSubquery(RexCall call) {
    ConvertedPlan subquery = convertQuery(call);
    Expression fields = context.coercions.createCall("row", List.copyOf(subquery.fields()));
    Column column = context.createColumn("row", fields.type());
    Expression row = joinScalar(LogicalNodes.appendColumn(subquery.node(), column, fields), column);
    return IntStream.range(0, subquery.fields().size())
        .<Expression>mapToObj(index -> new Expression.FieldAccess(row, index))
        .toList();
  }

  /** Applies a conjunct of a filter as a semi or anti join, and returns false if it is neither. */
  boolean tryFilteringJoin(RexNode conjunct) {
    boolean isNegated = AlgebraNodes.findConstruct(conjunct) == Form.NOT;
    RexNode test = isNegated ? ((RexCall) conjunct).getOperands().getFirst() : conjunct;
    Construct construct = AlgebraNodes.findConstruct(test);
    boolean isAny =
        construct instanceof Construct.Quantified quantified
            && quantified.isAll() == isNegated
            && isSubquery(test);
    if (construct != Form.EXISTS && !isAny) {
      return false;
    }
    Match match = createMatch((RexCall) test);
    // A correlated semi join stops at its first match, which an aggregate cannot.
    ExtremeComparison comparison =
        OuterColumns.findOuterColumns(match.subquery()).isEmpty()
            ? ExtremeComparison.findRewrite(context, match.subquery(), match.conjuncts())
            : null;
    if (comparison != null) {
      match = new Match(comparison.aggregate(), List.of(comparison.filter()), match.isNegated());
    }
    joinSubquery(
        isAny || !isNegated ? JoinType.SEMI : JoinType.ANTI,
        match.subquery(),
        match.conjuncts(),
        null);
    return true;
  }

  private Match createMatch(RexCall call) {
    if (!(AlgebraNodes.findConstruct(call)
        instanceof Construct.Quantified(String operator, boolean isAll))) {
      PlanNode subquery = removeIrrelevantNodes(convertQuery(call).node());
      return new Match(
          OuterColumns.findOuterColumns(subquery).isEmpty()
              ? new PlanNode.Limit(new PlanNode.Project(subquery, List.of()), 0, 1)
              : subquery,
          List.of(),
          false);
    }
    List<Expression> value =
        converter.convertTuple(call.getOperands().getFirst()).stream()
            .map(this::applyGuard)
            .map(field ->
                FunctionRegistry.isDeterministic(field) ? field : builder.computeColumn(field))
            .toList();
    ConvertedPlan subquery = convertQuery(call);
    if (subquery.fields().size() != value.size()) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR,
          "subquery has too "
              + (subquery.fields().size() > value.size() ? "many" : "few")
              + " columns");
    }
    // "x op ALL (q)" is "NOT (NOT (x op y) for ANY y of q)".
    boolean isNotIn = isAll && operator.equals("<>");
    Expression condition =
        context.coercions.requireBoolean(
            new Predicates(context, builder)
                .applyOperator(isNotIn ? "=" : operator, value, List.copyOf(subquery.fields())),
            "ANY");
    return new Match(
        subquery.node(),
        Expressions.splitConjuncts(isAll && !isNotIn ? new Expression.Not(condition) : condition),
        isAll);
  }

  /** An operand of the join condition is computed for every row. */
  private Expression applyGuard(Expression operand) {
    return guard != null && FunctionRegistry.canFail(operand)
        ? Expressions.selectIf(guard, operand)
        : operand;
  }

  /** Removes the top nodes that do not change whether there is a row. */
  private static PlanNode removeIrrelevantNodes(PlanNode node) {
    boolean isIrrelevant =
        node instanceof PlanNode.Project
            || node instanceof PlanNode.Sort
            || (node instanceof PlanNode.Limit limit && limit.offset() == 0 && limit.count() > 0)
            || (node instanceof PlanNode.Aggregate aggregate && !aggregate.groupKeys().isEmpty());
    return isIrrelevant ? removeIrrelevantNodes(node.getInputs().getFirst()) : node;
  }

  private Expression joinScalar(PlanNode subquery, Column value) {
    if (LogicalNodes.hasOneRow(subquery)) {
      joinSubquery(JoinType.INNER, subquery, List.of(), null);
      return value;
    } else if (hasAtMostOneRow(subquery)) {
      joinSubquery(JoinType.LEFT, subquery, List.of(), null);
      return value;
    }
    Column result = context.copyColumn(value);
    if (guard == null && OuterColumns.findOuterColumns(subquery).isEmpty()) {
      joinAggregates(subquery, List.of(AggregateCall.of(result, "single_value", List.of(value))));
      return result;
    }
    // The check follows the join, because a group that no outer row asks for can have many rows.
    Column rowCount = context.createColumn("count", DataType.BIGINT);
    joinAggregates(
        subquery,
        List.of(
            AggregateCall.of(result, "any_value", List.of(value)),
            AggregateCall.of(rowCount, "count", List.of())));
    return context.coercions.createCall("check_single_row", List.of(result, rowCount));
  }

  private static boolean hasAtMostOneRow(PlanNode node) {
    return switch (node) {
      case PlanNode.Limit limit when limit.count() <= 1 -> true;
      case PlanNode.Project _, PlanNode.Filter _, PlanNode.Limit _ ->
          hasAtMostOneRow(node.getInputs().getFirst());
      default -> LogicalNodes.hasOneRow(node);
    };
  }

  private Expression joinArray(PlanNode subquery, Column value) {
    List<SortKey> order = LogicalNodes.findOrder(subquery);
    if (value.type().hasCharLength()) {
      Expression padded = CharPadding.padValue(value);
      value = context.createColumn(value.name(), padded.type());
      subquery = LogicalNodes.appendColumn(subquery, value, padded);
    }
    Column array = context.createColumn("array", DataType.ofArray(value.type()));
    joinAggregates(
        subquery,
        List.of(
            new AggregateCall(array, "array_agg", List.of(value), false, null, order, List.of())));
    return new Expression.Coalesce(
        List.of(array, new Literal(array.type(), new ScalarValue.ListValue(List.of()))));
  }

  private void joinAggregates(PlanNode input, List<AggregateCall> calls) {
    joinSubquery(
        JoinType.INNER, LogicalNodes.createAggregate(input, List.of(), calls), List.of(), null);
  }

  private void joinSubquery(
      JoinType type, PlanNode subquery, List<Expression> conjuncts, @Nullable Column mark) {
    if (OuterColumns.findOuterColumns(subquery).isEmpty()) {
      context.volatileCalls.markSingleEvaluation(subquery);
    }
    builder.setNode(
        context.decorrelator.createJoin(type, builder.getNode(), subquery, conjuncts, mark, guard));
  }

  private ConvertedPlan convertQuery(RexCall call) {
    return new RelationConverter(context)
        .convertNode(((RexSubQuery) call.getOperands().getLast()).rel);
  }
}
