package io.crossdock.sql.conversion;

import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.math.BigDecimal;
import java.util.IdentityHashMap;

/**
 * Keeps the comparisons of literals from 1e38 exact. They are NUMERIC in PostgreSQL, but DOUBLE
 * here, to which the largest NUMERIC values also round.
 */
final class OversizedLiterals {
  private final IdentityHashMap<Expression, BigDecimal> exactValues = new IdentityHashMap<>();

  void recordLiteral(Literal literal, BigDecimal exactValue) {
    exactValues.put(literal, exactValue);
  }

  /**
   * Returns {@code operand}, or if it is such a literal and {@code other} is another exact number,
   * the infinity on the same side of {@code other}.
   */
  Expression adjustOperand(Expression operand, Expression other) {
    BigDecimal value = exactValues.get(operand);
    if (value == null
        || !(exactValues.containsKey(other) || Coercions.isExactNumber(other.type()))) {
      return operand;
    }
    int order = value.compareTo(exactValues.getOrDefault(other, BigDecimal.ZERO));
    return order == 0
        ? operand
        : new Literal(
            DataType.DOUBLE, new ScalarValue.DoubleValue(order * Double.POSITIVE_INFINITY));
  }
}
