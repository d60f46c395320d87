package io.crossdock.execution.function.json;

import com.google.common.primitives.Doubles;
import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.json.JsonPathContext.Path;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.Quotients;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.JsonValue;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The accessors, methods and operators of the JSON path language, as in PostgreSQL 15. */
final class JsonPathOperations {
  /** Maps one item to any number of items. {@code current} is the value of {@code @}. */
  interface Accessor {
    void applyTo(
        JsonPathContext context, JsonValue current, JsonValue item, Consumer<JsonValue> output);
  }

  /** A condition. As a path, its one item is true, false, or null for unknown. */
  interface Predicate extends Path {
    Truth evaluate(JsonPathContext context, JsonValue current);

    @Override
    default void emitItems(JsonPathContext context, JsonValue current, Consumer<JsonValue> output) {
      output.accept(evaluate(context, current).value);
    }
  }

  /** In this order, AND is the minimum and OR the maximum. */
  enum Truth {
    FALSE("false"),
    UNKNOWN("null"),
    TRUE("true");

    @SuppressWarnings("ImmutableEnumChecker") // The bytes of a JsonValue are never modified.
    final JsonValue value;

    Truth(String json) {
      value = JsonValue.parseText(json);
    }

    static Truth of(boolean isTrue) {
      return isTrue ? TRUE : FALSE;
    }

    Truth negate() {
      return this == UNKNOWN ? this : of(this == FALSE);
    }
  }

  /** The subscripts {@code first to last}, or {@code first} alone if {@code last} is null. */
  record Range(Path first, @Nullable Path last) {}

  /** A unary plus or minus, which applies to each item of {@code operand}. */
  record Signed(Path operand, boolean isNegated) implements Path {
    @Override
    public void emitItems(JsonPathContext context, JsonValue current, Consumer<JsonValue> output) {
      for (JsonValue item : context.collectUnwrapped(operand, current)) {
        context.countStep();
        BigDecimal value = getSingleNumber(List.of(item), SqlState.JSON_NUMBER_NOT_FOUND);
        output.accept(createNumber(isNegated ? value.negate() : value));
      }
    }

    /** A test for existence in lax mode skips the items that are not numbers. */
    boolean hasNumber(JsonPathContext context, JsonValue current) {
      return context.collectUnwrapped(operand, current).stream()
          .anyMatch(JsonPathOperations::isNumber);
    }
  }

  private JsonPathOperations() {}

  static Path chainAccessor(Path input, Accessor accessor) {
    return (context, current, output) ->
        input.emitItems(
            context,
            current,
            item -> {
              context.countStep();
              accessor.applyTo(context, current, item, output);
            });
  }

  static Accessor unwrapArrays(Accessor accessor) {
    return (context, current, item, output) ->
        context
            .unwrapArray(item)
            .forEach(element -> accessor.applyTo(context, current, element, output));
  }

  static Accessor selectMember(String key) {
    return unwrapArrays((context, _, item, output) -> {
      JsonValue member = item.findMember(key);
      if (member == null) {
        context.reportStructuralError(
            SqlState.JSON_MEMBER_NOT_FOUND,
            "JSON item is not an object with the key \"" + key + "\"");
      } else {
        output.accept(member);
      }
    });
  }

  static Accessor selectAllMembers() {
    return unwrapArrays((context, _, item, output) -> {
      if (!item.isObject()) {
        context.reportStructuralError(
            SqlState.JSON_OBJECT_NOT_FOUND, "JSON path accessor .* requires an object");
      }
      item.getMembers().forEach(member -> output.accept(member.value()));
    });
  }

  static Accessor selectDescendants() {
    return (context, _, item, output) -> {
      boolean previous = context.ignoresStructuralErrors;
      context.ignoresStructuralErrors = true;
      try {
        emitTree(context, item, output);
      } finally {
        context.ignoresStructuralErrors = previous;
      }
    };
  }

  private static void emitTree(
      JsonPathContext context, JsonValue item, Consumer<JsonValue> output) {
    context.countStep();
    output.accept(item);
    item.getMembers().forEach(member -> emitTree(context, member.value(), output));
    item.getElements().forEach(element -> emitTree(context, element, output));
  }

