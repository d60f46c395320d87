package io.crossdock.formats;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides {@code header auto} by the types of the columns, or by the names of declared ones. See
 * journal/csv-headers.md.
 */
final class HeaderDetector {
  private static final Pattern NAME = Pattern.compile("(?s)(?!\\d).*[\\p{L}_].*");

  /**
   * Stands for NULL or a spreadsheet's error in a column of any type, so it is no evidence of a
   * header.
   */
  private static final Pattern NULL_MARKER =
      Pattern.compile(
          "(?i)#.*[!?]|[<(\\[]?(?:#?n[/.]?[adt]\\.?|k\\. ?a\\.?|\\\\n|null|none|nil|na[nt]|unknown|undefined|missing|blank|empty|tb[ad])[>)\\]]?");

  private static final Pattern BOOLEAN_WORD =
      Pattern.compile("(?i)[tfyn]|yes|no|on|off|ja|nein|wahr|falsch|oui|non|vrai|faux|s[ií]");

  private static final Pattern TWO_NUMBERS = Pattern.compile("\\d\\D+\\d");
  private static final Pattern TIME = Pattern.compile("\\d?\\d(?::\\d\\d){1,2}");
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private static final Pattern YEAR = Pattern.compile("(?:19|20)\\d\\d");

  private HeaderDetector() {}

  /**
   * Returns true if the header of {@code layout} has the declared names, or text above a column of
   * numbers, dates or Booleans and no value that contradicts this.
   *
   * @param columns the declared columns; a header needs one of their names. If empty, the sample's
   *     values supply the types
   */
  static boolean hasHeader(FileLayout layout, List<TableColumn> columns) {
    TextRecord header = layout.header();
    if (header == null) {
      return false;
    } else if (!columns.isEmpty() && header.getNames().equals(TextRecord.listNames(columns))) {
      return true;
    }
    return (columns.isEmpty() || header.sharesName(TextRecord.listNames(columns)))
        && !hasDataValue(layout, header)
        && IntStream.range(0, layout.columnCount())
            .anyMatch(index -> {
              String field = getField(header, index);
              if (!canBeName(field)) {
                return false;
              } else if (columns.isEmpty()) {
                List<String> values = layout.listSampleValues(index);
                return hasOnlyTypedValues(values)
                    && !resemblesValue(field, ColumnInference.inferType(values.getFirst()));
              }
              DataType type = columns.get(index).type();
              return !PostgresReading.isValidValue(field, type) && !resemblesValue(field, type);
            });
  }

  /** Returns true if {@code field} can be a damaged value of {@code type}, or another spelling. */
  private static boolean resemblesValue(String field, DataType type) {
    if (type.kind() == TypeKind.BOOLEAN) {
      return BOOLEAN_WORD.matcher(field).matches();
    } else if (DateFormat.isDateType(type) && TWO_NUMBERS.matcher(field).find()) {
      return true;
    }
    // Names such as FY2024 and pm25 have digits too.
    String text = YEAR.matcher(field).replaceAll("");
    return text.chars().filter(Character::isDigit).count()
        > text.chars().filter(Character::isLetter).count();
  }

  /**
   * Returns true if the first of {@code records} has the types of its columns, and a value in one
   * that is not text.
   */
  static boolean startsWithData(
      List<TextRecord> records, int columnCount, List<TableColumn> columns) {
    TextRecord first = records.getFirst();
    List<TextRecord> rows = records.subList(1, records.size());
    if (!first.hasColumnCount(columnCount)
        || (!columns.isEmpty()
            && records.stream()
                .limit(FileLayout.LAYOUT_RECORD_COUNT)
                .map(TextRecord::getNames)
                .anyMatch(TextRecord.listNames(columns)::equals))
        || hasUnnamedIndex(first, rows)) {
      return false;
    }
    boolean hasTypedValue = false;
    for (int index = 0; index < columnCount; index++) {
      String field = getField(first, index);
      if (field.isEmpty()) {
        continue;
      } else if (!columns.isEmpty()) {
        DataType type = columns.get(index).type();
        if (!TitleRows.isValidValue(field, type)) {
          return false;
        }
        hasTypedValue |= type.kind() != TypeKind.TEXT && type.kind() != TypeKind.BYTEA;
        continue;
      }
      List<String> values = TextRecord.listValues(rows, index);
      if (hasOnlyTypedValues(values) || (rows.isEmpty() && !AmbiguousColumns.isPlainText(field))) {
        if (!hasTypeOf(field, values)) {
          return false;
        }
        hasTypedValue = true;
      }
    }
    return hasTypedValue;
  }

  /** Returns true if a field has the type of the values below it. A year can be a name. */
  private static boolean hasDataValue(FileLayout layout, TextRecord header) {
    return IntStream.range(0, layout.columnCount())
        .anyMatch(index -> {
          String field = getField(header, index);
          return !YEAR.matcher(field).matches() && hasTypeOf(field, layout.listSampleValues(index));
        });
  }

  /** pandas leaves the name of its row index empty, and can name the other columns by numbers. */
  private static boolean hasUnnamedIndex(TextRecord first, List<TextRecord> rows) {
    return getField(first, 0).isEmpty()
        && !rows.isEmpty()
        && getField(rows.getFirst(), 0).equals("0");
  }

  /** Codes such as 007 count as numbers, although their column is text. */
  private static boolean hasTypeOf(String field, List<String> values) {
    return Stream.<Predicate<String>>of(
            value -> ValueFormat.isNumber(value) || ColumnInference.inferType(value).isNumber(),
            ValueFormat::isDate,
            TIME.asMatchPredicate(),
            UUID.asMatchPredicate(),
            value -> ColumnInference.inferType(value).equals(DataType.BOOLEAN))
        .anyMatch(isOfType -> isOfType.test(field) && values.stream().allMatch(isOfType));
  }

  private static String getField(TextRecord record, int index) {
    return Objects.requireNonNullElse(record.findField(index), "").strip();
  }

  static QueryException createError(TextInput input, TextRecord header) {
    return input.createError(
        SqlState.BAD_COPY_FILE_FORMAT,
        header.line(),
        "the row can be the header or data; set the option header to true or false");
  }

  /** Returns whether {@code values} has numbers, dates or Booleans, and no text. */
  static boolean hasOnlyTypedValues(List<String> values) {
    return !values.isEmpty() && values.stream().noneMatch(AmbiguousColumns::isPlainText);
  }

  private static boolean canBeName(String field) {
    return NAME.matcher(field).matches()
        && AmbiguousColumns.isPlainText(field)
        && !NULL_MARKER.matcher(field).matches()
        && !AmbiguousColumns.isFormattedNumber(field);
  }
}
