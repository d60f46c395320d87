package io.crossdock.sql.conversion;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.sql.optimizer.analysis.ExpressionProperties;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.List;

/** Plans {@code try(expression)}. */
final class TryExpressions {
  private TryExpressions() {}

  /** The second argument of the call is the part whose errors are raised. */
  static Expression catchErrors(Expression value) {
    return new Expression.Call(
        FunctionRegistry.TRY_CAST,
        List.of(avoidExceptions(value), Expression.Literal.ofBoolean(true)),
        value.type());
  }

  /**
   * A caught exception costs about 30 microseconds. The usual causes therefore give NULL instead,
   * wherever that makes the whole of {@code value} NULL.
   */
  private static Expression avoidExceptions(Expression value) {
    if (!FunctionRegistry.canFail(value)) {
      return value;
    }
    return switch (value) {
      case Expression.Cast cast when !FunctionRegistry.canFail(cast.operand()) ->
          new Expression.Call(
              FunctionRegistry.TRY_CAST, List.of(cast, cast.operand()), cast.type());
      case Expression.Cast _ -> value.mapChildren(TryExpressions::avoidExceptions);
      case Expression.Comparison comparison
          when comparison.operator() != ComparisonOperator.NOT_DISTINCT ->
          value.mapChildren(TryExpressions::avoidExceptions);
      case Expression.Call(String name, List<Expression> operands, DataType type)
          when (name.equals("/") || name.equals("%"))
              && !(operands.getLast() instanceof Expression.Literal) ->
          new Expression.Call(
              name,
              guardDivision(
                  avoidExceptions(operands.getFirst()), avoidExceptions(operands.getLast())),
              type);
      case Expression.Call call
          when FunctionRegistry.isStrict(call.name())
              && !FunctionRegistry.handlesErrors(call.name()) ->
          value.mapChildren(TryExpressions::avoidExceptions);
      default -> value;
    };
  }

  /** Returns the operands with NULL for a zero divisor, except below a NaN, which is no error. */
  private static List<Expression> guardDivision(Expression dividend, Expression divisor) {
    Expression zero =
        new Expression.Cast(Expression.Literal.ofLong(DataType.INTEGER, 0), divisor.type());
    Expression guarded = new Expression.Call("nullif", List.of(divisor, zero), divisor.type());
    if (!dividend.type().isFloatingPoint()) {
      return List.of(dividend, guarded);
    }
    Expression isNaN =
        new Expression.Comparison(
            ComparisonOperator.EQUAL,
            dividend,
            new Expression.Literal(dividend.type(), new ScalarValue.DoubleValue(Double.NaN)));
    Expression choice = new Expression.Case(List.of(new Expression.When(isNaN, divisor)), guarded);
    return List.of(
        dividend,
        ExpressionProperties.isSmall(choice) && FunctionRegistry.isDeterministic(choice)
            ? choice
            : divisor);
  }
}
