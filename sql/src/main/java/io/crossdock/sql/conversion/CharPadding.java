package io.crossdock.sql.conversion;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Expression;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Restores the trailing spaces of CHAR(n) values, which are not stored, for output and patterns.
 */
final class CharPadding {
  private static final Set<String> LIKE_OPERATORS = Set.of("like", "ilike");
  private static final Set<String> REGEX_OPERATORS = Set.of("similar_to", "~", "~*", "!~", "!~*");

  /** The end of a LIKE pattern for which trailing spaces make no difference. */
  private static final Pattern OPEN_END = Pattern.compile("[^ _%\\\\]%+\\z");

  private final DeclaredModifiers modifiers;

  CharPadding(DeclaredModifiers modifiers) {
    this.modifiers = modifiers;
  }

  /** Pads {@code value} as far as its length is known. The result must not be compared. */
  Expression padValue(Expression value) {
    if (!value.type().isChar()) {
      return value;
    }
    TypeModifier length = modifiers.findModifier(value);
    if (length != null) {
      return length.typeName().equals(TypeName.SINGLE_BYTE_CHAR)
          ? value
          : new Expression.Call(
              FunctionRegistry.getPlannedName("rpad"),
              List.of(value, Expression.Literal.ofLong(DataType.BIGINT, length.value())),
              value.type());
    }
    return value instanceof Expression.Case || value instanceof Expression.Coalesce
        ? value.mapChildren(this::padValue)
        : value;
  }

  /** Returns the arguments of a call, padded if {@code name} prints them or matches a pattern. */
  List<Expression> padArguments(String name, List<Expression> arguments) {
    if (Coercions.TEXT_OUTPUT_FUNCTIONS.contains(name)) {
      return arguments.stream().map(this::padValue).toList();
    }
    boolean isLike = LIKE_OPERATORS.contains(name);
    if (!(isLike || REGEX_OPERATORS.contains(name))
        || arguments.size() < 2
        || !arguments.getFirst().type().isChar()
        || (isLike
            && arguments.size() == 2
            && arguments.getLast() instanceof Expression.Literal pattern
            && (pattern.value().isNull() || OPEN_END.matcher(pattern.value().toString()).find()))) {
      return arguments;
    }
    if (modifiers.findModifier(arguments.getFirst()) == null) {
      throw QueryException.createUnsupported(
          "pattern matching on a CHAR value without a declared length; cast it to char(n) or text");
    }
    List<Expression> padded = new ArrayList<>(arguments);
    padded.set(0, padValue(arguments.getFirst()));
    return padded;
  }
}
