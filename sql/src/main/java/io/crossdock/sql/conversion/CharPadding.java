package io.crossdock.sql.conversion;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Restores the trailing spaces of CHAR(n) values, which are not stored, for pattern matching. */
final class CharPadding {
  private static final Set<String> LIKE_OPERATORS = Set.of("like", "ilike");
  private static final Set<String> REGEX_OPERATORS = Set.of("similar_to", "~", "~*", "!~", "!~*");

  /** The end of a LIKE pattern for which trailing spaces make no difference. */
  private static final Pattern OPEN_END = Pattern.compile("[^ _%\\\\]%+\\z");

  /** A type has no length, and literals of different lengths can be equal. */
  private final IdentityHashMap<Expression, Integer> lengths = new IdentityHashMap<>();

  void recordLength(Expression value, int length) {
    if (value.type().isChar()) {
      lengths.put(value, length);
    }
  }

  void copyLength(Expression value, Column column) {
    Integer length = lengths.get(value);
    if (length != null) {
      lengths.put(column, length);
    }
  }

  void copyLengths(List<Column> originals, List<Column> copies) {
    for (int i = 0; i < originals.size(); i++) {
      copyLength(originals.get(i), copies.get(i));
    }
  }

  /** Returns the arguments of a call, with the first padded if {@code name} matches a pattern. */
  List<Expression> padArguments(String name, List<Expression> arguments) {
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
    Integer length = lengths.get(arguments.getFirst());
    if (length == null) {
      throw QueryException.createUnsupported(
          "pattern matching on a CHAR value without a declared length; cast it to char(n) or text");
    }
    List<Expression> padded = new ArrayList<>(arguments);
    padded.set(
        0,
        FunctionRegistry.createCall(
            "rpad",
            List.of(arguments.getFirst(), Expression.Literal.ofLong(DataType.BIGINT, length))));
    return padded;
  }
}
