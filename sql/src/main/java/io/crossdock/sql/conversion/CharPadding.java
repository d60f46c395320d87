package io.crossdock.sql.conversion;

import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Restores the trailing spaces of CHAR(n) values, which are not stored, for output and patterns.
 */
final class CharPadding {
  private static final Set<String> LIKE_OPERATORS = Set.of("like", "ilike");
  private static final Set<String> REGEX_OPERATORS = Set.of("similar_to", "~", "~*", "!~", "!~*");

  /** The end of a LIKE pattern for which trailing spaces make no difference. */
  private static final Pattern OPEN_END = Pattern.compile("[^ _%\\\\]%+\\z");

  private final DeclaredModifiers modifiers;
  private final IdentityHashMap<Expression, Expression> untrimmedLiterals = new IdentityHashMap<>();

  CharPadding(DeclaredModifiers modifiers) {
    this.modifiers = modifiers;
  }

  /** Returns {@code converted}, and records the text of {@code untyped} if it became a CHAR. */
  Expression recordLiteral(Expression.Literal untyped, Expression.Literal converted) {
    if (converted.type().isChar()) {
      untrimmedLiterals.put(converted, new Expression.Literal(DataType.TEXT, untyped.value()));
    }
    return converted;
  }

  /** Returns the text that was converted to the CHAR {@code value}, with its trailing spaces. */
  private @Nullable Expression findUntrimmedText(Expression value) {
    return value instanceof Expression.Call call && call.name().equals("rtrim")
        ? call.arguments().getFirst()
        : untrimmedLiterals.get(value);
  }

  /** Returns true if {@link #padValue} restores all trailing spaces of the CHAR {@code value}. */
  private boolean hasKnownPadding(Expression value) {
    if (modifiers.findModifier(value) != null
        || modifiers.isUnmodifiedColumn(value)
        || modifiers.charLengths.hasLengths(value)
        || findUntrimmedText(value) != null) {
      return true;
    }
    return switch (value) {
      case Expression.Literal literal -> literal.value().isNull();
      case Expression.Coalesce coalesce ->
          coalesce.operands().stream().allMatch(this::hasKnownPadding);
      case Expression.Case conditional ->
          hasKnownPadding(conditional.defaultResult())
              && conditional.branches().stream()
                  .allMatch(branch -> hasKnownPadding(branch.result()));
      default -> false;
    };
  }

  /** Pads {@code value} as far as its length is known. The result must not be compared. */
  Expression padValue(Expression value) {
    if (!value.type().containsType(DataType::isChar)) {
      return value;
    } else if (consistsOfOperands(value)) {
      return value.mapChildren(this::padValue);
    } else if (!modifiers.charLengths.hasLengths(value)) {
      return Objects.requireNonNullElse(findUntrimmedText(value), value);
    }
    List<Expression> arguments = new ArrayList<>(List.of(value));
    for (int length : modifiers.charLengths.getLengths(value)) {
      arguments.add(Expression.Literal.ofLong(DataType.BIGINT, length));
    }
    return new Expression.Call("pad_chars", List.copyOf(arguments), value.type());
  }

  /** Returns true if each operand of {@code value} can be padded to its own length. */
  private static boolean consistsOfOperands(Expression value) {
    return switch (value) {
      case Expression.Case _, Expression.Coalesce _ -> true;
      case Expression.Call call -> call.name().equals("array") || call.name().equals("row");
      case Expression.Cast cast -> cast.type().isNested();
      default -> false;
    };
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
    if (!hasKnownPadding(arguments.getFirst())) {
      throw QueryException.createUnsupported(
          "pattern matching on a CHAR value without a declared length; cast it to char(n) or text");
    }
    List<Expression> padded = new ArrayList<>(arguments);
    padded.set(0, padValue(arguments.getFirst()));
    return padded;
  }
}
