package io.crossdock.execution.function.cast;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.NumberText;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which conversions between types exist, and which are applied without being written. */
public final class TypeCoercion {
  // In each list, a kind converts implicitly to those after it.
  private static final List<TypeKind> NUMBER_KINDS =
      List.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE);
  private static final List<TypeKind> DATE_KINDS =
      List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private TypeCoercion() {}

  public static boolean canCastImplicitly(DataType from, DataType to) {
    if (from.isNested()) {
      return matchFields(from, to, TypeCoercion::canCastImplicitly);
    }
    return from.kind() == TypeKind.UNKNOWN
        || from.kind() == to.kind()
        || (from.kind() == TypeKind.JSON && to.kind() == TypeKind.JSONB)
        || precedes(NUMBER_KINDS, from, to)
        || precedes(DATE_KINDS, from, to);
  }

  /** Returns true if a value of type {@code from} may be stored in a column of type {@code to}. */
  public static boolean canAssign(DataType from, DataType to) {
    return canCastImplicitly(from, to)
        || (canCastImplicitly(to, from) && to.kind() != TypeKind.UNKNOWN)
        || to.kind() == TypeKind.TEXT
        || (to.kind() == TypeKind.TIME
            && EnumSet.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ, TypeKind.INTERVAL)
                .contains(from.kind()))
        || (from.kind() == TypeKind.TIME && to.kind() == TypeKind.INTERVAL)
        || matchFields(from, to, TypeCoercion::canAssign);
  }

  public static boolean canCast(DataType from, DataType to) {
    return canAssign(from, to)
        || from.kind() == TypeKind.TEXT
        || (from.kind() == TypeKind.BOOLEAN && to.isInteger())
        || (from.isInteger() && to.kind() == TypeKind.BOOLEAN)
        || (from.isJson() && (to.isNumber() || to.kind() == TypeKind.BOOLEAN))
        || matchFields(from, to, TypeCoercion::canCast);
  }

  /**
   * Returns a field, at any depth, that {@code to} has at another position than {@code from}. A
   * cast is by position, so it gives the value of that field another name.
   */
  public static @Nullable String findMovedField(DataType from, DataType to) {
    for (int i = 0; i < Math.min(from.fields().size(), to.fields().size()); i++) {
      DataType.Field field = from.fields().get(i);
      String movedName =
          !field.name().equalsIgnoreCase(to.fields().get(i).name())
                  && to.fields().stream()
                      .anyMatch(other -> other.name().equalsIgnoreCase(field.name()))
              ? field.name()
              : findMovedField(field.type(), to.fields().get(i).type());
      if (movedName != null) {
        return movedName;
      }
    }
    return null;
  }

  /** Returns the type of a {@code CASE} or {@code UNION} of the two types, if there is one. */
  public static @Nullable DataType findCommonType(DataType left, DataType right) {
    if (isTextOrUntyped(left) && isTextOrUntyped(right)) {
      // The first type decides, as in PostgreSQL, but a length holds only if both types have it.
      DataType first = left.kind() == TypeKind.UNKNOWN ? right : left;
      return first.isChar() && (left.charLength() != right.charLength() || right.isBpchar())
          ? DataType.BPCHAR
          : first;
    }
    if (left.equals(right) || right.kind() == TypeKind.UNKNOWN) {
      return left;
    }
    if (left.isNested() && matchFields(left, right, (a, b) -> findCommonType(a, b) != null)) {
      List<DataType.Field> fields = new ArrayList<>();
      for (int i = 0; i < left.fields().size(); i++) {
        DataType.Field field = left.fields().get(i);
        DataType type = findScalePreservingType(field.type(), right.fields().get(i).type());
        fields.add(new DataType.Field(field.name(), requireNonNull(type)));
      }
      return new DataType(left.kind(), 0, 0, List.copyOf(fields));
    }
    DataType wider =
        canCastImplicitly(left, right) ? right : canCastImplicitly(right, left) ? left : null;
    if (wider == null || wider.kind() != TypeKind.NUMERIC || left.kind() == TypeKind.UNKNOWN) {
      return wider;
    }
    if (left.isUnconstrainedNumeric() || right.isUnconstrainedNumeric()) {
      return DataType.NUMERIC;
    }
    return createNumericType(
        Math.max(getIntegerDigits(left), getIntegerDigits(right)),
        Math.max(left.scale(), right.scale()));
  }

  /** Like {@link #findCommonType}, but numbers of different scales each keep theirs. */
  public static @Nullable DataType findScalePreservingType(DataType left, DataType right) {
    DataType common = findCommonType(left, right);
    return common != null
            && common.kind() == TypeKind.NUMERIC
            && left.isNumber()
            && right.isNumber()
            && left.scale() != right.scale()
        ? DataType.NUMERIC
        : common;
  }

  /**
   * Returns the type in which the two are compared: a REAL and another number use DOUBLE, and a
   * CHAR and a VARCHAR use CHAR.
   */
  public static @Nullable DataType findComparisonType(DataType left, DataType right) {
    if (isTextOrUntyped(left)
        && isTextOrUntyped(right)
        && (left.isBlankPadded() || right.isBlankPadded())) {
      return isComparableAsChar(left) && isComparableAsChar(right) ? DataType.CHAR : DataType.TEXT;
    }
    DataType common = findCommonType(left, right);
    return DataType.REAL.equals(common)
            && left.isNumber()
            && right.isNumber()
            && !left.equals(right)
        ? DataType.DOUBLE
        : common;
  }

  /** Returns the common type, which is TEXT if all are UNKNOWN, or fails with 42804. */
  public static DataType getCommonType(List<DataType> types) {
    return mergeTypes(types, TypeCoercion::findCommonType);
  }

  /** Like {@link #getCommonType}, by the rule of {@link #findScalePreservingType}. */
  public static DataType getScalePreservingType(List<DataType> types) {
    return mergeTypes(types, TypeCoercion::findScalePreservingType);
  }

  private static DataType mergeTypes(
      List<DataType> types, BiFunction<DataType, DataType, @Nullable DataType> rule) {
    DataType common = DataType.UNKNOWN;
    for (DataType type : types) {
      DataType next = rule.apply(common, type);
      if (next == null) {
        throw new QueryException(
            SqlState.DATATYPE_MISMATCH,
            "types %s and %s cannot be matched".formatted(common, type));
      }
      common = next;
    }
    return common.kind() == TypeKind.UNKNOWN ? DataType.TEXT : common;
  }

  /**
   * Returns the common type of {@code expressions}. If it is or contains NUMERIC, each literal
   * contributes the digits of its value, so that none is rounded and no operand is widened
   * needlessly.
   */
  public static DataType deriveCommonType(List<Expression> expressions) {
    DataType common = getCommonType(expressions.stream().map(Expression::type).toList());
    if (common.kind() == TypeKind.NUMERIC) {
      return getCommonType(
          expressions.stream().map(operand -> requireNonNull(findNumericType(operand))).toList());
    }
    return containsNumeric(common)
        ? getCommonType(
            expressions.stream().map(operand -> inferOperandType(operand, common)).toList())
        : common;
  }

  /**
   * Returns the type of {@code operand} beside others of the type {@code contextType}. An untyped
   * literal takes that type, except for a precision or scale that would change its numbers.
   */
  public static DataType inferOperandType(Expression operand, DataType contextType) {
    if (operand.type().kind() != TypeKind.UNKNOWN) {
      return operand.type();
    }
    String text = CallSite.findConstantText(operand);
    if (text == null || !containsNumeric(contextType)) {
      return contextType;
    } else if (contextType.kind() == TypeKind.NUMERIC) {
      return requireNonNull(findNumericType(operand));
    }
    DataType unconstrained = removePrecisions(contextType);
    try {
      return normalizeText(text, contextType).equals(normalizeText(text, unconstrained))
          ? contextType
          : unconstrained;
    } catch (QueryException _) {
      // If the text is no value of this type either, its conversion reports the error.
      return unconstrained;
    }
  }

  public static boolean containsNumeric(DataType type) {
    return type.containsType(component -> component.kind() == TypeKind.NUMERIC);
  }

  private static String normalizeText(String text, DataType type) {
    return ValueText.format(type, ValueText.parse(type, text, ZoneOffset.UTC), ZoneOffset.UTC);
  }

  public static DataType removePrecisions(DataType type) {
    if (!type.isNested()) {
      return type.kind() == TypeKind.NUMERIC ? DataType.NUMERIC : type;
    }
    return new DataType(
        type.kind(),
        0,
        0,
        type.fields().stream()
            .map(field -> new DataType.Field(field.name(), removePrecisions(field.type())))
            .toList());
  }

  /**
   * Like {@link #deriveCommonType}, but numbers of different scales each keep theirs.
   *
   * @param includesLiterals false if a literal may take the scale of a column beside it, because
   *     the statement does not show that scale
   */
  public static DataType deriveScalePreservingType(
      List<Expression> expressions, boolean includesLiterals) {
    boolean areAllLiterals = expressions.stream().allMatch(Expression.Literal.class::isInstance);
    DataType common = deriveCommonType(expressions);
    return hasMixedScales(expressions, common, includesLiterals || areAllLiterals)
        ? DataType.NUMERIC
        : common;
  }

  /**
   * Returns true if {@code commonType} is NUMERIC and would change the scale of one of {@code
   * expressions}.
   */
  public static boolean hasMixedScales(
      List<Expression> expressions, DataType commonType, boolean includesLiterals) {
    return commonType.kind() == TypeKind.NUMERIC
        && expressions.stream()
            .filter(operand ->
                !(operand instanceof Expression.Literal literal)
                    || (includesLiterals && !literal.value().isNull()))
            .anyMatch(
                operand -> requireNonNull(findNumericType(operand)).scale() != commonType.scale());
  }

  /** Converts {@code expression} to {@code type}, or fails with 42846 if there is no such cast. */
  public static Expression coerce(Expression expression, DataType type) {
    if (expression.type().equals(type)) {
      return expression;
    }
    if (!canCast(expression.type(), type)) {
      throw new QueryException(
          SqlState.CANNOT_COERCE, "cannot cast type %s to %s".formatted(expression.type(), type));
    }
    if (expression instanceof Expression.Literal(DataType literalType, ScalarValue value)) {
      if (value.isNull()) {
        return Expression.Literal.ofNull(type);
      }
      if (literalType.kind() == TypeKind.UNKNOWN) {
        return coerce(new Expression.Literal(DataType.TEXT, value), type);
      }
    }
    return new Expression.Cast(expression, type);
  }

  /** Returns the NUMERIC type that holds every value of an integer or NUMERIC type. */
  public static DataType toNumericType(DataType type) {
    return type.isInteger() ? createNumericType(getIntegerDigits(type), 0) : type;
  }

  /** Returns the smallest NUMERIC type for {@code value}, with fewer fraction digits if needed. */
  public static DataType getLiteralType(BigDecimal value) {
    int integerDigits =
        Math.clamp((long) value.precision() - value.scale(), 0, DataType.MAX_PRECISION);
    return createNumericType(
        integerDigits, Math.clamp(value.scale(), 0, DataType.MAX_PRECISION - integerDigits));
  }

  /** Returns a NUMERIC type that has fewer integer digits if the precision would exceed 38. */
  public static DataType createNumericType(int integerDigits, int scale) {
    return DataType.ofNumeric(
        Math.clamp((long) integerDigits + scale, 1, DataType.MAX_PRECISION), scale);
  }

  public static int getIntegerDigits(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      default ->
          type.isUnconstrainedNumeric() ? DataType.MAX_PRECISION : type.precision() - type.scale();
    };
  }

  /** Returns the NUMERIC type to which {@code expression} converts implicitly, if any. */
  public static @Nullable DataType findNumericType(Expression expression) {
    DataType type = expression.type();
    if (type.kind() == TypeKind.UNKNOWN) {
      String text = CallSite.findConstantText(expression);
      if (text == null) {
        return expression instanceof Expression.Literal
            ? createNumericType(1, 0)
            : DataType.NUMERIC;
      }
      try {
        return getLiteralType(NumberText.parseNumeric(text));
      } catch (QueryException _) {
        // Another overload may accept the text; if this one is chosen, the cast reports the error.
        return DataType.NUMERIC;
      }
    }
    Long constant = CallSite.findConstantInteger(expression);
    if (constant != null) {
      return getLiteralType(BigDecimal.valueOf(constant));
    }
    return type.isInteger() || type.kind() == TypeKind.NUMERIC ? toNumericType(type) : null;
  }

  private static boolean isTextOrUntyped(DataType type) {
    return type.kind() == TypeKind.TEXT || type.kind() == TypeKind.UNKNOWN;
  }

  private static boolean isComparableAsChar(DataType type) {
    return type.isBlankPadded()
        || type.kind() == TypeKind.UNKNOWN
        || type.textVariant() == DataType.TextVariant.VARCHAR;
  }

  private static boolean precedes(List<TypeKind> order, DataType first, DataType second) {
    int index = order.indexOf(first.kind());
    return index >= 0 && index < order.indexOf(second.kind());
  }

  private static boolean matchFields(
      DataType from, DataType to, BiPredicate<DataType, DataType> predicate) {
    return from.isNested()
        && from.kind() == to.kind()
        && from.fields().size() == to.fields().size()
        && IntStream.range(0, from.fields().size())
            .allMatch(i -> predicate.test(from.fields().get(i).type(), to.fields().get(i).type()));
  }
}
