package io.crossdock.sql.parser;

import static io.crossdock.sql.syntax.TypeName.NO_MODIFIER;

import io.crossdock.sql.parser.SqlToken.Category;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.ConstantKind;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.sql.syntax.TypeName;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Parses type names and the literals that start with one. */
final class TypeParser {
  private static final int MAX_CHAR_LENGTH = 10_485_760;

  private static final Set<String> INTERVAL_FIELDS =
      Set.of("year", "month", "day", "hour", "minute", "second");
  private static final Set<String> UNSUPPORTED_TYPES =
      Set.of(
          "bit",
          "varbit",
          "money",
          "inet",
          "cidr",
          "macaddr",
          "xml",
          "timetz",
          "point",
          "serial",
          "bigserial",
          "smallserial",
          "regclass",
          "regtype",
          "regproc",
          "regnamespace",
          "tsvector",
          "tsquery");
  private static final Pattern NUMBER = Pattern.compile("[+-]?\\d+(\\.\\d*)?");
  private static final Pattern TWO_TIME_FIELDS =
      Pattern.compile("(?<![\\d:.])\\d+:\\d+(?![\\d:.])");

  private final TokenCursor cursor;

  TypeParser(TokenCursor cursor) {
    this.cursor = cursor;
  }

  TypeName parseType() throws ParseException {
    cursor.enterNesting();
    skipCatalogSchema();
    TypeName type = parseElementType();
    cursor.exitNesting();
    boolean isArray = cursor.acceptTokens("array");
    while (cursor.acceptTokens("[")) {
      if (!cursor.isAt("]")) {
        cursor.parseUnsignedInteger();
      }
      cursor.expectTokens("]");
      isArray = true;
    }
    return isArray
        ? new TypeName(type.name(), DataType.ofArray(getComponentType(type)), NO_MODIFIER)
        : type;
  }

  private static DataType getComponentType(TypeName type) {
    // The catalog queries of clients use the one-byte type "char" in arrays.
    if (type.restrictsValues() && !(type.name().equals("bpchar") && type.modifier() == 1)) {
      throw QueryException.createUnsupported(
          "%s(%d) within an array, map or row type".formatted(type.name(), type.modifier()));
    }
    return removeCharLength(type.type());
  }

  private static DataType removeCharLength(DataType type) {
    return type.isChar() ? DataType.CHAR : type;
  }

  private static TypeName createCharType(int length) {
    return new TypeName(
        "bpchar", length == NO_MODIFIER ? DataType.BPCHAR : DataType.ofChar(length), length);
  }

  /** Skips the qualifier pg_catalog, which can be quoted. */
  private void skipCatalogSchema() {
    SqlToken token = cursor.peekToken();
    if (token.isIdentifier() && token.image.equals("pg_catalog") && token.getNext().matches(".")) {
      cursor.readToken();
      cursor.readToken();
    }
  }

  /** Parses the type of a cast of {@code operand}. */
  SqlNode parseCast(SqlNode operand) throws ParseException {
    skipCatalogSchema();
    SqlToken first = cursor.peekToken();
    if (CatalogMacros.isOidAlias(first.getKeyword())) {
      return CatalogMacros.expandCast(cursor.readToken().image, operand);
    }
    TypeName type = parseType();
    boolean isSingleByte =
        first.category == Category.QUOTED_IDENTIFIER
            && first.image.equals(TypeName.SINGLE_BYTE_CHAR);
    return SyntaxNodes.createCast(
        operand,
        isSingleByte
            ? new TypeName(first.image, removeCharLength(type.type()), type.modifier())
            : type);
  }

  /** Returns true if a type name and a string are next. */
  boolean isAtTypedLiteral() {
    SqlToken first = cursor.peekToken();
    SqlToken next = first.getNext();
    if (next.closingToken != null) {
      next = next.closingToken.getNext();
    }
    return next.category == Category.STRING
        || (first.matches("double") && next.matches("precision"))
        || (first.matches("character") && next.matches("varying"))
        || ((first.matches("timestamp") || first.matches("time"))
            && (next.matches("with") || next.matches("without"))
            && next.getNext().matches("time"));
  }

  SqlNode parseTypedLiteral() throws ParseException {
    TypeName type = parseElementType();
    String text = cursor.parseString();
    if (!type.type().equals(DataType.INTERVAL) || !isAtIntervalField()) {
      return createLiteral(text, type);
    }
    String firstField = cursor.readToken().image;
    String lastField = firstField;
    if (cursor.acceptTokens("to")) {
      if (!isAtIntervalField()) {
        throw new ParseException();
      }
      lastField = cursor.readToken().image;
    }
    type = new TypeName(type.name(), type.type(), parseModifier());
    text = text.strip();
    if (firstField.equals("minute") && lastField.equals("second")) {
      // With a fraction, two fields are minutes and seconds.
      text = TWO_TIME_FIELDS.matcher(text).replaceAll("$0.0");
    }
    // The last field is the unit of a final number, and smaller fields are discarded.
    String lastPart = text.substring(text.lastIndexOf(' ') + 1);
    if (NUMBER.matcher(lastPart).matches()) {
      String firstPart = text.substring(0, text.length() - lastPart.length()).strip();
      boolean isExact = firstPart.isEmpty() && lastPart.indexOf('.') < 0;
      text =
          firstPart
              + (NUMBER.matcher(firstPart).matches() && lastField.equals("hour") ? " day " : " ")
              + lastPart
              + " "
              + lastField;
      if (isExact) {
        return createLiteral(text.strip(), type);
      }
    }
    SqlNode literal = createLiteral(text.strip(), type);
    return lastField.equals("second")
        ? literal
        : SyntaxNodes.createCall(
            new Construct.Named(type.name()),
            SyntaxNodes.createFunction(
                "date_trunc", SyntaxNodes.createConstant(ConstantKind.STRING, lastField), literal));
  }

