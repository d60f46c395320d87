package io.crossdock.formats;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.DecimalNode;

/** Infers the columns of a file from its first rows. A later value of another type is an error. */
final class ColumnInference {
  private static final int JSON_SAMPLE_OBJECTS = 20_000;
  private static final long JSON_SAMPLE_BYTES = 8 << 20;
  private static final int DOUBLE_EXACT_DIGITS = 15;
  private static final Pattern FULL_YEAR = Pattern.compile("\\d{4}");
  private static final Set<String> NON_FINITE_NUMBERS =
      Set.of("NaN", "nan", "Infinity", "-Infinity", "inf", "-inf");
  private static final Pattern LEADING_ZERO = Pattern.compile("^(?:[+-]?0\\d|\\+\\d+$)");

  /** The usual spellings, which need no inference to be checked. */
  private static final Pattern PLAIN_NUMBER = Pattern.compile("-?(?:0|[1-9]\\d{0,14})(?:\\.\\d+)?");

  private static final Pattern PLAIN_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final Pattern PLAIN_TIMESTAMP = Pattern.compile(PLAIN_DATE + "[ T][\\d:.]+");

  private ColumnInference() {}

  /** Returns the types of the columns that pass {@code nameFilter}; UNKNOWN without a value. */
  static Map<String, DataType> inferDelimitedTypes(
      TextInput input, FileLayout layout, Predicate<String> nameFilter) {
    TextRecord header = layout.header();
    Map<String, DataType> types = new LinkedHashMap<>();
    for (int i = 0; i < layout.columnCount(); i++) {
      String name = FileLayout.getColumnName(header, i);
      if (!nameFilter.test(name)) {
        continue;
      }
      DataType type = inferColumnType(layout.listSampleValues(i));
      AmbiguousColumns.checkColumn(input, layout, i, type);
      if (types.put(name, type) != null) {
        throw input.createError(
            SqlState.DUPLICATE_COLUMN,
            requireNonNull(header).line(),
            "the header has the name \"%s\" twice; set the option columns".formatted(name));
      }
    }
    return types;
  }

  /**
   * Integers with thousands separators are DOUBLE PRECISION, which admits a fraction after the
   * sample, unless that type would round one of them. If it would round a fraction, the column is
   * NUMERIC.
   */
  static DataType inferColumnType(List<String> values) {
    DataType type = inferCommonType(values.stream());
    if (type.equals(DataType.DOUBLE)
        && values.stream().anyMatch(ColumnInference::isFractionRoundedByDouble)
        && values.stream().noneMatch(NON_FINITE_NUMBERS::contains)) {
      return DataType.NUMERIC;
    }
    return type.equals(DataType.DOUBLE)
            && values.stream().anyMatch(ColumnInference::isIntegerRoundedByDouble)
            && inferCommonType(values.stream().map(ValueFormat::normalizeInteger))
                .equals(DataType.BIGINT)
        ? DataType.BIGINT
        : type;
  }

  private static DataType inferCommonType(Stream<String> values) {
    return values
        .map(ColumnInference::inferType)
        .reduce(DataType.UNKNOWN, ColumnInference::mergeTypes);
  }

  private static boolean isIntegerRoundedByDouble(String value) {
    if (value.length() <= DOUBLE_EXACT_DIGITS) {
      return false;
    }
    String digits = ValueFormat.normalizeInteger(value);
    return ValueFormat.isInteger(digits)
        && new BigDecimal(Double.parseDouble(digits)).compareTo(new BigDecimal(digits)) != 0;
  }

  /**
   * A number is not rounded if it is the shortest spelling of its double, or that double to as many
   * digits, as {@code %.17g} prints it.
   */
  static boolean isFractionRoundedByDouble(String value) {
    if (value.length() <= DOUBLE_EXACT_DIGITS) {
      return false;
    }
    String text =
        PLAIN_NUMBER.matcher(value).matches() ? value : ValueFormat.findPlainFraction(value);
    return text != null && isPlainFractionRounded(text);
  }

  /** Unlike in CSV, a number with a zero fraction is no integer. */
  static boolean isJsonFloatRounded(String text) {
    return text.length() > DOUBLE_EXACT_DIGITS && isPlainFractionRounded(text);
  }

