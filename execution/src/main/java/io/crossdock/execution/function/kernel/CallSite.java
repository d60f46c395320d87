package io.crossdock.execution.function.kernel;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.TimeZones;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is known about a call before it runs. */
public record CallSite(List<Expression> arguments, DataType resultType, EvaluationContext context) {
  public DataType getType(int index) {
    return arguments.get(index).type();
  }

  public ZoneId getZone() {
    return TimeZones.parseZone(context.timeZone());
  }

  /** Returns true if all arguments from {@code firstIndex} are literals. */
  public boolean areConstantFrom(int firstIndex) {
    return arguments.stream().skip(firstIndex).allMatch(Expression.Literal.class::isInstance);
  }

  /** Returns the value of {@code expression} if it is a non-NULL text literal. */
  public static @Nullable String findConstantText(Expression expression) {
    return expression instanceof Expression.Literal(_, ScalarValue.BytesValue text)
        ? text.toString()
        : null;
  }

  /** Returns the value of a non-NULL integer or NUMERIC literal, which may be negated. */
  static @Nullable BigDecimal findConstantNumber(Expression expression) {
    return switch (expression) {
      case Expression.Literal(DataType type, ScalarValue value)
          when (type.isInteger() || type.kind() == TypeKind.NUMERIC) && !value.isNull() ->
          value.toBigDecimal(type);
      case Expression.Call(String name, List<Expression> operands, _)
          when name.equals("-") && operands.size() == 1 -> {
        BigDecimal operand = findConstantNumber(operands.getFirst());
        yield operand == null ? null : operand.negate();
      }
      default -> null;
    };
  }

  /** Returns the value of an integer literal, which may be negated or cast to another integer. */
  public static @Nullable Long findConstantInteger(Expression expression) {
    if (!expression.type().isInteger()) {
      return null;
    }
    return switch (expression) {
      case Expression.Literal(_, ScalarValue.LongValue(long value)) -> value;
      case Expression.Cast cast -> findConstantInteger(cast.operand());
      case Expression.Call(String name, List<Expression> operands, _)
          when name.equals("-") && operands.size() == 1 -> {
        Long operand = findConstantInteger(operands.getFirst());
        yield operand == null ? null : -operand;
      }
      default -> null;
    };
  }
}
