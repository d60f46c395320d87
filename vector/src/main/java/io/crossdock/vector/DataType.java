package io.crossdock.vector;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type. Every type admits NULL.
 *
 * @param precision the digit count of a NUMERIC; 0 if it is unconstrained, and for other types
 * @param scale the fraction digit count of a NUMERIC, otherwise 0
 * @param fields the fields of a ROW, or the one element field of an ARRAY or MAP
 * @param textVariant how a TEXT was declared, or null for plain text. Except for BPCHAR, it only
 *     selects the conversions of operands, so it is no part of the type's equality
 * @param charLength the length to which a CHAR is padded where its trailing spaces show, otherwise
 *     0. A plan pads explicitly, so this is no part of the type's equality either
 */
public record DataType(
    TypeKind kind,
    int precision,
    int scale,
    List<Field> fields,
    @Nullable TextVariant textVariant,
    int charLength) {
  public static final int MAX_PRECISION = 38;
  public static final int MAX_LONG_PRECISION = 18;

  public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);
  public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
  public static final DataType SMALLINT = of(TypeKind.SMALLINT);
  public static final DataType INTEGER = of(TypeKind.INTEGER);
  public static final DataType BIGINT = of(TypeKind.BIGINT);
  public static final DataType REAL = of(TypeKind.REAL);
  public static final DataType DOUBLE = of(TypeKind.DOUBLE);

  /** NUMERIC without a precision; see {@link ScaledDecimals}. */
  public static final DataType NUMERIC = of(TypeKind.NUMERIC);

  public static final DataType TEXT = of(TypeKind.TEXT);

  /** Text without trailing spaces, in which CHAR values of any length are compared. */
  public static final DataType CHAR =
      new DataType(TypeKind.TEXT, 0, 0, List.of(), TextVariant.CHAR);

  public static final DataType BPCHAR =
      new DataType(TypeKind.TEXT, 0, 0, List.of(), TextVariant.BPCHAR);
  public static final DataType VARCHAR =
      new DataType(TypeKind.TEXT, 0, 0, List.of(), TextVariant.VARCHAR);
  public static final DataType NAME =
      new DataType(TypeKind.TEXT, 0, 0, List.of(), TextVariant.NAME);
  public static final DataType BYTEA = of(TypeKind.BYTEA);
  public static final DataType JSON = of(TypeKind.JSON);
  public static final DataType JSONB = of(TypeKind.JSONB);
  public static final DataType UUID = of(TypeKind.UUID);
  public static final DataType DATE = of(TypeKind.DATE);
  public static final DataType TIME = of(TypeKind.TIME);
  public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final DataType INTERVAL = of(TypeKind.INTERVAL);

  /** A named component of a row, table or result. */
  public record Field(String name, DataType type) {}

  /** The character types other than plain text. */
  public enum TextVariant {
    /** Values are held without trailing spaces, which {@code charLength} implies. */
    CHAR,
    /** Unlike plain text, it is converted to CHAR for a comparison with one. */
    VARCHAR,
    /** CHAR without a length. Values keep their trailing spaces; order and hash ignore them. */
    BPCHAR,
    /** Behaves as plain text, but its cast to text is another grouping key. */
    NAME
  }

  public DataType(TypeKind kind, int precision, int scale, List<Field> fields) {
    this(kind, precision, scale, fields, null);
  }

  public DataType(
      TypeKind kind,
      int precision,
      int scale,
      List<Field> fields,
      @Nullable TextVariant textVariant) {
    this(kind, precision, scale, fields, textVariant, 0);
  }

  /** Returns CHAR({@code length}). A component of a nested type is {@link #BPCHAR} instead. */
  public static DataType ofChar(int length) {
    return new DataType(TypeKind.TEXT, 0, 0, List.of(), TextVariant.CHAR, length);
  }

  /** Returns the type of a kind that has no parameters. */
  public static DataType of(TypeKind kind) {
    return new DataType(kind, 0, 0, List.of());
  }

  public static DataType ofNumeric(int precision, int scale) {
    if (precision < 1 || precision > MAX_PRECISION || scale < 0 || scale > precision) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "numeric(%d,%d) requires a precision from 1 to 38 and a scale from 0 to the precision"
              .formatted(precision, scale));
    }
    return new DataType(TypeKind.NUMERIC, precision, scale, List.of());
  }

  public static DataType ofArray(DataType elementType) {
    return new DataType(TypeKind.ARRAY, 0, 0, List.of(new Field("element", elementType)));
  }

  public static DataType ofMap(DataType keyType, DataType valueType) {
    DataType entryType = ofRow(List.of(new Field("key", keyType), new Field("value", valueType)));
    return new DataType(TypeKind.MAP, 0, 0, List.of(new Field("entry", entryType)));
  }

  public static DataType ofRow(List<Field> fields) {
    return new DataType(TypeKind.ROW, 0, 0, List.copyOf(fields));
  }

  public PhysicalType getPhysicalType() {
    if (isUnconstrainedNumeric()) {
      return PhysicalType.BYTES;
    }
    return kind == TypeKind.NUMERIC && precision <= MAX_LONG_PRECISION
        ? PhysicalType.LONG
        : kind.widestPhysicalType;
  }

  /** Returns the element type of an ARRAY, or the (key, value) row type of a MAP. */
  public DataType getElementType() {
    return fields.getFirst().type();
  }

  public boolean isInteger() {
    return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
  }

  public boolean isFloatingPoint() {
    return kind == TypeKind.REAL || kind == TypeKind.DOUBLE;
  }

  public boolean isNumber() {
    return isInteger() || isFloatingPoint() || kind == TypeKind.NUMERIC;
  }

  public boolean isNested() {
    return kind == TypeKind.ARRAY || kind == TypeKind.MAP || kind == TypeKind.ROW;
  }

  public boolean isUnconstrainedNumeric() {
    return kind == TypeKind.NUMERIC && precision == 0;
  }

  public boolean isJson() {
    return kind == TypeKind.JSON || kind == TypeKind.JSONB;
  }

  public boolean isChar() {
    return textVariant == TextVariant.CHAR;
  }

  public boolean hasCharLength() {
    return charLength > 0;
  }

  public boolean isBpchar() {
    return textVariant == TextVariant.BPCHAR;
  }

  /** Returns true for both representations of PostgreSQL's type {@code character}. */
  public boolean isBlankPadded() {
    return isChar() || isBpchar();
  }

  /**
   * Returns true if values are stored as strings, but are not ordered as file formats order these.
   */
  public boolean hasCustomStringOrder() {
    return isJson() || isBpchar();
  }

  /** Returns true if the types are equal, or differ only in text variants at any depth. */
  public boolean equalsIgnoringTextVariants(DataType other) {
    return equals(other) || replaceType(BPCHAR, TEXT).equals(other.replaceType(BPCHAR, TEXT));
  }

  /** Returns false if equal values can differ: 0.0 and -0.0, or 1 month and 30 days. */
  public boolean hasExactEquality() {
    return !isFloatingPoint()
        && !isNested()
        && !hasCustomStringOrder()
        && !isUnconstrainedNumeric()
        && kind != TypeKind.INTERVAL;
  }

  /** Returns true if values are ordered by their unsigned bytes. */
  public boolean hasByteOrder() {
    return (kind == TypeKind.TEXT && !isBpchar()) || kind == TypeKind.BYTEA;
  }

  /** Returns true if this type, or a component at any depth, satisfies {@code predicate}. */
  public boolean containsType(Predicate<DataType> predicate) {
    return predicate.test(this)
        || fields.stream().anyMatch(field -> field.type().containsType(predicate));
  }

  /**
   * Returns this type with {@code replacement} for each occurrence of {@code target}, at any depth.
   */
  public DataType replaceType(DataType target, DataType replacement) {
    return equals(target)
        ? replacement
        : new DataType(
            kind,
            precision,
            scale,
            fields.stream()
                .map(
                    field -> new Field(field.name(), field.type().replaceType(target, replacement)))
                .toList(),
            textVariant,
            charLength);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DataType type
        && kind == type.kind
        && precision == type.precision
        && scale == type.scale
        && isBpchar() == type.isBpchar()
        && fields.equals(type.fields);
  }

  @Override
  public int hashCode() {
    return ((kind.hashCode() * 31 + precision) * 31 + scale) * 31 + fields.hashCode();
  }

  /** Returns the type as it is written in SQL. */
  @Override
  public String toString() {
    return switch (kind) {
      case NUMERIC -> "numeric(" + precision + "," + scale + ")";
      case ARRAY -> getElementType() + "[]";
      case MAP ->
          getElementType().fields.stream()
              .map(field -> field.type().toString())
              .collect(Collectors.joining(", ", "map(", ")"));
      case ROW ->
          fields.stream()
              .map(field -> field.name() + " " + field.type())
              .collect(Collectors.joining(", ", "row(", ")"));
      default -> kind.getSqlName();
    };
  }
}
