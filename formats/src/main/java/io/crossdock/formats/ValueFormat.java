package io.crossdock.formats;

import com.google.common.base.CharMatcher;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one file's numbers and dates in the format that {@link ValueText} parses. An option or
 * an unambiguous value of the file's sample decides an ambiguous value; otherwise it is an error.
 * So is a number that has another decimal separator than the sample of the whole input.
 */
final class ValueFormat {
  private static final int MAX_LENGTH = 80;
  private static final CharMatcher SIGN_OR_DIGIT = CharMatcher.anyOf("+-0123456789");
  private static final Pattern GROUPED_INTEGER =
      Pattern.compile("[+-]?(?:%s|%s)".formatted(formatGroupsRegex(','), formatGroupsRegex('.')));
  private static final Pattern POINT_NUMBER = compileNumber('.', ',');
  private static final Pattern COMMA_NUMBER = compileNumber(',', '.');
  // One or two zeros, because 1.000 can be a thousand.
  private static final Pattern ZERO_FRACTION = Pattern.compile("[.,]00?$");
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");

  private static final Pattern INTEGER_PAIR = Pattern.compile("\\d+,(?:0|[1-9]\\d*)");

  private static final Pattern OTHER_DATE =
      Pattern.compile(
          "(?i)(?:\\d{4}([./-])\\d{1,2}\\1\\d{1,2}|\\d{1,2}[ -][a-z]{3,9}[ -]\\d{2,4}|[a-z]{3,9} \\d{1,2},? \\d{4})(?:[ T,].*)?");

  /** A value of only these needs no rewriting. */
  private final CharMatcher plainNumberCharacters;

  /** The separator of an ambiguous number such as 1.234; null if this file does not show it. */
  private final @Nullable String fileSeparator;

  /** The separator of all files; a point unless an option or the sample shows a comma. */
  private final String inputSeparator;

  private final boolean isPointAssumed;
  private final DateFormat dates;

  /** The columns to which {@code fileSeparator} does not apply. */
  private final Set<String> undecidedColumnNames;

  private final boolean hasCommaDelimiter;

  ValueFormat(TextFormat format, FileLayout layout, List<TableColumn> columns) {
    fileSeparator =
        format.decimalSeparator() != null
            ? format.decimalSeparator()
            : findSeparator(layout, columns);
    inputSeparator =
        Objects.requireNonNullElse(
            format.sample() == null ? fileSeparator : format.sample().decimalSeparator(), ".");
    hasCommaDelimiter = layout.delimiter().equals(",");
    isPointAssumed = !layout.delimiter().equals(";");
    plainNumberCharacters =
        CharMatcher.anyOf(
                ".".equals(fileSeparator) && inputSeparator.equals(".")
                    ? "+-0123456789."
                    : "+-0123456789")
            .precomputed();
    dates = new DateFormat(format, layout.listSampleDates(columns));
    undecidedColumnNames =
        format.hasInferredColumns()
                && format.decimalSeparator() == null
                && isPointAssumed
                && ",".equals(fileSeparator)
            ? listUndecidedColumnNames(layout, columns)
            : Set.of();
  }

  /**
   * An inferred column of values such as 3,4 can have lists, so they show a decimal comma only for
   * that column. A value such as 1.234,5 or 1,05, shows it for all.
   */
  private static Set<String> listUndecidedColumnNames(
      FileLayout layout, List<TableColumn> columns) {
    if (layout.listSampleValues(columns, ValueFormat::isNumberType).stream()
        .anyMatch(value -> showsDecimalComma(value) && !INTEGER_PAIR.matcher(value).matches())) {
      return Set.of();
    }
    return IntStream.range(0, columns.size())
        .filter(i ->
            isNumberType(columns.get(i).type())
                && layout.listSampleValues(i).stream().noneMatch(ValueFormat::showsDecimalComma))
        .mapToObj(i -> columns.get(i).name())
        .collect(Collectors.toSet());
  }

  private static boolean showsDecimalComma(String value) {
    return findSeparator(value).equals(Optional.of(","));
  }

  private static Pattern compileNumber(char decimal, char grouping) {
    return Pattern.compile(
        "[+-]?(?:(?:\\d+|%2$s)(?:[%1$s]\\d+)?|[%1$s]\\d+)(?:[eE][+-]?\\d+)?"
            .formatted(decimal, formatGroupsRegex(grouping)));
  }

  private static String formatGroupsRegex(char grouping) {
    return "[1-9]\\d{0,2}(?:[%s '\u2019\u00a0\u202f]\\d{3})+".formatted(grouping);
  }