  /** Selects all elements if {@code ranges} is empty. */
  static Accessor selectElements(List<Range> ranges) {
    return (context, current, item, output) -> {
      if (!item.isArray() && !context.isLax) {
        context.reportStructuralError(
            SqlState.JSON_ARRAY_NOT_FOUND, "JSON path subscript requires an array");
        return;
      }
      List<JsonValue> elements = item.isArray() ? item.getElements() : List.of(item);
      if (ranges.isEmpty()) {
        elements.forEach(output);
      }
      int outerLastIndex = context.lastIndex;
      for (Range range : ranges) {
        context.lastIndex = elements.size() - 1;
        int first = evaluateIndex(context, current, range.first());
        int last = range.last() == null ? first : evaluateIndex(context, current, range.last());
        context.lastIndex = outerLastIndex;
        if (first < 0 || first > last || last >= elements.size()) {
          context.reportStructuralError(
              SqlState.INVALID_JSON_SUBSCRIPT, "JSON path subscript is out of bounds");
        }
        for (int i = Math.max(first, 0); i <= Math.min(last, elements.size() - 1); i++) {
          context.countStep();
          output.accept(elements.get(i));
        }
      }
    };
  }

  private static int evaluateIndex(JsonPathContext context, JsonValue current, Path index) {
    BigDecimal value =
        getSingleNumber(context.collectUnwrapped(index, current), SqlState.INVALID_JSON_SUBSCRIPT);
    if (Math.abs(value.doubleValue()) > Integer.MAX_VALUE) {
      throw new QueryException(
          SqlState.INVALID_JSON_SUBSCRIPT, "JSON path subscript is out of integer range");
    }
    return value.intValue();
  }

  static Accessor filterItems(Predicate predicate) {
    return unwrapArrays((context, _, item, output) -> {
      if (predicate.evaluate(context, item) == Truth.TRUE) {
        output.accept(item);
      }
    });
  }

  /** Returns null if there is no such method. */
  static @Nullable Accessor findMethod(String name) {
    return switch (name) {
      case "type" ->
          (_, _, item, output) ->
              output.accept(JsonValue.parseText(JsonValue.quoteString(item.getTypeName())));
      case "size" ->
          (context, _, item, output) -> {
            if (item.isArray() || context.isLax) {
              output.accept(
                  createNumber(BigDecimal.valueOf(item.isArray() ? item.getElements().size() : 1)));
            } else {
              context.reportStructuralError(
                  SqlState.JSON_ARRAY_NOT_FOUND, "JSON path method size() requires an array");
            }
          };
      case "abs" -> mapNumbers(BigDecimal::abs, SqlState.NON_NUMERIC_JSON_ITEM);
      case "floor" ->
          mapNumbers(
              value -> value.setScale(0, RoundingMode.FLOOR), SqlState.NON_NUMERIC_JSON_ITEM);
      case "ceiling" ->
          mapNumbers(
              value -> value.setScale(0, RoundingMode.CEILING), SqlState.NON_NUMERIC_JSON_ITEM);
      case "double" -> unwrapArrays((_, _, item, output) -> output.accept(convertToDouble(item)));
      case "keyvalue", "datetime" ->
          throw QueryException.createUnsupported("JSON path method " + name + "()");
      default -> null;
    };
  }

  private static JsonValue convertToDouble(JsonValue item) {
    String text = String.valueOf(item.toUnquotedString()).strip();
    Double value = text.matches("[-+.\\deE]+") ? Doubles.tryParse(text) : null;
    if (value == null || !Double.isFinite(value)) {
      throw new QueryException(
          SqlState.NON_NUMERIC_JSON_ITEM,
          "JSON path method double() requires a finite number or its text");
    }
    return isNumber(item)
        ? item
        : createNumber(Casts.convertToDecimal(value, DataType.DOUBLE).stripTrailingZeros());
  }

