package io.crossdock.vector.text;

import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScaledDecimals;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;

/**
 * Converts values of every type to and from PostgreSQL's text format. {@code zone} is the session's
 * time zone, which only TIMESTAMPTZ uses. NULL has no text form.
 */
public final class ValueText {
  private static final int MAX_QUOTED_LENGTH = 200;

  private ValueText() {}

  public static String format(DataType type, ScalarValue value, ZoneId zone) {
    return format(ConstantVector.of(type, value, 1), 0, zone);
  }

  public static String format(ColumnVector vector, int row, ZoneId zone) {
    TextBuffer output = new TextBuffer();
    appendText(vector, row, zone, output);
    return output.toString();
  }

  /** Appends the text of a non-NULL row. */
  public static void appendText(ColumnVector vector, int row, ZoneId zone, TextBuffer output) {
    FlatVector base = vector.getBase();
    int index = vector.getBaseIndex(row);
    DataType type = vector.getType();
    switch (type.kind()) {
      case UNKNOWN, BOOLEAN -> output.appendByte(base.getBoolean(index) ? 't' : 'f');
      case SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          appendLongText(type, base.getLong(index), zone, output);
      case REAL -> output.appendString(NumberText.formatFloatingPoint(base.getDouble(index), true));
      case DOUBLE -> NumberText.appendDouble(base.getDouble(index), output);
      case NUMERIC -> {
        if (base instanceof LongVector) {
          NumberText.appendDecimal(base.getLong(index), type.scale(), output);
        } else {
          output.appendString(Decimals.toBigDecimal(base, index).toPlainString());
        }
      }
      case TEXT, JSON, JSONB -> {
        BytesVector bytes = (BytesVector) base;
        output.appendBytes(bytes.getData(), bytes.getStarts()[index], bytes.getLengths()[index]);
      }
      case BYTEA ->
          output.appendString(
              "\\x" + HexFormat.of().formatHex(((BytesVector) base).getBytes(index)));
      case UUID -> {
        Int128Vector wide = (Int128Vector) base;
        output.appendString(new UUID(wide.getHighs()[index], wide.getLows()[index]).toString());
      }
      case INTERVAL -> {
        Int128Vector wide = (Int128Vector) base;
        IntervalText.appendInterval(wide.getHighs()[index], wide.getLows()[index], output);
      }
      case ARRAY, MAP -> NestedText.appendArray((ArrayVector) base, index, zone, output);
      case ROW -> NestedText.appendRow((RowVector) base, index, zone, output);
    }
  }

  /** Appends a value of a type whose physical type is INT or LONG. */
  static void appendLongText(DataType type, long value, ZoneId zone, TextBuffer output) {
    switch (type.kind()) {
      case NUMERIC -> NumberText.appendDecimal(value, type.scale(), output);
      case DATE -> DateTimeText.appendDate(value, output);
      case TIME -> DateTimeText.appendTime(value, output);
      case TIMESTAMP -> DateTimeText.appendTimestamp(value, null, output);
      case TIMESTAMPTZ -> DateTimeText.appendTimestamp(value, zone, output);
      default -> output.appendLong(value);
    }
  }

  public static ScalarValue parse(DataType type, String text, ZoneId zone) {
    FlatVector output = FlatVector.create(type);
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    appendParsed(bytes, 0, bytes.length, zone, output);
    return ScalarValue.readRow(output, 0);
  }

  /** Parses UTF-8 text as the type of {@code output} and appends it. A failure appends no row. */
  public static void appendParsed(
      byte[] data, int offset, int length, ZoneId zone, FlatVector output) {
    DataType type = output.getType();
    switch (type.kind()) {
      case TEXT -> {
        Utf8.checkEncoding(data, offset, offset + length);
        while (type.isChar() && length > 0 && data[offset + length - 1] == ' ') {
          length--;
        }
        ((BytesVector) output).appendBytes(data, offset, length);
        return;
      }
      case JSON, JSONB -> {
        JsonScanner scanner = new JsonScanner().reset(data, offset, length);
        scanner.skipValue();
        scanner.expectEnd();
        if (type.kind() == TypeKind.JSONB) {
          ((BytesVector) output)
              .appendString(JsonValue.parseBytes(data, offset, length).normalize());
        } else {
          ((BytesVector) output).appendBytes(data, offset, length);
        }
        return;
      }
      case SMALLINT, INTEGER, BIGINT, NUMERIC -> {
        int scale =
            type.isUnconstrainedNumeric()
                ? NumberText.countFractionDigits(data, offset, length)
                : type.scale();
        long value = NumberText.parseUnscaled(data, offset, length, scale);
        if (value != NumberText.NO_MATCH && output instanceof BytesVector numbers) {
          ScaledDecimals.appendUnscaled(numbers, value >> 63, value, scale);
          return;
        }
        if (value != NumberText.NO_MATCH && !type.isInteger()) {
          Decimals.appendUnscaled(output, value >> 63, value);
          return;
        }
        if (value != NumberText.NO_MATCH && NumberText.fitsInteger(value, type)) {
          appendInteger(value, output);
          return;
        }
      }
      case DOUBLE -> {
        int scale = NumberText.countFractionDigits(data, offset, length);
        long value = NumberText.parseUnscaled(data, offset, length, scale);
        if (value != NumberText.NO_MATCH && (value != 0 || data[offset] != '-')) {
          ((DoubleVector) output).appendDouble(Decimals.toDouble(value >> 63, value, scale));
          return;
        }
      }
      case DATE, TIMESTAMP, TIMESTAMPTZ -> {
        long local = IsoTimestampParser.parseLocal(data, offset, length);
        if (local != IsoTimestampParser.NO_MATCH) {
          appendInteger(
              type.kind() == TypeKind.DATE
                  ? Math.floorDiv(local, Dates.MICROS_PER_DAY)
                  : type.kind() == TypeKind.TIMESTAMP ? local : TimeZones.toUtc(zone, local),
              output);
          return;
        }
        long instant =
            type.kind() == TypeKind.TIMESTAMPTZ
                ? IsoTimestampParser.parseInstant(data, offset, length)
                : IsoTimestampParser.NO_MATCH;
        if (instant != IsoTimestampParser.NO_MATCH) {
          appendInteger(instant, output);
          return;
        }
      }
      default -> {}
    }
    appendAnySpelling(new String(data, offset, length, StandardCharsets.UTF_8), zone, output);
  }

