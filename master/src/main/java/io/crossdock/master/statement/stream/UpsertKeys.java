package io.crossdock.master.statement.stream;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import java.util.List;

/**
 * Gives equal keys the same JSON text. Otherwise a key that changes from 7 to 7.0 would get a row
 * and a tombstone, in any order and possibly in different partitions.
 */
final class UpsertKeys {
  /** Matches a string, the trailing zeros of a fraction, or a negative zero in JSON text. */
  private static final String NUMBER_PATTERN =
      "(\"(?:[^\"\\\\]|\\\\.)*\")|(\\.[0-9]*[1-9])0+\\y|\\.0+\\y|-(0[],}])";

  private UpsertKeys() {}

  static Expression normalizeKey(Expression key) {
    DataType type = key.type();
    if (type.isUnconstrainedNumeric()) {
      return FunctionRegistry.createCall("trim_scale", List.of(key));
    } else if (type.isFloatingPoint()) {
      // The sum of -0 and 0 is 0.
      Expression zero = new Expression.Cast(Expression.Literal.ofLong(DataType.INTEGER, 0), type);
      return FunctionRegistry.createCall("+", List.of(key, zero));
    } else if (type.equals(DataType.INTERVAL)) {
      return FunctionRegistry.createCall("justify_interval", List.of(key));
    } else if (type.equals(DataType.BPCHAR)) {
      return FunctionRegistry.createCall("rtrim", List.of(new Expression.Cast(key, DataType.TEXT)));
    }
    return type.containsType(UpsertKeys::hasNumberForms) ? normalizeNumbers(key) : key;
  }

  private static boolean hasNumberForms(DataType type) {
    return type.isUnconstrainedNumeric() || type.isFloatingPoint() || type.equals(DataType.JSONB);
  }

  private static Expression normalizeNumbers(Expression key) {
    Expression text =
        new Expression.Cast(FunctionRegistry.createCall("to_json", List.of(key)), DataType.TEXT);
    return new Expression.Cast(
        FunctionRegistry.createCall(
            "regexp_replace",
            List.of(
                text,
                Expression.Literal.ofText(NUMBER_PATTERN),
                Expression.Literal.ofText("\\1\\2\\3"),
                Expression.Literal.ofText("g"))),
        DataType.JSON);
  }
}