  static Accessor mapNumbers(UnaryOperator<BigDecimal> function, SqlState errorState) {
    return unwrapArrays((_, _, item, output) ->
        output.accept(createNumber(function.apply(getSingleNumber(List.of(item), errorState)))));
  }

  static Path applyArithmetic(String operator, Path left, Path right) {
    return (context, current, output) -> {
      BigDecimal first =
          getSingleNumber(
              context.collectUnwrapped(left, current), SqlState.SINGLETON_JSON_ITEM_REQUIRED);
      BigDecimal second =
          getSingleNumber(
              context.collectUnwrapped(right, current), SqlState.SINGLETON_JSON_ITEM_REQUIRED);
      if (second.signum() == 0 && (operator.equals("/") || operator.equals("%"))) {
        throw Kernels.createDivisionByZero();
      }
      output.accept(
          createNumber(
              switch (operator) {
                case "+" -> first.add(second);
                case "-" -> first.subtract(second);
                case "*" -> first.multiply(second);
                case "/" -> Quotients.divide(first, second);
                default ->
                    first.remainder(second).setScale(Math.max(first.scale(), second.scale()));
              }));
    };
  }

  /**
   * True if {@code test} holds for any pair of items. In strict mode, an unknown pair takes
   * precedence.
   */
  static Predicate testPairs(Path left, Path right, BiFunction<JsonValue, JsonValue, Truth> test) {
    return suppressErrors((context, current) -> {
      List<JsonValue> leftItems = context.collectUnwrapped(left, current);
      List<JsonValue> rightItems = context.collectUnwrapped(right, current);
      Truth result = Truth.FALSE;
      for (JsonValue first : leftItems) {
        for (JsonValue second : rightItems) {
          context.countStep();
          Truth truth = test.apply(first, second);
          if (truth == (context.isLax ? Truth.TRUE : Truth.UNKNOWN)) {
            return truth;
          }
          result = truth == Truth.FALSE ? result : truth;
        }
      }
      return result;
    });
  }

  static Predicate suppressErrors(Predicate predicate) {
    return (context, current) -> {
      try {
        return predicate.evaluate(context, current);
      } catch (QueryException error) {
        if (!JsonPathContext.isSuppressible(error)) {
          throw error;
        }
        return Truth.UNKNOWN;
      }
    };
  }

  static Truth compareItems(String operator, JsonValue left, JsonValue right) {
    boolean isNotEqual = operator.equals("!=") || operator.equals("<>");
    if (!left.getTypeName().equals(right.getTypeName())) {
      return left.toUnquotedString() == null || right.toUnquotedString() == null
          ? Truth.of(isNotEqual)
          : Truth.UNKNOWN;
    } else if (left.isArray() || left.isObject()) {
      return Truth.UNKNOWN;
    }
    int order =
        isNumber(left)
            ? new BigDecimal(left.toString()).compareTo(new BigDecimal(right.toString()))
            : Arrays.compare(
                String.valueOf(left.toUnquotedString()).codePoints().toArray(),
                String.valueOf(right.toUnquotedString()).codePoints().toArray());
    return Truth.of(
        isNotEqual ? order != 0 : operator.contains(order < 0 ? "<" : order > 0 ? ">" : "="));
  }

  static Truth testStrings(JsonValue left, JsonValue right, BiPredicate<String, String> test) {
    return left.getTypeName().equals("string") && right.getTypeName().equals("string")
        ? Truth.of(
            test.test(
                String.valueOf(left.toUnquotedString()), String.valueOf(right.toUnquotedString())))
        : Truth.UNKNOWN;
  }

  static JsonValue createNumber(BigDecimal value) {
    return JsonValue.parseText(JsonValue.parseText(value.toString()).normalize());
  }

  private static boolean isNumber(JsonValue item) {
    return item.getTypeName().equals("number");
  }

  private static BigDecimal getSingleNumber(List<JsonValue> items, SqlState errorState) {
    if (items.size() != 1 || !isNumber(items.getFirst())) {
      throw new QueryException(errorState, "JSON path operand is not a single number");
    }
    return new BigDecimal(items.getFirst().toString());
  }
}
