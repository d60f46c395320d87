package io.crossdock.execution.expression;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;

/** Evaluates constant expressions with the kernels that queries use. */
public final class ConstantFolder {
  private static final RowBatch ONE_ROW = RowBatch.of(1);

  private ConstantFolder() {}

  /** Returns the value of an expression that reads no column, or raises its error. */
  public static ScalarValue evaluateConstant(Expression expression, EvaluationContext context) {
    return expression instanceof Expression.Literal literal
        ? literal.value()
        : ScalarValue.readRow(
            new ExpressionCompiler(List.of(), context)
                .createEvaluator(expression)
                .evaluate(ONE_ROW),
            0);
  }

  /**
   * Replaces deterministic constant subexpressions with literals, flattens nested {@code AND} and
   * {@code OR}, and removes their neutral terms. A subexpression that fails is kept, so that its
   * error is raised only if a row reaches it.
   */
  public static Expression foldConstants(Expression expression, EvaluationContext context) {
    if (expression instanceof Column
        || expression instanceof Expression.Literal
        || expression instanceof Expression.Lambda) {
      return expression;
    }
    Expression folded = expression.mapChildren(child -> foldConstants(child, context));
    if (folded instanceof Expression.And || folded instanceof Expression.Or) {
      folded = simplifyTerms(folded);
    }
    // As in PostgreSQL, the other arguments are then not evaluated, and cannot fail.
    if (folded instanceof Expression.Call call
        && call.arguments().stream()
            .anyMatch(argument ->
                argument instanceof Expression.Literal literal && literal.value().isNull())
        && FunctionRegistry.isStrict(call.name())) {
      return Expression.Literal.ofNull(call.type());
    }
    if (folded instanceof Column
        || (folded instanceof Expression.Call call
            && !FunctionRegistry.isDeterministic(call.name()))
        || !folded.getChildren().stream().allMatch(Expression.Literal.class::isInstance)) {
      return folded;
    }
    try {
      return new Expression.Literal(folded.type(), evaluateConstant(folded, context));
    } catch (QueryException _) {
      return folded;
    }
  }

  private static Expression simplifyTerms(Expression connective) {
    boolean isAnd = connective instanceof Expression.And;
    List<Expression> terms = new ArrayList<>();
    for (Expression term : connective.getChildren()) {
      if (term.equals(Expression.Literal.ofBoolean(!isAnd))) {
        return term;
      }
      if (isAnd ? term instanceof Expression.And : term instanceof Expression.Or) {
        terms.addAll(term.getChildren());
      } else if (!term.equals(Expression.Literal.ofBoolean(isAnd))) {
        terms.add(term);
      }
    }
    return switch (terms.size()) {
      case 0 -> Expression.Literal.ofBoolean(isAnd);
      case 1 -> terms.getFirst();
      default ->
          isAnd ? new Expression.And(List.copyOf(terms)) : new Expression.Or(List.copyOf(terms));
    };
  }
}