  /** {@code text} has a decimal point or an exponent, and no thousands separator. */
  static boolean isPlainFractionRounded(String text) {
    double nearest = Double.parseDouble(text);
    // The parser reports an overflow or underflow.
    if (nearest == 0 || Double.isInfinite(nearest) || Double.toString(nearest).equals(text)) {
      return false;
    }
    BigDecimal exact = new BigDecimal(text).stripTrailingZeros();
    return BigDecimal.valueOf(nearest).compareTo(exact) != 0
        && new BigDecimal(nearest)
                .round(new MathContext(exact.precision(), RoundingMode.HALF_EVEN))
                .compareTo(exact)
            != 0;
  }

  /** Codes such as 007 and +4930123, and integers that no BIGINT holds, stay text. */
  static DataType inferType(String value) {
    if (value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false")) {
      return DataType.BOOLEAN;
    } else if (NON_FINITE_NUMBERS.contains(value)) {
      return DataType.DOUBLE;
    } else if (!ValueFormat.isNumber(value) || LEADING_ZERO.matcher(value).find()) {
      return inferDateType(value);
    } else if (ValueFormat.isInteger(value)) {
      return Longs.tryParse(value) != null ? DataType.BIGINT : DataType.TEXT;
    }
    return DataType.DOUBLE;
  }

  /**
   * Returns false if {@code column} was inferred and would have another type with {@code value} in
   * the sample, although its parser may accept the value: 007 as a number, or n as a Boolean.
   */
  static boolean hasInferredType(
      String value, TableColumn column, TextFormat.@Nullable Sample sample) {
    if (sample == null || !sample.hasInferredColumns()) {
      return true;
    }
    return switch (column.type().kind()) {
      case BOOLEAN -> inferType(value.strip()).equals(DataType.BOOLEAN);
      case BIGINT, DOUBLE, NUMERIC -> isNumberOfType(value.strip(), column.type());
      case TEXT ->
          !sample.emptyColumnNames().contains(column.name())
              || inferType(value.strip()).equals(DataType.TEXT);
      default -> true;
    };
  }

  /** A value that DOUBLE PRECISION would round is no number of that type. */
  static boolean isNumberOfType(String value, DataType type) {
    if (type.equals(DataType.DOUBLE) && isFractionRoundedByDouble(value)) {
      return false;
    } else if (PLAIN_NUMBER.matcher(value).matches()) {
      return true;
    }
    return inferType(value).isNumber()
        && !(type.equals(DataType.DOUBLE) && isIntegerRoundedByDouble(value));
  }

  /**
   * Returns false if the parser of {@code type} would drop a part of {@code value}: the time of a
   * date, or the zone of a timestamp. The reader reports an invalid value.
   */
  static boolean isReadableAs(String value, DataType type) {
    return switch (type.kind()) {
      case DATE ->
          PLAIN_DATE.matcher(value).matches() || findNarrowestDateType(value, type).equals(type);
      case TIMESTAMP ->
          PLAIN_TIMESTAMP.matcher(value).matches()
              || !findNarrowestDateType(value, type).equals(DataType.TIMESTAMPTZ);
      default -> true;
    };
  }

  private static DataType inferDateType(String value) {
    if (!ValueFormat.isDate(value)) {
      return DataType.TEXT;
    }
    return mergeTypes(
        findNarrowestDateType(value, DataType.TEXT),
        value.contains(":") ? DataType.TIMESTAMP : DataType.DATE);
  }

  /** Returns {@code invalidType} for a value such as a date that other text follows. */
  private static DataType findNarrowestDateType(String text, DataType invalidType) {
    String value = DateFormat.normalizeSpaces(text);
    Matcher date = DateFormat.YEAR_LAST_DATE.matcher(value.strip());
    try {
      return ValueText.findNarrowestDateType(date.matches() ? "1/1/2000" + date.group(5) : value);
    } catch (QueryException _) {
      return invalidType;
    }
  }

