package io.crossdock.sql.syntax;

import io.crossdock.plan.table.TypeModifier;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.TypeKind;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A type as it is written.
 *
 * @param name PostgreSQL's internal name, such as {@code int4}, which names a cast's result column
 * @param modifier the length of a character type or the precision of another, or {@link
 *     #NO_MODIFIER}
 */
public record TypeName(String name, DataType type, int modifier) {
  public static final int NO_MODIFIER = -1;
  public static final int MICROSECOND_DIGITS = 6;

  /** The name of PostgreSQL's internal type {@code "char"} in a cast. It is held as CHAR(1). */
  public static final String SINGLE_BYTE_CHAR = "char";

  /** Returns PostgreSQL's display name of a type, without a modifier. */
  public static String formatType(DataType type) {
    return switch (type.kind()) {
      case TIME, TIMESTAMP -> type + " without time zone";
      case TIMESTAMPTZ -> "timestamp with time zone";
      case ARRAY -> formatType(type.getElementType()) + "[]";
      case ROW -> "record";
      default -> type.kind().getSqlName();
    };
  }

  /** Like {@link #formatType}, but keeps the character types apart, as a parameter does. */
  public static String formatParameterType(DataType type) {
    if (type.kind() == TypeKind.ARRAY) {
      return formatParameterType(type.getElementType()) + "[]";
    } else if (type.isBlankPadded()) {
      return "bpchar";
    }
    return type.textVariant() == DataType.TextVariant.VARCHAR ? "varchar" : formatType(type);
  }

  /** Returns whether the modifier excludes values that {@link #type} can hold. */
  public boolean restrictsValues() {
    return hasModifier()
        && (type.equals(DataType.TEXT)
            || (type.kind() != TypeKind.NUMERIC && modifier < MICROSECOND_DIGITS));
  }

  public boolean hasModifier() {
    return modifier != NO_MODIFIER;
  }

  /** Returns the type as CREATE TABLE declares it. */
  public static String formatDeclaration(DataType type, @Nullable TypeModifier modifier) {
    if (modifier != null
        && !modifier.hasInferredScale()
        && !modifier.isPaddedLength()
        && !type.isNested()) {
      return modifier.toString();
    }
    return switch (type.kind()) {
      case ARRAY -> formatDeclaration(type.getElementType(), null) + "[]";
      case ROW ->
          type.fields().stream()
              .map(field ->
                  QualifiedName.quoteIdentifier(field.name())
                      + " "
                      + formatDeclaration(field.type(), null))
              .collect(Collectors.joining(", ", "row(", ")"));
      case NUMERIC -> type.precision() == 0 ? "numeric" : type.toString();
      default -> type.isBpchar() ? "bpchar" : type.toString();
    };
  }
}
