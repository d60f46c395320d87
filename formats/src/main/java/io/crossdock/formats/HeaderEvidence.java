package io.crossdock.formats;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Tells a header from a first row of only text, which {@code header auto} must not skip. */
final class HeaderEvidence {
  /** Normalized names of columns in any domain. A place such as Kansas City does not match. */
  private static final Pattern COMMON_NAME =
      Pattern.compile(
          "(?:\\w+_)?(?:id|uuid|name|code|number|description|address|email|category|status|type)"
              + "|(?:first|last|full|user|sur)name|key|value|label|title|notes?|comments?|url|phone"
              + "|city|country|region|origin|destination|date|time|timestamp"
              + "|\\w+_date|\\w+ed_at|e-mail|sku|from|zone|location|department|weight|amount|price|quantity|count");

  private static final Pattern CAMEL_CASE_NAME =
      Pattern.compile("[A-Za-z]*[a-z](?:Id|ID|Name|Code)");
  private static final Predicate<String> IS_LOWER_CASE_NAME =
      Pattern.compile("[\\p{Ll}_][\\p{Ll}\\d_]*").asMatchPredicate();

  /** Below fewer rows, an empty column can be an optional value that only the first row has. */
  private static final int MIN_EMPTY_COLUMN_ROWS = 100;

  /** Forms of values: one word with a digit, an email address, and a code such as DE or HAM. */
  private static final List<Predicate<String>> CODE_FORMATS =
      List.of(
          Pattern.compile("[^\\s\\d]*\\d\\S*").asMatchPredicate(),
          Pattern.compile("[^\\s@]+@\\S+").asMatchPredicate(),
          Pattern.compile("[A-Z]{2}").asMatchPredicate(),
          Pattern.compile("[A-Z]{3}").asMatchPredicate());

  /** Among fewer values, a category often occurs only in the first row. */
  private static final int MIN_CATEGORY_VALUE_COUNT = 20;

  private static final Pattern MISSING_VALUE =
      Pattern.compile("#?n[/.]?a\\.?|null|none|nil|unknown|missing|\\\\n|[-?.]+");

  private HeaderEvidence() {}

  /**
   * Returns whether any field of the header is a name and not a value.
   *
   * @param columns empty if the columns are to be inferred
   */
  static boolean isConfirmed(FileLayout layout, List<TableColumn> columns) {
    TextRecord header = layout.header();
    if (header == null) {
      return false;
    }
    boolean isLowerCase =
        header.fields().stream()
            .allMatch(field ->
                field == null || field.isBlank() || IS_LOWER_CASE_NAME.test(field.strip()));
    for (int index = 0; index < layout.columnCount(); index++) {
      String field = Objects.requireNonNullElse(header.findField(index), "").strip();
      if (field.isEmpty() || MISSING_VALUE.matcher(TextRecord.normalizeName(field)).matches()) {
        continue;
      }
      List<String> values = layout.listSampleValues(index);
      boolean differsInCase =
          isLowerCase
              && values.stream().noneMatch(value -> Character.isLowerCase(value.codePointAt(0)))
              && (!values.isEmpty() || layout.sampleRows().size() >= MIN_EMPTY_COLUMN_ROWS);
      if (differsInCase
          || differsFromValues(field, values)
          || (!columns.isEmpty() && isNameOf(field, columns.get(index)))) {
        return true;
      }
    }
    return false;
  }

  static QueryException createError(TextInput input, TextRecord header) {
    return input.createError(
        SqlState.BAD_COPY_FILE_FORMAT,
        header.line(),
        "the row can be the header or data; set the option header to true or false");
  }

  private static boolean differsFromValues(String field, List<String> values) {
    return (AmbiguousColumns.isPlainText(field) && hasOnlyTypedValues(values))
        || (isCommonName(field) && values.stream().noneMatch(HeaderEvidence::isCommonName))
        || differsFromCodes(field, values)
        || differsFromCategories(field, values);
  }

  private static boolean differsFromCodes(String field, List<String> values) {
    return values.size() > 1
        && CODE_FORMATS.stream()
            .anyMatch(format -> !format.test(field) && values.stream().allMatch(format))
        && field.chars().noneMatch(Character::isDigit);
  }

  /** Returns whether {@code field} would be the only unique value in a column of categories. */
  private static boolean differsFromCategories(String field, List<String> values) {
    Multiset<String> categories = HashMultiset.create(values);
    return values.size() >= MIN_CATEGORY_VALUE_COUNT
        && categories.elementSet().size() > 1
        && !categories.contains(field)
        && categories.entrySet().stream().allMatch(category -> category.getCount() > 1);
  }

  /** Returns whether {@code values} has numbers, dates or Booleans, and no text. */
  static boolean hasOnlyTypedValues(List<String> values) {
    return !values.isEmpty() && values.stream().noneMatch(AmbiguousColumns::isPlainText);
  }

  private static boolean isCommonName(String text) {
    return COMMON_NAME.matcher(TextRecord.normalizeName(text)).matches()
        || CAMEL_CASE_NAME.matcher(text).matches();
  }

  private static boolean isNameOf(String field, TableColumn column) {
    return TextRecord.normalizeName(field).equals(TextRecord.normalizeName(column.name()))
        || (AmbiguousColumns.isPlainText(field)
            && !PostgresReading.isValidValue(field, column.type()));
  }
}
