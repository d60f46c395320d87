package io.crossdock.sql.conversion;

import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Follows the lengths to which CHAR values are padded through one query. Unlike a declared
 * modifier, such a length limits nothing, and it passes through functions, arrays and rows.
 *
 * <p>An instance of an expression has one length for each text within its type, in depth-first
 * order, so an array has the lengths of its elements. A length is 0 if the text is no CHAR, or if
 * its length is unknown or varies between rows.
 */
final class CharLengths {
  /** The functions whose result consists of their arguments, or of the elements of these. */
  private static final Set<String> SELECTING_FUNCTIONS =
      Set.of(
          "min",
          "max",
          "any_value",
          "mode",
          "percentile_disc",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value",
          "greatest",
          "least",
          "array",
          "array_agg",
          "subscript",
          "element_at",
          "array_slice",
          "flatten_array",
          "array_append",
          "array_prepend",
          "array_cat",
          "||");

  private final IdentityHashMap<Expression, List<Integer>> lengths = new IdentityHashMap<>();

  boolean hasLengths(Expression value) {
    return lengths.containsKey(value);
  }

  List<Integer> getLengths(Expression value) {
    List<Integer> recorded = lengths.get(value);
    return recorded == null ? Collections.nCopies(countTexts(value.type()), 0) : recorded;
  }

  /** Records those of {@code textLengths} that belong to a CHAR within {@code type}. */
  void setLengths(Expression value, DataType type, List<Integer> textLengths) {
    List<DataType> texts = textLengths.isEmpty() ? List.of() : type.listTextTypes();
    List<Integer> charLengths =
        IntStream.range(0, texts.size() == textLengths.size() ? texts.size() : 0)
            .mapToObj(i -> texts.get(i).isChar() ? textLengths.get(i) : 0)
            .toList();
    if (charLengths.stream().anyMatch(length -> length > 0)) {
      lengths.put(value, charLengths);
    } else {
      lengths.remove(value);
    }
  }

  /** Records {@code result}, which is {@code value}, an array of it or one of its elements. */
  <T extends Expression> T copyLengths(Expression value, T result) {
    if (hasLengths(value)) {
      setLengths(result, result.type(), getLengths(value));
    }
    return result;
  }

  /** Gives {@code result} the lengths that all {@code values} have. */
  void recordChoice(List<Expression> values, Expression result) {
    List<Integer> candidates =
        values.stream().filter(this::hasLengths).findFirst().map(this::getLengths).orElse(null);
    if (candidates != null) {
      setLengths(
          result,
          result.type(),
          IntStream.range(0, candidates.size())
              .mapToObj(i ->
                  values.stream().allMatch(value -> matchesLength(value, candidates, i))
                      ? candidates.get(i)
                      : 0)
              .toList());
    }
  }

  void recordCall(String name, List<Expression> arguments, Expression result) {
    if (name.equals("row") && arguments.stream().anyMatch(this::hasLengths)) {
      setLengths(
          result,
          result.type(),
          arguments.stream().flatMap(field -> getLengths(field).stream()).toList());
    } else if (name.equals("array_remove")) {
      copyLengths(arguments.getFirst(), result);
    } else if (SELECTING_FUNCTIONS.contains(name)) {
      recordChoice(
          arguments.stream().filter(value -> countTexts(value.type()) > 0).toList(), result);
    }
  }

  Expression createFieldAccess(Expression row, int fieldIndex) {
    Expression field = new Expression.FieldAccess(row, fieldIndex);
    if (hasLengths(row)) {
      int start =
          row.type().fields().stream()
              .limit(fieldIndex)
              .mapToInt(previous -> countTexts(previous.type()))
              .sum();
      setLengths(
          field, field.type(), getLengths(row).subList(start, start + countTexts(field.type())));
    }
    return field;
  }

  /** A constant without a length of its own matches each length that adds no space to it. */
  private boolean matchesLength(Expression value, List<Integer> candidates, int index) {
    int length = candidates.get(index);
    if (value instanceof Expression.Literal literal && literal.value().isNull()) {
      return true;
    } else if (value instanceof Expression.Literal literal
        && !literal.type().isNested()
        && !hasLengths(literal)) {
      String text = literal.value().toString();
      return text.codePointCount(0, text.length()) >= length;
    }
    List<Integer> actual = getLengths(value);
    return actual.size() == candidates.size() && actual.get(index) == length;
  }

  private static int countTexts(DataType type) {
    return type.listTextTypes().size();
  }
}