  /** Returns the type that has the one-word name {@code name} and no modifier. */
  static @Nullable TypeName findSimpleType(String name) {
    return switch (name) {
      case "bool", "boolean" -> createType("bool", DataType.BOOLEAN);
      case "int2", "smallint" -> createType("int2", DataType.SMALLINT);
      case "int4", "int", "integer" -> createType("int4", DataType.INTEGER);
      case "int8", "bigint" -> createType("int8", DataType.BIGINT);
      case "oid" -> createType(name, DataType.BIGINT);
      case "float4", "real" -> createType("float4", DataType.REAL);
      case "float8" -> createType(name, DataType.DOUBLE);
      case "text" -> createType(name, DataType.TEXT);
      case "name" -> createType(name, DataType.NAME);
      case "bytea" -> createType(name, DataType.BYTEA);
      case "uuid" -> createType(name, DataType.UUID);
      case "jsonpath" -> createType(name, DataType.TEXT);
      case "json" -> createType(name, DataType.JSON);
      case "jsonb" -> createType(name, DataType.JSONB);
      case "date" -> createType(name, DataType.DATE);
      default -> null;
    };
  }

  private TypeName parseElementType() throws ParseException {
    String name = cursor.parseIdentifier();
    TypeName simpleType = findSimpleType(name);
    if (simpleType != null) {
      return simpleType;
    }
    return switch (name) {
      case "double" -> {
        cursor.acceptTokens("precision");
        yield createType("float8", DataType.DOUBLE);
      }
      case "float" -> {
        int bitCount = parseBoundedModifier(name, Double.PRECISION);
        yield bitCount != NO_MODIFIER && bitCount <= 24
            ? createType("float4", DataType.REAL)
            : createType("float8", DataType.DOUBLE);
      }
      case "numeric", "decimal", "dec" -> parseNumeric();
      case "varchar" ->
          new TypeName(name, DataType.VARCHAR, parseBoundedModifier(name, Integer.MAX_VALUE));
      case "bpchar" -> createCharType(parseBoundedModifier(name, MAX_CHAR_LENGTH));
      case "char", "character" ->
          cursor.acceptTokens("varying")
              ? new TypeName(
                  "varchar", DataType.VARCHAR, parseBoundedModifier(name, Integer.MAX_VALUE))
              : createCharType(
                  cursor.isAt("(") || cursor.peekToken().category == Category.STRING
                      ? parseBoundedModifier(name, MAX_CHAR_LENGTH)
                      : 1);
      case "timestamptz" -> new TypeName(name, DataType.TIMESTAMPTZ, parseModifier());
      case "timestamp", "time" -> parseTimeType(name);
      case "interval" -> {
        if (isAtIntervalField()) {
          throw QueryException.createUnsupported("interval types with fields");
        }
        yield new TypeName(name, DataType.INTERVAL, parseModifier());
      }
      case "row", "struct" ->
          createType(
              "row",
              DataType.ofRow(
                  cursor.parseParenthesizedList(() ->
                      new DataType.Field(cursor.parseLabel(), getComponentType(parseType())))));
      case "map" -> {
        List<TypeName> types = cursor.parseParenthesizedList(this::parseType);
        if (types.size() != 2) {
          throw TokenCursor.createSyntaxError("type map requires a key type and a value type");
        }
        yield createType(
            name,
            DataType.ofMap(getComponentType(types.getFirst()), getComponentType(types.getLast())));
      }
      default ->
          throw UNSUPPORTED_TYPES.contains(name)
              ? QueryException.createUnsupported("type " + name)
              : new QueryException(
                  SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
    };
  }

  private TypeName parseNumeric() throws ParseException {
    if (!cursor.acceptTokens("(")) {
      return createType("numeric", DataType.NUMERIC);
    }
    int precision = cursor.parseUnsignedInteger();
    if (cursor.isAt(",", "-")) {
      throw QueryException.createUnsupported("a negative scale of type numeric");
    }
    int scale = cursor.acceptTokens(",") ? cursor.parseUnsignedInteger() : 0;
    cursor.expectTokens(")");
    return new TypeName("numeric", DataType.ofNumeric(precision, scale), precision);
  }

  private TypeName parseTimeType(String name) throws ParseException {
    int precision = parseModifier();
    if (cursor.acceptTokens("with", "time", "zone")) {
      if (name.equals("time")) {
        throw QueryException.createUnsupported("type time with time zone");
      }
      return new TypeName("timestamptz", DataType.TIMESTAMPTZ, precision);
    }
    cursor.acceptTokens("without", "time", "zone");
    return new TypeName(name, name.equals("time") ? DataType.TIME : DataType.TIMESTAMP, precision);
  }

  private int parseBoundedModifier(String typeName, int maximum) throws ParseException {
    int modifier = parseModifier();
    if (modifier == 0 || modifier > maximum) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "length for type %s must be at least 1 and at most %d".formatted(typeName, maximum));
    }
    return modifier;
  }

  private int parseModifier() throws ParseException {
    if (!cursor.acceptTokens("(")) {
      return NO_MODIFIER;
    }
    int modifier = cursor.parseUnsignedInteger();
    cursor.expectTokens(")");
    return modifier;
  }

  private boolean isAtIntervalField() {
    return INTERVAL_FIELDS.contains(cursor.peekToken().getKeyword());
  }

  private static SqlNode createLiteral(String text, TypeName type) {
    return SyntaxNodes.createCast(SyntaxNodes.createConstant(ConstantKind.STRING, text), type);
  }

  private static TypeName createType(String name, DataType type) {
    return new TypeName(name, type, NO_MODIFIER);
  }
}
