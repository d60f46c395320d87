package io.crossdock.connectors.json;

import io.crossdock.formats.DateFormat;
import io.crossdock.plan.EventFormat.ColumnUnit;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.JsonScanner;
import io.crossdock.vector.text.NumberText;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.Utf8;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts any JSON value to any SQL type. A string is read as the type's text input. A number with
 * a fraction is not an integer, and a number is a timestamp only if the options give its unit. A
 * TIMESTAMP with a zone offset is converted to UTC.
 */
final class JsonValueConverter {
  /** ISO 8601 has a year 0, which is 1 BC, and gives a sign to the years outside 0 to 9999. */
  private static final Pattern EXPANDED_ISO_DATE =
      Pattern.compile("([+-][0-9]{4,9}|0[0-9]{3})(-[0-9]{2}-[0-9]{2}(?:T[0-9:.Z+-]*)?)");

  private static final byte[] JSON_NULL = "null".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] JSON_NULL_MARKER =
      ('"' + JsonDecoder.JSON_NULL_MARKER.replace("\0", "\\u0000") + '"')
          .getBytes(StandardCharsets.US_ASCII);

  private final JsonOptions options;
  private final ZoneId zone;
  private final TextBuffer text = new TextBuffer();
  private final LongVector instant = new LongVector(DataType.TIMESTAMPTZ);
  private final Map<DataType, FieldNames> namesByRowType = new HashMap<>();

  JsonValueConverter(JsonOptions options) {
    this.options = options;
    this.zone = options.zone();
  }

  ZoneId getZone() {
    return zone;
  }

  ColumnUnit resolveUnit(DataType.Field column) {
    return options.eventFormat().resolveUnit(column);
  }

  /** Consumes the scanner's next value and appends it. After a failure, clear {@code output}. */
  void appendValue(JsonScanner scanner, ColumnUnit unit, FlatVector output) {
    DataType type = output.getType();
    int token = scanner.peekToken();
    if (token == '"' && !type.isJson() && !type.isNested()) {
      scanner.readString(text);
      appendText(text.getData(), text.getSize(), output);
    } else if (token == '[' && type.kind() == TypeKind.ARRAY) {
      ArrayVector arrays = (ArrayVector) output;
      int start = arrays.getElements().getSize();
      for (boolean hasMember = scanner.enterContainer('[');
          hasMember;
          hasMember = scanner.advanceMember(']')) {
        appendValue(scanner, unit, arrays.getElements());
      }
      arrays.appendView(start, arrays.getElements().getSize() - start);
    } else if (token == '{' && type.kind() == TypeKind.MAP) {
      appendMap(scanner, unit, (ArrayVector) output);
    } else if (token == '{' && type.kind() == TypeKind.ROW) {
      appendRow(scanner, unit, (RowVector) output);
    } else {
      int start = scanner.getPosition();
      scanner.skipValue();
      appendVerbatim(token, scanner.getData(), start, scanner.getPosition() - start, unit, output);
    }
  }

  private void appendText(byte[] data, int length, FlatVector output) {
    if (!DateFormat.isDateType(output.getType())) {
      appendLiteral(data, length, output);
      return;
    }
    boolean isIsoDate = length > 7 && data[4] == '-' && data[7] == '-' && data[0] > '0';
    byte[] date =
        isIsoDate
            ? data
            : normalizeDate(new String(data, 0, length, StandardCharsets.UTF_8).strip())
                .getBytes(StandardCharsets.UTF_8);
    try {
      appendLiteral(date, isIsoDate ? length : date.length, output);
    } catch (QueryException error) {
      // The parser has seen the normalized text, and TIMESTAMPTZ for TIMESTAMP.
      throw error.getSqlState() == SqlState.INVALID_DATETIME_FORMAT
          ? ValueText.createSyntaxError(
              error.getSqlState(),
              output.getType(),
              new String(data, 0, length, StandardCharsets.UTF_8))
          : error;
    }
  }

  private String normalizeDate(String date) {
    Matcher expanded = EXPANDED_ISO_DATE.matcher(date);
    if (!expanded.matches()) {
      return options.dates().normalizeDate(date);
    }
    int year = Integer.parseInt(expanded.group(1));
    return String.format(
        Locale.ROOT,
        "%04d%s%s",
        year > 0 ? year : 1 - year,
        expanded.group(2),
        year > 0 ? "" : " BC");
  }

  private void appendLiteral(byte[] data, int length, FlatVector output) {
    if (output.getType().kind() == TypeKind.TIMESTAMP) {
      instant.clear();
      ValueText.appendParsed(data, 0, length, ZoneOffset.UTC, instant);
      output.appendRow(instant, 0);
    } else if (output.getType().kind() == TypeKind.TEXT && Utf8.containsNul(data, 0, length)) {
      throw Utf8.createNulError();
    } else {
      ValueText.appendParsed(data, 0, length, zone, output);
    }
  }

  private void appendVerbatim(
      int token, byte[] data, int start, int length, ColumnUnit unit, FlatVector output) {
    DataType type = output.getType();
    boolean isNumber = token == '-' || (token >= '0' && token <= '9');
    boolean isBoolean = token == 't' || token == 'f';
    if (token == 'n') {
      output.appendNull();
    } else if (type.isJson()
        && Arrays.equals(
            data, start, start + length, JSON_NULL_MARKER, 0, JSON_NULL_MARKER.length)) {
      ValueText.appendParsed(JSON_NULL, 0, JSON_NULL.length, zone, output);
    } else if (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.JSON) {
      ((BytesVector) output).appendBytes(data, start, length);
    } else if (isNumber
        && unit.epochUnit() != null
        && (type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ)) {
      ((LongVector) output)
          .appendLong(
              unit.convertToMicros(
                  NumberText.parseNumeric(
                      new String(data, start, length, StandardCharsets.US_ASCII))));
    } else if (isNumber
        && unit.epochUnit() != null
        && (type.kind() == TypeKind.TIME || type.kind() == TypeKind.INTERVAL)) {
      BigDecimal count =
          NumberText.parseNumeric(new String(data, start, length, StandardCharsets.US_ASCII));
      if (type.kind() == TypeKind.TIME) {
        ((LongVector) output).appendLong(unit.convertTimeToMicros(count));
      } else {
        new ScalarValue.Int128Value(0, unit.convertIntervalToMicros(count)).appendTo(output);
      }
    } else if (isNumber && type.isInteger()) {
      // Producers that have only floating-point numbers write 12.0 or 1.2e1.
      BigDecimal number =
          NumberText.parseNumeric(new String(data, start, length, StandardCharsets.US_ASCII))
              .stripTrailingZeros();
      byte[] digits =
          (number.scale() <= 0 && number.scale() > -20 ? number.toPlainString() : number.toString())
              .getBytes(StandardCharsets.US_ASCII);
      appendText(digits, digits.length, output);
    } else if (type.kind() == TypeKind.JSONB
        || (isNumber && type.isNumber())
        || ((isNumber || isBoolean) && type.kind() == TypeKind.BOOLEAN)) {
      ValueText.appendParsed(data, start, length, zone, output);
    } else {
      String kind =
          isNumber
              ? "number"
              : isBoolean ? "boolean" : token == '[' ? "array" : token == '{' ? "object" : "string";
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "a JSON %s cannot be converted to type %s".formatted(kind, type));
    }
  }

  /** The last value of a repeated key counts. */
  private void appendMap(JsonScanner scanner, ColumnUnit unit, ArrayVector output) {
    RowVector entries = (RowVector) output.getElements();
    FlatVector keys = entries.getFields().get(0);
    int start = entries.getSize();
    Map<ScalarValue, Integer> valuePositions = new LinkedHashMap<>();
    for (boolean hasMember = scanner.enterContainer('{');
        hasMember;
        hasMember = scanner.advanceMember('}')) {
      scanner.readString(text);
      appendText(text.getData(), text.getSize(), keys);
      scanner.expectToken(':');
      valuePositions.put(ScalarValue.readRow(keys, keys.getSize() - 1), scanner.getPosition());
      truncateRows(keys, start + valuePositions.size());
      scanner.skipValue();
    }
    int end = scanner.getPosition();
    for (int position : valuePositions.values()) {
      scanner.setPosition(position);
      appendValue(scanner, unit, entries.getFields().get(1));
      entries.resize(entries.getSize() + 1);
    }
    scanner.setPosition(end);
    output.appendView(start, entries.getSize() - start);
  }

  private void appendRow(JsonScanner scanner, ColumnUnit unit, RowVector output) {
    FieldNames names =
        namesByRowType.computeIfAbsent(output.getType(), type -> new FieldNames(type.fields()));
    int row = output.getSize();
    BitSet exactFields = new BitSet();
    // A member that a later one overrides is not converted. No value starts at position 0.
    int[] valuePositions = new int[output.getFields().size()];
    for (boolean hasMember = scanner.enterContainer('{');
        hasMember;
        hasMember = scanner.advanceMember('}')) {
      scanner.readString(text);
      scanner.expectToken(':');
      int exactIndex = names.findExact(text.toString());
      int index = exactIndex >= 0 ? exactIndex : names.findIgnoringCase(text.toString());
      if (index >= 0 && (exactIndex >= 0 || !exactFields.get(index))) {
        exactFields.set(index, exactIndex >= 0);
        valuePositions[index] = scanner.getPosition();
      }
      scanner.skipValue();
    }
    int end = scanner.getPosition();
    for (int index = 0; index < valuePositions.length; index++) {
      if (valuePositions[index] == 0) {
        output.getFields().get(index).appendNull();
      } else {
        scanner.setPosition(valuePositions[index]);
        appendValue(scanner, unit.fields().get(index), output.getFields().get(index));
      }
    }
    scanner.setPosition(end);
    output.resize(row + 1);
  }

  /** Discards a repeated key. */
  private static void truncateRows(FlatVector vector, int rowCount) {
    vector.resize(rowCount);
    if (vector instanceof RowVector rows) {
      rows.getFields().forEach(field -> truncateRows(field, rowCount));
    }
  }
}
