package io.crossdock.sql.conversion;

import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Converts CHAR(n) values, which are held without trailing spaces, where those spaces show. */
final class CharPadding {
  /** The functions that PostgreSQL declares for a first argument of type {@code character}. */
  private static final Set<String> PADDED_TEXT_FUNCTIONS =
      Set.of("like", "ilike", "similar_to", "~", "~*", "!~", "!~*", "octet_length");

  /** The functions that accept any type, but use its cast to text and not its output form. */
  private static final Set<String> QUOTING_FUNCTIONS = Set.of("quote_literal", "quote_nullable");

  /** The end of a LIKE pattern for which trailing spaces make no difference. */
  private static final Pattern OPEN_END = Pattern.compile("[^ _%\\\\]%+\\z");

  private CharPadding() {}

  /** Converts a CHAR(n) to BPCHAR, and returns any other {@code value} unchanged. */
  static Expression padValue(Expression value) {
    return value.type().hasCharLength() ? createPaddingCall(value, DataType.BPCHAR) : value;
  }

  static List<Expression> padValues(List<Expression> values) {
    return values.stream().map(CharPadding::padValue).toList();
  }

  /** Returns true if a call of {@code resultType} must be resolved again with padded arguments. */
  static boolean hasCharComponent(DataType resultType) {
    return resultType.isNested() && resultType.containsType(DataType::hasCharLength);
  }

  /** Returns the arguments of a call, padded if {@code name} prints them or matches a pattern. */
  static List<Expression> padArguments(String name, List<Expression> arguments) {
    List<Expression> converted = new ArrayList<>(arguments);
    if (!arguments.isEmpty() && arguments.getFirst().type().isBlankPadded()) {
      if (PADDED_TEXT_FUNCTIONS.contains(name)) {
        converted.set(
            0,
            isPrefixMatch(name, arguments)
                ? arguments.getFirst()
                : createPaddingCall(arguments.getFirst(), DataType.TEXT));
        return converted;
      } else if (QUOTING_FUNCTIONS.contains(name)) {
        converted.set(0, new Expression.Cast(arguments.getFirst(), DataType.TEXT));
      }
    }
    return Coercions.TEXT_OUTPUT_FUNCTIONS.contains(name) ? padValues(converted) : converted;
  }

  /** Such a match needs no padding, so file statistics can evaluate it. */
  private static boolean isPrefixMatch(String name, List<Expression> arguments) {
    return (name.equals("like") || name.equals("ilike"))
        && arguments.size() == 2
        && arguments.getLast() instanceof Expression.Literal pattern
        && OPEN_END.matcher(pattern.value().toString()).find();
  }

  /** Unlike a cast to TEXT, the call also keeps the trailing spaces of a BPCHAR. */
  private static Expression createPaddingCall(Expression value, DataType resultType) {
    return new Expression.Call(
        "pad_chars",
        List.of(value, Expression.Literal.ofLong(DataType.BIGINT, value.type().charLength())),
        resultType);
  }
}
