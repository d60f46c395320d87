package io.crossdock.sql.conversion;

import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.math.BigDecimal;
import java.util.IdentityHashMap;

/**
 * Literals from 1e38, which no NUMERIC holds. They convert to floating-point types and compare with
 * exact numbers. Any other use fails with 22003.
 */
final class OversizedLiterals {
  private final IdentityHashMap<Expression, BigDecimal> exactValues = new IdentityHashMap<>();

  /** Returns a NUMERIC expression whose evaluation overflows. */
  Expression createLiteral(BigDecimal value) {
    Expression literal =
        new Expression.Cast(
            new Literal(DataType.TEXT, ScalarValue.ofText(value.toString())), DataType.NUMERIC);
    exactValues.put(literal, value);
    return literal;
  }

  /**
   * Returns {@code operand}, or an untyped literal if it is oversized and {@code target} is
   * floating-point.
   */
  Expression adjustForConversion(Expression operand, DataType target) {
    BigDecimal value = exactValues.get(operand);
    return value != null && (target.equals(DataType.DOUBLE) || target.equals(DataType.REAL))
        ? new Literal(DataType.UNKNOWN, ScalarValue.ofText(value.toString()))
        : operand;
  }

  /**
   * Returns {@code operand}, or if it is oversized and {@code other} is an exact number, the
   * infinity on the same side of {@code other}. Two equal literals both become positive infinity.
   */
  Expression adjustForComparison(Expression operand, Expression other) {
    BigDecimal value = exactValues.get(operand);
    if (value == null || !Coercions.isExactNumber(other.type())) {
      return operand;
    }
    int order = value.compareTo(exactValues.getOrDefault(other, BigDecimal.ZERO));
    return new Literal(
        DataType.DOUBLE,
        new ScalarValue.DoubleValue(
            order < 0 ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY));
  }
}
