package io.crossdock.sql.conversion;

import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Infers the types of a statement's untyped parameters from the conversions of their occurrences.
 */
final class ParameterTypes {
  private static final Set<TypeKind> DATE_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private final List<DataType> types;

  /** The parameter index of each occurrence that has not been converted yet. */
  private final IdentityHashMap<Expression, Integer> occurrences = new IdentityHashMap<>();

  private final BitSet provisionalIndexes = new BitSet();
  private boolean isInferenceProvisional;

  ParameterTypes(List<DataType> declaredTypes) {
    types = new ArrayList<>(declaredTypes);
  }

  DataType getType(int index) {
    return types.get(index);
  }

  /** A parameter that no conversion has typed is TEXT. */
  List<DataType> listTypes() {
    return types.stream()
        .map(type -> type.kind() == TypeKind.UNKNOWN ? DataType.TEXT : type)
        .toList();
  }

  /** Returns {@code occurrence}, which must be a new instance. */
  Expression addOccurrence(Expression occurrence, int index) {
    occurrences.put(occurrence, index);
    return occurrence;
  }

  /**
   * Runs the conversion of a WHERE clause. PostgreSQL analyzes the select list first, so an
   * occurrence there can still replace one date or timestamp type with another.
   */
  <T> T inferProvisionally(Supplier<T> conversion) {
    boolean wasProvisional = isInferenceProvisional;
    isInferenceProvisional = true;
    try {
      return conversion.get();
    } finally {
      isInferenceProvisional = wasProvisional;
    }
  }

  /** Makes the types final after a FROM item, which PostgreSQL analyzes before the select list. */
  void confirmTypes() {
    provisionalIndexes.clear();
  }

  /** Has no effect unless this is the first conversion of an occurrence. */
  void recordConversion(Expression expression, DataType type) {
    Integer index = type.kind() == TypeKind.UNKNOWN ? null : occurrences.remove(expression);
    if (index == null) {
      return;
    }
    DataType current = types.get(index);
    if (current.kind() == TypeKind.UNKNOWN
        || (provisionalIndexes.get(index)
            && !isInferenceProvisional
            && DATE_KINDS.containsAll(List.of(current.kind(), type.kind())))) {
      types.set(index, type);
      provisionalIndexes.set(index, isInferenceProvisional);
    } else if (Coercions.isUntyped(expression) && !preservesValue(current, type)) {
      throw new QueryException(
          SqlState.AMBIGUOUS_PARAMETER,
          "inconsistent types deduced for parameter $%d: %s versus %s"
              .formatted(index + 1, current, type));
    }
  }

  /**
   * Returns whether text that is parsed as {@code parsed} loses nothing that {@code target} holds.
   */
  private static boolean preservesValue(DataType parsed, DataType target) {
    return parsed.equals(target)
        || (parsed.kind() == TypeKind.TEXT && !parsed.isBlankPadded())
        || ((parsed.isInteger() || parsed.kind() == TypeKind.NUMERIC) && target.isNumber());
  }
}
