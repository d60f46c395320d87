package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.TypeKind;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the declared length or precision of a table column or cast through one query. A type does
 * not show whether it was declared, so the modifier belongs to the instance of an expression.
 */
final class DeclaredModifiers {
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
      setModifier(column, source.modifier().isPaddedLength() ? null : source.modifier());
    }
  }

  /**
   * Returns an equal expression. {@code result} can be the cast's operand, which keeps its
   * modifier.
   */
  Expression recordCast(Expression result, TypeName type) {
    Expression copy = copyLeaf(result);
    boolean isDeclared =
        type.restrictsValues() || (type.hasModifier() && type.type().kind() == TypeKind.NUMERIC);
    setModifier(copy, isDeclared ? new TypeModifier(type.name(), type.modifier()) : null);
    return copy;
  }

  /** Returns a new instance of a column or literal, which other expressions can share. */
  static Expression copyLeaf(Expression value) {
    return switch (value) {
      case Column column -> new Column(column.id(), column.name(), column.type());
      case Expression.Literal literal -> new Expression.Literal(literal.type(), literal.value());
      default -> value;
    };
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
    TypeModifier modifier = findModifier(values.getFirst());
    if (modifier != null
        && values.stream()
            .allMatch(value ->
                modifier.equals(findModifier(value))
                    && value.type().equals(result.type())
                    && value.type().textVariant() == result.type().textVariant())) {
      setModifier(result, modifier);
    }
    return result;
  }

  /** Gives {@code array} the CHAR length that all its {@code elements} declare. */
  Expression recordArray(List<Expression> elements, Expression array) {
    TypeModifier modifier = findModifier(elements.getFirst());
    if (modifier != null
        && modifier.isCharLength()
        && elements.stream().allMatch(element -> modifier.equals(findModifier(element)))) {
      setModifier(array, modifier);
    }
    return array;
  }

  /** Records the result of a scalar, aggregate or window function. */
  <T extends Expression> T recordCall(String name, List<Expression> arguments, T result) {
    if (name.equals("nullif") || name.equals("check_single_row")) {
      return recordChoice(arguments.subList(0, 1), result);
    }
    if (Coercions.EXTREME_FUNCTIONS.contains(name)) {
      return recordChoice(arguments, result);
    }
    return result;
  }

  private void setModifier(Expression value, @Nullable TypeModifier modifier) {
    if (modifier == null) {
      modifiers.remove(value);
    } else {
      modifiers.put(value, modifier);
    }
  }
}