  /**
   * Returns the first of DATE, TIMESTAMP and TIMESTAMPTZ whose parser discards no field of {@code
   * text} other than a time of midnight. Throws if a token is invalid, but does not check the date.
   */
  public static DataType findNarrowestDateType(String text) {
    return DateTimeParser.findNarrowestType(text);
  }

  /** Appends to a vector of physical type INT or LONG. The value must be in range. */
  public static void appendInteger(long value, FlatVector output) {
    if (output instanceof IntVector ints) {
      ints.appendInt((int) value);
    } else {
      ((LongVector) output).appendLong(value);
    }
  }

  static QueryException createSyntaxError(DataType type, String text) {
    return createSyntaxError(SqlState.INVALID_TEXT_REPRESENTATION, type, text);
  }

  public static QueryException createSyntaxError(SqlState state, DataType type, String text) {
    String typeName = type.isNested() ? type.toString() : type.kind().getSqlName();
    return new QueryException(
        state,
        "invalid input syntax for type %s: \"%s\"".formatted(typeName, abbreviateText(text)));
  }

  static String abbreviateText(String text) {
    return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
  }

  private static void appendAnySpelling(String text, ZoneId zone, FlatVector output) {
    DataType type = output.getType();
    switch (type.kind()) {
      case BOOLEAN -> ((BooleanVector) output).appendBoolean(parseBoolean(text));
      case SMALLINT, INTEGER, BIGINT -> appendInteger(NumberText.parseInteger(text, type), output);
      case REAL, DOUBLE ->
          ((DoubleVector) output).appendDouble(NumberText.parseFloatingPoint(text, type));
      case NUMERIC -> Decimals.appendBigDecimal(output, NumberText.parseNumeric(text));
      case BYTEA -> ((BytesVector) output).appendBytes(parseBytea(text));
      case UUID -> appendUuid(text, (Int128Vector) output);
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          appendInteger(DateTimeParser.parse(text, type, zone), output);
      case INTERVAL -> IntervalText.appendParsed(text, (Int128Vector) output);
      case ARRAY, MAP, ROW -> NestedText.appendParsed(text, zone, (item, _) -> item, output);
      case UNKNOWN, TEXT, JSON, JSONB -> throw createSyntaxError(type, text);
    }
  }

  private static boolean parseBoolean(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw createSyntaxError(DataType.BOOLEAN, text);
    };
  }

  private static void appendUuid(String text, Int128Vector output) {
    boolean hasBraces = text.startsWith("{") && text.endsWith("}");
    String body = hasBraces ? text.substring(1, text.length() - 1) : text;
    if (!body.matches("(\\p{XDigit}{4}-?){7}\\p{XDigit}{4}")) {
      throw createSyntaxError(DataType.UUID, text);
    }
    String digits = body.replace("-", "");
    output.appendInt128(
        HexFormat.fromHexDigitsToLong(digits, 0, 16),
        HexFormat.fromHexDigitsToLong(digits, 16, 32));
  }

  private static byte[] parseBytea(String text) {
    if (text.startsWith("\\x")) {
      try {
        return HexFormat.of()
            .parseHex(text.substring(2).replaceAll("\\G\\s*+(\\p{XDigit}{2}|\\z)", "$1"));
      } catch (IllegalArgumentException _) {
        throw createSyntaxError(SqlState.INVALID_PARAMETER_VALUE, DataType.BYTEA, text);
      }
    }
    // In ISO 8859-1, each character is one byte of the UTF-8 input.
    String bytes = new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int i = 0; i < bytes.length(); i++) {
      if (bytes.charAt(i) != '\\') {
        output.write(bytes.charAt(i));
      } else if (bytes.startsWith("\\", i + 1)) {
        output.write(bytes.charAt(++i));
      } else if (i + 4 <= bytes.length()
          && bytes.substring(i + 1, i + 4).matches("[0-3][0-7]{2}")) {
        output.write(Integer.parseInt(bytes, i + 1, i + 4, 8));
        i += 3;
      } else {
        throw createSyntaxError(DataType.BYTEA, text);
      }
    }
    return output.toByteArray();
  }
}
