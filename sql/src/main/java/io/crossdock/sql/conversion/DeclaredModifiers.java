package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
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

  /**
   * For a row, expressions that have the modifiers of its fields; for an array, of its elements.
   */
  private final IdentityHashMap<Expression, List<Expression>> components = new IdentityHashMap<>();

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
    components.remove(copy);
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
    List<Expression> parts = components.get(value);
    if (parts != null) {
      components.put(copy, parts);
    }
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
                    && hasSameBaseType(value.type(), result.type()))) {
      setModifier(result, modifier);
    }
    return result;
  }

  /** Like {@link #recordChoice}, for a {@code result} that can be the instance of one operand. */
  Expression recordMerge(List<Expression> sources, Expression result) {
    Expression copy = copyLeaf(result);
    setModifier(copy, null);
    return recordChoice(sources, copy);
  }

  /** The common type of CHAR(n) values is BPCHAR, which holds them with their padding. */
  private static boolean hasSameBaseType(DataType left, DataType right) {
    return (left.isBlankPadded() && right.isBlankPadded())
        || (left.equals(right) && left.textVariant() == right.textVariant());
  }

  Expression recordRow(List<Expression> fields, Expression row) {
    components.put(row, fields);
    return row;
  }

  Expression recordField(Expression.FieldAccess field) {
    List<Expression> fields = components.get(field.operand());
    return fields == null ? field : recordChoice(List.of(fields.get(field.fieldIndex())), field);
  }

  Expression recordElement(Expression array, Expression element) {
    List<Expression> elements = components.get(array);
    if (elements != null) {
      return recordChoice(elements, element);
    }
    // An array column of a table has the length of its elements.
    setModifier(element, findModifier(array));
    return element;
  }

  /** Gives {@code array} the CHAR length that all its {@code elements} declare. */
  Expression recordArray(List<Expression> elements, Expression array) {
    components.put(array, elements);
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
