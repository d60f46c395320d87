package io.crossdock.execution.function;

import io.crossdock.execution.function.cast.Casts;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.vector.DataType;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.ScalarValue;
import java.util.List;
import java.util.function.Predicate;

/** Finds the expressions whose results one job can reuse from another. */
public final class SessionDependence {
  private SessionDependence() {}

  /** Returns true only if the input row and the time zone determine {@code expression}. */
  public static boolean isRepeatable(Expression expression) {
    return FunctionRegistry.isDeterministic(expression)
        && !Expressions.containsMatch(expression, SessionDependence::mayReadUserOrTime);
  }

  private static boolean mayReadUserOrTime(Expression expression) {
    return switch (expression) {
      case Expression.Call(String name, List<Expression> arguments, DataType type) ->
          arguments.isEmpty()
              || (name.equals("age") && arguments.size() == 1)
              || mayParseRelativeTime(arguments, type);
      case Expression.Cast(Expression operand, DataType type) ->
          mayParseRelativeTime(List.of(operand), type);
      default -> false;
    };
  }

  /** Text such as {@code today} can be converted to the result, or to the key of a map. */
  private static boolean mayParseRelativeTime(List<Expression> arguments, DataType resultType) {
    return arguments.stream().anyMatch(SessionDependence::mayHoldRelativeTime)
        && (containsType(resultType, SessionDependence::isTemporal)
            || arguments.stream()
                .map(Expression::type)
                .anyMatch(
                    type -> type.isNested() && containsType(type, SessionDependence::isTemporal)));
  }

  private static boolean mayHoldRelativeTime(Expression argument) {
    return argument instanceof Expression.Literal(_, ScalarValue.BytesValue text)
        ? Casts.isRelativeTime(text.toString().strip())
        : containsType(argument.type(), type -> type.getPhysicalType() == PhysicalType.BYTES);
  }

  private static boolean isTemporal(DataType type) {
    return switch (type.kind()) {
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }

  private static boolean containsType(DataType type, Predicate<DataType> predicate) {
    return predicate.test(type)
        || type.fields().stream().anyMatch(field -> containsType(field.type(), predicate));
  }
}
