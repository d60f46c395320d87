package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.TypeKind;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the declared length or precision of a table column or cast through one query. A type does
 * not show whether it was declared, so the modifier belongs to the instance of an expression.
 */
final class DeclaredModifiers {
  /** The functions whose result is one of their CHAR arguments, with its trailing spaces. */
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
          "least");

  private final IdentityHashMap<Expression, TypeModifier> modifiers = new IdentityHashMap<>();

  @Nullable TypeModifier findModifier(Expression value) {
    return modifiers.get(value);
  }

  void recordScanColumn(Column column, TableColumn source) {
    if (source.modifier() == null) {
      if (source.type().kind() == TypeKind.NUMERIC && !source.type().isUnconstrainedNumeric()) {
        setModifier(column, new TypeModifier("numeric", source.type().precision()));
      }
    } else if (!source.modifier().hasInferredScale()) {
      setModifier(column, source.modifier());
    }
  }

  /** Returns an equal expression. {@code result} can be the operand, which keeps its modifier. */
  Expression recordCast(Expression result, TypeName type) {
    Expression copy =
        switch (result) {
          case Column column -> new Column(column.id(), column.name(), column.type());
          case Expression.Literal literal ->
              new Expression.Literal(literal.type(), literal.value());
          default -> result;
        };
    boolean isDeclared =
        type.restrictsValues() || (type.hasModifier() && type.type().kind() == TypeKind.NUMERIC);
    setModifier(copy, isDeclared ? new TypeModifier(type.name(), type.modifier()) : null);
    return copy;
  }

  <T extends Expression> T copyModifier(Expression value, T copy) {
    setModifier(copy, findModifier(value));
    return copy;
  }

  void copyModifiers(List<Column> originals, List<Column> copies) {
    for (int i = 0; i < originals.size(); i++) {
      copyModifier(originals.get(i), copies.get(i));
    }
  }

  /** Gives {@code result}, which is one of {@code values} in each row, their common modifier. */
  <T extends Expression> T recordChoice(List<Expression> values, T result) {
    List<Expression> sources =
        values.stream()
            .filter(value ->
                !(result.type().isChar()
                    && value instanceof Expression.Literal literal
                    && literal.value().isNull()))
            .toList();
    TypeModifier modifier = sources.isEmpty() ? null : findModifier(sources.getFirst());
    if (modifier != null
        && sources.stream()
            .allMatch(value ->
                modifier.equals(findModifier(value))
                    && value.type().equals(result.type())
                    && value.type().textVariant() == result.type().textVariant())) {
      setModifier(result, modifier);
    }
    return result;
  }

  /** Records the result of a scalar, aggregate or window function. */
  <T extends Expression> T recordCall(String name, List<Expression> arguments, T result) {
    if (name.equals("nullif") || name.equals("check_single_row")) {
      return recordChoice(arguments.subList(0, 1), result);
    }
    return SELECTING_FUNCTIONS.contains(name) && result.type().isChar()
        ? recordChoice(
            arguments.stream().filter(value -> value.type().kind() == TypeKind.TEXT).toList(),
            result)
        : result;
  }

  private void setModifier(Expression value, @Nullable TypeModifier modifier) {
    if (modifier == null) {
      modifiers.remove(value);
    } else {
      modifiers.put(value, modifier);
    }
  }
}
