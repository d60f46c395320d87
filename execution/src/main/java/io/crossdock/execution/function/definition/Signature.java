package io.crossdock.execution.function.definition;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.plan.Expression;
import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parameters and result of an overload, declared as {@code "text, bigint? -> text"}. A
 * parameter is a type, {@code numeric} of any precision, {@code any}, {@code anynonarray}, {@code
 * anyjson}, {@code anymap}, or {@code anyelement} and {@code anyarray}, which share one element
 * type. The suffix {@code ?} makes it optional and {@code ...} repeats it.
 */
public final class Signature {
  private static final Map<String, DataType> TYPES_BY_NAME = new HashMap<>();
  private static final Set<TypeKind> PREFERRED_KINDS =
      EnumSet.of(TypeKind.DOUBLE, TypeKind.TEXT, TypeKind.TIMESTAMPTZ);

  static {
    for (TypeKind kind : TypeKind.values()) {
      DataType type = DataType.of(kind);
      if (!type.isNested() && kind != TypeKind.NUMERIC) {
        TYPES_BY_NAME.put(kind.name().toLowerCase(Locale.ROOT), type);
        TYPES_BY_NAME.put(kind.name().toLowerCase(Locale.ROOT) + "[]", DataType.ofArray(type));
      }
    }
  }

  /**
   * A successful match.
   *
   * @param score higher for a better match
   * @param elementType the type that {@code anyelement} stands for
   */
  public record Match(List<DataType> argumentTypes, DataType elementType, long score) {}

  private final String declaration;
  private final List<String> parameters = new ArrayList<>();
  private final String result;
  private final boolean isVariadic;
  private int requiredCount;

  Signature(String declaration) {
    this.declaration = declaration;
    String[] sides = declaration.split("->");
    result = sides[1].strip();
    isVariadic = sides[0].contains("...");
    for (String parameter : sides[0].replace("...", "").split(",")) {
      if (!parameter.isBlank()) {
        parameters.add(parameter.replace("?", "").strip());
        requiredCount += parameter.contains("?") ? 0 : 1;
      }
    }
  }

  /** Returns the declared result type. */
  public DataType getResultType(Match match) {
    return switch (result) {
      case "anyelement" -> match.elementType();
      case "anyarray" -> DataType.ofArray(match.elementType());
      case "numeric" -> match.argumentTypes().getFirst();
      case "anyjson" -> match.argumentTypes().getFirst();
      case "anyjson[]" -> DataType.ofArray(match.argumentTypes().getFirst());
      default -> requireNonNull(TYPES_BY_NAME.get(result), declaration);
    };
  }

  /**
   * Matches arguments as PostgreSQL does: most exact types first, then most conversions to a
   * preferred type, then most untyped literals as text.
   */
  public @Nullable Match matchArguments(List<Expression> arguments, boolean isFloatingPointOnly) {
    if (arguments.size() < requiredCount || (!isVariadic && arguments.size() > parameters.size())) {
      return null;
    }
    DataType elementType = findElementType(arguments);
    if (elementType == null) {
      return null;
    }
    List<DataType> types = new ArrayList<>();
    long score = 0;
    for (int i = 0; i < arguments.size(); i++) {
      DataType actual = arguments.get(i).type();
      DataType target = findTargetType(getParameter(i), arguments.get(i), elementType);
      if (target == null
          || !TypeCoercion.canCastImplicitly(actual, target)
          || (isFloatingPointOnly && target.isFloatingPoint() && !actual.isFloatingPoint())) {
        return null;
      }
      types.add(target);
      if (getParameter(i).startsWith("any")) {
        continue;
      }
      if (actual.kind() == target.kind()) {
        score += 1L << 40;
      } else if (actual.kind() == TypeKind.UNKNOWN) {
        score +=
            target.kind() == TypeKind.TEXT ? 2 : PREFERRED_KINDS.contains(target.kind()) ? 1 : 0;
      } else if (PREFERRED_KINDS.contains(target.kind())) {
        score += 1L << 20;
      }
    }
    return new Match(List.copyOf(types), elementType, score);
  }

  /** Returns true if there are two parameters of the kind of {@code type}. */
  public boolean isBinaryOf(DataType type) {
    String name = type.kind().name().toLowerCase(Locale.ROOT);
    return parameters.equals(List.of(name, name));
  }

  @Override
  public String toString() {
    return declaration;
  }

  private String getParameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  private @Nullable DataType findElementType(List<Expression> arguments) {
    DataType common = DataType.UNKNOWN;
    for (int i = 0; i < arguments.size() && common != null; i++) {
      DataType type = arguments.get(i).type();
      if (getParameter(i).equals("anyelement")) {
        common = mergeElementTypes(common, type);
      } else if (getParameter(i).equals("anyarray") && type.kind() == TypeKind.ARRAY) {
        common = mergeElementTypes(common, type.getElementType());
      }
    }
    for (int i = 0;
        i < arguments.size() && common != null && TypeCoercion.containsNumeric(common);
        i++) {
      Expression argument = arguments.get(i);
      boolean isUntyped = argument.type().kind() == TypeKind.UNKNOWN;
      if (isUntyped && getParameter(i).equals("anyelement")) {
        common = mergeElementTypes(common, TypeCoercion.inferOperandType(argument, common));
      } else if (isUntyped && getParameter(i).equals("anyarray")) {
        common = TypeCoercion.inferOperandType(argument, DataType.ofArray(common)).getElementType();
      }
    }
    return DataType.UNKNOWN.equals(common) ? DataType.TEXT : common;
  }

  /** The scale of an element matters only if the result contains the element. */
  private @Nullable DataType mergeElementTypes(DataType left, DataType right) {
    return result.equals("anyarray")
        ? TypeCoercion.findScalePreservingType(left, right)
        : TypeCoercion.findCommonType(left, right);
  }

  private static @Nullable DataType findTargetType(
      String parameter, Expression argument, DataType elementType) {
    DataType actual = argument.type().kind() == TypeKind.UNKNOWN ? DataType.TEXT : argument.type();
    return switch (parameter) {
      case "any" -> actual;
      case "anynonarray" -> actual.kind() == TypeKind.ARRAY ? null : actual;
      case "anyjson" -> actual.isJson() ? actual : DataType.JSON;
      case "anymap" -> actual.kind() == TypeKind.MAP ? actual : null;
      case "anyelement" -> elementType;
      case "anyarray" -> DataType.ofArray(elementType);
      case "numeric" -> TypeCoercion.findNumericType(argument);
      // Mixed with any other number, a REAL is computed in double precision.
      case "real" ->
          argument.type().isNumber() && actual.kind() != TypeKind.REAL ? null : DataType.REAL;
      default -> requireNonNull(TYPES_BY_NAME.get(parameter), parameter);
    };
  }
}
