package io.crossdock.execution.text;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Infers the columns of a file from its first rows. A later value of another type is an error. */
public final class ColumnInference {
  private static final int JSON_SAMPLE_OBJECTS = 20_000;
  private static final long JSON_SAMPLE_BYTES = 8 << 20;
  private static final int MAX_COLUMN_COUNT = 1664;
  private static final Pattern FULL_YEAR = Pattern.compile("\\d{4}");
  private static final Set<String> NON_FINITE_NUMBERS =
      Set.of("NaN", "nan", "Infinity", "-Infinity", "inf", "-inf");
  private static final Pattern LEADING_ZERO = Pattern.compile("^(?:0\\d|\\+\\d+$)");
  private static final Pattern ZONE =
      Pattern.compile("(?i):\\d\\d(?:\\.\\d+)? ?(?:z|utc|[+-]\\d\\d.*)$");

  private static final Pattern TIME_AFTER_MIDNIGHT =
      Pattern.compile("[ T](?!0?0:00(?::00)?$)\\d{1,2}:");

  private ColumnInference() {}

  /** The names are in lower case. */
  public static List<TableColumn> inferColumns(TextInput input, TextFormat format)
      throws IOException {
    Map<String, DataType> types =
        format.kind() == TextFormat.Kind.JSON
            ? inferJsonTypes(input)
            : inferDelimitedTypes(input, format);
    if (types.isEmpty() || types.size() > MAX_COLUMN_COUNT) {
      throw input.createError(
          SqlState.BAD_COPY_FILE_FORMAT,
          1,
          "found %d columns, but expected 1 to %d; check the quoting, or set the option columns"
              .formatted(types.size(), MAX_COLUMN_COUNT));
    }
    return types.entrySet().stream()
        .map(entry ->
            TableColumn.of(
                entry.getKey(),
                entry.getValue().kind() == TypeKind.UNKNOWN ? DataType.TEXT : entry.getValue()))
        .toList();
  }

  private static Map<String, DataType> inferDelimitedTypes(TextInput input, TextFormat format)
      throws IOException {
    FileLayout layout = FileLayout.detectLayout(input, format, List.of());
    TextRecord header = layout.header();
    Map<String, DataType> types = new LinkedHashMap<>();
    for (int i = 0; i < layout.columnCount(); i++) {
      String name = FileLayout.getColumnName(header, i);
      DataType type =
          layout.listSampleValues(i).stream()
              .map(ColumnInference::inferType)
              .reduce(DataType.UNKNOWN, ColumnInference::mergeTypes);
      if (type.kind() == TypeKind.TEXT) {
        AmbiguousColumns.checkColumn(input, layout, i);
      }
      if (types.put(name, type) != null) {
        throw input.createError(
            SqlState.DUPLICATE_COLUMN,
            requireNonNull(header).line(),
            "the header has the name \"%s\" twice; set the option columns".formatted(name));
      }
    }
    return types;
  }

  /** Codes such as 007 and +4930123, and integers that no BIGINT holds, stay text. */
  static DataType inferType(String value) {
    if (value.equalsIgnoreCase("true") || value.equalsIgnoreCase("false")) {
      return DataType.BOOLEAN;
    } else if (NON_FINITE_NUMBERS.contains(value)) {
      return DataType.DOUBLE;
    } else if (!ValueSpelling.isNumber(value) || LEADING_ZERO.matcher(value).find()) {
      return inferDateType(value);
    } else if (ValueSpelling.isInteger(value)) {
      return Longs.tryParse(value) != null ? DataType.BIGINT : DataType.TEXT;
    }
    return DataType.DOUBLE;
  }

  /**
   * Returns false if the parser of {@code type} would drop a part of {@code value}: the time of a
   * date, or the zone of a timestamp.
   */
  static boolean isReadableAs(String value, DataType type) {
    return switch (type.kind()) {
      case DATE -> !TIME_AFTER_MIDNIGHT.matcher(value).find();
      case TIMESTAMP -> !ZONE.matcher(value).find();
      default -> true;
    };
  }

  private static DataType inferDateType(String value) {
    if (!ValueSpelling.isDate(value)) {
      return DataType.TEXT;
    } else if (!value.contains(":")) {
      return DataType.DATE;
    }
    return ZONE.matcher(value).find() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
  }

  private static DataType mergeTypes(DataType first, DataType second) {
    if (first.kind() == TypeKind.UNKNOWN
        || second.kind() == TypeKind.UNKNOWN
        || first.equals(second)) {
      return first.kind() == TypeKind.UNKNOWN ? second : first;
    }
    for (List<DataType> widening :
        List.of(
            List.of(DataType.BIGINT, DataType.DOUBLE),
            List.of(DataType.DATE, DataType.TIMESTAMP, DataType.TIMESTAMPTZ))) {
      if (widening.contains(first) && widening.contains(second)) {
        return widening.get(Math.max(widening.indexOf(first), widening.indexOf(second)));
      }
    }
    return DataType.TEXT;
  }

  private static Map<String, DataType> inferJsonTypes(TextInput input) {
    Map<String, DataType> types = new LinkedHashMap<>();
    JsonRecords records = new JsonRecords(input, List.of(), false);
    Map<String, List<AmbiguousColumns.Value>> strings = new LinkedHashMap<>();
    Set<String> keysWithOtherValues = new HashSet<>();
    long byteCount = 0;
    for (int count = 0; count < JSON_SAMPLE_OBJECTS && byteCount < JSON_SAMPLE_BYTES; count++) {
      byte[] object = records.readObject();
      if (object == null) {
        break;
      }
      byteCount += object.length;
      for (Map.Entry<String, JsonNode> member : JsonRecords.MAPPER.readTree(object).properties()) {
        String name = member.getKey().toLowerCase(Locale.ROOT);
        JsonNode value = member.getValue();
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
    return types;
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
    }
    return value.isFloatingPointNumber() ? DataType.DOUBLE : inferType(value.asString());
  }
}