  private static boolean isMatch(Pattern pattern, String value) {
    return value.length() <= MAX_LENGTH && pattern.matcher(value).matches();
  }

  static boolean isNumber(String value) {
    return isMatch(POINT_NUMBER, value) || isMatch(COMMA_NUMBER, value);
  }

  static boolean isInteger(String value) {
    return isMatch(INTEGER, value);
  }

  /** Removes a zero fraction, and the thousands separators of an integer. */
  static String normalizeInteger(String value) {
    String number = ZERO_FRACTION.matcher(value).replaceFirst("");
    return isMatch(GROUPED_INTEGER, number) ? SIGN_OR_DIGIT.retainFrom(number) : number;
  }

  /** Returns a number that is no integer with a decimal point and no thousands separator. */
  static @Nullable String findPlainFraction(String value) {
    if (!isNumber(value) || isInteger(normalizeInteger(value))) {
      return null;
    }
    char decimal = isMatch(POINT_NUMBER, value) ? '.' : ',';
    return SIGN_OR_DIGIT.or(CharMatcher.anyOf("eE" + decimal)).retainFrom(value).replace(',', '.');
  }

  static boolean isDate(String text) {
    String value = DateFormat.normalizeSpaces(text);
    if (isMatch(DateFormat.YEAR_LAST_DATE, value)) {
      return true;
    } else if (!isMatch(OTHER_DATE, value)) {
      return false;
    }
    try {
      ValueText.parse(DataType.TIMESTAMP, value, ZoneOffset.UTC);
      return true;
    } catch (QueryException _) {
      return false;
    }
  }

  private static boolean isNumberType(DataType type) {
    return type.isInteger() || type.isFloatingPoint() || type.kind() == TypeKind.NUMERIC;
  }

  /** Returns the decimal separator of the first number of the sample that shows one. */
  static @Nullable String findSeparator(FileLayout layout, List<TableColumn> columns) {
    return layout.listSampleValues(columns, ValueFormat::isNumberType).stream()
        .filter(value -> value.indexOf('.') >= 0 || value.indexOf(',') >= 0)
        .flatMap(value -> findSeparator(value).stream())
        .findFirst()
        .orElse(null);
  }

  /** Returns the decimal separator, if {@code value} is a number with only one of the two. */
  private static Optional<String> findSeparator(String value) {
    boolean isPoint = isMatch(POINT_NUMBER, value);
    return isPoint == isMatch(COMMA_NUMBER, value)
        ? Optional.empty()
        : Optional.of(isPoint ? "." : ",");
  }

  /** Returns whether digits around one point always keep their spelling. */
  boolean hasDecimalPoint() {
    return inputSeparator.equals(".")
        && (fileSeparator == null ? isPointAssumed : fileSeparator.equals("."));
  }

  String normalizeValue(String value, TableColumn column) {
    DataType type = column.type();
    if (isNumberType(type)) {
      String number = normalizeNumber(value.strip(), column);
      return type.isInteger() && number.contains(".")
          ? ZERO_FRACTION.matcher(number).replaceFirst("")
          : number;
    }
    return normalizeDate(value, type);
  }

  /** Returns {@code value} unchanged unless {@code type} is that of a date or timestamp. */
  String normalizeDate(String value, DataType type) {
    return DateFormat.isDateType(type) ? dates.normalizeDate(value.strip()) : value;
  }

  private String normalizeNumber(String value, TableColumn column) {
    if (plainNumberCharacters.matchesAllOf(value) || !isNumber(value)) {
      return value;
    }
    // Where it is no delimiter, a comma has one meaning in all numbers.
    boolean isUndecided =
        undecidedColumnNames.contains(column.name()) && (hasCommaDelimiter || value.contains("."));
    String separator = findSeparator(value).orElse(isUndecided ? null : fileSeparator);
    if (separator == null
        && (value.contains(",") || (value.contains(".") && (isUndecided || !isPointAssumed)))) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "\"%s\" can have a decimal or a thousands separator; set the option decimal_separator"
              .formatted(value));
    } else if ((value.contains(",") || value.contains("."))
        && !inputSeparator.equals(Objects.requireNonNullElse(separator, "."))) {
      throw new QueryException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "\"%s\" contradicts the decimal separator '%s' of the input; correct the value, or set the option decimal_separator"
              .formatted(value, inputSeparator));
    }
    char decimal = ",".equals(separator) ? ',' : '.';
    StringBuilder digits = new StringBuilder(value.length());
    value
        .chars()
        .forEach(c -> {
          if (c == decimal || c == '+' || c == '-' || Character.isLetterOrDigit(c)) {
            digits.append(c == decimal ? '.' : (char) c);
          }
        });
    return digits.toString();
  }
}