  private static DataType mergeTypes(DataType first, DataType second) {
    if (first.kind() == TypeKind.UNKNOWN
        || second.kind() == TypeKind.UNKNOWN
        || first.equals(second)) {
      return first.kind() == TypeKind.UNKNOWN ? second : first;
    }
    for (List<DataType> widening :
        List.of(
            List.of(DataType.BIGINT, DataType.DOUBLE, DataType.NUMERIC),
            List.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ))) {
      if (widening.contains(first) && widening.contains(second)) {
        return widening.get(Math.max(widening.indexOf(first), widening.indexOf(second)));
      }
    }
    return DataType.TEXT;
  }

  /** Returns the types of the keys that pass {@code nameFilter}; UNKNOWN without a value. */
  static Map<String, DataType> inferJsonTypes(TextInput input, Predicate<String> nameFilter) {
    Map<String, DataType> types = new LinkedHashMap<>();
    JsonRecords records = new JsonRecords(input, List.of());
    Map<String, List<AmbiguousColumns.Value>> strings = new LinkedHashMap<>();
    Set<String> keysWithOtherValues = new HashSet<>();
    Map<String, AmbiguousColumns.Value> firstBooleans = new LinkedHashMap<>();
    long byteCount = 0;
    for (int count = 0; count < JSON_SAMPLE_OBJECTS && byteCount < JSON_SAMPLE_BYTES; count++) {
      byte[] object = records.readObject();
      if (object == null) {
        break;
      }
      byteCount += object.length;
      for (Map.Entry<String, JsonNode> member : readMembers(object).entrySet()) {
        String name = member.getKey().toLowerCase(Locale.ROOT);
        JsonNode value = member.getValue();
        if (!nameFilter.test(name)) {
          continue;
        } else if (value.isBoolean()) {
          firstBooleans.putIfAbsent(
              name, new AmbiguousColumns.Value(records.getLine(), value.asString()));
        }
        types.merge(name, inferJsonType(value), ColumnInference::mergeJsonTypes);
        if (value.isString()) {
          strings
              .computeIfAbsent(name, _ -> new ArrayList<>())
              .add(new AmbiguousColumns.Value(records.getLine(), value.asString()));
        } else if (!value.isNull()) {
          keysWithOtherValues.add(name);
        }
      }
    }
    strings.forEach((name, values) -> {
      if (DataType.TEXT.equals(types.get(name))) {
        AmbiguousColumns.checkJsonColumn(input, name, values, keysWithOtherValues.contains(name));
      }
    });
    firstBooleans.forEach((name, value) -> {
      if (DataType.TEXT.equals(types.get(name))) {
        AmbiguousColumns.rejectFirst(
            input,
            List.of(value),
            name,
            "is a Boolean among numbers; correct the value, or set the option columns");
      }
    });
    return types;
  }

  /** Returns an empty array for each container, whose tree is many times its text. */
  private static Map<String, JsonNode> readMembers(byte[] object) {
    Map<String, JsonNode> members = new LinkedHashMap<>();
    try (JsonParser parser = JsonRecords.MAPPER.createParser(object)) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        if (parser.nextToken().isStructStart()) {
          parser.skipChildren();
          members.put(name, JsonRecords.MAPPER.createArrayNode());
        } else if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
            && isJsonFloatRounded(parser.getString())) {
          members.put(name, DecimalNode.valueOf(parser.getDecimalValue()));
        } else {
          members.put(name, parser.readValueAsTree());
        }
      }
    }
    return members;
  }

  private static DataType mergeJsonTypes(DataType first, DataType second) {
    return first.kind() == TypeKind.JSON || second.kind() == TypeKind.JSON
        ? DataType.JSON
        : mergeTypes(first, second);
  }

  /** A string without a four-digit year, such as the version 1.2.10, is never a date. */
  static DataType inferStringType(String value) {
    return FULL_YEAR.matcher(value).find() ? inferDateType(value) : DataType.TEXT;
  }

  private static DataType inferJsonType(JsonNode value) {
    if (value.isNull()) {
      return DataType.UNKNOWN;
    } else if (value.isString()) {
      return inferStringType(value.asString());
    }
    if (value.isContainer()) {
      return DataType.JSON;
    } else if (value.isBigDecimal()) {
      return DataType.NUMERIC;
    }
    return value.isFloatingPointNumber() ? DataType.DOUBLE : inferType(value.asString());
  }
}
