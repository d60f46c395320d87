package io.crossdock.sql.optimizer.rule;

import static io.crossdock.execution.function.cast.TypeCoercion.getIntegerDigits;

import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Cast;
import io.crossdock.plan.Expression.Comparison;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.LongValue;
import io.crossdock.vector.TypeKind;
import java.math.BigDecimal;

/**
 * Moves a cast from the variable side of a comparison to its constant side, so that scans can prune
 * by it: {@code CAST(i AS bigint) = 5} becomes {@code i = 5}.
 */
final class CastUnwrapper {
  private CastUnwrapper() {}

  static Comparison unwrapComparison(Comparison comparison) {
    if (!(comparison.left() instanceof Cast(Expression operand, DataType castType))
        || !(comparison.right() instanceof Literal(_, ScalarValue value))
        || value.isNull()) {
      return comparison;
    }
    DataType type = operand.type();
    ComparisonOperator operator = comparison.operator();
    if (isExactNumber(type)
        && isExactNumber(castType)
        && !type.isUnconstrainedNumeric()
        && (castType.isUnconstrainedNumeric() || castType.scale() >= type.scale())
        && getIntegerDigits(castType) >= getIntegerDigits(type)
        && (castType.kind() == TypeKind.NUMERIC || type.isInteger())) {
      // The cast is injective and increasing, so a constant of the operand's type compares equally.
      BigDecimal number = value.toBigDecimal(castType).stripTrailingZeros();
      int safeDigits = type.isInteger() ? getIntegerDigits(type) - 1 : getIntegerDigits(type);
      if (number.scale() <= type.scale()
          && number.abs().compareTo(BigDecimal.TEN.pow(safeDigits)) < 0) {
        return new Comparison(
            operator,
            operand,
            type.isInteger()
                ? Literal.ofLong(type, number.longValueExact())
                : new Literal(type, ScalarValue.ofNumeric(type, number)));
      }
    } else if (type.kind() == TypeKind.DATE
        && castType.kind() == TypeKind.TIMESTAMP
        && value instanceof LongValue(long micros)
        && micros % Intervals.MICROS_PER_DAY == 0) {
      return new Comparison(
          operator, operand, Literal.ofLong(type, micros / Intervals.MICROS_PER_DAY));
    }
    return comparison;
  }

  private static boolean isExactNumber(DataType type) {
    return type.isInteger() || type.kind() == TypeKind.NUMERIC;
  }
}
