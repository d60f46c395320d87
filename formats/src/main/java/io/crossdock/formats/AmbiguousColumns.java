package io.crossdock.formats;

import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rejects a column whose inferred type probably differs from its type in the spreadsheet, because
 * of a cell format or a few stray values. The option {@code columns} bypasses these checks.
 */
final class AmbiguousColumns {
  private static final int MAX_FORMATTED_LENGTH = 60;
  private static final String CURRENCY = "\\p{Sc}|(?:US|R|C|A)\\$|EUR|USD|GBP|CHF|JPY|CNY|PLN|SEK";
  private static final String UNIT =
      "%|°[CF]?|(?i:[kcm]?m[23²³]?|mi|miles?|ft|[km]?g|t|lbs?|oz|m?l|ms|s|sec|min|h|hrs?|hours?|days?|km/h|mph|pcs)";

  /** Group 1 is the number. Parentheses and a trailing minus are accounting formats. */
  private static final Pattern FORMATTED_NUMBER =
      Pattern.compile(
          "[(\u2212+-]?(?:(?:%s)\\h?)?[(\u2212+-]?([\\d.,](?:[\\d.,'\u2019\\h]*\\d)?)[)-]?(?:\\h?(?:%s|%s))?\\)?"
              .formatted(CURRENCY, CURRENCY, UNIT));

  /** An IPv4 address, or a code such as 12E34, whose mantissa no program would write. */
  private static final Pattern CODE_OR_NUMBER =
      Pattern.compile("[12]?\\d?\\d(?:\\.[12]\\d\\d){3}|\\d{2,}[eE]\\d+");

  /** A SQL literal counts this offset to the west, as POSIX does, and most programs to the east. */
  private static final Pattern PREFIXED_OFFSET =
      Pattern.compile("(?i)(?<!/)(?:GMT|UTC)[+-][0:]*[1-9]");

  /**
   * Two times of one form, such as 10:00-12:00, 08:00:00-12:00:00 or 0800-1200, or a range such as
   * 9:00-5 PM. ISO 8601 has a T instead of the leading space.
   */
  private static final Pattern TIME_RANGE =
      Pattern.compile(
          "(?i)[\\s,](?:%1$s%2$s%1$s|%1$s:\\d\\d%2$s%1$s:\\d\\d|\\d{4}%2$s\\d{4})|:\\d\\d%2$s[\\d:]++\\s*+[ap]m\\b"
              .formatted("\\d?\\d:\\d\\d", "\\s*+(?:[ap]m\\s*+)?-\\s*+"));

  /** PostgreSQL prints an offset with seconds, which no zone has had since 1972. */
  private static final Pattern HISTORICAL_INSTANT =
      Pattern.compile(
          "(?:0\\d{3}|1[0-8]\\d\\d|19[0-6]\\d|197[0-2])-\\d\\d-\\d\\d [\\d:]{8}-\\d\\d:\\d\\d:(?!00)\\d\\d(?: BC)?");

  record Value(long line, String text) {}

  private AmbiguousColumns() {}

  /** Checks a CSV column whose inferred type is {@code type}. */
  static void checkColumn(TextInput input, FileLayout layout, int columnIndex, DataType type) {
    String name = FileLayout.getColumnName(layout.header(), columnIndex);
    List<Value> values =
        layout.sampleRows().stream()
            .map(row ->
                new Value(
                    row.line(), Objects.requireNonNullElse(row.findField(columnIndex), "").strip()))
            .filter(value -> !value.text().isEmpty())
            .toList();
    if (type.equals(DataType.TEXT)) {
      checkTextColumn(input, name, values);
    } else if (type.equals(DataType.DOUBLE)) {
      List<Value> others = filterValues(values, text -> !ValueFormat.isInteger(text));
      if (others.stream().allMatch(value -> CODE_OR_NUMBER.matcher(value.text()).matches())) {
        rejectFirst(
            input, others, name, "can be a number, an address or a code; set the option columns");
      }
    }
  }

  /**
   * Checks a JSON key whose inferred type is TEXT. JSON tells numbers from strings, so any string
   * among numbers or Booleans is an error.
   */
  static void checkJsonColumn(
      TextInput input, String name, List<Value> strings, boolean hasOtherValues) {
    if (hasOtherValues) {
      rejectFirst(
          input,
          strings,
          name,
          "is a string among numbers or Booleans; correct the value, or set the option columns");
    }
    List<Value> texts =
        filterValues(
            strings, text -> ColumnInference.inferStringType(text).kind() == TypeKind.TEXT);
    if (texts.size() * 3 <= strings.size()) {
      rejectFirst(
          input,
          texts,
          name,
          "is text among mostly dates; correct the value, or set the option columns");
    }
  }

  /** Checks any value of a CSV column or JSON key whose inferred type is TIMESTAMPTZ. */
  static void checkZoneOffset(String value) {
    if (PREFIXED_OFFSET.matcher(value).find()) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "\"%s\" can be east or west of Greenwich; remove GMT or UTC before the offset, or set the option columns to read text"
              .formatted(value));
    } else if (TIME_RANGE.matcher(value).find()
        && !HISTORICAL_INSTANT.matcher(value.strip()).matches()) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "\"%s\" can have a time range or a zone offset; set the option columns".formatted(value));
    }
  }

  private static void checkTextColumn(TextInput input, String name, List<Value> values) {
    List<Value> numbers = filterValues(values, ValueFormat::isNumber);
    List<Value> formattedNumbers = filterValues(values, AmbiguousColumns::isFormattedNumber);
    if ((numbers.size() + formattedNumbers.size()) * 3 >= values.size() * 2) {
      rejectFirst(
          input,
          formattedNumbers,
          name,
          "is a number with a unit, a currency or an accounting format; save plain numbers, or set the option columns to read text");
    }
    List<Value> texts = filterValues(values, AmbiguousColumns::isPlainText);
    if (texts.size() * 3 <= values.size()) {
      rejectFirst(
          input,
          texts,
          name,
          "is text among mostly numbers or dates; correct the value, or set the option null or columns");
    }
    if (texts.isEmpty() && !filterValues(values, ValueFormat::isDate).isEmpty()) {
      rejectFirst(
          input,
          numbers,
          name,
          "is a number among dates, such as a spreadsheet's serial date; correct the value, or set the option columns");
    }
  }

  static boolean isFormattedNumber(String text) {
    if (text.length() > MAX_FORMATTED_LENGTH || ValueFormat.isNumber(text)) {
      return false;
    }
    Matcher matcher = FORMATTED_NUMBER.matcher(text);
    return matcher.matches() && ValueFormat.isNumber(matcher.group(1));
  }

  static boolean isPlainText(String text) {
    return !ValueFormat.isNumber(text) && ColumnInference.inferType(text).kind() == TypeKind.TEXT;
  }

  private static List<Value> filterValues(List<Value> values, Predicate<String> predicate) {
    return values.stream().filter(value -> predicate.test(value.text())).toList();
  }

  static void rejectFirst(TextInput input, List<Value> values, String name, String cause) {
    if (!values.isEmpty()) {
      throw input.createError(
          SqlState.INVALID_TEXT_REPRESENTATION,
          values.getFirst().line(),
          "column \"%s\": \"%s\" %s".formatted(name, values.getFirst().text(), cause));
    }
  }
}
